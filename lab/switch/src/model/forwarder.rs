//! The part of a switch that limits packets a second, as a cloud's virtual switch does.
//!
//! Every packet that crosses a switch passes its one [`Forwarder`], between the port that it came in by and the
//! port that it leaves by. The forwarder is a FIFO with a fixed time for each packet, whatever its size or
//! priority. So a packet's turn is known on arrival, and the caller holds the packet until then.

/// The longest that a packet waits for its turn. One that would wait longer is dropped.
pub const FORWARDER_QUEUE_NS: u64 = 20_000_000;

/// Binary places kept of a nanosecond.
const FRACTION_BITS: u32 = 32;

/// One switch's limit on packets a second.
#[derive(Clone, Debug)]
pub struct Forwarder {
    /// In fractions of a nanosecond, as is `free_at`.
    time_per_packet: u128,
    /// When the next packet can have its turn.
    free_at: u128,
    latest_arrival_ns: u64,
}

impl Forwarder {
    /// An idle forwarder. The rate must not be 0.
    pub fn new(packets_per_second: u64) -> Self {
        let time_per_packet = (1_000_000_000_u128 << FRACTION_BITS) / u128::from(packets_per_second);
        Self { time_per_packet, free_at: 0, latest_arrival_ns: 0 }
    }

    /// When a packet that arrived at `at_ns` goes on to its port, or `None` if it is dropped. That is at once if
    /// the forwarder is idle, and never before an earlier packet.
    ///
    /// An arrival that is reported late counts as having come with the latest, so lateness alone drops nothing.
    pub fn admit(&mut self, at_ns: u64) -> Option<u64> {
        self.latest_arrival_ns = self.latest_arrival_ns.max(at_ns);
        let turn = self.free_at.max(u128::from(self.latest_arrival_ns) << FRACTION_BITS);
        let turn_ns = turn.div_ceil(1 << FRACTION_BITS) as u64;
        if turn_ns - self.latest_arrival_ns > FORWARDER_QUEUE_NS {
            return None;
        }
        self.free_at = turn + self.time_per_packet;
        Some(turn_ns)
    }
}
