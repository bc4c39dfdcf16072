//! What a host's handlers do.

use std::time::Duration;

use lanebreak::Bytes;
use serde::{Deserialize, Serialize};

use super::messages;
use crate::cores;

/// What a host's handlers do. By default they answer at once, in a task.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Service {
    /// The processor time that each call takes. A handler that shares its core takes longer by the clock.
    pub burn: Duration,
    /// Whether they are Lanebreak's blocking handlers. Other transports always run theirs in tasks.
    pub is_blocking: bool,
}

impl Service {
    /// The response of host number `host`.
    pub(super) fn answer(self, host: u16, request: &[u8]) -> Bytes {
        // Reading a thread's clock is a system call, which the loads without burning must not pay for.
        if !self.burn.is_zero() {
            let until = cores::thread_cpu_time() + self.burn;
            while cores::thread_cpu_time() < until {}
        }
        messages::answer(host, request)
    }
}
