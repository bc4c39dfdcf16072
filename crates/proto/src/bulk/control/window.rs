//! One flow's congestion window (rule B1): slow start and AIMD, with CUBIC's decrease for a loss (RFC 9438) and
//! DCTCP's for ECN marks (RFC 8257). Nothing else shrinks it, and it is cut at most once a round trip.

use crate::units::Time;

/// Two full batches: one on the wire while the next is asked for. Grants are paced, so this is no burst.
pub(in crate::bulk) const INITIAL_BYTES: usize = 128 << 10;
/// What is left of the window after a loss.
const LOSS_FACTOR: f64 = 0.7;
/// A path may lose so many chunks in a round trip, or one in so many, with no congestion. PCC allows the same part.
const STRAY_CHUNKS: usize = 2;
const STRAY_PARTS: usize = 20;
/// Loss is light while it is under one part in so many of the flow's latest chunks, of which it takes so many to tell.
const LIGHT_PARTS: usize = 12;
const RECENT_CHUNKS: std::ops::Range<usize> = 512..2_048;
/// DCTCP's `g`.
const MARKING_GAIN: f64 = 1.0 / 16.0;

#[derive(Clone, Copy, Debug)]
pub(super) struct Window {
    bytes: f64,
    /// It grows and is cut as so many windows together would be, as in MulTCP.
    pub weight: f64,
    slow_start_threshold: f64,
    /// DCTCP's `alpha`: the smoothed part of the bytes that were marked.
    marking: f64,
    /// When the present round trip began, and the bytes that have arrived in it: all, and the marked.
    round: (Time, usize, usize),
    /// The chunks that have been found lost in it.
    lost_chunks: usize,
    /// Grants from before this time say nothing of the present window.
    cut_at: Time,
    undo: Option<Undo>,
    /// Of the flow's latest chunks: those that were lost, and all.
    recent: (usize, usize),
    /// Whether marks made the latest cut, and not a loss.
    is_cut_for_marks: bool,
}

/// The window before a cut for loss, and how many of the chunks that were taken for lost have not turned up since.
#[derive(Clone, Copy, Debug)]
struct Undo {
    bytes: f64,
    slow_start_threshold: f64,
    chunks: usize,
}

impl Window {
    pub fn new(bytes: usize) -> Self {
        let (round, lost_chunks, cut_at, undo) = Default::default();
        Self {
            bytes: bytes as f64,
            weight: 1.0,
            slow_start_threshold: f64::INFINITY,
            marking: 1.0,
            round,
            lost_chunks,
            cut_at,
            undo,
            recent: (0, 0),
            is_cut_for_marks: false,
        }
    }

    pub fn bytes(&self) -> usize {
        self.bytes as usize
    }

    /// Gives up whatever lies beyond `bytes`, so that a cut begins from what was in use.
    pub fn limit(&mut self, bytes: usize) {
        self.bytes = self.bytes.min(bytes as f64);
    }

    /// Takes `bytes` that were granted at `issued`, of which `marked_bytes` met congestion.
    pub fn on_arrival(
        &mut self,
        now: Time,
        issued: Time,
        bytes: usize,
        marked_bytes: usize,
        least_bytes: usize,
    ) {
        let (began, all, marked) = self.round;
        self.round = (began, all + bytes, marked + marked_bytes);
        if issued > began {
            self.marking += MARKING_GAIN * (self.round.2 as f64 / self.round.1 as f64 - self.marking);
            (self.round, self.lost_chunks) = ((now, 0, 0), 0);
        }
        if marked_bytes > 0 && issued >= self.cut_at {
            self.cut(now, 1.0 - self.marking / 2.0, least_bytes);
            self.is_cut_for_marks = true;
        }
    }

    /// Grows for `bytes` that were granted at `issued`: by as much in slow start, and else by a chunk a round trip.
    pub fn grow(&mut self, issued: Time, bytes: usize, chunk_bytes: usize) {
        if issued >= self.cut_at {
            let is_starting = self.bytes < self.slow_start_threshold;
            self.bytes += bytes as f64
                * if is_starting { 1.0 } else { (self.weight * chunk_bytes as f64 / self.bytes).min(1.0) };
        }
    }

    /// Counts lost `chunks`. Returns whether this round trip has lost so many that it is congestion, queue or no queue.
    pub fn count_loss(&mut self, chunks: usize, chunk_bytes: usize) -> bool {
        self.lost_chunks += chunks;
        self.lost_chunks > STRAY_CHUNKS.max(self.bytes() / chunk_bytes / STRAY_PARTS)
    }

    /// Counts so many `chunks` toward the lasting rate of loss, of which so many were `lost`.
    pub fn count_chunks(&mut self, chunks: usize, lost: usize) {
        let parts = if self.recent.1 >= RECENT_CHUNKS.end { 2 } else { 1 };
        self.recent = (self.recent.0 / parts + lost, self.recent.1 / parts + chunks);
    }

    /// Whether the lasting rate of loss is too low for an overflow.
    pub fn is_loss_light(&self) -> bool {
        self.recent.1 >= RECENT_CHUNKS.start && self.recent.0 * LIGHT_PARTS < self.recent.1
    }

    /// Marks count for nothing now. If they made the latest cut, slow start resumes.
    pub fn forget_marks(&mut self, issued: Time) {
        if self.is_cut_for_marks {
            self.resume_slow_start(issued);
        }
    }

    /// Takes a sign that what was granted at `issued` met no congestion, unless that belongs to the latest cut.
    pub fn resume_slow_start(&mut self, issued: Time) {
        if issued >= self.cut_at {
            self.slow_start_threshold = f64::INFINITY;
        }
    }

    /// Takes the loss to congestion of `chunks` that were granted at `issued` or before.
    pub fn on_loss(&mut self, now: Time, issued: Time, chunks: usize, least_bytes: usize) {
        if issued >= self.cut_at {
            let Self { bytes, slow_start_threshold, .. } = *self;
            self.cut(now, LOSS_FACTOR, least_bytes);
            self.is_cut_for_marks = false;
            self.undo = Some(Undo { bytes, slow_start_threshold, chunks });
        } else if let Some(undo) = &mut self.undo {
            undo.chunks += chunks;
        }
    }

    /// Takes `chunks` that had been taken for lost. If all were only reordered, the cut is undone (RFC 3708).
    pub fn on_late(&mut self, chunks: usize) {
        if let Some(undo) = self.undo.take_if(|undo| undo.chunks <= chunks) {
            (self.bytes, self.slow_start_threshold) = (self.bytes.max(undo.bytes), undo.slow_start_threshold);
        } else if let Some(undo) = &mut self.undo {
            undo.chunks -= chunks;
        }
    }

    fn cut(&mut self, now: Time, factor: f64, least_bytes: usize) {
        self.bytes =
            (self.bytes * (1.0 - (1.0 - factor) / self.weight)).max(self.bytes.min(least_bytes as f64));
        (self.slow_start_threshold, self.cut_at, self.undo) = (self.bytes, now, None);
    }
}

#[cfg(test)]
#[path = "window_tests.rs"]
mod tests;
