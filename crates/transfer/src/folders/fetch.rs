//! Fills a draft with pieces from whoever has them.
//!
//! The transfer's thread makes every call, and alone decides how the attempt ends. Other threads check and write the pieces.

use std::io;
use std::net::SocketAddr;
use std::pin::pin;
use std::sync::{Mutex, mpsc};
use std::task::Waker;
use std::thread;
use std::time::{Duration, Instant};

use bytes::Bytes;
use futures_channel::oneshot;
use futures_util::future::LocalBoxFuture;
use futures_util::stream::FuturesUnordered;
use futures_util::{FutureExt, StreamExt, stream};
use lanebreak::{CallError, Failure, Refusal, block_for};

use super::crowd::{Claim, Crowd};
use super::draft::Draft;
use super::listener::{Listener, is_without_the_offer};
use super::manifest::Part;
use super::members::join_interval;
use super::wire::{self, OF_A_PULLER, OF_THE_SOURCE, PieceMethods, Token, Wanted};
use crate::client::drains::Drains;
use crate::client::link::{Link, PAUSE};
use crate::client::ping::{PING_AFTER, PING_TIMEOUT, Watch};
use crate::client::stall_timer::StallTimer;
use crate::common::error::AttemptError;
use crate::common::error::TransferError;
use crate::disk::parallel::hashing_threads;
use crate::lock;

/// A cancellation is noticed within this long.
const CHECK_EVERY: Duration = Duration::from_millis(20);

/// A piece to check and write, and where to say whether it was right.
type Unchecked = (Part, Bytes, oneshot::Sender<io::Result<bool>>);

enum Event {
    Joined(Result<Bytes, CallError>),
    Offered(SocketAddr, Result<Bytes, CallError>),
    /// With all of the piece that has come so far.
    Sliced(Claim, Bytes),
    Arrived(Claim, Result<Bytes, CallError>),
    Checked(Claim, io::Result<bool>),
}

pub struct Fetch<'a> {
    link: &'a Link<'a>,
    draft: &'a Draft,
    listener: &'a Listener,
    crowd: Crowd,
    events: FuturesUnordered<LocalBoxFuture<'static, Event>>,
    stall_timer: StallTimer,
    watch: Watch,
    served_at: Instant,
    drains: Drains,
    pub source_is_wrong: bool,
    /// The source no longer has the offer.
    pub is_outdated: bool,
    pub failed_write: Option<io::Error>,
}

impl<'a> Fetch<'a> {
    pub fn new(link: &'a Link<'a>, draft: &'a Draft, listener: &'a Listener) -> Self {
        let (events, stall_timer, drains, source_is_wrong, failed_write) = Default::default();
        let (crowd, watch, served_at) =
            (Crowd::new(link.peer).knowing(listener.acquaintances()), link.watch.clone(), Instant::now());
        Self {
            link,
            draft,
            listener,
            crowd,
            events,
            stall_timer,
            watch,
            served_at,
            drains,
            source_is_wrong,
            is_outdated: false,
            failed_write,
        }
    }

    pub fn run(&mut self) -> Result<(), AttemptError> {
        let (to_check, unchecked) = mpsc::channel::<Unchecked>();
        let (draft, unchecked) = (self.draft, Mutex::new(unchecked));
        let check = || {
            let pieces = std::iter::from_fn(|| lock(&unchecked).recv().ok());
            for (part, data, verdict) in pieces.filter(|(.., verdict)| !verdict.is_canceled()) {
                let is_right = draft.holder.manifest.is_part(part, &data);
                let _ =
                    verdict.send(if is_right { draft.write(part, &data).map(|()| true) } else { Ok(false) });
            }
        };
        thread::scope(|scope| {
            let to_check = to_check;
            let spawn = |_| thread::Builder::new().name("lb-check".into()).spawn_scoped(scope, check);
            let checkers = (0..hashing_threads()).map(spawn).collect::<io::Result<Vec<_>>>()?;
            let result = self.fill(&to_check);
            self.events.clear();
            drop(to_check);
            self.link.leave_disk(result, || {
                for checker in checkers {
                    checker.join().unwrap_or_else(|panic| std::panic::resume_unwind(panic));
                }
            })
        })
    }

    fn fill(&mut self, to_check: &mpsc::Sender<Unchecked>) -> Result<(), AttemptError> {
        let (holder, Link { endpoint, controls, .. }) = (&self.draft.holder, self.link);
        let (mut joined_at, mut pause, mut is_joining) = (Instant::now(), Duration::ZERO, false);
        loop {
            controls.progress().done_bytes = holder.held_bytes();
            if controls.is_cancelled() {
                return Err(TransferError::Cancelled.into());
            } else if holder.is_complete() {
                controls.progress().done_bytes = holder.held_bytes();
                return Ok(());
            }
            self.check_silence()?;
            holder.make_offers();
            let now = Instant::now();
            if !is_joining && now >= joined_at + pause {
                let request = wire::encode(&(self.listener.admission.offer, true));
                self.events.push(
                    endpoint.call(self.link.peer, wire::JOIN, request).map(Event::Joined).boxed_local(),
                );
                is_joining = true;
            }
            while let Some(host) = self.crowd.next_to_ask(now)
                && let Some(wanted) = self.wanted()
            {
                self.ask(host, Some(wanted), None);
            }
            let (mut events, rest) = (self.events.by_ref().chain(stream::pending()), self.crowd.rest(now));
            match block_for(pin!(events.next()), rest.min(CHECK_EVERY)).flatten() {
                Some(Event::Joined(answer)) => {
                    self.on_joined(answer)?;
                    // Hosts that start together meet soon.
                    let interval = join_interval(self.crowd.others);
                    pause = if self.drains.latest.is_some() {
                        PAUSE
                    } else {
                        (2 * pause).clamp(interval / 8, interval)
                    };
                    (joined_at, is_joining) = (Instant::now(), false);
                }
                Some(Event::Offered(host, answer)) => self.on_offer(host, answer)?,
                Some(Event::Sliced(claim, start)) => {
                    self.on_gain();
                    let claim = self.crowd.on_slice(claim, Instant::now());
                    self.fetch(claim, start);
                }
                Some(Event::Arrived(claim, Ok(data))) => {
                    self.crowd.on_arrival(claim, Instant::now());
                    let (verdict, checked) = oneshot::channel();
                    let _ = to_check.send((claim.part, data, verdict));
                    let checked = checked.map(|verdict| verdict.map_err(io::Error::other)?);
                    self.events.push(checked.map(move |it| Event::Checked(claim, it)).boxed_local());
                }
                Some(Event::Arrived(claim, Err(error))) => {
                    self.crowd.on_loss(claim, &error.failure, Instant::now());
                    self.on_failure(claim.host, &error, claim.began.elapsed())?;
                }
                Some(Event::Checked(claim, verdict)) => self.on_verdict(claim, verdict)?,
                None => {}
            }
        }
    }

    fn on_joined(&mut self, answer: Result<Bytes, CallError>) -> Result<(), AttemptError> {
        match answer {
            Ok(answer) => {
                self.watch.on_answer();
                self.on_served();
                let (introductions, _) = wire::decode(&answer).map_err(|_| self.link.garbled())?;
                self.crowd.meet(introductions, Instant::now());
                self.listener.meet(self.crowd.acquaintances());
            }
            Err(error) => match &error.failure {
                failure if is_without_the_offer(failure) => {
                    self.is_outdated = true;
                    return Err(AttemptError::Stale);
                }
                Failure::NotExecuted(Refusal::Closed) => return Err(TransferError::Call(error).into()),
                Failure::NotExecuted(Refusal::Draining) if !self.drains.may_wait() => {
                    return Err(TransferError::Call(error).into());
                }
                _ => {}
            },
        }
        if !self.crowd.waits_for_the_source() {
            self.stall_timer.on_wait(self.link.caller())?;
        }
        Ok(())
    }

    fn on_gain(&mut self) {
        self.stall_timer.on_gain(self.link.caller());
        self.on_served();
    }

    /// The source has answered, or anybody has given a piece. While pieces come, the source is not needed.
    fn on_served(&mut self) {
        (self.served_at, self.drains) = (Instant::now(), Drains::default());
        self.watch.begin_again();
        self.link.controls.outage.on_served();
    }

    fn check_silence(&self) -> Result<(), TransferError> {
        let unserved_for = self.served_at.elapsed();
        if unserved_for < PING_AFTER {
            return Ok(());
        }
        // Pings to a peer that is known to be gone fail at once.
        let watched = self.watch.check(&self.link.endpoint, Waker::noop());
        if unserved_for < PING_TIMEOUT { Ok(()) } else { watched }
    }

    fn wanted(&self) -> Option<Wanted> {
        let (crowd, now) = (&self.crowd, Instant::now());
        let wanted = self.draft.holder.with_missing(|parts| {
            Wanted::new(parts.map(|it| it.piece).filter(|&it| !crowd.is_coming(it, now)))
        });
        wanted.filter(|_| crowd.has_room(now))
    }

    /// Other pullers have other identities than the source, and what they give is checked against its manifest.
    fn endpoint_for(&self, host: SocketAddr) -> lanebreak::Endpoint {
        if host == self.link.peer {
            self.link.endpoint.clone()
        } else {
            self.link.endpoint.for_any_identity()
        }
    }

    /// A host whose offer is `declined` is told so, or it would keep a place for that piece.
    fn ask(&mut self, host: SocketAddr, wanted: Option<Wanted>, declined: Option<usize>) {
        let request = wire::encode(&(self.token_for(host), wanted, declined));
        let call = self.endpoint_for(host).call(host, self.methods_of(host).choose, request);
        self.events.push(call.map(move |answer| Event::Offered(host, answer)).boxed_local());
        self.crowd.asked.push(host);
    }

    fn on_offer(&mut self, host: SocketAddr, answer: Result<Bytes, CallError>) -> Result<(), TransferError> {
        self.crowd.asked.extract_if(.., |asked| *asked == host).next();
        let answer = match answer {
            Ok(answer) => answer,
            Err(error) => return self.on_failure(host, &error, Duration::ZERO),
        };
        let Ok((Some(piece), _)) = wire::decode::<Option<usize>>(&answer) else { return Ok(()) };
        let missing = self.draft.holder.missing_of(Part { piece, blocks: u64::MAX });
        match missing.and_then(|part| self.crowd.claim(part, host, Instant::now())) {
            Some(claim) => self.fetch(claim, Bytes::new()),
            None => self.ask(host, self.wanted(), Some(piece)),
        }
        Ok(())
    }

    /// Asks for the slice that follows `start`.
    fn fetch(&mut self, claim: Claim, start: Bytes) {
        let (manifest, end) = (&self.draft.holder.manifest, start.len() + self.crowd.slice_bytes());
        let (request, is_last) = (
            wire::encode(&(self.token_for(claim.host), claim.part, start.len()..end)),
            end >= manifest.bytes_of(claim.part),
        );
        let append =
            move |slice: Bytes| if start.is_empty() { slice } else { [start, slice].concat().into() };
        let call = self.endpoint_for(claim.host).call(claim.host, self.methods_of(claim.host).fetch, request);
        let event = call.map(move |slice| match slice.map(append) {
            Ok(start) if !is_last && start.len() == end => Event::Sliced(claim, start),
            data => Event::Arrived(claim, data),
        });
        self.events.push(event.boxed_local());
    }

    fn on_verdict(&mut self, claim: Claim, verdict: io::Result<bool>) -> Result<(), AttemptError> {
        self.crowd.release(claim);
        match verdict {
            Ok(true) => {
                self.on_gain();
                self.crowd.on_right_piece(claim.host, Instant::now());
            }
            Ok(false) => {
                tracing::warn!(host = %claim.host, "a piece of a folder does not have its hash, and is fetched again");
                self.crowd.on_failure(claim.host, Instant::now());
                self.source_is_wrong = claim.host == self.link.peer;
            }
            Err(error) => self.failed_write = Some(error),
        }
        if self.source_is_wrong || self.failed_write.is_some() { Err(AttemptError::Stale) } else { Ok(()) }
    }

    fn on_failure(
        &mut self,
        host: SocketAddr,
        error: &CallError,
        took: Duration,
    ) -> Result<(), TransferError> {
        self.crowd.on_failure(host, Instant::now());
        if host == self.link.peer {
            self.stall_timer.on_failure(self.link.caller(), &error.failure, took)?;
        }
        Ok(())
    }

    fn token_for(&self, host: SocketAddr) -> Token {
        let admission = self.listener.admission;
        if host == self.link.peer { admission.offer.0 } else { admission.pass }
    }

    fn methods_of(&self, host: SocketAddr) -> PieceMethods {
        if host == self.link.peer { OF_THE_SOURCE } else { OF_A_PULLER }
    }
}
