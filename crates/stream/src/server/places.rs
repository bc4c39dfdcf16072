//! How many streams a server has, and whether it takes more.

use std::sync::Arc;

use lanebreak::Refusal;
use tokio::sync::watch;

use crate::frame::NO_PLACE;

/// A stream that has ended is kept without a place until its client says that it has the end. So many may be, beside one for each place.
const ENDED_STREAMS: usize = 16_384;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub enum Phase {
    #[default]
    Serving,
    Draining,
    /// The drain's time is up.
    Ending,
}

#[derive(Debug, Default)]
struct Counts {
    phase: Phase,
    in_progress: usize,
    kept: usize,
    last_batches: usize,
}

/// Its waiters are woken only by a new phase, and by the last stream's end in a drain.
#[derive(Clone, Debug, Default)]
pub struct Places(watch::Sender<Counts>);

/// Held while a stream's handler runs, or it has something to deliver.
pub struct Place {
    places: Places,
    /// How many the server has.
    most: usize,
}

/// Held in place of that while a trunk's client has yet to confirm the stream's end. Such a stream may hold megabytes, so there is
/// one at most for each place.
pub struct LastBatch(Places);

/// Held while a stream is in its endpoint's table or in a trunk.
pub struct Kept(Places);

impl Places {
    pub fn take(&self, most: usize) -> Result<(Arc<Place>, Kept), Refusal> {
        let mut refusal = None;
        self.0.send_if_modified(|counts| {
            if counts.phase != Phase::Serving {
                refusal = Some(Refusal::Draining);
            } else if counts.in_progress >= most || counts.kept >= 2 * most + ENDED_STREAMS {
                refusal = Some(NO_PLACE);
            } else {
                (counts.in_progress, counts.kept) = (counts.in_progress + 1, counts.kept + 1);
            }
            false
        });
        refusal.map_or_else(|| Ok((Place { places: self.clone(), most }.into(), Kept(self.clone()))), Err)
    }

    pub fn kept(&self) -> usize {
        self.0.borrow().kept
    }

    pub fn phase(&self) -> Phase {
        self.0.borrow().phase
    }

    pub fn begin(&self, phase: Phase) {
        self.0.send_modify(|counts| counts.phase = phase.max(counts.phase));
    }

    pub async fn reaches(&self, phase: Phase) {
        let _ = self.0.subscribe().wait_for(|counts| counts.phase >= phase).await;
    }

    pub async fn emptied(&self) {
        let _ = self.0.subscribe().wait_for(|counts| counts.in_progress + counts.kept == 0).await;
    }

    fn release(&self, count: fn(&mut Counts) -> &mut usize) {
        self.0.send_if_modified(|counts| {
            *count(counts) -= 1;
            counts.phase != Phase::Serving && counts.in_progress + counts.kept == 0
        });
    }
}

impl Place {
    pub fn last_batch(&self) -> Option<LastBatch> {
        let mut has_room = false;
        self.places.0.send_if_modified(|counts| {
            has_room = counts.last_batches < self.most;
            counts.last_batches += usize::from(has_room);
            false
        });
        has_room.then(|| LastBatch(self.places.clone()))
    }
}

impl Drop for Place {
    fn drop(&mut self) {
        self.places.release(|counts| &mut counts.in_progress);
    }
}

impl Drop for LastBatch {
    fn drop(&mut self) {
        self.0.release(|counts| &mut counts.last_batches);
    }
}

impl Drop for Kept {
    fn drop(&mut self) {
        self.0.release(|counts| &mut counts.kept);
    }
}

#[cfg(test)]
#[path = "places_tests.rs"]
mod tests;
