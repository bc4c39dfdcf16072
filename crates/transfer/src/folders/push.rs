//! Pushes a folder: asks the server what it wants next, and gives it that, until the folder has been committed.

use std::io;
use std::path::Path;
use std::sync::Mutex;
use std::sync::atomic::Ordering::SeqCst;
use std::time::{Duration, Instant};

use cap_std::fs::Dir;
use lanebreak::{MAX_TIMEOUT, Payload};

use super::headway::Headway;
use super::manifest::{Manifest, Part};
use super::parallel;
use super::survey::Tree;
use super::wire::{self, MANIFEST_PART_BYTES, PUSH, Push, Stage};
use crate::buffers::Buffers;
use crate::error::AttemptError;
use crate::link::Link;
use crate::message::Ticket;
use crate::{Progress, TransferError, lock};

const PIECES_AT_ONCE: usize = 8;
/// After a piece has failed, or the server had no room for it.
const PAUSE: Duration = Duration::from_millis(50);

pub(crate) fn push(link: &mut Link<'_>, path: &Path) -> Result<(), TransferError> {
    let controls = link.controls;
    let surveyed = open(path).and_then(|tree| Ok((tree.survey(&|| controls.is_cancelled())?, tree)));
    let (survey, tree) = surveyed.map_err(|error| match controls.is_cancelled() {
        true => TransferError::Cancelled,
        false => io::Error::new(error.kind(), format!("cannot send {}: {error}", path.display())).into(),
    })?;
    link.is_push = true;
    link.persist(TransferError::Restarting { peer: link.peer }, |link| attempt(link, &tree, &survey.manifest))
}

/// No link may lead out of the folder, or a push could give away any file of the sender's. A model hub's cache keeps a folder
/// as `snapshots/REVISION`, with links into `blobs`, so there the two count as one.
fn open(path: &Path) -> io::Result<Tree> {
    let path = path.canonicalize()?;
    let snapshots =
        path.ancestors().find(|it| it.ends_with("snapshots") && it.with_file_name("blobs").is_dir());
    let root = snapshots.and_then(Path::parent).unwrap_or(&path);
    let path = Path::new(".").join(path.strip_prefix(root).expect("the root is an ancestor"));
    Ok(Tree { path, ..Tree::of(Dir::open_ambient_dir(root, cap_std::ambient_authority())?) })
}

fn attempt(link: &mut Link<'_>, tree: &Tree, manifest: &Manifest) -> Result<(), AttemptError> {
    let (ticket, controls, total_bytes) = (Ticket::random().0, link.controls, manifest.total_bytes());
    let (name, manifest_bytes) = (link.name.trim_end_matches('/'), manifest.encoded.len());
    let ask = |link: &mut Link<'_>, push: Push<'_>, data: &[u8]| {
        wire::ask(link, PUSH, &[&*wire::encode(&(ticket, push)), data].concat())
    };
    let (mut stage, mut first_held, headway) = (Stage::Manifest(0), None, Mutex::default());
    let mut note = |done_bytes| {
        let resumed_bytes = *first_held.get_or_insert(done_bytes);
        *controls.progress() = Progress { total_bytes: Some(total_bytes), done_bytes, resumed_bytes };
    };
    loop {
        stage = match stage {
            Stage::Manifest(offset) => {
                let rest = manifest.encoded.get(offset..).unwrap_or_default();
                ask(
                    link,
                    Push::Manifest { name, manifest_bytes, offset },
                    &rest[..rest.len().min(MANIFEST_PART_BYTES)],
                )?
            }
            Stage::Working => ask(link, Push::Status, &[])?,
            Stage::Wants { parts, held_bytes } => {
                note(held_bytes);
                put(link, (ticket, tree, manifest), &parts, &headway)?;
                ask(link, Push::Status, &[])?
            }
            Stage::Synced => {
                // In this order, so that a cancellation either stops the commit or knows that it may not have.
                controls.has_asked_to_commit.store(true, SeqCst);
                if controls.is_cancelled() {
                    return Err(TransferError::Cancelled.into());
                }
                ask(link, Push::Commit, &[])?
            }
            Stage::Committed => {
                note(total_bytes);
                return Ok(());
            }
        };
    }
}

/// Sends `parts` until one fails. The server's next answer says what became of that.
fn put(
    link: &Link<'_>,
    (ticket, tree, manifest): (u64, &Tree, &Manifest),
    parts: &[Part],
    headway: &Mutex<Headway>,
) -> Result<(), TransferError> {
    let (endpoint, peer, controls) = (&link.endpoint, link.peer, link.controls);
    let (began, done_before, buffers) = (Instant::now(), controls.progress().done_bytes, Buffers::default());
    let sent = parallel::for_each(parts.len(), PIECES_AT_ONCE, &|| controls.is_cancelled(), |number| {
        let part = parts[number];
        let data = buffers.filled(manifest.bytes_of(part), |into| tree.read(manifest, part, into))?;
        let request = Payload::from_iter([wire::encode(&(ticket, Push::Put(part))), data.clone()]);
        let Err(error) = endpoint.call(peer, PUSH, request).wait() else {
            controls.progress().done_bytes += data.len() as u64;
            return Ok(());
        };
        if !manifest.is_part(part, &data) {
            return Err(io::ErrorKind::InvalidData.into());
        }
        std::thread::sleep(PAUSE);
        if lock(headway).on_failure(&error.failure) { Ok(()) } else { Err(io::ErrorKind::Interrupted.into()) }
    });
    match sent.as_ref().map_err(io::Error::kind) {
        Ok(()) | Err(io::ErrorKind::Interrupted) => {
            let has_gained = controls.progress().done_bytes > done_before;
            // A time in which this host was paused does not count.
            lock(headway).check(peer, has_gained, began.elapsed().min(4 * MAX_TIMEOUT))
        }
        Err(io::ErrorKind::InvalidData | io::ErrorKind::NotFound | io::ErrorKind::UnexpectedEof) => {
            Err(TransferError::Changed)
        }
        Err(_) => Ok(sent?),
    }
}
