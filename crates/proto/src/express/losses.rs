//! Counts a session's lost packets, both ways, so that nobody has to guess at them (rule W10).
//!
//! Packets are numbered without a gap. So a receiver has missed as many as lie below its highest number and were not opened,
//! and it says that in every packet that it seals. All counts come round, and only their differences mean anything.

/// What has happened since it was last asked, in both directions together.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(super) struct Losses {
    pub packets: u16,
    pub lost: u16,
}

#[derive(Default)]
pub(super) struct LossCount {
    opened: u16,
    /// What the peer's newest packet said.
    peer_missed: u16,
    taken: Losses,
}

impl LossCount {
    /// Counts an authentic packet. Only the newest tells how many the peer has missed.
    pub fn on_packet(&mut self, peer_missed: Option<u16>) {
        self.opened = self.opened.wrapping_add(1);
        self.peer_missed = peer_missed.unwrap_or(self.peer_missed);
    }

    /// How many packets this end has missed, of the `expected` that the peer is known to have sent.
    pub fn missed(&self, expected: u64) -> u16 {
        (expected as u16).wrapping_sub(self.opened)
    }

    /// Whether most of what was ever taken for lost has turned up. That is what the start of reordering looks like.
    pub fn has_turned_up(&self, expected: u64) -> bool {
        self.missed(expected).wrapping_add(self.peer_missed) < self.taken.lost / 2
    }

    /// A packet that turns up after all is set against the next loss, so steady reordering counts only once.
    pub fn take(&mut self, sent: u64, expected: u64) -> Losses {
        let packets = (sent.wrapping_add(expected) as u16).wrapping_sub(self.taken.packets);
        let missed = self.missed(expected).wrapping_add(self.peer_missed);
        let lost = missed.wrapping_sub(self.taken.lost).cast_signed().max(0).cast_unsigned();
        self.taken = Losses {
            packets: self.taken.packets.wrapping_add(packets),
            lost: self.taken.lost.wrapping_add(lost),
        };
        Losses { packets, lost }
    }
}
