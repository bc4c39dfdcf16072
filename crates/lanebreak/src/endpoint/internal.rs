//! What only this project's lab and tests need.
//!
//! None of this is part of the public API. It may change in any release.

pub use lanebreak_proto::{Path, Tuning};

use crate::Builder;

/// The settings that only this project's crates vary.
pub trait BuilderExt {
    /// Changes the protocol's policies.
    fn tuning(self, tuning: Tuning) -> Self;
}

impl BuilderExt for Builder {
    fn tuning(mut self, tuning: Tuning) -> Self {
        self.settings.config.tuning = tuning;
        self
    }
}
