//! Calls and steps, and how they find their peers. It imports `lanes` and `base`.

pub(crate) mod arrivals;
pub(crate) mod call;
pub(crate) mod found;
pub(crate) mod hedged;
pub(crate) mod kept_call;
pub(crate) mod names;
pub(crate) mod peer;
pub(crate) mod quorum;
pub(crate) mod service;
pub(crate) mod step;
pub(crate) mod step_call;
pub(crate) mod stopwatch;
pub(crate) mod wait;
