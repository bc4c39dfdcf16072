//! The file of cluster keys, which an endpoint follows for as long as it is open.
//!
//! The file is read again and again. Unlike inotify, that also sees a change on a network file system or behind a swapped
//! symlink, as in a Kubernetes secret. A file that is unusable, or keeps changing, adds no key. It takes away only those whose
//! lines are plainly gone.
//!
//! Only one thread reads it, even when a reload is asked for. So an older text never undoes a newer one.

use std::collections::VecDeque;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::sync::mpsc::{self, Receiver, RecvTimeoutError, Sender};
use std::sync::{Arc, Weak};
use std::time::{Duration, Instant, SystemTime};
use std::{io, thread};

use lanebreak_proto::{Damage, Keys, ParseKeyError, Time};

use crate::BindError;
use crate::base::key_paths;
use crate::lanes::express::{Lanes, Reload};
use crate::lanes::roles::Freshness;

const READ_EVERY: Duration = Duration::from_millis(250);
/// How often the clock is looked at during a reading.
const TICK: Duration = Duration::from_millis(100);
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
        let file = Self::read(crate::base::paths::lasting_path(path).unwrap_or_else(|_| path.into()));
        if file.text.is_err() && path.to_string_lossy().parse::<Keys>().is_ok() {
            let reason = "that is a key; put it in a file, and give the file's path".into();
            return Err(BindError::KeyFile { path: "(not shown)".into(), reason });
        }
        if file.keys().is_ok() {
            key_paths::note(&file.path);
        }
        Ok(file)
    }

    /// Comments may be in any encoding.
    fn read(path: PathBuf) -> Self {
        let text = crate::base::paths::read_afresh(&path).map(|bytes| String::from_utf8_lossy(&bytes).into());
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
        lanes.keyring.freshness.confirm(lanes.clock.now());
        let (reader, weak) = (Reader::start(self.path.clone(), lanes)?, Arc::downgrade(lanes));
        spawn("lb-keys", lanes, move || self.run(&weak, &reader, &reloads))
    }

    fn run(mut self, lanes: &Weak<Lanes>, reader: &Reader, reloads: &Receiver<Reload>) {
        let open_lanes = || lanes.upgrade().filter(|lanes| !lanes.is_closed());
        // The latest readings of a file that has not settled.
        let (mut changing, mut reload) = (VecDeque::<Reading>::new(), None);
        loop {
            match changing.is_empty() {
                true => reload = reloads.recv_timeout(READ_EVERY).ok(),
                false => thread::sleep(SETTLE_FOR),
            }
            // Dropping the endpoint ends that wait, and then it must open no file.
            let Some(freshness) = open_lanes().map(|lanes| lanes.keyring.freshness.clone()) else { return };
            let Some(((file, identity), ended)) = reader.read(&freshness) else { return };
            let Some(lanes) = open_lanes() else { return };
            let at = lanes.clock.now() - ended.elapsed();
            if file == *changing.back().map_or(&self, |last| &last.file) {
                // Though it is as before, keys may have left it meanwhile.
                if !std::mem::take(&mut changing).is_empty() || reload.is_some() {
                    self = file;
                    self.apply(&lanes, reload.take());
                }
                freshness.confirm(at);
                continue;
            }
            changing.push_back(Reading { file, identity, at });
            if changing.len() == GONE_AFTER_READINGS {
                let is_being_written = changing.iter().all(|reading| reading.identity == identity);
                let damage = is_being_written.then_some(Damage::Unfinished);
                let damage = damage.or_else(|| changing.iter().find_map(|reading| reading.file.damage()));
                drop_keys_gone_from(changing.iter().map(|reading| &reading.file), damage, &lanes);
                changing.pop_front().inspect(|first| freshness.confirm(first.at));
            }
        }
    }

    fn damage(&self) -> Option<Damage> {
        Damage::of(self.text.as_ref().ok()?)
    }

    fn apply(&self, lanes: &Arc<Lanes>, reload: Option<Reload>) {
        let result = self.keys().map(|keys| lanes.set_keys(&keys));
        match (result.inspect_err(|_| drop_keys_gone_from([self], self.damage(), lanes)), reload) {
            (result, Some(report)) => report(result),
            (Ok(()), None) => {
                tracing::info!(endpoint = %lanes.address, "the key file has changed, and its keys are in use")
            }
            (Err(error), None) => tracing::warn!(endpoint = %lanes.address, "keeping the old keys: {error}"),
        }
    }
}

/// It changes when the file is replaced, and not when that is written in place.
type Identity = Option<(u64, Option<SystemTime>)>;

/// A thread that does the reading. The one that waits for it can so tell a slow file from a pause of the process.
struct Reader {
    ask: Sender<()>,
    answers: Receiver<(KeyFile, Identity)>,
}

impl Reader {
    fn start(path: PathBuf, lanes: &Lanes) -> io::Result<Self> {
        let ((ask, asked), (answer, answers)) = (mpsc::channel(), mpsc::channel());
        spawn("lb-keys-reader", lanes, move || {
            let identify = || path.metadata().ok().map(|facts| (facts.ino(), facts.created().ok()));
            _ = asked.iter().try_for_each(|()| {
                key_paths::note(&path);
                answer.send((KeyFile::read(path.clone()), identify()))
            });
        })?;
        Ok(Self { ask, answers })
    }

    /// A reading in which the process was not paused, and when it ended. Keys that are fresh stay so while the file is slow.
    fn read(&self, freshness: &Freshness) -> Option<((KeyFile, Identity), Instant)> {
        let (mut ticked_at, mut was_paused) = (Instant::now(), false);
        self.ask.send(()).ok()?;
        loop {
            let (answer, now) = (self.answers.recv_timeout(TICK), Instant::now());
            let waited = now - std::mem::replace(&mut ticked_at, now);
            match waited > TICK + READ_EVERY {
                true => was_paused = true,
                false => freshness.extend(waited),
            }
            match answer {
                Ok(_) if std::mem::take(&mut was_paused) => self.ask.send(()).ok()?,
                Ok(answer) => return Some((answer, now)),
                Err(RecvTimeoutError::Timeout) => {}
                Err(RecvTimeoutError::Disconnected) => return None,
            }
        }
    }
}

fn spawn(name: &str, lanes: &Lanes, work: impl FnOnce() + Send + 'static) -> io::Result<()> {
    let hook = lanes.settings.on_thread_start.clone();
    thread::Builder::new().name(name.into()).spawn(move || (hook(crate::Role::Worker), work()).1).map(drop)
}

struct Reading {
    file: KeyFile,
    identity: Identity,
    at: Time,
}

fn drop_keys_gone_from<'a>(
    readings: impl IntoIterator<Item = &'a KeyFile>,
    damage: Option<Damage>,
    lanes: &Arc<Lanes>,
) {
    let texts: Option<Vec<_>> = readings.into_iter().map(|file| file.text.as_deref().ok()).collect();
    let left_by = |texts: Vec<_>| lanes.keyring.keys().less_those_gone_from(&texts.join("\n"), damage);
    if let Some(left) = texts.and_then(left_by) {
        lanes.set_keys(&left);
        tracing::warn!(
            endpoint = %lanes.address,
            "the key file is unusable or keeps changing, but the keys that have left it are no longer accepted"
        );
    }
}
