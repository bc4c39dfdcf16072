//! What a partition tells the scheduler, and the one thing that they share.

use std::sync::Arc;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::{Acquire, Release};
use std::time::Duration;

use super::identity::Identity;
use crate::handoff::PeersMessage;
use crate::path::Path;
use crate::units::{Chunks, GrantNumber, Priority, Tag, Time};

/// From a partition to the scheduler. Opaque to whoever carries it.
#[derive(Debug)]
pub struct Feedback(pub(super) Tag, pub(super) Event);

#[derive(Debug)]
pub(super) enum Event {
    /// A message has been announced. It has no allowance if it goes into its caller's own buffer.
    Began(Identity, Option<Allowance>),
    Arrived(Arrival),
    /// The answer to the probe with this number has come, at this priority and by this path.
    Marker(GrantNumber, Priority, Path),
    /// Every partition can now open the message's chunks, so it may be striped.
    Shared,
    /// Another partition than its own has finished it, so that one must be told.
    Finished(PeersMessage),
    /// The message is whole, or is no longer wanted.
    Ended,
}

/// Authentic chunks that were new, answer one grant, and were read together.
#[derive(Clone, Copy, Debug)]
pub(super) struct Arrival {
    pub grant: GrantNumber,
    pub chunks: Chunks,
    pub priority: Priority,
    pub path: Path,
    /// How many of them a switch had marked.
    pub marked: usize,
    /// When the first reached this host.
    pub at: Time,
    /// How long the sender had had the grant when it sent the first.
    pub held: Duration,
}

/// How many bytes of a message its partition may keep. The scheduler raises it before it grants them, so the
/// partition learns of it no later than the chunks come, whichever thread sent the grant.
#[derive(Clone, Debug, Default)]
pub(super) struct Allowance(Arc<AtomicUsize>);

impl Allowance {
    pub fn bytes(&self) -> usize {
        self.0.load(Acquire)
    }

    pub fn set(&self, bytes: usize) {
        self.0.store(bytes, Release);
    }
}
