//! The calls that move a folder. Each may run twice, or late, without harm. They are encoded by `postcard`, and any bulk
//! data follows. Releases work together, so a message may only gain an optional end, and an enum further variants at its end.

use std::net::SocketAddr;
use std::time::Duration;

use lanebreak::Request;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use super::manifest::{ManifestId, Part};
use super::modes::Modes;
use crate::client::link::Link;
use crate::common::error::AttemptError;
pub(super) use crate::common::message::{decode, encode};
use crate::disk::ground::Ground;

/// A [`List`], the patterns to exclude and any offer that has wholly arrived in, and a [`Listing`] and its [`Details`] out.
pub const LIST: &str = "lanebreak.folder.list";
/// An offer, an offset and a length in, and up to [`MAX_PART_BYTES`](crate::client::link::MAX_PART_BYTES) of the manifest out.
pub const MANIFEST: &str = "lanebreak.folder.manifest";
/// An offer, and whether the caller still lacks some of it, in. [`Introductions`] out.
pub const JOIN: &str = "lanebreak.folder.join";
/// An offer, and whether the caller knows of other pullers, in. The source's [`Word`](super::word::Word) out.
pub const WORD: &str = "lanebreak.folder.word";
/// A pass in, and a puller's [`News`](super::word::News) out.
pub const NEWS: &str = "lanebreak.share.news";
/// A push's ticket and a [`Push`] in, and its [`Stage`] out.
pub const PUSH: &str = "lanebreak.folder.push";

/// How pieces are had from one kind of host. A request begins with the offer for the source, and with the pass for a puller.
#[derive(Clone, Copy)]
pub struct PieceMethods {
    /// Any [`Wanted`] and any offer that is declined in. A piece's number out as soon as one can be offered, or none after a while.
    pub choose: &'static str,
    /// A [`Part`] and any range of its bytes in, and those bytes out.
    pub fetch: &'static str,
}

pub const OF_THE_SOURCE: PieceMethods =
    PieceMethods { choose: "lanebreak.folder.choose", fetch: "lanebreak.folder.fetch" };
pub const OF_A_PULLER: PieceMethods =
    PieceMethods { choose: "lanebreak.share.choose", fetch: "lanebreak.share.fetch" };

/// Names one [offer](super::offered), and so one folder's pins and watch, where a manifest's id would name only contents.
/// It is a secret of the source and of those whom that lets pull, and is sent to nobody else.
#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
pub struct OfferId(pub Token);

pub type Token = [u8; 32];

impl OfferId {
    pub fn random() -> Self {
        let mut secret = Token::default();
        getrandom::fill(&mut secret).expect("the system has a random generator");
        Self(secret)
    }

    /// By this a puller knows a `caller` that the source has let pull. A host that overhears it has another identity.
    pub fn pass_for(&self, caller: &Request) -> blake3::Hash {
        blake3::keyed_hash(&self.0, caller.identity().unwrap_or_default().as_bytes())
    }
}

/// What the source gives to one puller.
#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
pub struct Admission {
    pub offer: OfferId,
    pub pass: Token,
}

#[derive(Serialize, Deserialize)]
pub struct List<'a> {
    pub name: &'a str,
    /// From the last [`Listing::Pending`].
    pub survey: Option<u64>,
    /// An offer of which the source itself has sent a wrong block.
    pub doubted: Option<OfferId>,
}

#[derive(Serialize, Deserialize)]
pub enum Listing {
    /// Ask again, for this survey or a later one.
    Pending(u64),
    /// Version 0.2 had its `Ready` here. So each release finds the other's malformed, and says to run the same at both ends.
    Retired,
    /// The folder lost files during the survey.
    Shrinking,
    /// The version that has arrived was removed or replaced, and had not been written to.
    Outlived,
    Ready {
        id: ManifestId,
        manifest_bytes: usize,
        admission: Admission,
    },
}

#[derive(Default, Serialize, Deserialize)]
pub struct Details {
    /// Names this run of the server.
    pub server: u64,
    /// The folder's name with no link in it, if a request can give that.
    pub name: Option<String>,
    /// If the folder may still have a writer, after how long to look at it again.
    pub settles_in: Option<Duration>,
    /// Of the folder that is being hashed, or zero.
    pub total_bytes: u64,
    /// As in a [`Walk`](super::tree::Walk).
    pub ground: Option<Ground>,
    /// Of a version that is ready.
    pub modes: Modes,
}

#[derive(Default, Serialize, Deserialize)]
pub struct Introductions {
    /// Some of the other hosts that have joined, chosen at random.
    pub some: Vec<SocketAddr>,
    /// How many others there are.
    pub others: usize,
    /// How many of those still lack pieces.
    pub others_pulling: usize,
}

/// A bit for each piece from `first` on.
#[derive(Serialize, Deserialize)]
pub struct Wanted {
    pub first: usize,
    pub bits: Vec<u8>,
}

impl Wanted {
    /// So that a request fits one packet.
    pub const MAX_PIECES: usize = 4_096;

    /// The first of `pieces`, which ascend. `None` if there are none.
    pub fn new(pieces: impl Iterator<Item = usize>) -> Option<Self> {
        let mut pieces = pieces.peekable();
        let (first, mut bits) = (*pieces.peek()?, Vec::new());
        for bit in pieces.map(|piece| piece - first).take_while(|&bit| bit < Self::MAX_PIECES) {
            bits.resize(bit / 8 + 1, 0);
            bits[bit / 8] |= 1 << (bit % 8);
        }
        Some(Self { first, bits })
    }

    pub fn pieces(&self) -> impl Iterator<Item = usize> {
        let bits = (0..Self::MAX_PIECES.min(8 * self.bits.len()))
            .filter(|bit| self.bits[bit / 8] >> (bit % 8) & 1 == 1);
        bits.filter_map(|bit| self.first.checked_add(bit))
    }
}

#[derive(Serialize, Deserialize)]
pub enum Push<'a> {
    /// The manifest from `offset` on follows. At 0, this begins the push. After its last byte come any [`Modes`].
    Manifest {
        name: &'a str,
        manifest_bytes: usize,
        offset: usize,
    },
    Status,
    /// The part's bytes follow. The answer is empty.
    Put(Part),
    /// The answer is "busy" until the commit has ended.
    Commit,
    /// As `Put`, for some of the bytes, from `offset` on. Only one part at a time may come so.
    Slice {
        part: Part,
        offset: usize,
    },
    /// The push has stopped, and may be forgotten. The answer is empty.
    Release,
}

#[derive(Serialize, Deserialize)]
pub enum Stage {
    /// The server has this much of the manifest.
    Manifest(usize),
    /// It looks for blocks that it has already, or syncs them.
    Working,
    Wants {
        parts: Vec<Part>,
        held_bytes: u64,
    },
    Synced,
    Committed,
}

pub fn decode_answer<T: DeserializeOwned>(link: &Link<'_>, answer: &[u8]) -> Result<T, AttemptError> {
    postcard::from_bytes(answer)
        .map_err(|_| link.refused("its answer is malformed; run the same version at both ends".into()))
}

/// Asks the server until there is an answer.
pub fn ask<T: DeserializeOwned>(
    link: &mut Link<'_>,
    method: &str,
    request: &[u8],
) -> Result<T, AttemptError> {
    let answer = link.ask_of(method, request)?;
    decode_answer(link, &answer)
}

#[cfg(test)]
#[path = "wire_tests.rs"]
mod tests;
