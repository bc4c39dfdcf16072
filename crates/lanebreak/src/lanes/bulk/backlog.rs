//! What one thread has waiting in the NIC at one outlet (rule G8).
//!
//! The kernel limits each socket by itself, and a thread that sends stripes has a socket for each path. So the thread
//! adds up what its sockets hold, and keeps the sum within one limit.

use lanebreak_proto::Path;

/// The sockets by which a thread sends to one outlet, one for each path.
pub(super) trait SendQueues {
    /// What the socket has sent that has yet to leave the host.
    fn queued_bytes(&self, path: Path) -> usize;

    /// Has the socket refuse more than so many `bytes`, and wake its thread at half of them.
    fn limit(&self, path: Path, bytes: usize);
}

#[derive(Default)]
pub(super) struct Backlog {
    /// The paths whose sockets may hold something, and how much they last did. The latest to be used is last.
    queues: Vec<(Path, usize)>,
    /// After a refused send: the socket to wait for, and its limit.
    awaited: (Path, usize),
}

impl Backlog {
    /// Whether a send by `path` keeps within `limit_bytes`. If only its own socket holds anything, the kernel decides.
    pub fn admit(&mut self, sockets: &impl SendQueues, path: Path, limit_bytes: usize) -> bool {
        if self.queues.iter().any(|&(other, _)| other != path)
            && let total_bytes = self.measure(sockets)
            && total_bytes >= limit_bytes
        {
            // The oldest bytes leave first. A socket that is nearly empty would count as writable at once.
            let mean_bytes = total_bytes / self.queues.len();
            let oldest = self.queues.iter().find(|&&(_, bytes)| bytes >= mean_bytes);
            self.awaited = oldest.map_or(self.awaited, |&(path, bytes)| (path, bytes.min(limit_bytes)));
            sockets.limit(self.awaited.0, self.awaited.1);
            return false;
        }
        self.queues.retain(|&(other, _)| other != path);
        self.queues.push((path, 0));
        self.awaited = (path, limit_bytes);
        sockets.limit(path, limit_bytes);
        true
    }

    /// The path whose socket wakes the thread after a refused send.
    pub fn awaited(&self) -> Path {
        self.awaited.0
    }

    /// Whether a refused send is worth trying again.
    pub fn has_room(&self, sockets: &impl SendQueues) -> bool {
        sockets.queued_bytes(self.awaited.0) <= self.awaited.1 / 2
    }

    /// What all of the thread's sockets hold.
    pub fn measure(&mut self, sockets: &impl SendQueues) -> usize {
        self.queues.retain_mut(|(path, bytes)| {
            *bytes = sockets.queued_bytes(*path);
            *bytes > 0
        });
        self.queues.iter().map(|&(_, bytes)| bytes).sum()
    }
}

#[cfg(test)]
#[path = "backlog_tests.rs"]
mod tests;
