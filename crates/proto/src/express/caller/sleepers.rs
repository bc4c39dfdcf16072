//! What is left of a peer and its channel while no call uses them (P116).
//!
//! After a few idle seconds the session's trust has lapsed, and all that was learned of queues is stale. Only the channel
//! and its path are worth keeping.
//!
//! What must stay true: a channel that wakes repeats no number and no nonce. No callee is both asleep and awake.

use std::time::Duration;

use rustc_hash::FxHashMap;

use super::FORGET_AFTER;
use super::directory::Callee;
use super::link::DormantLink;
use crate::express::idle::{expire_at, tidy_at};
use crate::path::Steering;
use crate::units::{SessionId, Time};

/// It is longer than a call, so the server has let go of the channel's bundles by then.
const SLEEP_AFTER: Duration = Duration::from_millis(2_500);

pub struct Sleeper {
    pub callee: Callee,
    pub link: DormantLink,
    pub steering: Steering,
}

#[derive(Default)]
pub struct Sleepers {
    by_channel: FxHashMap<SessionId, Box<Sleeper>>,
    by_callee: FxHashMap<Callee, SessionId>,
}

/// When a peer that was last used at this time may sleep.
pub fn sleeps_at(used_at: Time) -> Time {
    tidy_at(used_at + SLEEP_AFTER)
}

impl Sleepers {
    pub fn insert(&mut self, channel: SessionId, sleeper: Sleeper) {
        self.by_callee.insert(sleeper.callee, channel);
        self.by_channel.insert(channel, Box::new(sleeper));
    }

    pub fn take(&mut self, channel: SessionId) -> Option<Box<Sleeper>> {
        self.by_channel.remove(&channel).inspect(|sleeper| _ = self.by_callee.remove(&sleeper.callee))
    }

    pub fn channel_of(&self, callee: Callee) -> Option<SessionId> {
        self.by_callee.get(&callee).copied()
    }

    /// When this channel is to be forgotten, if it is asleep.
    pub fn expires_at(&self, channel: SessionId) -> Option<Time> {
        Some(expire_at(self.by_channel.get(&channel)?.link.heard_at + FORGET_AFTER))
    }

    pub fn len(&self) -> usize {
        self.by_channel.len()
    }
}
