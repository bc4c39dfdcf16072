//! Remembers which of the latest packet numbers have been seen, in a ring of words (RFC 6479).

const WORDS: usize = 17;
/// How far below the highest number a replay can still be detected. Packets of a higher priority may pass a packet, as many
/// as a port holds: 700 of full size in 1 MB.
const WINDOW: u64 = (WORDS as u64 - 1) * 64;

/// Accepts each number at most once. A number far below the highest is too old to tell, and refused.
#[derive(Clone, Debug, Default)]
pub(crate) struct ReplayWindow {
    /// One past the highest number seen.
    end: u64,
    /// A bit for each number. A word is cleared when the highest number moves into it.
    /// Most sessions get their numbers in order, and so never need any.
    seen: Option<Box<[u64; WORDS]>>,
}

impl From<u64> for ReplayWindow {
    /// One that has seen every number below `end`.
    fn from(end: u64) -> Self {
        Self { end, seen: None }
    }
}

impl ReplayWindow {
    pub fn end(&self) -> u64 {
        self.end
    }

    pub fn is_new(&self, number: u64) -> bool {
        let is_unseen = |seen: &[u64; WORDS]| seen[slot(number / 64)] >> (number % 64) & 1 == 0;
        number >= self.end || self.end - number <= WINDOW && self.seen.as_deref().is_some_and(is_unseen)
    }

    /// Records a number that was new, once its packet has proved authentic.
    pub fn record(&mut self, number: u64) {
        if self.seen.is_none() && number == self.end {
            self.end += 1;
            return;
        }
        let seen = self.seen.get_or_insert_with(|| {
            let mut all_below = [u64::MAX; WORDS];
            all_below[slot(self.end / 64)] = (1 << (self.end % 64)) - 1;
            all_below.into()
        });
        if number >= self.end {
            (self.end.div_ceil(64)..=number / 64).take(WORDS).for_each(|word| seen[slot(word)] = 0);
            self.end = number + 1;
        }
        seen[slot(number / 64)] |= 1 << (number % 64);
    }
}

fn slot(word: u64) -> usize {
    (word % WORDS as u64) as usize
}

#[cfg(test)]
#[path = "replay_tests.rs"]
mod tests;
