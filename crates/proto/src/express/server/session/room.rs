//! How much of its partition's memory a session may hold (rule O7), and the tallies that say how much it does.
//!
//! All that grows with what a caller sends is in the tallies: entries, heads, answers, and the tables that hold them.
//! Only the answers that are in the endpoint's [reserve](crate::Reserve) are counted there instead.

use bytes::Bytes;

use super::{Context, Session};
use crate::express::server::served::Tally;

/// A session may hold up to `1 / PARTS_OF_FREE` of what is free. A lone one so gets a quarter of the whole.
const PARTS_OF_FREE: usize = 3;
/// Its new calls are refused sooner, which leaves room for their verdicts and for the answers of those that run.
const PARTS_OF_FREE_FOR_CALLS: usize = 4;
/// Long requests, which can wait, are held off sooner still, which leaves room for short ones.
const PARTS_OF_FREE_FOR_LONG_CALLS: usize = 5;

impl Session {
    pub(super) fn may_keep_more<T>(&self, cx: &Context<'_, T>) -> bool {
        self.tally.committed() * PARTS_OF_FREE < free_bytes(cx)
    }

    /// A long request that has no time to wait may take most of the room that is kept for short ones, but not the last of it.
    pub(super) fn may_start_call<T>(&self, is_long: bool, cx: &Context<'_, T>) -> bool {
        let held = self.tally.committed();
        let kept = if is_long { held / PARTS_OF_FREE_FOR_CALLS } else { 0 };
        held * PARTS_OF_FREE_FOR_CALLS + kept < free_bytes(cx)
    }

    pub(super) fn may_start_long_call<T>(&self, cx: &Context<'_, T>) -> bool {
        self.tally.committed() * PARTS_OF_FREE_FOR_LONG_CALLS < free_bytes(cx)
    }

    /// Counts a short answer for which its session has no room against the endpoint's reserve, if that has. The reserve and this
    /// partition may together hold what a lone session could if the endpoint had no other partition.
    pub(super) fn keep_in_reserve<T>(answer: &Bytes, cx: &Context<'_, T>) -> Option<Bytes> {
        let lone_share = cx.shared.config.held_bytes(1) / (PARTS_OF_FREE + 1);
        cx.shared.loans.take(answer, lone_share.saturating_sub(cx.common.tally.committed()))
    }

    /// Replaces `old` by `new` in the session's tally and the partition's.
    pub(super) fn recount<T>(&mut self, old: Tally, new: Tally, cx: &mut Context<'_, T>) {
        for tally in [&mut self.tally, &mut cx.common.tally] {
            *tally += new;
            *tally -= old;
        }
    }

    /// What the tables themselves count for. Whoever may change them recounts this.
    pub(super) fn tables(&self) -> Tally {
        Tally { bytes: self.seen.bytes() + self.calls.root_bytes(), unfinished: 0 }
    }
}

fn free_bytes<T>(cx: &Context<'_, T>) -> usize {
    cx.shared.config.held_bytes(cx.shared.config.partitions).saturating_sub(cx.common.tally.committed())
}
