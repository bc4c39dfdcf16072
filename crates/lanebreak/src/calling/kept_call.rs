//! A call that is kept so that it can be sent again, by a service or by a name.

use std::sync::Arc;

use lanebreak_proto::NewCall;

use crate::lanes::express::Lanes;
use crate::lanes::slot::{Lender, Slot};

pub(crate) struct KeptCall {
    /// It has the buffer only until the first try.
    pub call: NewCall,
    lender: Option<Arc<dyn Lender>>,
}

impl KeptCall {
    /// Takes the call in `slot`, before its first try.
    pub fn new(call: NewCall, slot: &Slot) -> Self {
        Self { lender: call.into.as_ref().and_then(|_| slot.lender()), call }
    }

    /// Keeps a copy of the call in `slot`, whose first try is `call` itself.
    pub fn copy_of(call: &NewCall, slot: &Slot) -> Self {
        let copy = NewCall { body: call.body.clone(), into: None, ..*call };
        Self { lender: call.into.as_ref().and_then(|_| slot.lender()), call: copy }
    }

    /// `None` while a bulk thread still has the buffer, as it may if the last try's response had begun to arrive.
    pub fn next_try(&mut self, slot: &Slot, lanes: &Lanes) -> Option<NewCall> {
        let mut call = NewCall { body: self.call.body.clone(), into: self.call.into.take(), ..self.call };
        if let (None, Some(lender)) = (&call.into, &self.lender) {
            call.into = Some(lender.clone().lend(slot)?);
            lanes.prepare_for_page(&mut call);
        }
        Some(call)
    }
}
