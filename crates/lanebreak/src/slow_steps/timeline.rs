//! The times of one call's events. They lie in the call's slot, and cost it a few stores and no reading of the clock.

use std::net::SocketAddr;
use std::sync::OnceLock;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU64};
use std::time::Duration;

use crossbeam_utils::atomic::AtomicCell;
use lanebreak_proto::{Method, NewCall, Time, Timing};

use super::CallTimes;
use crate::metadata;

/// Whoever has the call writes this before it fills the slot. A time of zero has not come yet.
#[derive(Default)]
pub(crate) struct Timeline {
    method: AtomicU64,
    issued_at: AtomicU64,
    left_at: AtomicU64,
    answered_at: AtomicU64,
    ended_at: AtomicU64,
    served_ns: AtomicU64,
    was_repaired: AtomicBool,
    is_by_backup: AtomicBool,
    detours: OnceLock<Box<Detours>>,
}

/// Few calls have any.
#[derive(Default)]
struct Detours {
    backup: AtomicCell<Option<SocketAddr>>,
    /// The first member of a service that did not take the call.
    refused_by: AtomicCell<Option<SocketAddr>>,
}

impl Timeline {
    pub fn on_issue(&self, call: &NewCall) {
        self.method.store(metadata::true_method(call.method, call.body.pieces()).0, Relaxed);
        self.issued_at.store(call.issued.0, Relaxed);
    }

    pub fn on_start(&self, call: &NewCall) {
        call.backup.into_iter().for_each(|backup| self.on_backup(backup));
    }

    pub fn on_backup(&self, backup: SocketAddr) {
        self.detours().backup.store(Some(backup));
    }

    pub fn on_end(&self, now: Time, timing: Timing) {
        self.left_at.store(timing.left_at.map_or(0, |at| at.0), Relaxed);
        self.answered_at.store(timing.answered_at.map_or(0, |at| at.0), Relaxed);
        self.served_ns.store(timing.served.as_nanos() as u64, Relaxed);
        self.was_repaired.store(timing.was_repaired, Relaxed);
        self.is_by_backup.store(timing.is_backup, Relaxed);
        self.ended_at.store(now.0, Relaxed);
    }

    /// The call has not ended after all, since its service will send it again.
    pub fn on_refusal(&self, member: SocketAddr) {
        self.on_end(Time(0), Timing::default());
        let refused_by = &self.detours().refused_by;
        refused_by.store(refused_by.load().or(Some(member)));
    }

    fn detours(&self) -> &Detours {
        self.detours.get_or_init(Box::default)
    }

    pub fn has_left(&self) -> bool {
        self.left_at().is_some()
    }

    pub fn left_at(&self) -> Option<Time> {
        time(&self.left_at)
    }

    pub fn is_by_backup(&self) -> bool {
        self.is_by_backup.load(Relaxed)
    }

    /// When the call began and ended. One whose end is not noted counts as having lasted until `latest`.
    pub(super) fn span(&self, latest: impl FnOnce() -> Time) -> (Time, Time) {
        (Time(self.issued_at.load(Relaxed)), time(&self.ended_at).unwrap_or_else(latest))
    }

    pub(super) fn split(&self, peer: Option<SocketAddr>, latest: Time) -> CallTimes {
        let (issued_at, ended_at) = self.span(|| latest);
        let away = time(&self.answered_at).unwrap_or(ended_at) - time(&self.left_at).unwrap_or(ended_at);
        let handler = Duration::from_nanos(self.served_ns.load(Relaxed)).min(away);
        let (peer, outrun) =
            if self.is_by_backup() { (self.detours().backup.load(), peer) } else { (peer, None) };
        CallTimes {
            peer,
            method: Method(self.method.load(Relaxed)),
            caller: (ended_at - issued_at).saturating_sub(away),
            network: away - handler,
            handler,
            waited_for: self.detours.get().and_then(|detours| detours.refused_by.load()).or(outrun),
            lost_packets: self.was_repaired.load(Relaxed),
        }
    }
}

fn time(cell: &AtomicU64) -> Option<Time> {
    Some(Time(cell.load(Relaxed))).filter(|time| time.0 != 0)
}
