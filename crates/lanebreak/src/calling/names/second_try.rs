//! Sends a call by name again if the wrong server has its name's old address.
//!
//! With a shared key, the welcome of such a server has the call held for a new lookup (rule S10). A server whose certificate is for
//! another name gives no welcome, so the call is refused instead. It has not left, and may go where the name leads now.

use std::sync::Arc;

use lanebreak_proto::{Doubt, Failure, NewCall, Refusal};

use super::Name;
use crate::calling::kept_call::KeptCall;
use crate::lanes::express::{Partition, dialled};
use crate::lanes::slot::{Ending, Failover, Retry, Slot};

pub(crate) struct SecondTry {
    name: Arc<Name>,
    partition: Partition,
    /// `None` only opens the session.
    kept: Option<KeptCall>,
}

impl SecondTry {
    /// Leaves a copy of `call` with its slot.
    pub fn keep(name: &Arc<Name>, partition: &Partition, slot: &Slot, call: Option<&NewCall>) {
        let kept = call.map(|call| KeptCall::copy_of(call, slot));
        slot.keep(Box::new(Self { name: name.clone(), partition: partition.clone(), kept }));
    }
}

impl Retry for SecondTry {
    fn on_refusal(self: Box<Self>, refusal: Refusal, ending: Ending) {
        let (slot, is_untrusted) = (ending.slot().clone(), matches!(refusal, Refusal::Untrusted(_)));
        let failure = Failure::NotExecuted(refusal);
        let Some(peer) = slot.peer().filter(|_| is_untrusted) else {
            drop(self);
            return ending.end(Err(failure));
        };
        let (name, clock) = (self.name.clone(), self.partition.lanes().clock);
        name.report(peer, &failure);
        let needs_lookup = name.find(clock, slot.deadline(), slot, move |found| {
            let Self { partition, kept, .. } = *self;
            // This drops `kept`, so whatever the caller has lent is free before it hears of the end.
            let next_try = |found| match kept {
                Some(mut kept) => Some((found, Some(kept.next_try(ending.slot(), partition.lanes())?))),
                None => Some((found, None)),
            };
            match found.ok().filter(|found| dialled(found.address) != peer).and_then(next_try) {
                Some((found, call)) => {
                    let address = found.give_to(ending.slot(), false, partition.lanes());
                    partition.call(address, call, ending);
                }
                None => ending.end(Err(failure)),
            }
        });
        if needs_lookup {
            name.start_lookup();
        }
    }

    fn on_doubt(self: Box<Self>, doubt: Doubt, ending: Ending) {
        drop(self);
        ending.end(Err(Failure::Unknown(doubt)));
    }

    fn on_backups_answer(&self) {}
}
