//! The express lane's congestion controller (rule R6). Answers go in, and what comes out is whether a window has room.
//!
//! Each peer has a [`Window`] for its open calls, and all peers share one more for their tries. An answer's delay and losses
//! count against only one of the two: its peer's if that peer is busy, and otherwise the shared one. So one congested peer
//! holds up no other, and a bottleneck in front of many quiet peers is still found.

mod deep_buffer;
mod estimate;
mod loss;
mod overload;
mod window;

use std::ops::Range;
use std::time::Duration;

pub use self::window::Window;
use super::bundle::PeerKey;
use crate::MAX_TIMEOUT;
use crate::units::Time;

pub fn x(bit: u32) -> bool { static BITS: std::sync::OnceLock<u128> = std::sync::OnceLock::new(); let read = || std::env::var("LB_X").unwrap_or_default().split(',').flat_map(str::parse::<u32>).map(|it| 1 << it).sum(); BITS.get_or_init(read) >> bit & 1 == 1 } //TMP
/// A peer is busy if it has more calls than this, and more than one part in this many of all the caller's calls.
const BUSY_CALLS: usize = 4;
const BUSY_PARTS: usize = 6;
/// A packet that was overtaken by more than this was held, and the path is taken to do so for that long again.
pub const HELD_AFTER: Duration = Duration::from_millis(100);
const REORDERS_FOR: Duration = Duration::from_millis(500);
/// With so many tries out, chance seldom leaves a caller without any answer for a round trip and for [`HELD_AFTER`].
const STALL_TRIES: u32 = 16;

/// A bundle's places in the windows, one for each call. They must be given back.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Slots {
    /// In its peer's window, and in the shared one.
    pub own: u32,
    pub shared: u32,
    pub standing: Standing,
}

/// How far a bundle has got, which says which of its slots are only reserved.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Standing {
    /// Its step has started. All of its slots are reserved.
    Admitted,
    /// It waits for a welcome, and has had its turn in the shared window. A slot that it holds there is that of its hello.
    Greeting,
    #[default]
    Out,
}

impl Slots {
    pub fn at_most(self, calls: u32) -> Self {
        Self { own: self.own.min(calls), shared: self.shared.min(calls), ..self }
    }
}

/// What one answer shows of the network.
#[derive(Clone, Copy, Debug, Default)]
pub struct Sample {
    /// How many calls it speaks for.
    pub calls: f32,
    /// The round trip, without the time spent in either host.
    pub rtt: Duration,
    /// The channel's least round trip, and whether it has had too few calls to have seen its path empty.
    pub least_rtt: Duration,
    pub is_new: bool,
    /// How long the calls have held their slots, repairs included.
    pub held: Duration,
    /// The channel's packets since its last sample, both ways, and how many of them were lost.
    pub packets: u16,
    pub lost: u16,
    /// Most of the losses that the channel has ever counted were only late.
    pub were_late: bool,
    /// The calls have a short timeout.
    pub is_hasty: bool,
    /// The channel's calls that have left and not ended.
    pub sent_calls: usize,
    /// Whether the calls have got further.
    pub is_progress: bool,
}

impl Sample {
    fn without_losses(self) -> Self {
        Self { packets: 0, lost: 0, ..self }
    }

    /// How many calls have got further.
    fn progress(self) -> f32 {
        if self.is_progress { self.calls } else { 0.0 }
    }
}

/// What the caller has to send through one window.
#[derive(Clone, Copy, Debug, Default)]
pub struct Demand {
    /// For how long the oldest in its queue has waited.
    pub wait: Option<Duration>,
    /// For how long the calls that were answered had waited to leave, which may have been in another queue.
    pub own_wait: Duration,
    /// The calls that have not ended, sent or not.
    pub calls: usize,
}

impl Demand {
    fn seconds(self) -> f32 {
        self.wait.unwrap_or_default().max(self.own_wait).as_secs_f32()
    }
}

/// One peer's part of the controller.
#[derive(Default)]
pub struct PeerWindow {
    pub window: Window,
    /// Whether the controller counts it as full.
    is_full: bool,
    /// Until then, its path is known to hold packets while others pass, so its delays and losses show no queue.
    reorders_until: Time,
    /// Until then, its answers still report the loss of packets that were too large for its path.
    narrows_until: Time,
    /// Until then, it has lately been behind a long queue. If it answers quickly, that queue has drained.
    slow_until: Time,
}

impl PeerWindow {
    /// Whether its path holds some packets while others pass. No window can cure that.
    pub fn reorders(&self, now: Time) -> bool {
        now < self.reorders_until
    }

    /// Has a window that has long been unused begin anew.
    #[inline]
    pub fn restart_if_idle(&mut self, now: Time) {
        if self.window.used + self.window.reserved == 0 && now > self.window.estimate.heard_at() + MAX_TIMEOUT
        {
            self.window.restart();
        }
    }
}

#[derive(Default)]
pub struct Controller {
    pub shared: Window,
    /// How many peers' windows have no room.
    full_peers: u32,
    /// Until then, an answer from behind the shared window's bottleneck is under a round trip old.
    slow_until: Time,
    /// The latest time in which no peer answered, though many tries were out.
    stall: Range<Time>,
    /// Only a second peer shows that a loss, or reordering, is on the path that all share.
    last_to_lose: PeerKey,
    last_to_reorder: (PeerKey, Time),
}

impl Controller {
    /// Whether every window has room for a step.
    #[inline]
    pub fn is_open(&self) -> bool {
        self.full_peers == 0 && self.shared.has_room_for_step()
    }

    /// Whether a peer's calls need no slot in the shared window, since they do not cross its bottleneck.
    pub fn is_clear(&self, now: Time, peer: &PeerWindow) -> bool {
        peer.window.estimate.rtt > 0.0
            && now >= peer.slow_until
            && self.shared.estimate.is_quick(peer.window.estimate.rtt)
    }

    /// Whether a window in front of this peer is holding calls back, and answers still show a queue.
    pub fn is_queueing(&self, now: Time, peer: &PeerWindow) -> bool {
        [&self.shared, &peer.window].iter().any(|it| it.is_congested(now) && it.estimate.has_long_queue())
    }

    /// Whether no slot is held.
    pub fn is_idle(&self) -> bool {
        (self.shared.used, self.shared.reserved, self.full_peers) == (0, 0, 0)
    }

    /// Has a bundle for this `peer` hold the `new` slots, in place of those that it has `held`.
    #[inline]
    pub fn hold(&mut self, peer: &mut PeerWindow, held: &mut Slots, new: Slots) {
        let old = std::mem::replace(held, new);
        *peer.window.count(old.standing != Standing::Out) -= old.own;
        *peer.window.count(new.standing != Standing::Out) += new.own;
        *self.shared.count(old.standing == Standing::Admitted) -= old.shared;
        *self.shared.count(new.standing == Standing::Admitted) += new.shared;
        self.count_if_full(peer);
    }

    /// Takes an answer for so many `calls` that came so much `later` than one to a later try. A queue keeps order.
    #[cold]
    pub fn on_overtaken(
        &mut self,
        now: Time,
        (key, peer): (PeerKey, &mut PeerWindow),
        calls: f32,
        later: Duration,
    ) {
        // A few held packets must not hide an overload.
        if later > HELD_AFTER && peer.window.estimate.on_overtaken(now, calls) {
            peer.reorders_until = now + REORDERS_FOR;
            peer.window.reopen();
            self.count_if_full(peer);
            let (other, until) = std::mem::replace(&mut self.last_to_reorder, (key, peer.reorders_until));
            if other != key && now < until {
                self.shared.reopen();
            }
        }
    }

    /// A peer's packets have turned out to be too large for its path, so their loss was no congestion. The last of ours are
    /// reported after one `rtt`, and the last of the peer's after two.
    pub fn on_narrow_path(&mut self, now: Time, peer: &mut PeerWindow, rtt: Duration) {
        peer.narrows_until = now + 2 * rtt;
        peer.window.reopen();
        self.count_if_full(peer);
    }

    /// Takes an answer from one of so many `peers`, and the demand on its `own` window and on the one for `all`.
    pub fn on_answer(
        &mut self,
        now: Time,
        (key, peer, peers): (PeerKey, &mut PeerWindow, usize),
        sample: Sample,
        [own, all]: [Demand; 2],
    ) {
        let sample = self.without_stall(now, sample);
        let role = match 2 * own.calls < all.calls {
            true if peers > BUSY_PARTS => window::ONE_OF_MANY,
            true => window::ONE_OF_FEW,
            false => window::OWN,
        };
        let reorders = peer.reorders(now);
        let sample = if now < peer.narrows_until { sample.without_losses() } else { sample };
        if sample.were_late && peer.window.overflows(now) {
            peer.window.reopen();
        }
        let is_busy = own.wait.is_some() || own.calls > BUSY_CALLS.max(all.calls / BUSY_PARTS);
        peer.window.estimate.on_release(now, sample.held, sample);
        peer.window.estimate.on_sample(sample);
        if peer.window.estimate.queue > window::LONG_TARGET {
            peer.slow_until = peer.slow_until.max(now + 2 * sample.rtt);
        }
        let used = peer.window.used as usize;
        // A peer may be busy with long requests, which need no slot. To hold back its fewer short calls would not cure their losses.
        let is_mostly_long = own.wait.is_none() && 2 * used < sample.sent_calls;
        let signal = if is_mostly_long { sample.without_losses() } else { sample };
        let is_in_use = used > BUSY_CALLS || own.wait.is_some();
        match is_busy && is_in_use && !reorders {
            true => peer.window.on_signal(now, signal, own, role),
            false => peer.window.on_progress(now, sample, own),
        }
        self.count_if_full(peer);
        let witness = (!is_busy && !reorders).then_some((key, now < peer.slow_until));
        self.tell_shared(now, witness, sample, all);
    }

    #[inline]
    fn count_if_full(&mut self, peer: &mut PeerWindow) {
        let is_full = !peer.window.has_room_for_step();
        let was_full = std::mem::replace(&mut peer.is_full, is_full);
        self.full_peers = self.full_peers + u32::from(is_full) - u32::from(was_full);
    }

    /// Takes a stall out of the round trips that span it. A queue keeps answers coming, but a VM that its hypervisor stops gets
    /// none, and its sockets' timestamps do not show that.
    fn without_stall(&mut self, now: Time, sample: Sample) -> Sample {
        let silence = self.shared.estimate.silence(now);
        if silence > HELD_AFTER.as_secs_f32().max(self.shared.estimate.rtt) && self.shared.used >= STALL_TRIES
        {
            self.stall = now - Duration::from_secs_f32(silence)..now;
        }
        let length = self.stall.end - self.stall.start;
        if now - sample.rtt >= self.stall.end - length / 2 {
            return sample;
        }
        Sample { rtt: sample.rtt.saturating_sub(length).max(sample.least_rtt), ..sample }
    }

    /// Gives the shared window an answer, whose delay and losses count if it has a `witness`: a peer, which may lately have been slow.
    fn tell_shared(
        &mut self,
        now: Time,
        witness: Option<(PeerKey, bool)>,
        mut sample: Sample,
        demand: Demand,
    ) {
        let is_quick = self.shared.estimate.is_quick(sample.rtt.as_secs_f32());
        self.shared.estimate.on_release(now, sample.rtt, sample);
        let Some((peer, was_slow)) = witness else { return self.shared.on_progress(now, sample, demand) };
        if !is_quick {
            self.slow_until = now + sample.rtt;
        } else if now < self.slow_until && !was_slow && sample.lost == 0 && demand.wait.is_some() {
            // Otherwise a caller with more peers on this side of the bottleneck would get more of it.
            return;
        }
        // A shared buffer drops the packets of many peers. One peer's run of losses is that peer's trouble.
        if sample.lost > 0 && std::mem::replace(&mut self.last_to_lose, peer) == peer {
            (sample.packets, sample.lost) = (0, 0);
        } else if sample.lost > 1 && !self.shared.is_congested(now) {
            (sample.packets, sample.lost) = (sample.packets.saturating_sub(sample.lost - 1), 1);
        }
        self.shared.estimate.on_sample(sample);
        self.shared.on_signal(now, sample, demand, window::SHARED);
    }
}

#[cfg(test)]
mod tests;
