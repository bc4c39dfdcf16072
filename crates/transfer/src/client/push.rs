//! A push: claim the name, take the peer's draft, make one pass over it, commit it. Only the claim outlasts a
//! restart of the peer, and so the push keeps its place among its rivals.

use std::ops::Range;
use std::time::Instant;

use bytes::Bytes;
use lanebreak::{CallError, Failure, Refusal};

use crate::client::link::{Link, Pending};
use crate::client::pass::{self, Direction};
use crate::client::tether::Tether;
use crate::client::withdrawal::LastCommit;
use crate::common::buffers::Buffers;
use crate::common::error::AttemptError;
use crate::common::error::TransferError;
use crate::common::fence::Claim;
use crate::common::fence::Version;
use crate::common::message::{METHOD, Offer, Ticket, Verb, decode};
use crate::disk::baseline::Ctime;
use crate::disk::source::Source;

const MAX_READINGS: usize = 8;

pub(crate) struct Push {
    source: Source,
    /// If it is not the default, the server [notes](crate::disk::push_note) the push by this ID of its file.
    file: Ticket,
    /// Whether its claim is that of an earlier run's push.
    is_taken_up: bool,
    settles_at: Option<Instant>,
    /// With the ctime of the file that it may replace.
    claim: Option<(Claim, Ctime)>,
    /// The versions that its commits were to make. Only a role that may not compare objects needs them.
    sealed: Vec<Version>,
    last_commit: LastCommit,
    tether: Tether,
}

impl Push {
    pub fn new(source: Source) -> Self {
        Self {
            file: source.lasting_id().filter(|_| source.keeps_its_place).unwrap_or_default(),
            source,
            is_taken_up: false,
            settles_at: None,
            claim: None,
            sealed: Vec::new(),
            last_commit: LastCommit::default(),
            tether: Tether::default(),
        }
    }

    pub fn run(&mut self, link: &mut Link<'_>) -> Result<(), TransferError> {
        link.is_push = true;
        self.tether.ask_early(link);
        let result = link.persist(TransferError::Restarting { peer: link.peer }, |link| {
            let draft = match self.begin(link) {
                Err(AttemptError::Failed(TransferError::Superseded)) if self.last_commit.is_some() => {
                    self.claim_identical_object(link).map_err(again_if_removed)?;
                    self.begin(link)?
                }
                // An earlier run may have committed, and not learned of it.
                Err(AttemptError::Failed(TransferError::Superseded)) if self.is_taken_up => {
                    self.claim_identical_object(link)
                        .map_err(again_if_removed)
                        .map_err(superseded_if_forbidden)?;
                    self.begin(link)?
                }
                draft => draft?,
            };
            self.last_commit.release = Some((METHOD, link.header(Verb::Release, draft.ticket, 0..0).into()));
            let may_pull = self.tether.check(link)?.is_none_or(|home| home.may_pull);
            if self.settles_at.is_none() && self.source.settles_at().is_some() {
                link.at_disk(|_| self.source.hash(&(0..self.source.length.min(1))))??;
                self.settles_at = self.source.settles_at();
            }
            let fill =
                || FillDraft { source: &self.source, buffers: Buffers::default(), ticket: draft.ticket };
            pass::run(link, fill(), self.source.length, draft.bytes)?;
            if self.source.may_change_unseen() {
                read_again(link, &self.source, fill)?;
            }
            if self.source.length == 0 {
                // No piece has shown whether the file has changed.
                self.source.hash(&(0..0))?;
            }
            if let Some(at) = self.settles_at {
                link.pause(at.saturating_duration_since(Instant::now()))?;
                link.at_disk(|_| self.source.check_unwritten())??;
            }
            if !may_pull {
                let answer = link.ask(&link.header(Verb::Seal, draft.ticket, 0..0))?;
                self.sealed
                    .extend(decode::<Option<u64>>(&answer).map_err(|_| link.garbled())?.0.map(Version));
            }
            let commit = link.header(Verb::Commit, draft.ticket, 0..0);
            self.last_commit.ask(link, draft.ticket, METHOD, &commit).map(drop)
        });
        let result = self.last_commit.withdraw_if_cancelled(link, result);
        if let (Ok(()) | Err(TransferError::Superseded), Some((claim, _))) = (&result, &self.claim)
            && self.file != Ticket::default()
        {
            // A note that stays can only fail one further run.
            let request = [link.header(Verb::Forget, self.file, 0..0), claim.encode()].concat();
            let _ = link.endpoint.call(link.peer, METHOD, request).wait();
        }
        result
    }

    fn begin(&mut self, link: &mut Link<'_>) -> Result<Offer, AttemptError> {
        let (claim, ctime) = match &mut self.claim {
            Some(claim) => claim,
            none => {
                let first = none.insert(new_claim(link, self.file)?);
                self.is_taken_up = first.0.has_been_admitted;
                first
            }
        };
        let mode = link.at_disk(|_| self.source.mode())??.to_word();
        let header = link.header(Verb::Begin, Ticket(ctime.0), mode..self.source.length);
        let answer = link.ask_by_name(&[header, claim.encode()].concat())?;
        let (admitted, draft) = answer.split_at_checked(Claim::BYTES).ok_or_else(|| link.garbled())?;
        *claim = Claim::parse(admitted).ok_or_else(|| link.garbled())?;
        let (draft, rest) = Offer::parse(draft).ok_or_else(|| link.garbled())?;
        *ctime = Ctime::parse(rest);
        if self.file != Ticket::default() {
            match link.ask(&[link.header(Verb::Note, self.file, 0..0), claim.encode()].concat()) {
                // A server that cannot make the note still takes the push.
                Err(AttemptError::Failed(error @ TransferError::Refused { .. })) => {
                    tracing::warn!("if this push fails, a further run will be a new one: {error}");
                }
                noted => drop(noted?),
            }
        }
        Ok(draft)
    }

    /// Extends the claim to the peer's object if that has the source's bytes, since replacing it then loses
    /// nothing. The push is still made again: the peer may have died before the object was safe on its disk.
    fn claim_identical_object(&mut self, link: &mut Link<'_>) -> Result<(), AttemptError> {
        // Taken first, so that it cannot be a newer version than the one compared.
        let (version, ctime) =
            new_claim(link, Ticket::default()).map(|(claim, ctime)| (claim.replaces, ctime))?;
        if version.is_some_and(|version| !self.sealed.contains(&version)) {
            let (object, length) = (link.find()?, self.source.length);
            if object.bytes != length {
                return Err(TransferError::Superseded.into());
            }
            pass::run(link, CompareObject { source: &self.source, ticket: object.ticket }, length, length)?;
        }
        if let Some((claim, claimed_ctime)) = &mut self.claim {
            claim.adopt(version);
            *claimed_ctime = ctime;
        }
        Ok(())
    }
}

/// Fails unless the draft has what the file had throughout one further reading. That is repeated if the file is touched
/// meanwhile, since a new link cannot be told from a write to what has been read.
fn read_again<'a>(
    link: &mut Link<'_>,
    source: &Source,
    fill: impl Fn() -> FillDraft<'a>,
) -> Result<(), AttemptError> {
    let mut version = link.at_disk(|_| source.version_now())??;
    for _ in 0..MAX_READINGS {
        if !pass::confirm(link, fill(), source.length)? {
            break;
        } else if std::mem::replace(&mut version, link.at_disk(|_| source.version_now())??) == version {
            return Ok(());
        }
    }
    Err(TransferError::Changed.into())
}

/// A push goes on if the object is removed, whenever that is.
fn again_if_removed(error: AttemptError) -> AttemptError {
    match error {
        AttemptError::Failed(TransferError::NotFound { .. }) => AttemptError::Stale,
        error => error,
    }
}

/// A role that may not pull cannot compare the object.
fn superseded_if_forbidden(error: AttemptError) -> AttemptError {
    match error {
        AttemptError::Failed(TransferError::Call(CallError {
            failure: Failure::NotExecuted(Refusal::Forbidden),
            ..
        })) => TransferError::Superseded.into(),
        error => error,
    }
}

fn new_claim(link: &mut Link<'_>, file: Ticket) -> Result<(Claim, Ctime), AttemptError> {
    let answer = link.ask_by_name(&link.header(Verb::Claim, file, 0..0))?;
    let claim = Claim::parse(&answer).ok_or_else(|| link.garbled())?;
    Ok((claim, Ctime::parse(&answer[Claim::BYTES..])))
}

struct FillDraft<'a> {
    source: &'a Source,
    buffers: Buffers,
    ticket: Ticket,
}

impl Direction for FillDraft<'_> {
    fn hash_request(&self, link: &Link<'_>, piece: Range<u64>) -> Vec<u8> {
        link.header(Verb::HashDraft, self.ticket, piece)
    }

    fn own_hash(&mut self, piece: &Range<u64>) -> Result<Bytes, AttemptError> {
        Ok(self.source.hash(piece)?)
    }

    fn start_move(&self, link: &Link<'_>, piece: Range<u64>) -> Result<Pending, AttemptError> {
        let data = self.source.read(&piece, &self.buffers)?;
        Ok(link.call(&link.header(Verb::Write, self.ticket, piece), data))
    }
}

/// Moves nothing. A piece that differs shows that the object is a rival's.
struct CompareObject<'a> {
    source: &'a Source,
    ticket: Ticket,
}

impl Direction for CompareObject<'_> {
    fn hash_request(&self, link: &Link<'_>, piece: Range<u64>) -> Vec<u8> {
        link.header(Verb::HashObject, self.ticket, piece)
    }

    fn own_hash(&mut self, piece: &Range<u64>) -> Result<Bytes, AttemptError> {
        Ok(self.source.hash(piece)?)
    }

    fn start_move(&self, _: &Link<'_>, _: Range<u64>) -> Result<Pending, AttemptError> {
        Err(TransferError::Superseded.into())
    }
}
