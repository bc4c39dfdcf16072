//! Hellos, which wait their turn in a socket of their own.
//!
//! A hello costs several times what a call does, and after a restart every peer sends one at once. Even
//! reading them out of the lane's socket would hold calls up for a millisecond. So the kernel sets them
//! aside, and they are answered one at a time, between the calls of peers that are in session already.

use std::time::Duration;

use lanebreak_proto::{Express, Time};
use lanebreak_udp::{Inbox, Socket};

/// Looking for a hello costs a system call, so it is done only this often.
const LOOK_EVERY: Duration = Duration::from_micros(25);
/// Once hellos wait this long in the socket, they are answered as fast as the lane has time for. Otherwise a
/// flood of them would keep every new caller out.
const PATIENCE: Duration = Duration::from_millis(100);

pub(super) struct Hellos {
    socket: Socket,
    inbox: Inbox,
    looked_at: Time,
    /// The inbox holds one that has not been answered.
    has_one: bool,
    /// An idle lane may look for the next hello at once.
    may_hurry: bool,
}

impl Hellos {
    pub fn new(socket: Socket) -> Self {
        Self { socket, inbox: Inbox::new(1), looked_at: Time(0), has_one: false, may_hurry: false }
    }

    pub fn socket(&self) -> &Socket {
        &self.socket
    }

    /// Reads a hello if it is time to look. Returns whether there is one to answer.
    pub fn look(&mut self, now: Time, lane_is_idle: bool) -> bool {
        if now >= self.looked_at + LOOK_EVERY || (self.may_hurry && lane_is_idle) {
            self.has_one = self.socket.receive(&mut self.inbox).unwrap_or(0) > 0;
            (self.looked_at, self.may_hurry) = (now, false);
        }
        self.has_one
    }

    /// Hands the one that was read to the protocol. Returns whether there was one.
    pub fn answer<T>(&mut self, now: Time, express: &mut Express<T>) -> bool {
        if !std::mem::take(&mut self.has_one) {
            return false;
        }
        let (sessions, mut waited) = (express.counters().sessions_opened, None);
        for batch in self.inbox.iter_mut() {
            waited = batch.arrived.and_then(|stamp| stamp.elapsed().ok());
            for packet in batch.bytes.chunks(batch.segment_bytes) {
                express.handle_packet(now, batch.from, self.socket.destination_of(&batch), packet);
            }
        }
        // Calls follow each new session, so opening sessions at full speed would only turn the rush of hellos
        // into a rush of calls. A hello that opened none brings no such work.
        self.may_hurry = express.counters().sessions_opened == sessions || waited > Some(PATIENCE);
        true
    }
}

#[cfg(test)]
#[path = "hellos_tests.rs"]
mod tests;
