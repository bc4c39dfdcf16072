//! Policy: whether pieces that run out of time were kept waiting, or were lost on their way.
//!
//! Even a message that is last in line is granted a chunk now and then. So the two ends' counters show which it is.

use lanebreak::layers::BulkCounters;

/// So many messages must have been tried in vain to show that a path is broken. Fewer may be chance, or may have been
/// counted at one end and not yet at the other.
const PROOF_MESSAGES: u64 = 4;

/// The counters that two ends keep of each other, at about one time.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct PathCounters {
    pub sender: BulkCounters,
    pub receiver: BulkCounters,
}

/// What a path has done with long messages, over some time.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(crate) enum Delivery {
    /// There were none.
    Unused,
    /// They have hardly had a grant, at one end or the other.
    Untried,
    /// Most of what was sent has come.
    Sound,
    /// Some has.
    Lossy,
    /// None has reached the receiver's bulk lane. They were lost, or refused at once.
    Unannounced,
    /// Their grants or their full chunks were all lost.
    Broken,
}

impl PathCounters {
    /// How much each count has grown. `None` if either end has begun anew.
    pub fn since(&self, before: &Self) -> Option<Self> {
        let growth = |now: BulkCounters, before: BulkCounters| {
            let mut words = to_words(now);
            for (word, before) in words.iter_mut().zip(to_words(before)) {
                *word = word.checked_sub(before)?;
            }
            Some(from_words(words))
        };
        Some(Self {
            sender: growth(self.sender, before.sender)?,
            receiver: growth(self.receiver, before.receiver)?,
        })
    }

    pub fn delivery(&self) -> Delivery {
        let Self { sender, receiver } = self;
        let loses_grants =
            sender.granted == 0 && receiver.announced.min(receiver.grants_sent) >= PROOF_MESSAGES;
        match receiver.chunks_received {
            0 if loses_grants || sender.served >= PROOF_MESSAGES => Delivery::Broken,
            0 if receiver.announced == 0 && sender.offered >= PROOF_MESSAGES => Delivery::Unannounced,
            0 if sender.offered == 0 => Delivery::Unused,
            0 => Delivery::Untried,
            chunks if chunks >= sender.chunks_sent / 2 => Delivery::Sound,
            _ => Delivery::Lossy,
        }
    }
}

/// In the order in which they travel.
pub(crate) fn to_words(counters: BulkCounters) -> [u64; 8] {
    let BulkCounters {
        offered,
        granted,
        served,
        chunks_sent,
        announced,
        grants_sent,
        chunks_received,
        finished,
    } = counters;
    [offered, granted, served, chunks_sent, announced, grants_sent, chunks_received, finished]
}

pub(crate) fn from_words(words: [u64; 8]) -> BulkCounters {
    let [offered, granted, served, chunks_sent, announced, grants_sent, chunks_received, finished] = words;
    BulkCounters { offered, granted, served, chunks_sent, announced, grants_sent, chunks_received, finished }
}
