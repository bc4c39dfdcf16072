//! Notices writes to a version's files and folders, by `inotify`.
//!
//! A removal or a rename hides an earlier write from any later look at the folder. A watch follows inodes, and keeps its events.

use std::collections::HashMap;
use std::fs::File;
use std::io;
use std::mem::MaybeUninit;
use std::os::fd::{AsRawFd, OwnedFd};
use std::os::unix::ffi::OsStrExt;
use std::path::PathBuf;
use std::sync::Mutex;

use rustix::fs::inotify::{self, CreateFlags, ReadFlags, WatchFlags};
use rustix::io::Errno;

use super::exclusions::Exclusions;
use crate::disk::drafts::DRAFT_PREFIX;
use crate::lock;

pub struct Watch {
    events: OwnedFd,
    /// The paths within the version of each watched folder, by its watch descriptor. Links give a folder several.
    folders: HashMap<i32, Vec<PathBuf>>,
    exclusions: Exclusions,
    has_seen_a_write: Mutex<bool>,
}

impl Watch {
    pub fn new(exclusions: Exclusions) -> io::Result<Self> {
        let events = inotify::init(CreateFlags::CLOEXEC | CreateFlags::NONBLOCK)?;
        Ok(Self { events, folders: HashMap::new(), exclusions, has_seen_a_write: false.into() })
    }

    /// A write through a map raises no event before the file is closed.
    pub fn add_file(&self, file: &File) -> io::Result<()> {
        self.add(file, WatchFlags::MODIFY | WatchFlags::CLOSE_WRITE).map(drop)
    }

    /// Only a new entry counts as a write to a folder.
    pub fn add_folder(&mut self, folder: &File, path: &str) -> io::Result<()> {
        let descriptor = self.add(folder, WatchFlags::CREATE | WatchFlags::MOVED_TO)?;
        self.folders.entry(descriptor).or_default().push(path.into());
        Ok(())
    }

    fn add(&self, file: &File, flags: WatchFlags) -> io::Result<i32> {
        Ok(inotify::add_watch(&self.events, format!("/proc/thread-self/fd/{}", file.as_raw_fd()), flags)?)
    }

    /// Lost events count as a write.
    pub fn has_seen_a_write(&self) -> bool {
        let (mut has_seen, mut buffer) = (lock(&self.has_seen_a_write), [MaybeUninit::uninit(); 4_096]);
        let mut reader = inotify::Reader::new(&self.events, &mut buffer);
        while !*has_seen {
            match reader.next() {
                Err(Errno::AGAIN) => break,
                event => *has_seen = event.map_or(true, |event| self.is_a_write(&event)),
            }
        }
        *has_seen
    }

    fn is_a_write(&self, event: &inotify::Event<'_>) -> bool {
        let Some((paths, name)) = self.folders.get(&event.wd()).zip(event.file_name()) else {
            // The kernel ends the watch of an inode that has gone.
            return !event.events().contains(ReadFlags::IGNORED);
        };
        let name = std::ffi::OsStr::from_bytes(name.to_bytes());
        let is_a_folder = || event.events().contains(ReadFlags::ISDIR);
        !name.as_bytes().starts_with(DRAFT_PREFIX.as_bytes())
            && paths.iter().any(|folder| !self.exclusions.cover(&folder.join(name), is_a_folder))
    }
}
