//! Pushes a folder: asks the server what it wants next, and gives it that, until the folder has been committed.

use std::io;
use std::path::PathBuf;
use std::sync::Mutex;
use std::time::{Duration, Instant};

use bytes::Bytes;
use lanebreak::{Failure, Fault, Payload};

use super::manifest::{Manifest, Part};
use super::options::FolderOptions;
use super::outgoing::Outgoing;
use super::survey::Survey;
use super::tree::Tree;
use super::window::Window;
use super::wire::{self, PUSH, Push, Stage};
use crate::client::handle::Progress;
use crate::client::link::Link;
use crate::client::pace::{Backoff, Pace};
use crate::client::stall_timer::StallTimer;
use crate::client::tether::Tether;
use crate::client::withdrawal::LastCommit;
use crate::common::buffers::Buffers;
use crate::common::error::AttemptError;
use crate::common::error::TransferError;
use crate::common::message::Ticket;
use crate::disk::parallel;
use crate::lock;

const PIECES_AT_ONCE: usize = 8;
/// After a piece has failed, or the server had no room for it.
const PAUSE: Duration = Duration::from_millis(50);

/// What one attempt has learned of its link.
struct Flow {
    stall_timer: StallTimer,
    window: Window,
    backoff: Backoff,
    /// A part that is going in slices, and how much of it the server has.
    begun: Option<(Part, usize)>,
}

pub(crate) struct FolderPush {
    folder: Outgoing,
    last_commit: LastCommit,
    tether: Tether,
}

impl FolderPush {
    pub fn new(path: PathBuf, options: FolderOptions) -> Self {
        Self {
            folder: Outgoing::new(path, options),
            last_commit: LastCommit::default(),
            tether: Tether::default(),
        }
    }

    pub fn run(&mut self, link: &mut Link<'_>) -> Result<(), TransferError> {
        let result = self.send(link);
        if matches!(result, Err(TransferError::Changed)) {
            *lock(&link.controls.changed_file) = link.at_disk(|_| self.folder.changed_file()).ok().flatten();
        }
        self.last_commit.withdraw_if_cancelled(link, result)
    }

    fn send(&mut self, link: &mut Link<'_>) -> Result<(), TransferError> {
        let (Self { folder, last_commit, tether }, stop, controls) =
            (self, link.stop_at_disk(), link.controls);
        let explain = |error| if controls.is_cancelled() { TransferError::Cancelled } else { error };
        tether.ask_early(link);
        link.at_disk(|_| folder.survey(&stop))?.map_err(explain)?;
        let (tree, survey) = folder.surveyed();
        // Once is enough. It can take so long that the server forgets the push, which then begins again.
        let mut is_confirmed = folder.options.name_a_version();
        let mut confirm = |link: &mut Link<'_>| {
            if !is_confirmed {
                link.pause(
                    survey
                        .settles_at
                        .map_or(Duration::ZERO, |at| at.saturating_duration_since(Instant::now())),
                )?;
                link.at_disk(|_| folder.confirm(&stop))?.map_err(explain)?;
                is_confirmed = true;
            }
            Ok(())
        };
        link.is_push = true;
        link.persist(TransferError::Restarting { peer: link.peer }, |link| {
            attempt(link, tree, survey, last_commit, tether, &mut confirm)
        })
    }
}

/// `confirm` fails if the folder has changed. Files that are added, or change where they have been sent, show in no other way.
fn attempt(
    link: &mut Link<'_>,
    tree: &Tree,
    Survey { manifest, modes, .. }: &Survey,
    last_commit: &mut LastCommit,
    tether: &mut Tether,
    mut confirm: impl FnMut(&mut Link<'_>) -> Result<(), AttemptError>,
) -> Result<(), AttemptError> {
    let (ticket, controls, total_bytes) = (Ticket::random().0, link.controls, manifest.total_bytes());
    let (name, manifest_bytes) = (link.name.trim_end_matches('/'), manifest.encoded.len());
    let ask = |link: &mut Link<'_>| wire::ask(link, PUSH, &wire::encode(&(ticket, Push::Status)));
    last_commit.release = Some((PUSH, wire::encode(&(ticket, Push::Release))));
    let mut pace = Pace::new();
    let (mut stage, mut first_held, (stall_timer, backoff, begun)) =
        (Stage::Manifest(0), None, Default::default());
    let flow = Mutex::new(Flow { stall_timer, window: Window::new(PIECES_AT_ONCE), backoff, begun });
    let mut note = |done_bytes| {
        let resumed_bytes = *first_held.get_or_insert(done_bytes);
        *controls.progress() = Progress { total_bytes: Some(total_bytes), done_bytes, resumed_bytes };
    };
    loop {
        stage = match stage {
            Stage::Manifest(offset) => {
                let rest = manifest.encoded.get(offset..).unwrap_or_default();
                let header = wire::encode(&(ticket, Push::Manifest { name, manifest_bytes, offset }));
                let request = |bytes| match rest.get(..bytes).filter(|part| part.len() < rest.len()) {
                    Some(part) => [&header, part].concat(),
                    None => [&header, rest, &wire::encode(modes)].concat(),
                };
                let stage = link
                    .ask_at_pace(&mut pace, PUSH, request)
                    .and_then(|answer| wire::decode_answer(link, &answer));
                if offset == 0 {
                    link.vouch_for(stage).and_then(|stage| tether.check(link).map(|_| stage))?
                } else {
                    stage?
                }
            }
            Stage::Working => {
                lock(&flow).stall_timer.on_wait(link.caller())?;
                ask(link)?
            }
            Stage::Wants { parts, held_bytes } => {
                note(held_bytes);
                link.at_disk(|link| put(link, (ticket, tree, manifest), &parts, &flow))??;
                ask(link)?
            }
            Stage::Synced => {
                confirm(link)?;
                let answer =
                    last_commit.ask(link, Ticket(ticket), PUSH, &wire::encode(&(ticket, Push::Commit)))?;
                wire::decode_answer(link, &answer)?
            }
            Stage::Committed => {
                note(total_bytes);
                return Ok(());
            }
        };
    }
}

/// Sends `parts` until one fails, or the window changes. The server's next answer says what became of that.
fn put(
    link: &Link<'_>,
    (ticket, tree, manifest): (u64, &Tree, &Manifest),
    parts: &[Part],
    flow: &Mutex<Flow>,
) -> Result<(), TransferError> {
    let (endpoint, peer, controls, watch) = (&link.endpoint, link.peer, link.controls, &link.watch);
    let (caller, stalled, buffers) = (link.caller(), Mutex::new(None), Buffers::default());
    let (pieces, stop) = (lock(flow).window.pieces(), link.stop_at_disk());
    let send = |part, data: &Bytes| {
        // The window may have shrunk while other pieces are still on their way.
        let slice_bytes = if pieces == 1 { lock(flow).window.slice_bytes() } else { data.len().max(1) };
        let start = lock(flow).begun.take_if(|(it, _)| *it == part).map_or(0, |(_, bytes)| bytes);
        (start..data.len()).step_by(slice_bytes).try_for_each(|offset| {
            let (slice, began) = (data.slice(offset..data.len().min(offset + slice_bytes)), Instant::now());
            let push = if slice.len() == data.len() { Push::Put(part) } else { Push::Slice { part, offset } };
            let request = Payload::from_iter([wire::encode(&(ticket, push)), slice]);
            let sent = endpoint.call(peer, PUSH, request).wait();
            let (mut flow, took) = (lock(flow), began.elapsed());
            if let Err(error) = sent {
                flow.window.on_failure(&error.failure, began, began + took);
                flow.backoff.on_failure(slice_bytes as u64, took);
                if offset > 0 && !matches!(error.failure, Failure::Executed(Fault::Handler(_))) {
                    flow.begun = Some((part, offset));
                }
                return Err((error.failure, took));
            }
            flow.stall_timer.on_gain(caller);
            watch.on_answer();
            match flow.backoff.on_success(took) {
                None => flow.window.on_slice(began, began + took),
                Some(rest) => {
                    drop(flow);
                    while began.elapsed() < took + rest && !stop() {
                        std::thread::sleep(PAUSE);
                    }
                }
            }
            Ok(())
        })
    };
    let sent = parallel::for_each(
        parts.len(),
        pieces,
        &|| stop() || lock(flow).window.pieces() != pieces,
        |number| {
            let part = parts[number];
            let data = buffers.filled(manifest.bytes_of(part), |into| tree.read(manifest, part, into))?;
            let Err((failure, took)) = send(part, &data) else {
                controls.progress().done_bytes += data.len() as u64;
                return Ok(());
            };
            if !manifest.is_part(part, &data) {
                return Err(io::ErrorKind::InvalidData.into());
            }
            let verdict = lock(flow).stall_timer.on_failure(caller, &failure, took);
            verdict.unwrap_or_else(|error| *lock(&stalled) = Some(error));
            std::thread::sleep(PAUSE);
            Err(io::ErrorKind::Interrupted.into())
        },
    );
    match sent.as_ref().map_err(io::Error::kind) {
        Ok(()) | Err(io::ErrorKind::Interrupted) => lock(&stalled).take().map_or(Ok(()), Err),
        Err(io::ErrorKind::InvalidData | io::ErrorKind::NotFound | io::ErrorKind::UnexpectedEof) => {
            Err(TransferError::Changed)
        }
        Err(_) => Ok(sent?),
    }
}
