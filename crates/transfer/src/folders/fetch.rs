//! Fills a draft with pieces from whoever has them.
//!
//! Several threads each fetch, check and write one piece at a time. The transfer's own thread keeps in touch with the
//! source, and alone decides how the attempt ends.

use std::io;
use std::net::SocketAddr;
use std::pin::Pin;
use std::sync::Mutex;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::SeqCst;
use std::thread::{self, Thread};
use std::time::{Duration, Instant};

use bytes::Bytes;
use lanebreak::{Call, CallError, Endpoint, Failure, Fault, Refusal, block_for};

use super::crowd::Crowd;
use super::draft::Draft;
use super::headway::Headway;
use super::manifest::Part;
use super::members::JOIN_EVERY;
use super::wire::{self, OF_A_PULLER, OF_THE_SOURCE, Wanted};
use crate::error::AttemptError;
use crate::handle::Controls;
use crate::link::Link;
use crate::{TransferError, lock};

/// How many pieces are on their way at once.
pub const FETCHERS: usize = 8;
/// Among peers, a piece that waits for this host's link keeps its sender from serving another.
const FETCHERS_AMONG_PEERS: usize = 4;
/// A fetcher that finds nobody with a piece to give waits this much longer each time, up to the second.
const BACK_OFF: (Duration, Duration) = (Duration::from_micros(500), Duration::from_millis(20));
/// A thread that waits for a call notices within this long that it is no longer wanted.
const CHECK_EVERY: Duration = Duration::from_millis(5);
/// With neither a word from the source nor a piece from anyone.
const SILENT_AFTER: Duration = Duration::from_millis(1_800);

/// What the threads of one attempt share.
pub struct Fetch<'a> {
    endpoint: Endpoint,
    source: SocketAddr,
    controls: &'a Controls,
    draft: &'a Draft,
    pub crowd: Mutex<Crowd>,
    headway: Mutex<Headway>,
    has_ended: AtomicBool,
    pub source_is_wrong: AtomicBool,
    pub failed_write: Mutex<Option<io::Error>>,
    leader: Thread,
}

impl<'a> Fetch<'a> {
    pub fn new(link: &Link<'a>, draft: &'a Draft) -> Self {
        Self {
            endpoint: link.endpoint.clone(),
            source: link.peer,
            controls: link.controls,
            draft,
            crowd: Crowd::new(link.peer).into(),
            headway: Mutex::default(),
            has_ended: false.into(),
            source_is_wrong: false.into(),
            failed_write: Mutex::default(),
            leader: thread::current(),
        }
    }

    pub fn run(&self, link: &Link<'_>) -> Result<(), AttemptError> {
        thread::scope(|scope| {
            let start = |number| {
                thread::Builder::new()
                    .name("lb-fetch".into())
                    .spawn_scoped(scope, move || self.fetch_until_ended(number))
                    .map(drop)
            };
            // The first introductions come before any fetcher asks, or all would begin with the source.
            let result = self
                .join(link)
                .and_then(|_| Ok((0..FETCHERS).try_for_each(start)?))
                .and_then(|()| self.lead(link));
            self.has_ended.store(true, SeqCst);
            result
        })
    }

    fn is_over(&self) -> bool {
        self.has_ended.load(SeqCst) || self.controls.is_cancelled() || self.draft.holder.is_complete()
    }

    fn lead(&self, link: &Link<'_>) -> Result<(), AttemptError> {
        let (mut silent_for, mut held_bytes) = (Duration::ZERO, self.draft.holder.held_bytes());
        // Hosts that start together meet soon.
        let mut pause = JOIN_EVERY / 8;
        while !self.is_over() {
            let began = Instant::now();
            thread::park_timeout(pause);
            pause = JOIN_EVERY.min(2 * pause);
            let has_answered = self.join(link)?;
            let has_gained = std::mem::replace(&mut held_bytes, self.draft.holder.held_bytes()) < held_bytes;
            // A time in which this host was paused does not count.
            let took = began.elapsed().min(SILENT_AFTER / 2);
            silent_for = if has_answered || has_gained { Duration::ZERO } else { silent_for + took };
            if silent_for >= SILENT_AFTER {
                return Err(TransferError::Silent { peer: self.source }.into());
            }
            lock(&self.headway).check(self.source, has_gained, took)?;
        }
        self.controls.progress().done_bytes = self.draft.holder.held_bytes();
        if self.controls.is_cancelled() {
            return Err(TransferError::Cancelled.into());
        }
        if self.draft.holder.is_complete() { Ok(()) } else { Err(AttemptError::Stale) }
    }

    /// Returns whether the source is there.
    fn join(&self, link: &Link<'_>) -> Result<bool, AttemptError> {
        let request = wire::encode(&(self.draft.holder.manifest.id, true));
        let call = self.endpoint.with_timeout(SILENT_AFTER / 2).call(self.source, wire::JOIN, request);
        match self.wait(call) {
            Some(Ok(answer)) => lock(&self.crowd).introduced = wire::decode_answer(link, &answer)?,
            Some(Err(error)) => match &error.failure {
                // It has restarted, or has another version.
                Failure::Executed(Fault::Handler(_)) | Failure::NotExecuted(Refusal::UnknownMethod) => {
                    return Err(AttemptError::Stale);
                }
                Failure::NotExecuted(Refusal::Closed | Refusal::Forbidden | Refusal::KeyMismatch) => {
                    return Err(TransferError::Call(error).into());
                }
                Failure::NotExecuted(Refusal::Overloaded { .. }) => {}
                _ => return Ok(false),
            },
            None => {}
        }
        Ok(true)
    }

    /// `None` if the pull was over first.
    fn wait(&self, mut call: Call) -> Option<Result<Bytes, CallError>> {
        std::iter::repeat_with(|| block_for(Pin::new(&mut call), CHECK_EVERY))
            .find(|result| result.is_some() || self.is_over())?
    }

    fn fetch_until_ended(&self, number: usize) {
        let mut misses = 0;
        while !self.is_over() {
            let is_wanted = number < FETCHERS_AMONG_PEERS || lock(&self.crowd).introduced.others_pulling == 0;
            misses = if is_wanted && self.fetch_one().is_some() { 0 } else { misses + 1 };
            thread::sleep(BACK_OFF.1.min(BACK_OFF.0 * misses));
        }
        self.leader.unpark();
    }

    fn fetch_one(&self) -> Option<()> {
        let (holder, now) = (&self.draft.holder, Instant::now());
        let mut crowd = lock(&self.crowd);
        let wanted = holder.with_missing(|parts| {
            Wanted::new(parts.map(|it| it.piece).filter(|&it| !crowd.is_coming(it, now)))
        })?;
        let host = crowd.draw(now)?;
        let hasty = self.endpoint.with_timeout(crowd.patience_with(host));
        drop(crowd);
        let methods = if host == self.source { OF_THE_SOURCE } else { OF_A_PULLER };
        let answer = self
            .answer_of(host, hasty.call(host, methods.choose, wire::encode(&(holder.manifest.id, wanted))))?;
        let Ok((Some(piece), _)) = wire::decode::<Option<usize>>(&answer) else {
            // The source has every piece, so it is busy with others.
            lock(&self.headway).has_met_load |= host == self.source;
            return None;
        };
        let part = holder.missing_of(Part { piece, blocks: u64::MAX })?;
        let (began, request) = (Instant::now(), wire::encode(&(holder.manifest.id, part)));
        let claim = lock(&self.crowd).claim(piece, host, began)?;
        let data = self.answer_of(host, self.endpoint.call(host, methods.fetch, request));
        let kept = data.and_then(|data| self.keep(host, part, &data, began.elapsed()));
        lock(&self.crowd).release(claim);
        kept
    }

    fn answer_of(&self, host: SocketAddr, call: Call) -> Option<Bytes> {
        let failed = |error: CallError| {
            lock(&self.crowd).on_failure(host, Instant::now());
            if host == self.source {
                lock(&self.headway).on_failure(&error.failure);
            }
        };
        self.wait(call)?.map_err(failed).ok()
    }

    fn keep(&self, host: SocketAddr, part: Part, data: &[u8], took: Duration) -> Option<()> {
        if !self.draft.holder.manifest.is_part(part, data) {
            tracing::warn!(%host, "a piece of a folder does not have its hash, and is fetched again");
            lock(&self.crowd).on_failure(host, Instant::now());
            if host == self.source {
                self.source_is_wrong.store(true, SeqCst);
                self.has_ended.store(true, SeqCst);
            }
            return None;
        }
        lock(&self.crowd).on_piece(host, took, Instant::now());
        if let Err(error) = self.draft.write(part, data) {
            lock(&self.failed_write).get_or_insert(error);
            self.has_ended.store(true, SeqCst);
        }
        let mut progress = self.controls.progress();
        progress.done_bytes = self.draft.holder.held_bytes();
        Some(())
    }
}
