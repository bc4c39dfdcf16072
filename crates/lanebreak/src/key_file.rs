//! The file of cluster keys, which an endpoint follows for as long as it is open.
//!
//! The file is read again every half second. Unlike inotify, that also sees a change on a network file system or behind
//! a swapped symlink, as in a Kubernetes secret. A file that is unusable, or still being written, changes nothing.
//!
//! Only one thread reads it, even when a reload is asked for. So the keys in use are those of the last usable text that it saw.

use std::path::{Path, PathBuf};
use std::sync::mpsc::{self, Receiver};
use std::sync::{Arc, Weak};
use std::time::Duration;
use std::{fs, io, thread};

use lanebreak_proto::{Keys, ParseKeyError};

use crate::BindError;
use crate::express::{Lanes, Reload};

const READ_EVERY: Duration = Duration::from_millis(500);
/// A new text counts once it is still the same after this long. The first lines of a file are a valid file too.
const SETTLE_FOR: Duration = Duration::from_millis(100);

/// Reads a file of keys, one on each line. Calls use the first; callers may use any.
pub fn read_keys(path: impl AsRef<Path>) -> Result<Keys, BindError> {
    KeyFile::read(path.as_ref()).keys()
}

/// The file as it was at one time.
#[derive(PartialEq)]
pub(crate) struct KeyFile {
    path: PathBuf,
    text: Result<String, String>,
}

impl KeyFile {
    pub fn read(path: &Path) -> Self {
        // The process may change its directory later.
        let path = std::path::absolute(path).unwrap_or_else(|_| path.into());
        Self { text: fs::read_to_string(&path).map_err(|error| error.to_string()), path }
    }

    pub fn keys(&self) -> Result<Keys, BindError> {
        let keys =
            self.text.clone().and_then(|text| text.parse().map_err(|error: ParseKeyError| error.to_string()));
        keys.map_err(|reason| BindError::KeyFile { path: self.path.clone(), reason })
    }

    /// Gives `lanes` each new set of keys, from a thread of its own: a read may hang. A pipe cannot be read twice.
    pub fn follow(self, lanes: &Arc<Lanes>) -> io::Result<()> {
        // A file that is missing just now is being replaced.
        if self.path.metadata().is_ok_and(|found| !found.is_file()) {
            return Ok(());
        }
        let (sender, reloads) = mpsc::channel();
        lanes.key_reloads.get_or_init(|| sender);
        let lanes = Arc::downgrade(lanes);
        thread::Builder::new().name("lb-keys".into()).spawn(move || self.run(&lanes, &reloads)).map(drop)
    }

    fn run(mut self, lanes: &Weak<Lanes>, reloads: &Receiver<Reload>) {
        let open_lanes = || lanes.upgrade().filter(|lanes| !lanes.is_closed());
        lanes
            .upgrade()
            .map(|lanes| lanes.settings.on_thread_start.clone())
            .inspect(|hook| hook(crate::Role::Worker));
        let mut reload = None;
        while open_lanes().is_some() {
            reload = reload.or_else(|| reloads.recv_timeout(READ_EVERY).ok());
            // Dropping the endpoint ends that wait, and then it must open no file.
            let settled = open_lanes().is_some().then(|| self.read_settled()).flatten();
            let Some((settled, lanes)) = settled.zip(open_lanes()) else { continue };
            if settled == self && reload.is_none() {
                continue;
            }
            self = settled;
            match (self.keys().map(|keys| lanes.set_keys(&keys)), reload.take()) {
                (result, Some(report)) => report(result),
                (Ok(()), None) => {
                    tracing::info!(endpoint = %lanes.address, "the key file has changed, and its keys are in use")
                }
                (Err(error), None) => {
                    tracing::warn!(endpoint = %lanes.address, "keeping the old keys: {error}")
                }
            }
        }
    }

    /// The file, unless it is still changing.
    fn read_settled(&self) -> Option<Self> {
        Some(Self::read(&self.path)).filter(|found| {
            found == self || {
                thread::sleep(SETTLE_FOR);
                Self::read(&self.path) == *found
            }
        })
    }
}
