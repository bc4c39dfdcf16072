//! Shows other hosts that a draft is open, where no lock does. Otherwise [`clean`](crate::Folder::clean) would take a transfer
//! that waits for one that was given up.
//!
//! It moves the time of the draft's own folder, since a commit relies on that of the draft's file.

use std::io;
use std::sync::mpsc::{self, RecvTimeoutError};
use std::time::Duration;

use rustix::fs::{AtFlags, Timespec, Timestamps, UTIME_NOW, utimensat};

use crate::disk::drafts::{ABANDONED_AFTER, Drafts};
use crate::disk::place::Place;

const BEAT_EVERY: Duration = ABANDONED_AFTER.checked_div(12).unwrap();

/// It beats until it is dropped.
pub(crate) struct Heartbeat {
    _stop: mpsc::Sender<()>,
}

impl Heartbeat {
    pub fn of(place: &Place, id: &str) -> io::Result<Self> {
        let (place, id, (_stop, stopped)) = (place.clone(), id.to_owned(), mpsc::channel());
        let beat = move || -> io::Result<()> {
            let (folder, now) = (place.folder()?, Timespec { tv_sec: 0, tv_nsec: UTIME_NOW });
            let path = Drafts { folder: &folder, place: &place }.path(&id);
            let times = Timestamps { last_access: now, last_modification: now };
            Ok(utimensat(folder.open_dir(path)?, ".", &times, AtFlags::empty())?)
        };
        std::thread::Builder::new().name("lb-heartbeat".into()).spawn(move || {
            while stopped.recv_timeout(BEAT_EVERY) == Err(RecvTimeoutError::Timeout) {
                // A draft that has gone shows at its next write.
                let _ = beat();
            }
        })?;
        Ok(Self { _stop })
    }
}
