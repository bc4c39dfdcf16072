//! Policy: whether a puller may commit its version though the source does not answer.
//!
//! While a crowd pulls, the source keeps looking at its folder, and gives each puller its [`Word`]. A puller that was paused
//! or cut off may have missed a warning, and cannot know that by itself. So it commits only if the latest word is no warning,
//! and another puller has been listening to the source until now, or until the source fell silent.
//! `version_model_tests.rs` checks this rule.

use serde::{Deserialize, Serialize};

/// What the source says of one offer. A word with a greater number is later, and replaces the others.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Word {
    pub number: u64,
    /// The source cannot vouch that the version is whole.
    pub warns: bool,
}

impl Word {
    /// Stands for a source that no longer has the offer.
    pub const WITHDRAWN: Self = Self { number: u64::MAX, warns: true };
}

/// How closely a puller has listened to the source.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Contact {
    /// It may have missed a word.
    #[default]
    Lost,
    /// The source has answered its last call, and the next is not overdue.
    Current,
    /// It was listening when the source fell silent.
    SawTheEnd,
    /// Another puller was, and has said so.
    WasToldTheEnd,
}

/// What a puller knows of its offer, and tells any other that asks.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct News {
    pub word: Word,
    pub contact: Contact,
}

impl News {
    pub fn from_the_source(word: Word) -> Self {
        Self { word, contact: Contact::Current }
    }

    /// The puller has not called the source in time, as after a pause.
    pub fn on_lapse(&mut self) {
        if self.contact == Contact::Current {
            self.contact = Contact::Lost;
        }
    }

    /// A call to the source has had no answer.
    pub fn on_silence(&mut self) {
        if self.contact == Contact::Current {
            self.contact = Contact::SawTheEnd;
        }
    }

    /// Takes in what another puller has answered.
    pub fn learn(&mut self, other: Self) {
        self.word = self.word.max(other.word);
        if self.contact != Contact::Current && other.knows_the_end() {
            self.contact = Contact::WasToldTheEnd;
        }
    }

    /// Whether it has yet to hear from another puller what became of the source.
    pub fn is_in_doubt(&self) -> bool {
        !self.word.warns && self.contact != Contact::WasToldTheEnd
    }

    /// `answers` are those that other pullers have just given, after this one had every block.
    pub fn lets_commit(mut self, answers: &[Self]) -> bool {
        answers.iter().for_each(|&other| self.learn(other));
        let has_a_witness =
            self.contact == Contact::WasToldTheEnd || answers.iter().any(|it| it.contact == Contact::Current);
        has_a_witness && !self.word.warns
    }

    fn knows_the_end(&self) -> bool {
        matches!(self.contact, Contact::SawTheEnd | Contact::WasToldTheEnd)
    }
}
