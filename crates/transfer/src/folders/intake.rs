//! The folders that are being pushed to a server. Nothing is committed until its pusher asks.
//!
//! A push that the server has forgotten begins again, and finds its draft on the disk.

use std::collections::HashMap;
use std::io;
use std::net::SocketAddr;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::SeqCst;
use std::sync::{Arc, Condvar, Mutex, MutexGuard, PoisonError};
use std::time::{Duration, Instant};

use bytes::Bytes;
use lanebreak::{MAX_TIMEOUT, Request};

use super::draft::Draft;
use super::manifest::{MAX_ENCODED_BYTES, Manifest, Part, too_large};
use super::modes::Modes;
use super::slices::Slices;
use super::wire::{self, Push, Stage};
use crate::common::error::ServerError;
use crate::common::message::PULL;
use crate::common::message::{Ticket, Verb};
use crate::common::quota::{Permit, Quota};
use crate::common::sweeper::{FORGET_AFTER, Swept};
use crate::disk::commit::Decision;
use crate::disk::folder::Folder;
use crate::disk::parallel::Stop;
use crate::disk::place::Place;
use crate::disk::syncs;
use crate::disk::workload::Workload;
use crate::lock;

/// Of one peer, and of all. Each has two descriptors.
const MAX_PUSHES: (usize, usize) = (16, 64);
/// How long a request waits for the disk before it is told to ask again.
const HOLD: Duration = Duration::from_millis(500);
/// So that an answer is a short message.
const PARTS_AT_ONCE: usize = 512;

pub struct Intake {
    pub folder: Folder,
    pub workload: Arc<Workload>,
    pushes: Arc<Mutex<Pushes>>,
    quota: Quota,
    /// Set once no withdrawal could reach a push any more.
    retired: Arc<AtomicBool>,
}

#[derive(Default)]
struct Pushes {
    by_ticket: HashMap<u64, Arc<Pushed>>,
    has_sweeper: bool,
}

impl Swept for Pushes {
    type Push = Arc<Pushed>;

    fn sweep(&mut self, now: Instant) -> Vec<Arc<Pushed>> {
        self.by_ticket.extract_if(|_, pushed| pushed.is_abandoned(now)).map(|(_, pushed)| pushed).collect()
    }

    fn is_empty(&self) -> bool {
        self.by_ticket.is_empty()
    }

    fn has_sweeper(&mut self) -> &mut bool {
        &mut self.has_sweeper
    }
}

struct Pushed {
    name: String,
    workload: Arc<Workload>,
    place: Place,
    manifest_bytes: usize,
    heard_at: Mutex<Instant>,
    state: Mutex<State>,
    slices: Mutex<Slices>,
    worked: Condvar,
    decision: Arc<Decision>,
    /// Its result has been given. It is kept, in case that was lost, until its room is needed.
    is_answered: AtomicBool,
    _permit: Permit,
}

enum State {
    Manifest(Vec<u8>),
    Working,
    Open(Arc<Draft>),
    Synced(Arc<Draft>),
    Ended(Result<(), ServerError>),
}

impl Intake {
    pub fn new(folder: Folder, retired: Arc<AtomicBool>, workload: Arc<Workload>) -> Self {
        Self {
            folder,
            workload,
            pushes: Arc::default(),
            quota: Quota::new(MAX_PUSHES.0, MAX_PUSHES.1),
            retired,
        }
    }

    pub fn decision(&self, ticket: Ticket) -> Option<Arc<Decision>> {
        lock(&self.pushes).by_ticket.get(&ticket.0).map(|pushed| pushed.decision.clone())
    }

    pub fn answer(&self, request: &Request) -> Result<Bytes, ServerError> {
        let ((ticket, push), data) = wire::decode::<(u64, Push<'_>)>(request.body())?;
        if let Push::Manifest { name, manifest_bytes, offset: 0 } = push {
            self.begin(ticket, request.peer(), name, manifest_bytes)?;
        }
        let pushed = lock(&self.pushes).by_ticket.get(&ticket).cloned().ok_or(ServerError::Stale)?;
        *lock(&pushed.heard_at) = Instant::now();
        let put = |part, offset| {
            self.workload.run(request.peer(), Verb::Write, &pushed.name, || pushed.put(part, offset, data))
        };
        let mut hold = HOLD;
        match push {
            // Which blocks need not be sent tells of the folders beside it, so only a reader may learn that.
            Push::Manifest { offset, .. } => {
                pushed.add_to_manifest(offset, data, request.access().allows(PULL))
            }
            Push::Put(part) => return put(part, 0).map(|()| Bytes::new()),
            Push::Slice { part, offset } => return put(part, offset).map(|()| Bytes::new()),
            Push::Release => {
                lock(&self.pushes).by_ticket.remove(&ticket);
                return Ok(Bytes::new());
            }
            // A server that has begun to drain would take no further request.
            Push::Commit if pushed.begins_to_commit() => hold = MAX_TIMEOUT,
            Push::Commit | Push::Status => {}
        }
        let stage = pushed.stage(hold);
        if matches!(stage, Ok(Stage::Committed) | Err(_)) {
            pushed.is_answered.store(true, SeqCst);
        }
        match (push, stage?) {
            (Push::Commit, Stage::Working) => Err(ServerError::Busy),
            (_, stage) => Ok(wire::encode(&stage)),
        }
    }

    fn begin(
        &self,
        ticket: u64,
        peer: SocketAddr,
        name: &str,
        manifest_bytes: usize,
    ) -> Result<(), ServerError> {
        if manifest_bytes > MAX_ENCODED_BYTES {
            return Err(too_large().into());
        }
        let place = self.folder.place_to_write(name)?;
        let mut pushes = lock(&self.pushes);
        pushes.keep_swept(&self.pushes);
        let pushes = &mut pushes.by_ticket;
        if !pushes.contains_key(&ticket) {
            let admit = |pushes: &HashMap<_, Arc<Pushed>>| {
                let held = pushes.values().map(|it| it.manifest_bytes).sum::<usize>();
                self.quota.take(peer).filter(|_| held + manifest_bytes <= MAX_ENCODED_BYTES)
            };
            let permit = admit(pushes).or_else(|| {
                pushes.retain(|_, pushed| !pushed.is_answered.load(SeqCst));
                admit(pushes)
            });
            let pushed = Pushed {
                name: name.into(),
                workload: self.workload.clone(),
                place,
                manifest_bytes,
                heard_at: Instant::now().into(),
                state: State::Manifest(Vec::new()).into(),
                slices: Mutex::default(),
                worked: Condvar::new(),
                decision: Decision::open_until(self.retired.clone()).into(),
                is_answered: false.into(),
                _permit: permit.ok_or(ServerError::Busy)?,
            };
            pushes.insert(ticket, pushed.into());
        }
        Ok(())
    }
}

impl Pushed {
    fn is_abandoned(&self, now: Instant) -> bool {
        now > *lock(&self.heard_at) + FORGET_AFTER
    }

    fn add_to_manifest(self: &Arc<Self>, offset: usize, data: &[u8], may_reuse: bool) {
        let mut state = lock(&self.state);
        let State::Manifest(encoded) = &mut *state else { return };
        let (data, end) = data.split_at(data.len().min(self.manifest_bytes.saturating_sub(offset)));
        if offset == encoded.len() {
            encoded.extend_from_slice(data);
        }
        if encoded.len() == self.manifest_bytes {
            let (encoded, modes, place) = (std::mem::take(encoded), Modes::decode(end), self.place.clone());
            self.work(&mut state, move |stop| {
                let draft = Draft::open(place, Manifest::decode(encoded.into())?.into(), may_reuse, stop)?;
                draft.set_modes(&modes, stop).map(|()| State::Open(draft.into()))
            });
        }
    }

    fn put(&self, part: Part, offset: usize, data: &[u8]) -> Result<(), ServerError> {
        let draft = match &*lock(&self.state) {
            State::Open(draft) => draft.clone(),
            _ => return Err(ServerError::Stale),
        };
        let Some(data) = lock(&self.slices).add(part, draft.holder.manifest.bytes_of(part), offset, data)?
        else {
            return Ok(());
        };
        let data = &*data;
        if !draft.holder.manifest.is_part(part, data) {
            return Err(ServerError::Other("a piece does not have its hash".into()));
        }
        let written = draft.write(part, data).map_err(ServerError::of_draft);
        written.inspect_err(|error| {
            // A late piece must not end a push whose commit may have begun.
            if let state @ State::Open(_) = &mut *lock(&self.state) {
                *state = State::Ended(Err(error.clone()));
            }
        })
    }

    fn begins_to_commit(self: &Arc<Self>) -> bool {
        self.decision.on_request();
        let mut state = lock(&self.state);
        let State::Synced(draft) = &*state else { return false };
        let (draft, decision) = (draft.clone(), self.decision.clone());
        self.work(&mut state, move |_| {
            Ok(State::Ended(draft.commit(&decision).map_err(ServerError::of_draft)))
        });
        true
    }

    fn stage(self: &Arc<Self>, hold: Duration) -> Result<Stage, ServerError> {
        let (mut state, until) = (lock(&self.state), Instant::now() + hold);
        loop {
            match &*state {
                State::Manifest(encoded) => return Ok(Stage::Manifest(encoded.len())),
                State::Open(draft) if draft.holder.is_complete() => {
                    let draft = draft.clone();
                    self.work(&mut state, move |stop| draft.sync(stop).map(|()| State::Synced(draft)));
                }
                State::Open(draft) => {
                    let parts = draft.holder.with_missing(|parts| parts.take(PARTS_AT_ONCE).collect());
                    return Ok(Stage::Wants { parts, held_bytes: draft.holder.held_bytes() });
                }
                State::Working => {
                    let Some(left) = until.checked_duration_since(Instant::now()) else {
                        return Ok(Stage::Working);
                    };
                    state = self.worked.wait_timeout(state, left).unwrap_or_else(PoisonError::into_inner).0;
                }
                State::Synced(_) => return Ok(Stage::Synced),
                State::Ended(result) => return result.clone().map(|()| Stage::Committed),
            }
        }
    }

    /// Does on a thread of its own what may take longer than a call.
    fn work(
        self: &Arc<Self>,
        state: &mut MutexGuard<'_, State>,
        work: impl FnOnce(Stop<'_>) -> io::Result<State> + Send + 'static,
    ) {
        let (pushed, failed) =
            (self.clone(), |error: io::Error| State::Ended(Err(ServerError::of_draft(error))));
        let run = move || {
            let stop = || {
                pushed.workload.note_step();
                pushed.is_abandoned(Instant::now())
            };
            *lock(&pushed.state) = syncs::tracked_by(pushed.workload.syncs.get().cloned(), || work(&stop))
                .unwrap_or_else(failed);
            pushed.worked.notify_all();
        };
        **state = std::thread::Builder::new()
            .name("lb-intake".into())
            .spawn(run)
            .map_or_else(failed, |_| State::Working);
    }
}

#[cfg(test)]
#[path = "intake_tests.rs"]
mod tests;
