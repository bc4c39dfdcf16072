//! Turns echoes into [`Sample`]s, and decides which gate each wait for a processor counts against (rule R9).
//!
//! A server's stated wait counts against its own gate, and the wait in our socket against the shared one. A *quiet* peer's wait counts
//! against the shared gate too, since a caller with one call at each of a hundred late servers fills the gate of none.

use std::time::Duration;

use super::Caller;
use super::bundle::{BundleKey, PeerKey};
use super::gate::{Gate, HOST_TARGET, Sample, seconds};
use super::peers::Peer;
use super::slow_methods::Waits;
use crate::MAX_TIMEOUT;
use crate::units::Time;
use crate::wire::bundle::{Echo, Mask};

/// A peer with over one part in so many of the open calls is busy.
const BUSY_PARTS: u32 = 6;
/// A peer is *clear* of the shared gate's bottleneck after so many samples in a row with no longer wait than this.
const CLEAR_SAMPLES: u8 = 4;
pub const CLEAR_WAIT: f32 = HOST_TARGET / 3.0;
/// A peer has been stopped if it has been silent for a time in which it usually answers so many calls. It counts as throttled for a while.
const STOP_CALLS: f32 = 16.0;
const STOPS_FOR: Duration = Duration::from_secs(1);

/// An echo about a bundle that left at `left_at`. It has `waited` in this host's socket.
#[derive(Clone, Copy)]
pub struct Heard {
    pub echo: Echo,
    pub waited: Duration,
    pub left_at: Time,
}

/// A bundle's part in its peer's gate and in the shared one.
#[derive(Default)]
pub struct Share {
    /// Its open calls that the gates count.
    calls: u32,
    /// The shared gate no longer does, since their peer is faulty.
    is_written_off: bool,
    /// When it was made, each gate had so many calls open, and this limit.
    gates: [(u32, f32); 2],
    /// Its calls that have been answered, and the seconds for which their handlers ran. The others may have waited for those.
    answered: u32,
    in_handlers: f32,
}

/// When a peer's last sample came, and how many in a row have shown little wait.
#[derive(Default)]
pub struct Promptness {
    sampled_at: Time,
    samples: u8,
    /// Until then, the peer counts as one that is stopped now and then.
    stops_until: Time,
}

impl Share {
    /// Counts a call that joins the bundle.
    #[inline]
    pub fn add_call(&mut self, gates: [&mut Gate; 2]) {
        if self.calls == 0 {
            self.gates = gates.each_ref().map(|gate| (gate.open, gate.limit()));
        }
        self.calls += 1;
        self.counted_by(gates).for_each(|gate| gate.open += 1);
    }

    /// Counts the calls that have ended, if so many are `left`. Calls that their server holds were never counted.
    #[inline]
    pub fn end_calls(&mut self, left: usize, gates: [&mut Gate; 2]) {
        let ended = self.calls.saturating_sub(left as u32);
        self.calls -= ended;
        self.counted_by(gates).for_each(|gate| gate.open -= ended);
    }

    #[inline]
    fn counted_by<'a>(&self, gates: [&'a mut Gate; 2]) -> impl Iterator<Item = &'a mut Gate> + use<'a> {
        gates.into_iter().take(if self.is_written_off { 1 } else { 2 })
    }
}

impl Peer {
    /// Whether its process is stopped now and then, as by a quota. That is the peer's own trouble, and no overload.
    pub(super) fn is_throttled(&self, now: Time) -> bool {
        now < self.promptness.stops_until
    }

    /// Whether its calls need not pass the shared gate. One that has owed an answer for a while may only seem clear.
    pub(super) fn is_clear(&self, now: Time) -> bool {
        self.promptness.samples >= CLEAR_SAMPLES
            && (self.gate.open == 0 || now - self.promptness.sampled_at < seconds(CLEAR_WAIT))
    }
}

impl<T> Caller<T> {
    /// Shows a bundle's gates an echo that came with the answers to some calls. One with none counts only if it brings bad news.
    #[inline]
    pub(super) fn sample_gates(
        &mut self,
        now: Time,
        key: BundleKey,
        Heard { echo, waited, left_at }: Heard,
        answered: Mask,
    ) {
        let (bundle, answers) = (&mut self.bundles[key], answered.len());
        let (share, peer) = (&mut bundle.share, &mut self.peers.all[bundle.peer]);
        let [waited, took, in_socket, queued, served, held, round_trip] = [
            waited,
            now - left_at,
            echo.waited,
            echo.queued,
            echo.served,
            echo.held,
            now - echo.stamp.before(now),
        ]
        .map(|time| time.as_secs_f32());
        let waits = Waits { in_socket, for_handlers: (queued - share.in_handlers).max(0.0) };
        let in_server = in_socket + waits.for_handlers;
        if share.calls == 0 || answers == 0 && in_server < HOST_TARGET {
            return;
        }
        let (calls, on_the_way) = (answers.max(1) as u32, (round_trip - waited - in_socket - held).max(0.0));
        let [(at_peer, peer_limit), (in_all, shared_limit)] =
            share.gates.map(|(open, limit)| ((open + share.answered + calls) as f32, limit));
        if answers > 0 {
            share.answered += calls;
            share.in_handlers += (served - queued).max(0.0);
        }
        let subjects = if answers > 0 { answered & bundle.open } else { bundle.open };
        let methods = subjects.indexes().map(|index| self.calls.open[bundle.places[index]].method);
        self.admission.reads_late = waited >= CLEAR_WAIT;
        if peer.slow_methods.on_answer((now, peer.gate.limited_until()), waits, methods)
            && waited < CLEAR_WAIT
        {
            return;
        }
        if let Some(link) = &mut peer.link {
            link.stated_wait = echo.waited + echo.queued;
        }
        let whole = Sample {
            calls,
            position: in_all,
            limit: shared_limit,
            is_first: share.gates[0].0 == 0,
            before_leaving: (left_at - (bundle.class.deadline - bundle.class.timeout)).as_secs_f32(),
            took,
            in_hosts: in_server + waited,
            in_repairs: (took - served - waited - in_socket - on_the_way).max(0.0),
        };
        let samples = if whole.in_hosts < CLEAR_WAIT { peer.promptness.samples.saturating_add(1) } else { 0 };
        let silence = ((now - peer.promptness.sampled_at).as_secs_f32() - waited).min(took - waited);
        (peer.promptness.sampled_at, peer.promptness.samples) = (now, samples);

        let is_busy = peer.gate.open * BUSY_PARTS > self.admission.shared.open;
        if silence.min(in_socket) > HOST_TARGET
            && is_busy
            && peer.window.window.estimate.expected_in(silence) > STOP_CALLS
        {
            peer.promptness.stops_until = now + STOPS_FOR;
        }
        let theirs = Sample { position: at_peer, limit: peer_limit, in_hosts: in_server, ..whole };
        self.admission.on_sample(now, Some(peer), &theirs);
        // Clear peers would otherwise open the shared gate for those behind its bottleneck.
        if now >= self.admission.shared.limited_until() || !peer.is_clear(now) {
            let ours = if is_busy { Sample { in_hosts: waited, ..whole } } else { whole };
            self.admission.on_sample(now, None, &ours);
        }
    }

    /// Takes the calls to faulty peers out of the shared gate. They wait for no processor, and would fill it until their deadlines.
    #[cold]
    pub(super) fn write_off_faulty_peers(&mut self, now: Time) {
        let counted = self.bundles.iter().filter(|(_, bundle)| !bundle.share.is_written_off);
        let faulty = counted.filter(|(_, bundle)| self.is_faulty(now, &self.peers.all[bundle.peer]));
        for key in Vec::from_iter(faulty.map(|(key, _)| key)) {
            let share = &mut self.bundles[key].share;
            share.is_written_off = true;
            self.admission.shared.open -= share.calls;
        }
    }

    /// Takes an echo about a bundle that has ended. A server that is so far behind that all its answers are late has no other voice.
    #[cold]
    pub(super) fn sample_late_echo(&mut self, now: Time, peer: PeerKey, echo: Echo) {
        let (peer, wait) = (&mut self.peers.all[peer], echo.waited + echo.queued);
        if wait > MAX_TIMEOUT / 2 {
            let (open, took) = (peer.gate.open.max(1), (now - echo.stamp.before(now)).as_secs_f32());
            let (limit, in_hosts) = (peer.gate.limit(), wait.as_secs_f32());
            let sample = Sample {
                calls: open,
                position: open as f32,
                limit,
                is_first: true,
                took,
                in_hosts,
                ..Sample::default()
            };
            self.admission.on_sample(now, Some(peer), &sample);
        }
    }
}
