//! The requests that a transfer is made of. Each may run twice, or late, without harm.

use std::io;
use std::ops::Range;
use std::time::Duration;

use bytes::{Buf, BufMut, Bytes};
use lanebreak::Method;
use serde::{Deserialize, Serialize};

use crate::common::error::ServerError;
use crate::common::fence::Claim;

pub(crate) const METHOD: &str = "lanebreak.transfer";
/// An [`Inquiry`] in, and an [`Outlook`] out, with the server's counters for the inquirer. It waits for no worker and no disk.
pub(crate) const OUTLOOK_METHOD: &str = "lanebreak.transfer.outlook";
/// Forbids the commit of a draft. Its [`Ticket`] in, and one byte out: 1 if that was in time, and 0 if not. It is urgent,
/// and so never refused, for the commits themselves may hold every worker and every request of their peer.
pub(crate) const WITHDRAW_METHOD: &str = "lanebreak.transfer.withdraw";
/// The most that one call moves or compares.
pub(crate) const MAX_PIECE_BYTES: u64 = 2 << 20;
/// What a policy calls the rights to read objects and to replace them.
pub(crate) const PULL: Method = Method::named("transfer.pull");
pub(crate) const PUSH: Method = Method::named("transfer.push");
/// The smallest usual piece is still a long message, so that no number of transfers can crowd the short calls' queue.
pub(crate) const MIN_PIECE_BYTES: u64 = 16 << 10;
/// Of one folder that is copied.
pub(crate) const MAX_ENTRIES: usize = 100_000;
pub(crate) const MAX_NAME_BYTES: usize = 4_096;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Verb {
    /// Begins a pull. The response is an [`Offer`] of the object.
    Find,
    /// The response is a piece of the object.
    Read,
    /// The response is the hash of a piece of the object.
    HashObject,
    /// Opens the draft of an object that ends where the range does. The range's start is any [`SourceMode`].
    /// The push's [`Claim`] follows the header, whose
    /// ticket is the claim's [ctime](crate::disk::baseline::Ctime). The response is that claim as it was admitted, an [`Offer`] of the draft and the [ctime](crate::disk::baseline::Ctime).
    Begin,
    /// A piece of the draft follows the header.
    Write,
    /// The response is the hash of a piece of the draft.
    HashDraft,
    /// Makes the draft the object.
    Commit,
    /// Starts a push. The response is its [`Claim`], and the object's [ctime](crate::disk::baseline::Ctime). If the ticket is the ID of
    /// a file whose [noted](crate::disk::push_note) push has been superseded, the claim is that push's.
    Claim,
    /// The response is any [version that the draft will have](crate::Draft::seal).
    Seal,
    /// Closes the draft of a push that has stopped. Its pieces stay, to resume from.
    Release,
    /// The response is the server's [`Home`](crate::disk::home::Home).
    Home,
    /// Makes a [note](crate::disk::push_note) of the push whose [`Claim`] follows. The ticket is its file's ID.
    Note,
    /// The same, to remove that note.
    Forget,
}

impl Verb {
    const ALL: [Self; 13] = [
        Self::Find,
        Self::Read,
        Self::HashObject,
        Self::Begin,
        Self::Write,
        Self::HashDraft,
        Self::Commit,
        Self::Claim,
        Self::Seal,
        Self::Release,
        Self::Home,
        Self::Note,
        Self::Forget,
    ];

    /// Whether `request` can only read objects.
    pub fn only_reads(request: &[u8]) -> bool {
        let verb = request.first().and_then(|&byte| Self::ALL.get(usize::from(byte)));
        matches!(verb, Some(Self::Find | Self::Read | Self::HashObject))
    }
}

/// Names one version of an object, or one push's hold on a draft.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) struct Ticket(pub u64);

impl Ticket {
    /// From the system, since a generator of this process's own would repeat itself in every child of `fork`.
    pub fn random() -> Self {
        Self(getrandom::u64().expect("the system has a random generator"))
    }
}

/// How every request begins.
#[derive(Debug)]
pub(crate) struct Header<'a> {
    pub verb: Verb,
    pub ticket: Ticket,
    pub range: Range<u64>,
    pub name: &'a str,
}

impl<'a> Header<'a> {
    pub fn encode(&self) -> Vec<u8> {
        let mut bytes = vec![self.verb as u8];
        [self.ticket.0, self.range.start, self.range.end].into_iter().for_each(|word| bytes.put_u64_le(word));
        bytes.put_u16_le(self.name.len() as u16);
        bytes.put_slice(self.name.as_bytes());
        bytes
    }

    /// With what follows it.
    pub fn parse(mut bytes: &'a [u8]) -> Option<(Self, &'a [u8])> {
        let verb = *Verb::ALL.get(usize::from(bytes.try_get_u8().ok()?))?;
        let ticket = Ticket(bytes.try_get_u64_le().ok()?);
        let range = bytes.try_get_u64_le().ok()?..bytes.try_get_u64_le().ok()?;
        let name_bytes = bytes.try_get_u16_le().ok()?.into();
        let (name, data) = bytes.split_at_checked(name_bytes)?;
        let length = if verb == Verb::Begin { 0 } else { range.end.checked_sub(range.start)? };
        let data_bytes = match verb {
            Verb::Write => length,
            Verb::Begin | Verb::Note | Verb::Forget => Claim::BYTES as u64,
            _ => 0,
        };
        let valid = name_bytes <= MAX_NAME_BYTES
            && length <= MAX_PIECE_BYTES
            && (!matches!(verb, Verb::Seal | Verb::Release) || length == 0)
            && data.len() as u64 == data_bytes;
        valid.then_some((Self { verb, ticket, range, name: str::from_utf8(name).ok()? }, data))
    }
}

/// How many bytes the server has, and the ticket by which to ask about them.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Offer {
    pub ticket: Ticket,
    pub bytes: u64,
    /// The bytes may change under this ticket, and so must be compared once more at the end.
    pub may_change_unseen: bool,
    /// These three mean nothing in the offer of a draft.
    pub unsettled: Option<Unsettled>,
    pub ground: Option<Ground>,
    pub mode: SourceMode,
}

/// Of a file that may have a writer, since it has not yet been left alone for [long enough](crate::disk::source::SETTLING_TIME).
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct Unsettled {
    pub time_left: Duration,
    /// The same for as long as the file is only written to, and not replaced.
    pub file: u64,
}

impl Offer {
    pub fn encode(self) -> Bytes {
        let rest = encode(&(self.may_change_unseen, self.unsettled, self.ground, self.mode));
        [self.ticket.0, self.bytes].into_iter().flat_map(u64::to_le_bytes).chain(rest).collect()
    }

    /// With what follows it.
    pub fn parse(mut bytes: &[u8]) -> Option<(Self, &[u8])> {
        let (ticket, length) = (Ticket(bytes.try_get_u64_le().ok()?), bytes.try_get_u64_le().ok()?);
        let ((may_change_unseen, unsettled, ground, mode), rest) = decode(bytes).ok()?;
        Some((Self { ticket, bytes: length, may_change_unseen, unsettled, ground, mode }, rest))
    }
}

/// Stands for an object's name where there is no room for that.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(crate) struct NameHash(u64);

impl NameHash {
    pub fn of(name: &str) -> Self {
        Self(blake3::hash(name.as_bytes()).as_bytes().as_slice().get_u64_le())
    }
}

/// From a transfer that is not being served, or has only just been. It is urgent, and so never refused.
#[derive(Serialize, Deserialize)]
pub(crate) struct Inquiry {
    /// It has had an answer after calls that ran out of time. So the peer is crowded, and not cut off.
    pub has_recovered: bool,
    pub name: NameHash,
}

/// What a transfer that is not being served is waiting for.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Outlook {
    /// Its turn.
    Serving(Counts),
    /// A commit of its name.
    Committing,
    /// A store that does not finish its requests.
    Stuck,
}

/// Over all of a server's transfers. Only a change means anything.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Counts {
    /// Requests that have succeeded.
    pub served: u64,
    pub recoveries: u64,
}

/// Inquiries, their answers and the messages about folders are encoded by `postcard`.
pub(crate) fn encode(value: &impl Serialize) -> Bytes {
    postcard::to_vec(value).expect("a vector has room").into()
}

/// With what follows it.
pub(crate) fn decode<'a, T: Deserialize<'a>>(message: &'a [u8]) -> Result<(T, &'a [u8]), ServerError> {
    postcard::take_from_bytes(message).map_err(|_| crate::common::error::malformed())
}

pub(crate) fn hash(piece: &[u8]) -> Bytes {
    Bytes::copy_from_slice(blake3::hash(piece).as_bytes())
}

/// The [`hash`] of a piece that is read a little at a time, so that it takes no memory.
pub(crate) fn hash_by_reading(
    piece: &Range<u64>,
    mut read_at: impl FnMut(u64, &mut [u8]) -> io::Result<()>,
) -> io::Result<Bytes> {
    let (mut hasher, mut buffer) = (blake3::Hasher::new(), [0; 32 << 10]);
    for offset in piece.clone().step_by(buffer.len()) {
        let length = buffer.len().min(length_of(&(offset..piece.end)));
        read_at(offset, &mut buffer[..length])?;
        hasher.update(&buffer[..length]);
    }
    Ok(Bytes::copy_from_slice(hasher.finalize().as_bytes()))
}

pub(crate) fn length_of(piece: &Range<u64>) -> usize {
    (piece.end - piece.start) as usize
}

/// What a served folder [rests on](crate::disk::ground).
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct Ground {
    /// Names one opening of the served folder. The next two mean nothing to another.
    pub run: u64,
    pub path: u64,
    pub mounted: u64,
    /// How many there are from `/` to the folder, and within it.
    pub mounts: usize,
    /// The tops of its own mount and of those within it, if any of them can outlast a restart.
    pub volumes: Option<u64>,
    /// The folder itself, and the mounts within it.
    pub folder: u64,
}

/// The permissions of a source.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct SourceMode(pub u8);

#[cfg(test)]
#[path = "message_tests.rs"]
mod tests;
