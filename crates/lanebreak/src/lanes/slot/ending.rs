//! The lane's side of a slot.

use std::sync::Arc;

use bytes::Bytes;
use lanebreak_proto::{Doubt, Failure, Refusal, RoleId, Time};

use super::Slot;

/// The sending half of a call's [`Slot`]. The protocol keeps it as the call's *token*, and gives it back with the result.
pub(crate) struct Ending {
    slot: Slot,
}

impl Ending {
    #[inline]
    pub fn new(slot: Slot) -> Self {
        Self { slot }
    }

    /// The protocol is about to send the request. Returns `false` if the call has been ended "not executed".
    pub fn may_leave(&self, now: Time) -> bool {
        let may_leave = self.slot.departure.send();
        if may_leave {
            self.slot.timeline.on_leaving(now);
        }
        may_leave
    }

    pub fn looked_up_at(&self, is_backup: bool) -> Time {
        self.slot.looked_up_at(is_backup)
    }

    pub fn role(&self, is_backup: bool) -> Option<RoleId> {
        self.slot.role(is_backup)
    }

    #[inline]
    pub fn slot(&self) -> &Slot {
        &self.slot
    }

    pub fn end(self, result: Result<Bytes, Failure>) {
        self.end_or_retry(result);
    }

    /// Returns whether that has woken the waiter of its step, or of its lone call.
    fn end_or_retry(self, result: Result<Bytes, Failure>) -> bool {
        if let Err(Failure::NotExecuted(refusal)) = &result
            && let Some(attempt) = self.slot.take_attempt()
        {
            self.slot.departure.requeue();
            attempt.on_refusal(refusal.clone(), self);
            return false;
        }
        if let Err(Failure::Unknown(doubt @ (Doubt::Silent | Doubt::SessionLost))) = result
            && let Some(attempt) = self.slot.take_attempt()
        {
            attempt.on_doubt(doubt, self);
            return false;
        }
        if self.slot.timeline.is_by_backup() {
            self.slot.take_attempt().inspect(|attempt| attempt.on_backups_answer());
        }
        self.slot.fill(result)
    }

    /// Ends each of `ended`, and empties it. Responses to one step's plain calls that come in a row take its lock once.
    /// Returns how many waiters it has woken.
    pub fn end_all(ended: &mut Vec<(Self, Result<Bytes, Failure>)>) -> usize {
        let (mut rest, mut woken) = (&mut ended[..], 0);
        while let Some((first, _)) = rest.first() {
            let group = &first.slot.group;
            let in_a_row =
                rest.iter().take_while(|(ending, _)| Arc::ptr_eq(&ending.slot.group, group)).count();
            let run = rest.split_off_mut(..in_a_row).expect("they were counted");
            woken += usize::from(Self::end_plain_calls(run));
        }
        for (ending, result) in ended.drain(..) {
            if !ending.slot.has_ended() {
                woken += usize::from(ending.end_or_retry(result));
            }
        }
        woken
    }

    /// Returns whether that has woken a waiter.
    fn end_plain_calls(run: &mut [(Self, Result<Bytes, Failure>)]) -> bool {
        let (mut locked, mut waiter) = (None, None);
        for (Self { slot }, result) in run {
            let Slot { group, index } = &*slot;
            let (group, record) = locked.get_or_insert_with(|| (&**group, group.record()));
            if let Ok(response) = result
                && record.entries[*index].extras.is_none()
                && !slot.has_ended()
            {
                waiter = group.settle(record, *index, Some(Ok(std::mem::take(response))));
            }
        }
        drop(locked);
        waiter.is_some_and(super::Waiter::wake)
    }
}

impl Drop for Ending {
    #[inline]
    fn drop(&mut self) {
        if !self.slot.has_ended() {
            self.slot.fill(Err(match self.slot.departure.withdraw() {
                true => Failure::NotExecuted(Refusal::Closed),
                false => Failure::Unknown(Doubt::Closed),
            }));
        }
    }
}
