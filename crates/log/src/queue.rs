//! Standard error. Nothing fails because its log cannot be written, and no server waits for its log.
//!
//! Once a process serves, its lines go through a bounded queue to a thread of their own. If that falls behind, lines are lost.

use std::fmt::Display;
use std::io::{self, Write};
use std::sync::OnceLock;
use std::sync::mpsc::{self, Sender, SyncSender};
use std::time::Duration;

use lanebreak::fork::PerProcess;

const MAX_QUEUED_LINES: usize = 16_384;

static QUEUE: PerProcess<OnceLock<SyncSender<Entry>>> = PerProcess::new();

enum Entry {
    Text(Vec<u8>),
    /// Dropped once all that came before it has been written.
    Mark(Sender<()>),
}

/// Each write should be a whole line. None fails.
pub struct Log;

impl Write for Log {
    fn write(&mut self, text: &[u8]) -> io::Result<usize> {
        match QUEUE.get().get() {
            Some(queue) => _ = queue.try_send(Entry::Text(text.into())),
            None => _ = Unlocked.write_all(text),
        }
        Ok(text.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

/// Standard error without its lock, which would stay held for ever in a child of `fork`.
struct Unlocked;

impl Write for Unlocked {
    fn write(&mut self, text: &[u8]) -> io::Result<usize> {
        Ok(rustix::io::write(rustix::stdio::stderr(), text)?)
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

/// Writes a line, whatever `LANEBREAK_LOG` says.
pub fn say(line: impl Display) {
    let _ = Log.write_all(format!("{line}\n").as_bytes());
}

/// The queued lines wait until this is dropped.
pub struct Hold(Sender<Entry>);

impl Hold {
    /// Writes a line ahead of those that wait.
    pub fn say_first(&self, line: impl Display) {
        let _ = self.0.send(Entry::Text(format!("{line}\n").into()));
    }
}

/// From now on, nobody in this process waits for the log's reader. `None` if that was so already.
pub fn detach() -> io::Result<Option<Hold>> {
    if QUEUE.get().get().is_some() {
        return Ok(None);
    }
    let ((queue, entries), (hold, first_entries)) = (mpsc::sync_channel(MAX_QUEUED_LINES), mpsc::channel());
    std::thread::Builder::new().name("lb-log".into()).spawn(move || {
        for entry in first_entries.into_iter().chain(entries) {
            match entry {
                Entry::Text(text) => _ = Unlocked.write_all(&text),
                Entry::Mark(waiter) => drop(waiter),
            }
        }
    })?;
    Ok(QUEUE.get().set(queue).is_ok().then_some(Hold(hold)))
}

/// Gives the queued lines this long to be written, as a process should before it exits.
pub fn flush(timeout: Duration) {
    let (mark, passed) = mpsc::channel();
    if QUEUE.get().get().is_some_and(|queue| queue.try_send(Entry::Mark(mark)).is_ok()) {
        let _ = passed.recv_timeout(timeout);
    }
}
