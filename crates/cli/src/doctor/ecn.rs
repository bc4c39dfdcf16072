//! Whether the path lets a switch signal congestion by a mark, before it has to drop.

use lanebreak::diagnosis::View;

use super::Finding::{self, Good, Poor, Unclear};

/// The bits of `SocketView::ecns` for ECT(0), which long messages are sent with, and for CE (RFC 3168).
const CAPABLE: u64 = 1 << 0b10;
const CONGESTED: u64 = 1 << 0b11;

/// Judges the path by the ECN bits that `receiver` saw on one long message.
pub fn judge(receiver: &View) -> Finding {
    match (receiver.bulk.ecns & CAPABLE != 0, receiver.bulk.ecns & CONGESTED != 0) {
        (true, true) => Good("Long messages arrive ECN-capable, and a queue on the way marks some.".into()),
        (true, false) => Good("Long messages arrive ECN-capable, so a switch can mark them.".into()),
        (false, true) => Unclear(
            "Every packet of a long message arrives marked as congested. Unless the path is full now, a hop marks \
             without cause: raise its ECN threshold."
                .into(),
        ),
        (false, false) => Poor(
            "Long messages arrive without ECN, so a hop clears it, or drops packets that have it. Congestion then \
             shows only as delay and loss. Have each switch and tunnel pass ECN on."
                .into(),
        ),
    }
}
