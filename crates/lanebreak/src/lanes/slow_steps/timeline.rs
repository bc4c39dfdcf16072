//! The times of one call's events. They lie in the call's slot, and cost it a few stores and no reading of the clock.

use std::net::SocketAddr;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU8, AtomicU32, AtomicU64};
use std::time::Duration;

use lanebreak_proto::{Method, NewCall, Time, Timing};

use super::CallTimes;
use crate::base::metadata;
use crate::lanes::meter::Series;

/// Whoever has the call writes this before it fills the slot. A time of zero has not come yet.
#[derive(Default)]
pub(crate) struct Timeline {
    method: AtomicU64,
    issued_at: AtomicU64,
    left_at: AtomicU64,
    answered_at: AtomicU64,
    ended_at: AtomicU64,
    served_ns: AtomicU32,
    was_repaired: AtomicBool,
    is_by_backup: AtomicBool,
    /// For the metrics: the size class of its request, counted from one. Zero if it is not measured.
    size: AtomicU8,
    is_inner: AtomicBool,
}

/// Few calls have any.
#[derive(Clone, Copy, Default)]
pub(crate) struct Detours {
    pub backup: Option<SocketAddr>,
    /// The first member of a service that did not take the call.
    pub refused_by: Option<SocketAddr>,
}

impl Timeline {
    #[inline]
    pub fn on_issue(&self, call: &NewCall) {
        self.method.store(metadata::true_method(call.method, call.body.pieces()).0, Relaxed);
        self.issued_at.store(call.issued.0, Relaxed);
    }

    /// Has the call counted in the metrics when it ends.
    pub fn measure(&self, call: &NewCall) {
        if let Some(Series { size, is_inner, .. }) = Series::of_call(call) {
            self.on_issue(call);
            self.size.store(size + 1, Relaxed);
            self.is_inner.store(is_inner, Relaxed);
        }
    }

    /// Where a measured call is counted, and when it was issued.
    #[inline]
    pub fn measured(&self) -> Option<(Series, Time)> {
        let (size, method) = (self.size.load(Relaxed).checked_sub(1)?, Method(self.method.load(Relaxed)));
        Some((Series { method, size, is_inner: self.is_inner.load(Relaxed) }, self.issued_at()))
    }

    pub fn issued_at(&self) -> Time {
        Time(self.issued_at.load(Relaxed))
    }

    /// The lane tells of this again with the call's end. But if the watchdog ends the call, only this is known.
    #[inline]
    pub fn on_leaving(&self, now: Time) {
        if !self.has_left() {
            self.left_at.store(now.0, Relaxed);
        }
    }

    #[inline]
    pub fn on_end(&self, now: Time, timing: Timing) {
        self.left_at.store(timing.left_at.map_or(0, |at| at.0), Relaxed);
        self.answered_at.store(timing.answered_at.map_or(0, |at| at.0), Relaxed);
        self.served_ns.store(timing.served.as_nanos().try_into().unwrap_or(u32::MAX), Relaxed);
        self.was_repaired.store(timing.was_repaired, Relaxed);
        self.is_by_backup.store(timing.is_backup, Relaxed);
        self.ended_at.store(now.0, Relaxed);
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
        (self.issued_at(), time(&self.ended_at).unwrap_or_else(latest))
    }

    pub(super) fn split(&self, peer: Option<SocketAddr>, detours: Detours, latest: Time) -> CallTimes {
        let (issued_at, ended_at) = self.span(|| latest);
        let away = time(&self.answered_at).unwrap_or(ended_at) - time(&self.left_at).unwrap_or(ended_at);
        let handler = Duration::from_nanos(self.served_ns.load(Relaxed).into()).min(away);
        let (peer, outrun) = if self.is_by_backup() { (detours.backup, peer) } else { (peer, None) };
        CallTimes {
            peer,
            method: Method(self.method.load(Relaxed)),
            caller: (ended_at - issued_at).saturating_sub(away),
            network: away - handler,
            handler,
            waited_for: detours.refused_by.or(outrun),
            lost_packets: self.was_repaired.load(Relaxed),
        }
    }
}

fn time(cell: &AtomicU64) -> Option<Time> {
    Some(Time(cell.load(Relaxed))).filter(|time| time.0 != 0)
}
