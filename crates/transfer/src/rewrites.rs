//! Notices a write that leaves a file's [version](crate::file_version) as it was, since its writer then sets the time back.
//!
//! The kernel reports each write of this host's to a file that a push may replace. It reports no link and no change of rights.

use std::collections::VecDeque;
use std::fs::File;
use std::mem::MaybeUninit;
use std::os::fd::{AsRawFd, OwnedFd};
use std::sync::{Mutex, OnceLock};

use lanebreak::fork::PerProcess;
use rustix::fs::inotify::{self, CreateFlags, ReadFlags, WatchFlags};

use crate::message::Ticket;
use crate::{Version, lock};

/// Four times as many as a server has drafts.
const MAX_FILES: usize = 1_024;

static WATCHER: PerProcess<Watcher> = PerProcess::new();

#[derive(Default)]
struct Watcher {
    events: OnceLock<OwnedFd>,
    /// The one that was last asked for comes last.
    files: Mutex<VecDeque<Watched>>,
}

struct Watched {
    watch: i32,
    /// As the file itself shows it.
    shown: Version,
    latest: Version,
}

/// From now on, a write to `file` gives it another version than this one. Where the kernel refuses, only its samples guard it.
pub(crate) fn watch(file: &File, version: Version) {
    let Watcher { events, files } = WATCHER.get();
    if events.get().is_none()
        && let Ok(new) = inotify::init(CreateFlags::CLOEXEC | CreateFlags::NONBLOCK)
    {
        _ = events.set(new);
    }
    let Some(events) = events.get() else { return };
    // This may wait for a disk, and so holds no lock.
    let path = format!("/proc/thread-self/fd/{}", file.as_raw_fd());
    let Ok(watch) = inotify::add_watch(events, path, WatchFlags::MODIFY | WatchFlags::ONESHOT) else {
        return;
    };
    let mut files = lock(files);
    let known = files.iter().position(|it| [it.shown, it.latest].contains(&version));
    let known = known.and_then(|place| files.remove(place));
    let (shown, latest) = known.map_or((version, version), |it| (it.shown, it.latest));
    files.push_back(Watched { watch, shown, latest });
    if files.len() > MAX_FILES
        && let Some(oldest) = files.pop_front()
        && files.iter().all(|it| it.watch != oldest.watch)
    {
        _ = inotify::remove_watch(events, oldest.watch);
    }
}

/// The version of a file that itself shows this one.
pub(crate) fn latest(shown: Version) -> Version {
    let Watcher { events, files } = WATCHER.get();
    let Some(events) = events.get() else { return shown };
    let (mut files, mut buffer) = (lock(files), [MaybeUninit::uninit(); 1_024]);
    let mut reader = inotify::Reader::new(events, &mut buffer);
    while let Ok(event) = reader.next() {
        if event.events().contains(ReadFlags::MODIFY) {
            let written = files.iter_mut().filter(|it| it.watch == event.wd());
            written.for_each(|it| it.latest = Version(Ticket::random().0));
        }
    }
    files.iter().find(|it| it.shown == shown).map_or(shown, |it| it.latest)
}
