//! A call through a service, with all that is needed to send it again.
//!
//! While the lanes have the call, its attempt lies in its slot. A result or a cancellation drops it there, and with it
//! any memory that the caller has lent. Only a refusal or a doubt takes it out again.

use std::net::SocketAddr;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Instant;

use lanebreak_proto::{Doubt, Failure, NewCall, Refusal, Timing};

use super::choice::{Choice, Destination, Obstacle};
use super::keeper::Probe;
use crate::calling::kept_call::KeptCall;
use crate::lanes::express::Partition;
use crate::lanes::slot::{Ending, Retry};

/// A call stops waiting for a member with `1 / TOO_LATE_PARTS` of its time left. Sent any later, it might end "unknown".
const TOO_LATE_PARTS: u32 = 16;

pub(crate) struct Attempt {
    choice: Choice,
    pub(super) partition: Partition,
    /// Its peer is that of the latest try.
    kept: KeptCall,
    /// The index that the latest try's member had.
    member: usize,
    load: Option<Arc<()>>,
    /// When a try met a certificate that it could not accept. The member's name may lead elsewhere by now.
    untrusted_at: Option<Instant>,
}

/// What has become of a call that needed a member.
pub(super) enum Progress {
    Ready(NewCall, Ending),
    Waiting(Box<Attempt>, Ending),
    Ended,
}

impl Attempt {
    /// Gives the call back with its member's address, unless it has to wait or has ended.
    pub fn begin(
        choice: &Choice,
        partition: &Partition,
        call: NewCall,
        ending: Ending,
    ) -> Option<(NewCall, Ending)> {
        let (ours, partition) = (choice.for_call(&call), partition.clone());
        let kept = KeptCall::new(call, ending.slot());
        let attempt = Self { choice: ours, partition, kept, member: 0, load: None, untrusted_at: None };
        match Box::new(attempt).advance(ending) {
            Progress::Ready(call, ending) => return Some((call, ending)),
            Progress::Waiting(attempt, ending) => choice.service.0.keeper.hold(attempt, ending),
            Progress::Ended => {}
        }
        None
    }

    pub(super) fn advance(self: Box<Self>, ending: Ending) -> Progress {
        if ending.slot().is_cancelled() {
            return self.fail(ending, Failure::NotExecuted(Refusal::Cancelled));
        }
        if let Err(failure) = self.choice.service.check_process() {
            return self.fail(ending, failure);
        }
        self.choice.service.0.keeper.note_caller(&self.partition);
        let members = self.choice.service.read();
        let tries_suspects = self.kept.call.fail_fast && !self.kept.call.needs_member_now;
        let obstacle = match self.choice.choose(&members, Some(self.partition.lanes()), tries_suspects) {
            Ok(destination) => {
                drop(members);
                if destination.is_last_resort && self.awaits_lookup(destination.member) {
                    return Progress::Waiting(self, ending);
                }
                return self.send_to(destination, ending);
            }
            Err(obstacle) => obstacle,
        };
        let gives_up = !matches!(obstacle, Obstacle::Away(_))
            || self.kept.call.needs_member_now
            || self.is_out_of_time();
        let error = gives_up.then(|| self.choice.error(&members, &obstacle));
        drop(members);
        match error {
            _ if self.partition.lanes().is_closed() => {
                self.fail(ending, Failure::NotExecuted(Refusal::Closed))
            }
            Some(error) => {
                ending.slot().set_peer(error.peer);
                self.fail(ending, error.failure)
            }
            None => Progress::Waiting(self, ending),
        }
    }

    /// Asks for a lookup of the member's name, unless one has ended since this call met the wrong certificate.
    fn awaits_lookup(&self, member: usize) -> bool {
        let Some(since) =
            self.untrusted_at.filter(|_| !self.is_out_of_time() && !self.partition.lanes().is_closed())
        else {
            return false;
        };
        let members = &mut *self.choice.service.write();
        let lookup =
            members.all.get_mut(member).and_then(|it| it.lookup.as_mut()).or(members.lookup.as_mut());
        let Some(lookup) = lookup.filter(|it| it.ended_at < Some(since)) else { return false };
        lookup.is_needed |= lookup.running_since.is_none();
        self.choice.service.wake_follower();
        true
    }

    fn send_to(mut self: Box<Self>, destination: Destination, ending: Ending) -> Progress {
        let (Destination { member, peer, backup, is_backup_avoided, load, is_last_resort }, lanes) =
            (destination, self.partition.lanes());
        let Some(call) = self.kept.next_try(ending.slot(), lanes) else {
            return match self.is_out_of_time() || lanes.is_closed() {
                true => self.fail(ending, Failure::NotExecuted(Refusal::Unreachable)),
                false => Progress::Waiting(self, ending),
            };
        };
        let peer = peer.give_to(ending.slot(), false, lanes);
        let Some((peer, ending)) = lanes.address_call(peer, ending) else { return Progress::Ended };
        let backup = backup.filter(|backup| lanes.can_reach(backup.address));
        let backup = backup.map(|backup| backup.give_to(ending.slot(), true, lanes));
        let call = NewCall {
            peer,
            backup,
            movable: !is_last_resort,
            has_standby: backup.is_some() && call.into.is_some(),
            doubts_backup: is_backup_avoided,
            ..call
        };
        if !is_last_resort {
            (self.member, self.kept.call.peer, self.load) = (member, peer, load);
            ending.slot().keep(self);
        }
        Progress::Ready(call, ending)
    }

    fn fail(self: Box<Self>, ending: Ending, failure: Failure) -> Progress {
        ending.slot().timeline.on_end(self.partition.lanes().clock.now(), Timing::default());
        drop(self);
        ending.end(Err(failure));
        Progress::Ended
    }

    /// Has the keeper choose anew, after a try at `peer`.
    fn try_again(mut self: Box<Self>, peer: SocketAddr, ending: Ending) {
        let service = self.choice.service.clone();
        self.load = None;
        ending.slot().on_refusal(peer);
        service.0.keeper.hold(self, ending);
        service.0.keeper.wake();
    }

    fn is_out_of_time(&self) -> bool {
        let NewCall { issued, timeout, .. } = self.kept.call;
        self.partition.lanes().clock.now() >= issued + timeout - timeout / TOO_LATE_PARTS
    }
}

impl Retry for Attempt {
    /// Takes the refusal of the latest try. The call ends with it, unless another try may fare better.
    fn on_refusal(mut self: Box<Self>, refusal: Refusal, ending: Ending) {
        // A held call may have followed its member to another address.
        let (service, peer) =
            (self.choice.service.clone(), ending.slot().peer().unwrap_or(self.kept.call.peer));
        let goes_on = match refusal {
            // The member has left that address.
            Refusal::Unresolved(_) => true,
            _ if refusal.shows_peer_away() => {
                service.0.keeper.avoid(&service, peer, &refusal, Probe::new(self.partition.clone()));
                true
            }
            // A step that its own caller has shed must stay shed.
            Refusal::Overloaded { .. } if ending.slot().timeline.has_left() => {
                self.choice.move_from(peer, &refusal)
            }
            _ => false,
        };
        if !goes_on || self.is_out_of_time() {
            drop(self);
            return ending.end(Err(Failure::NotExecuted(refusal)));
        }
        self.untrusted_at = matches!(refusal, Refusal::Untrusted(_)).then(Instant::now);
        self.try_again(peer, ending);
    }

    /// Only an idempotent call goes on.
    fn on_doubt(self: Box<Self>, doubt: Doubt, ending: Ending) {
        if !self.kept.call.idempotent || self.is_out_of_time() {
            drop(self);
            return ending.end(Err(Failure::Unknown(doubt)));
        }
        let (service, peer) = (&self.choice.service, ending.slot().peer().unwrap_or(self.kept.call.peer));
        if doubt == Doubt::Silent {
            service.0.keeper.avoid(service, peer, &Refusal::Unreachable, Probe::new(self.partition.clone()));
        }
        ending.slot().on_doubt(doubt);
        self.try_again(peer, ending);
    }

    /// A backup hides its member's failure, so the member's name may have moved unnoticed.
    fn on_backups_answer(&self) {
        let members = self.choice.service.read();
        let outrun = members.all.get(self.member).and_then(|member| member.lookup.as_ref());
        outrun.into_iter().for_each(|lookup| lookup.is_doubted.store(true, Relaxed));
    }
}

#[cfg(test)]
#[path = "attempt_tests.rs"]
mod tests;
