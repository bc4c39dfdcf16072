//! What a server's frames do to a shard's bundles.

use std::time::Duration;

use bytes::Bytes;

use super::bundle::{BundleKey, PeerKey, Stage};
use super::doubts::MAX_EXPLAINED;
use super::peers::Peer;
use super::samples::Heard;
use super::terms::Awaited;
use crate::express::FIRST_PUSH_WINDOW;
use crate::express::block::{Answer, must_copy, parse_long_response, take_answer};
use crate::express::caller::budget::Earning;
use crate::express::caller::rto::Rto;
use crate::failure::{Failure, Fault, Status, Verdict};
use crate::handoff::Order;
use crate::path::Path;
use crate::units::{SessionId, Time};
use crate::wire::bundle::{Frame, Mask, Says};
use crate::wire::fields::Gap;
use crate::wire::{Dropped, Sealed, SessionHeader};

use super::Caller;

/// The server's clock, by which it says how long it has held a frame, may gain one part in so many.
const DRIFT_PARTS: u32 = 1_024;
/// A packet waits longer than this in a socket only if its reader lacks a core.
const LATE_READ: Duration = Duration::from_micros(500);

impl<T> Caller<T> {
    pub(super) fn handle_frames(
        &mut self,
        (now, arrived_at): (Time, Time),
        packet: &[u8],
        scratch: &mut [u8],
    ) -> Result<(), Dropped> {
        let packet = Sealed::<SessionHeader>::parse(packet)?;
        let channel = SessionId(packet.header.session.get());
        let peer = self.peers.of_channel(channel).or_else(|_| self.wake_for_packet(now, channel))?;
        let link = self.peers.all[peer].link.as_mut().ok_or(Dropped::Stray)?;
        let mut body = link.channel.open(&packet, scratch)?;
        let path = Path::unpack(packet.header.number.get()).0;
        link.channel.on_servers_packet(now, path);
        self.network.on_packet(now, path);
        link.heard_at = now;
        let losses = link.channel.take_losses();
        if losses.lost > 0 {
            link.pace.lost_at = now;
        }
        if link.overdue.is_some() {
            self.peers.all[peer].note_return(now);
            self.end_silence(peer);
        }
        self.counters.packets_lost += u64::from(losses.lost);
        self.peers.all[peer].path.count(losses);
        self.peers.monitor().on_packet(self.peers.all[peer].address);
        while let Some((frame, data)) = Frame::read(&mut body)? {
            self.handle_frame((now, arrived_at), (peer, path), frame, data)?;
        }
        Ok(())
    }

    #[inline]
    fn handle_frame(
        &mut self,
        (now, arrived_at): (Time, Time),
        (peer, path): (PeerKey, Path),
        Frame { first, mask, says }: Frame,
        data: &[u8],
    ) -> Result<(), Dropped> {
        let echo = match says {
            Says::Answers(echo, _) | Says::Status { echo, .. } => echo,
            Says::Chunk(place, echo) => {
                return self.take_chunk((now, arrived_at), (peer, path), (first, mask), (place, echo, data));
            }
            Says::PushWindow(pushes) => {
                self.peers.all[peer]
                    .link
                    .iter_mut()
                    .for_each(|link| link.is_crowded = pushes < FIRST_PUSH_WINDOW);
                self.pushes.set_limit(peer, pushes);
                return Ok(());
            }
            Says::Closed => {
                self.on_closed(now, peer, (first, mask));
                return Ok(());
            }
            Says::Draining => {
                self.peers.all[peer].link.iter().for_each(|link| link.acknowledge(&mut self.outbox));
                return Ok(());
            }
            Says::Relay => {
                self.orders.push(Order::Relayed { packet: self.pool.copy(data), arrived_at });
                return Ok(());
            }

            _ => return Err(Dropped::Malformed),
        };
        self.time_path((now, arrived_at), peer, mask, (echo, says));
        let Peer { link: Some(link), address, .. } = &mut *self.peers.all[peer] else { return Ok(()) };
        let (address, asked_at) = (*address, echo.stamp.before(now));
        link.pace.on_echo((asked_at, arrived_at), &echo);
        let Some(key) = link.find(first) else {
            self.sample_late_echo(now, peer, echo);
            return Ok(());
        };
        let bundle = &mut self.bundles[key];
        let Stage::Sent(flight) = &mut bundle.stage else { return Ok(()) };
        link.session.take_echo(now, (asked_at, arrived_at), &echo);
        if (mask & bundle.open).is_empty() {
            return Ok(());
        }
        bundle.timing.served = bundle.timing.served.max(echo.waited + echo.served);
        let (heard, age) =
            (Heard { echo, waited: now - arrived_at, left_at: flight.left_at }, now - flight.left_at);
        let earning = flight.earning(asked_at, link.pace.lost_at);
        match says {
            Says::Answers(..) if flight.hears_head_again(now, mask) => {
                self.learn(now, key, (heard, path), Some(Earning::StillWorking));
                self.review_terms(now, peer, (age, Awaited::LongResponse));
                self.sample_windows(now, key, 1, false);
                Ok(())
            }
            Says::Answers(_, piece) => {
                let Some(block) = flight.on_piece(now, (mask, piece), data, &mut self.pool)? else {
                    return Ok(());
                };
                bundle.timing.answered_at = Some(arrived_at);
                if earning == Some(Earning::FirstTry) && !flight.is_push() && bundle.class.held_ms == 0 {
                    link.pace.response_time = arrived_at - flight.left_at;
                }
                let head = parse_long_response(&block);
                if link.trust_terms(now, [flight.block.len(), block.len()]) || head.is_some() {
                    let awaited = if head.is_some() { Awaited::LongResponse } else { Awaited::Nothing };
                    self.review_terms(now, peer, (Duration::ZERO, awaited));
                }
                self.learn(now, key, (heard, path), earning);
                self.sample_gates(now, key, heard, mask);
                self.sample_windows(now, key, mask.len(), true);
                match head {
                    Some(head) => self.take_head((now, echo.served), key, mask, head),
                    None => self.take_answers(now, key, (mask, &block), address),
                }
            }
            Says::Status { lacks, working, answered, .. } => {
                let has_queue = self.network.doubts.is_congested(now)
                    || self.windows.controller.shared.estimate.has_queue();
                let (gone, awaited) = (
                    working & answered,
                    flight.awaited(
                        (lacks, answered & bundle.open),
                        bundle.class.priority,
                        has_queue && age < MAX_EXPLAINED,
                    ),
                );
                let (was_retried, was_repaired) = (flight.was_retried(), earning == Some(Earning::Repair));
                let was_parked = flight.is_working();
                let (lacking, is_owed) = match bundle.class.pull {
                    Some(_) => self.repair_pages(now, key, asked_at, answered - gone),
                    None => (answered - gone, false),
                };
                let finds_loss = self.with_flight(now, key, |flight, sender| {
                    let finds_loss = flight.on_status(asked_at, (lacks, lacking), sender);
                    if is_owed && !finds_loss {
                        flight.on_page(now, true);
                    }
                    finds_loss
                });
                let earning = match finds_loss {
                    Some(true) => Some(Earning::LossFound),
                    _ if was_repaired => earning,
                    // A server that reads a request and its copy together answers the copy first.
                    _ if earning.is_none() && echo.waited > LATE_READ => None,
                    _ => Some(if was_retried { Earning::StillWorking } else { Earning::FirstTry }),
                };
                self.learn(now, key, (heard, path), earning);
                self.review_terms(now, peer, (age, awaited));
                self.sample_gates(now, key, heard, Mask::NONE);
                let is_progress = finds_loss != Some(true) && !was_parked;
                self.sample_windows(now, key, if is_progress { mask.len() } else { 1 }, is_progress);
                self.set_timer(now, key);
                let forgotten = if lacks == Gap::NONE { mask - working - answered } else { Mask::NONE };
                let (bundle, calls, counters) = (&mut self.bundles[key], &mut self.calls, &mut self.counters);
                bundle.fail(gone, &Failure::of_verdict(Verdict::ResponseRefused, address), calls, counters);
                self.fail(key, forgotten, &Failure::of_verdict(Verdict::Forgotten, address));
                Ok(())
            }
            _ => Ok(()),
        }
    }

    /// Tells the timeout, the retry budget and the choice of path what an answer by `path` has shown. It has no `earning` if the
    /// bundle's first try was only late.
    #[inline]
    pub(super) fn learn(
        &mut self,
        now: Time,
        key: BundleKey,
        (heard, path): (Heard, Path),
        earning: Option<Earning>,
    ) {
        let (Heard { echo, waited, left_at }, bundle) = (heard, &mut self.bundles[key]);
        let (Stage::Sent(flight), Some(link)) = (&mut bundle.stage, &mut self.peers.all[bundle.peer].link)
        else {
            return;
        };
        let (channel, round_trip) =
            (link.channel.id, (now - echo.stamp.before(now)).saturating_sub(echo.held));
        link.channel
            .on_round_trip((round_trip + echo.held / DRIFT_PARTS).saturating_sub(waited + echo.waited));
        flight.ceiling = Rto::ceiling(round_trip);
        // A late server says nothing of the others.
        match round_trip < self.rto.own_floor(channel).min(2 * echo.waited) {
            true => self.rto.on_lateness(now, round_trip),
            false => self.rto.sample(now, round_trip),
        }
        match earning {
            Some(Earning::Repair) => {
                bundle.timing.was_repaired = true;
                self.rto.on_loss(channel);
            }
            None => self.rto.on_needless_retry(
                now - waited,
                channel,
                (now - left_at).saturating_sub(waited + echo.held),
            ),
            Some(_) => {}
        }
        let (earning, peer, has_lost) =
            (earning.unwrap_or(Earning::FirstTry), bundle.peer, link.pace.lost_at > left_at);
        self.retries.budget.earn(earning);
        self.keep_course(peer, path, earning, has_lost);
    }

    /// Ends the `calls` that a whole block answers.
    #[inline]
    fn take_answers(
        &mut self,
        now: Time,
        key: BundleKey,
        (calls, block): (Mask, &Bytes),
        peer: std::net::SocketAddr,
    ) -> Result<(), Dropped> {
        let (bundle, mut rest) = (&mut self.bundles[key], &block[..]);
        let whole = (block.len(), block.is_unique());
        let taken = calls.indexes().try_for_each(|index| {
            let result = match take_answer(&mut rest)? {
                Answer::Response(body) if must_copy(body.len(), whole) => Ok(Bytes::copy_from_slice(body)),
                Answer::Response(body) => Ok(block.slice_ref(body)),
                Answer::Error(status) => Err(Failure::Executed(Fault::Handler(Status::from_bytes(status)))),
                Answer::Verdict(verdict) => Err(Failure::of_verdict(verdict, peer)),
            };
            if let (Some(expected), Ok(_)) = (bundle.class.pull, &result) {
                self.peers.directory.expectations.on_short_response(now, expected);
            }
            bundle.end_call(index, result, &mut self.calls, &mut self.counters);
            Ok(())
        });
        self.free_if_ended(key, false);
        taken
    }
}
