use std::time::Duration;

use slotmap::SlotMap;

use super::*;

const MS: Duration = Duration::from_millis(1);
const TIMEOUT: Duration = Duration::from_millis(1_900);

/// A controller that gets an answer each millisecond.
struct Rig {
    controller: Controller,
    peers: Vec<PeerKey>,
    now: Time,
    wait: Option<Duration>,
}

fn answer(rtt_ms: u32, lost: u16) -> Sample {
    let rtt = rtt_ms * MS;
    Sample { rtt, held: rtt, least_rtt: MS, packets: 2 + lost, lost, is_progress: true, ..Sample::default() }
}

impl Rig {
    fn new() -> Self {
        let mut keys = SlotMap::with_key();
        let peers = (0..20).map(|_| keys.insert(())).collect();
        Self { controller: Controller::default(), peers, now: Time(1_000_000_000), wait: None }
    }

    fn own(&self) -> Gate {
        Gate::Peer(self.peers[0])
    }

    /// Has `used` slots of `gate` held while answers come: from the first peer alone if that is its gate, or else from all in turn.
    fn run(&mut self, gate: Gate, used: usize, count: usize, sample: impl Fn(usize) -> Sample) {
        let mut slots = Vec::from_iter((0..used).map(|_| Slot::default()));
        slots.iter_mut().for_each(|slot| self.controller.take(gate, slot));
        for nth in 0..count {
            self.now = self.now + MS;
            let (waiting, calm) =
                (Demand { wait: self.wait, calls: 100 }, |calls| Demand { wait: None, calls });
            let (peer, demand) = match gate {
                Gate::Peer(peer) => (peer, [waiting, calm(100)]),
                Gate::Shared => (self.peers[nth % 20], [calm(5), waiting]),
            };
            self.controller.on_answer(self.now, peer, Sample { sent_calls: 100, ..sample(nth) }, demand);
        }
        slots.iter_mut().for_each(|slot| self.controller.release(gate, slot));
        assert!(self.controller.is_idle());
    }

    fn limit(&mut self, gate: Gate) -> usize {
        let mut slots = Vec::new();
        while self.controller.has_room(gate) {
            let mut slot = Slot::default();
            self.controller.take(gate, &mut slot);
            slots.push(slot);
        }
        slots.iter_mut().for_each(|slot| self.controller.release(gate, slot));
        slots.len()
    }

    /// Sheds a step every 50 ms, which has waited for nearly all of its `timeout`.
    fn shed(&mut self, steps: usize, timeout: Duration, with_answers: bool) {
        self.wait = Some(timeout);
        for _ in 0..steps {
            match with_answers {
                true => self.run(Gate::Shared, 0, 50, |_| answer(1, 0)),
                false => self.now = self.now + 50 * MS,
            }
            self.controller.on_shed(self.now, Gate::Shared, timeout * 9 / 10, timeout);
        }
    }

    fn sheds_after(&self, waited_ms: u32, timeout: Duration) -> bool {
        self.controller.sheds_early(Gate::Shared, waited_ms * MS, timeout)
    }
}

#[test]
fn neither_jitter_nor_loss_without_a_queue_nor_a_little_loss_behind_one_cuts_a_window() {
    let loads: [fn(usize) -> Sample; 3] = [
        |nth| answer(1 + nth as u32 % 100, 0),
        |nth| answer(1, (nth % 2) as u16),
        |nth| answer(30, u16::from(nth % 10 == 0)),
    ];
    for sample in loads {
        let mut rig = Rig::new();
        for gate in [Gate::Shared, rig.own()] {
            rig.run(gate, 20, 2_000, sample);
            assert!(rig.limit(gate) >= 1_000 && !rig.controller.is_congested(rig.now));
        }
    }
}

#[test]
fn one_burst_of_losses_cuts_no_window() {
    let mut rig = Rig::new();
    rig.run(Gate::Shared, 20, 200, |nth| answer(30, if nth == 100 { 50 } else { 0 }));
    assert!(rig.limit(Gate::Shared) >= 1_000);
}

#[test]
fn a_standing_queue_at_a_busy_peer_shrinks_its_window_and_no_other() {
    let mut rig = Rig::new();
    rig.run(rig.own(), 20, 200, |_| answer(300, 0));
    assert!(rig.limit(rig.own()) <= 4);
    assert!(rig.limit(Gate::Shared) >= 1_000 && rig.limit(Gate::Peer(rig.peers[1])) >= 1_000);
}

#[test]
fn a_standing_queue_in_front_of_many_peers_shrinks_the_shared_window_which_a_quick_peer_passes() {
    let mut rig = Rig::new();
    rig.wait = Some(10 * MS);
    rig.run(Gate::Shared, 20, 2_000, |nth| answer(if nth % 20 == 0 { 1 } else { 300 }, 0));
    assert!(rig.limit(Gate::Shared) <= 4 && rig.limit(Gate::Peer(rig.peers[1])) >= 1_000);
    assert!(rig.controller.is_clear(rig.peers[0]) && !rig.controller.is_clear(rig.peers[1]));
}

#[test]
fn no_delay_holds_a_window_below_its_usual_rate() {
    let mut rig = Rig::new();
    rig.run(rig.own(), 1, 3_000, |_| answer(1, 0));
    rig.run(rig.own(), 400, 3_000, |_| answer(400, 0));
    assert!((400..600).contains(&rig.limit(rig.own())));
}

#[test]
fn a_cut_that_lowers_no_delay_is_undone_and_one_that_does_stands() {
    let limit_after = |later_ms| {
        let mut rig = Rig::new();
        rig.run(rig.own(), 200, 400, |nth| answer(if nth < 200 { 300 } else { later_ms }, 0));
        rig.limit(rig.own())
    };
    assert!(limit_after(300) >= 200 && limit_after(130) < 100);
}

#[test]
fn once_a_buffer_overflows_a_short_queue_counts_too_until_the_losses_have_long_ceased() {
    let mut rig = Rig::new();
    rig.wait = Some(10 * MS);
    rig.run(Gate::Shared, 20, 20, |_| answer(20, 1));
    rig.run(Gate::Shared, 20, 2_500, |_| answer(20, 0));
    assert!(rig.limit(Gate::Shared) <= 25 && rig.controller.is_congested(rig.now));
    rig.run(Gate::Shared, 20, 3_000, |_| answer(20, 0));
    assert!(rig.limit(Gate::Shared) >= 1_000 && !rig.controller.is_congested(rig.now));
}

#[test]
fn a_caller_whose_steps_have_waited_long_keeps_a_longer_queue() {
    let limit_after = |wait_ms: u32| {
        let mut rig = Rig::new();
        rig.wait = Some(wait_ms * MS);
        rig.run(Gate::Shared, 20, 500, |_| answer(150, 0));
        rig.limit(Gate::Shared)
    };
    assert!(limit_after(10) <= 4 && limit_after(1_000) >= 1_000);
}

#[test]
fn a_path_that_holds_many_packets_reopens_its_window_and_one_that_holds_few_does_not() {
    for (overtaken, reopens) in [(10, false), (100, true)] {
        let mut rig = Rig::new();
        rig.run(rig.own(), 20, 200, |_| answer(300, 0));
        (0..overtaken).for_each(|_| rig.controller.on_overtaken(rig.now, rig.peers[0], 200 * MS));
        assert_eq!(rig.limit(rig.own()) >= 1_000, reopens);
    }
}

#[test]
fn nothing_is_shed_early_until_steps_keep_running_out_of_time_while_answers_come() {
    let mut rig = Rig::new();
    rig.shed(20, TIMEOUT, false);
    assert!(!rig.sheds_after(1_500, TIMEOUT));
    rig.shed(1, TIMEOUT, true);
    assert!(!rig.sheds_after(1_500, TIMEOUT));
    rig.shed(2, TIMEOUT, true);
    assert!(rig.sheds_after(130, TIMEOUT) && !rig.sheds_after(110, TIMEOUT));
}

#[test]
fn an_overload_keeps_the_wait_short_only_for_steps_that_have_no_more_time() {
    let mut rig = Rig::new();
    rig.shed(3, 160 * MS, true);
    assert!(rig.sheds_after(11, 160 * MS) && !rig.sheds_after(1_000, TIMEOUT));
}

#[test]
fn an_overload_is_over_once_the_queue_is_empty_and_nothing_has_been_shed_for_a_while() {
    let mut rig = Rig::new();
    rig.shed(3, TIMEOUT, true);
    rig.wait = None;
    rig.run(Gate::Shared, 0, 400, |_| answer(1, 0));
    assert!(rig.sheds_after(200, TIMEOUT));
    rig.run(Gate::Shared, 0, 200, |_| answer(1, 0));
    assert!(!rig.sheds_after(200, TIMEOUT));
}

#[test]
fn one_quiet_peers_losses_do_not_cut_the_shared_window() {
    let mut rig = Rig::new();
    rig.run(Gate::Shared, 2, 2_000, |nth| answer(30, if nth % 20 == 0 { 5 } else { 0 }));
    assert!(rig.limit(Gate::Shared) >= 1_000 && !rig.controller.is_congested(rig.now));
}

#[test]
fn answers_that_lay_through_a_pause_make_no_peer_seem_clear() {
    let mut rig = Rig::new();
    rig.run(Gate::Shared, 20, 200, |_| answer(20, 0));
    rig.run(Gate::Shared, 20, 10, |_| Sample { is_stale: true, ..answer(700, 0) });
    assert!(!rig.controller.is_clear(rig.peers[19]));
}

#[test]
fn steps_that_run_out_of_time_while_few_answers_come_prove_no_overload() {
    let mut rig = Rig::new();
    rig.run(Gate::Shared, 0, 2_000, |_| answer(1, 0));
    rig.wait = Some(TIMEOUT);
    for nth in 0..40 {
        rig.run(Gate::Shared, 0, 5, |_| answer(1, 0));
        rig.now = rig.now + 45 * MS;
        rig.shed(usize::from(nth >= 20), TIMEOUT, false);
    }
    assert!(!rig.sheds_after(1_000, TIMEOUT));
}

#[test]
fn steps_that_waited_through_an_outage_prove_no_overload() {
    let sheds_early_after = |outage| {
        let (mut controller, peer, mut now) =
            (Controller::default(), PeerKey::from(slotmap::KeyData::from_ffi(1)), Time(0));
        let answer = |rtt| Sample {
            rtt,
            held: rtt,
            least_rtt: MS,
            packets: 2,
            is_progress: true,
            ..Sample::default()
        };
        for _ in 0..30_000 {
            now = now + MS / 10;
            controller.on_answer(now, peer, answer(MS), [Demand::default(); 2]);
        }
        now = now + outage;
        for _ in 0..60 {
            now = now + 10 * MS;
            let waiting = Demand { wait: Some(1_300 * MS), calls: 1_000 };
            controller.on_answer(now, peer, answer(50 * MS), [Demand::default(), waiting]);
            controller.on_shed(now, Gate::Shared, 1_300 * MS, 1_900 * MS);
        }
        controller.sheds_early(Gate::Shared, 200 * MS, 1_900 * MS)
    };
    assert_eq!([Duration::ZERO, 800 * MS].map(sheds_early_after), [true, false]);
}
