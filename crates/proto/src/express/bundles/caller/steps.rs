//! The steps that have yet to end. Each is one record, which gathers its calls' results.

use bytes::Bytes;
use slotmap::SlotMap;
use smallvec::SmallVec;

use super::bundle::BundleKey;
use crate::counters::Counters;
use crate::failure::{Failure, Outcome};

slotmap::new_key_type! {
    /// Names a step. It is harmless to use after the step has ended.
    pub struct StepId;
}

/// A step that has ended: its token, and each call's result in the order in which the calls were given.
pub type Ended<T> = (T, Vec<Result<Bytes, Failure>>);

/// One call of a step.
#[derive(Clone, Copy)]
pub struct Place {
    pub step: StepId,
    pub call: u32,
}

struct Step<T> {
    token: T,
    results: Vec<Result<Bytes, Failure>>,
    /// The calls that have not ended, and one more until all have been added.
    open: usize,
    /// Every bundle that has one of its calls.
    bundles: SmallVec<[BundleKey; 4]>,
}

pub struct Steps<T> {
    open: SlotMap<StepId, Step<T>>,
    pub ended: Vec<Ended<T>>,
}

impl<T> Default for Steps<T> {
    fn default() -> Self {
        Self { open: SlotMap::with_key(), ended: Vec::new() }
    }
}

impl<T> Steps<T> {
    /// The step cannot end until it is [released](Self::release).
    pub fn begin(&mut self, token: T, expected_calls: usize) -> StepId {
        self.open.insert(Step {
            token,
            results: Vec::with_capacity(expected_calls),
            open: 1,
            bundles: SmallVec::new(),
        })
    }

    #[inline]
    pub fn add_call(&mut self, id: StepId) -> Place {
        let step = &mut self.open[id];
        step.results.push(Ok(Bytes::new()));
        step.open += 1;
        Place { step: id, call: step.results.len() as u32 - 1 }
    }

    pub fn add_bundle(&mut self, id: StepId, bundle: BundleKey) {
        self.open[id].bundles.push(bundle);
    }

    /// Some of them may have ended.
    pub fn bundles(&self, id: StepId) -> &[BundleKey] {
        self.open.get(id).map_or(&[], |step| &step.bundles)
    }

    #[inline]
    pub fn end_call(
        &mut self,
        Place { step, call }: Place,
        result: Result<Bytes, Failure>,
        counters: &mut Counters,
    ) {
        *match result.as_ref().map_err(Failure::outcome) {
            Ok(_) => &mut counters.calls_ok,
            Err(Outcome::NotExecuted) => &mut counters.calls_not_executed,
            Err(Outcome::Executed) => &mut counters.calls_executed,
            Err(Outcome::Unknown) => &mut counters.calls_unknown,
        } += 1;
        self.open[step].results[call as usize] = result;
        self.release(step);
    }

    #[inline]
    pub fn release(&mut self, id: StepId) {
        self.open[id].open -= 1;
        if self.open[id].open == 0 {
            self.ended.extend(self.open.remove(id).map(|step| (step.token, step.results)));
        }
    }

    pub fn len(&self) -> usize {
        self.open.len()
    }
}
