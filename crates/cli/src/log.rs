//! Standard error. No command fails because its log cannot be written, and no server waits for its log.
//!
//! Once a command serves, its lines go through a bounded queue to a thread of their own. If that falls behind, lines are lost.

use std::fmt::Display;
use std::io::{self, Write};
use std::sync::OnceLock;
use std::sync::mpsc::{self, Sender, SyncSender};
use std::time::Duration;

const MAX_QUEUED_LINES: usize = 16_384;
/// How long a command that is about to exit waits for its last lines.
const FLUSH_TIMEOUT: Duration = Duration::from_secs(1);

static QUEUE: OnceLock<SyncSender<Entry>> = OnceLock::new();

enum Entry {
    Text(Vec<u8>),
    /// Dropped once all that came before it has been written.
    Mark(Sender<()>),
}

/// Each write should be a whole line. None fails.
pub struct Log;

impl Write for Log {
    fn write(&mut self, text: &[u8]) -> io::Result<usize> {
        match QUEUE.get() {
            Some(queue) => _ = queue.try_send(Entry::Text(text.into())),
            None => _ = io::stderr().write_all(text),
        }
        Ok(text.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

pub fn say(line: impl Display) {
    let _ = Log.write_all(format!("{line}\n").as_bytes());
}

/// From now on, nobody waits for the log's reader.
pub fn detach() -> io::Result<()> {
    let (queue, entries) = mpsc::sync_channel(MAX_QUEUED_LINES);
    std::thread::Builder::new().name("log".into()).spawn(move || {
        for entry in entries {
            match entry {
                Entry::Text(text) => _ = io::stderr().write_all(&text),
                Entry::Mark(waiter) => drop(waiter),
            }
        }
    })?;
    QUEUE.get_or_init(|| queue);
    Ok(())
}

/// Gives the queued lines a moment to be written.
pub fn flush() {
    let (mark, passed) = mpsc::channel();
    if QUEUE.get().is_some_and(|queue| queue.try_send(Entry::Mark(mark)).is_ok()) {
        let _ = passed.recv_timeout(FLUSH_TIMEOUT);
    }
}
