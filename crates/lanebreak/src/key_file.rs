//! The file of cluster keys, which an endpoint follows for as long as it is open.
//!
//! The file is read again and again. Unlike inotify, that also sees a change on a network file system or behind a swapped
//! symlink, as in a Kubernetes secret. A file that is unusable, or keeps changing, adds no key. It takes away only those whose
//! lines are plainly gone.
//!
//! Only one thread reads it, even when a reload is asked for. So an older text never undoes a newer one.

use std::collections::VecDeque;
use std::path::{Path, PathBuf};
use std::sync::mpsc::{self, Receiver};
use std::sync::{Arc, Weak};
use std::time::Duration;
use std::{fs, io, thread};

use lanebreak_proto::{Keys, ParseKeyError, Time};

use crate::BindError;
use crate::express::{Lanes, Reload};

const READ_EVERY: Duration = Duration::from_millis(250);
/// A new text counts once it is still the same after this long. The first lines of a file are a valid file too.
const SETTLE_FOR: Duration = Duration::from_millis(100);
/// While the file keeps changing, a key is gone once so many readings in a row lack it. They fit in the promised second.
const GONE_AFTER_READINGS: usize = 5;

/// Reads a file of keys, one on each line. Calls use the first; callers may use any.
pub fn read_keys(path: impl AsRef<Path>) -> Result<Keys, BindError> {
    KeyFile::open(path.as_ref())?.keys()
}

/// The file as it was at one time.
#[derive(PartialEq)]
pub(crate) struct KeyFile {
    path: PathBuf,
    text: Result<String, String>,
}

impl KeyFile {
    pub fn open(path: &Path) -> Result<Self, BindError> {
        // The process may change its directory later.
        let file = Self::read(crate::paths::lasting_path(path).unwrap_or_else(|_| path.into()));
        if file.text.is_err() && path.to_string_lossy().parse::<Keys>().is_ok() {
            let reason = "that is a key; put it in a file, and give the file's path".into();
            return Err(BindError::KeyFile { path: "(not shown)".into(), reason });
        }
        Ok(file)
    }

    /// Comments may be in any encoding.
    fn read(path: PathBuf) -> Self {
        let text = fs::read(&path).map(|bytes| String::from_utf8_lossy(&bytes).into());
        Self { text: text.map_err(|error| error.to_string()), path }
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
        lanes.key_hold.confirm(lanes.clock.now());
        let lanes = Arc::downgrade(lanes);
        thread::Builder::new().name("lb-keys".into()).spawn(move || self.run(&lanes, &reloads)).map(drop)
    }

    fn run(mut self, lanes: &Weak<Lanes>, reloads: &Receiver<Reload>) {
        let open_lanes = || lanes.upgrade().filter(|lanes| !lanes.is_closed());
        lanes
            .upgrade()
            .map(|lanes| lanes.settings.on_thread_start.clone())
            .inspect(|hook| hook(crate::Role::Worker));
        // The latest readings of a file that has not settled, and when each began.
        let (mut changing, mut reload) = (VecDeque::<(Self, Time)>::new(), None);
        loop {
            match changing.is_empty() {
                true => reload = reloads.recv_timeout(READ_EVERY).ok(),
                false => thread::sleep(SETTLE_FOR),
            }
            // Dropping the endpoint ends that wait, and then it must open no file.
            let Some(began) = open_lanes().map(|lanes| lanes.clock.now()) else { return };
            let found = Self::read(self.path.clone());
            let Some(lanes) = open_lanes() else { return };
            if found == *changing.back().map_or(&self, |(last, _)| last) {
                changing.clear();
                if found != self || reload.is_some() {
                    self = found;
                    self.apply(&lanes, reload.take());
                }
                lanes.key_hold.confirm(began);
                continue;
            }
            changing.push_back((found, began));
            if changing.len() == GONE_AFTER_READINGS {
                drop_keys_gone_from(changing.iter().map(|(file, _)| file), &lanes);
                changing.pop_front().inspect(|(_, began)| lanes.key_hold.confirm(*began));
            }
        }
    }

    fn apply(&self, lanes: &Arc<Lanes>, reload: Option<Reload>) {
        let result = self.keys().map(|keys| lanes.set_keys(&keys));
        match (result.inspect_err(|_| drop_keys_gone_from([self], lanes)), reload) {
            (result, Some(report)) => report(result),
            (Ok(()), None) => {
                tracing::info!(endpoint = %lanes.address, "the key file has changed, and its keys are in use")
            }
            (Err(error), None) => tracing::warn!(endpoint = %lanes.address, "keeping the old keys: {error}"),
        }
    }
}

fn drop_keys_gone_from<'a>(readings: impl IntoIterator<Item = &'a KeyFile>, lanes: &Arc<Lanes>) {
    let texts: Option<Vec<_>> = readings.into_iter().map(|file| file.text.as_deref().ok()).collect();
    if let Some(left) = texts.and_then(|texts| lanes.keyring.keys().less_those_gone_from(&texts)) {
        lanes.set_keys(&left);
        tracing::warn!(
            endpoint = %lanes.address,
            "the key file is unusable or keeps changing, but the keys that have left it are no longer accepted"
        );
    }
}
