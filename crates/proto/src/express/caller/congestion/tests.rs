use std::time::Duration;

use slotmap::SlotMap;

use super::*;

const MS: Duration = Duration::from_millis(1);
const TIMEOUT: Duration = Duration::from_millis(1_900);

#[derive(Clone, Copy)]
enum Scope {
    Shared,
    Peer(usize),
}

/// A controller that gets an answer each millisecond.
struct Rig {
    controller: Controller,
    peers: SlotMap<PeerKey, PeerWindow>,
    keys: Vec<PeerKey>,
    now: Time,
    wait: Option<Duration>,
}

const OWN: Scope = Scope::Peer(0);

fn answer(rtt_ms: u32, lost: u16) -> Sample {
    let (rtt, packets) = (rtt_ms * MS, 2 + lost);
    Sample {
        calls: 1.0,
        rtt,
        held: rtt,
        least_rtt: MS,
        packets,
        lost,
        is_progress: true,
        ..Sample::default()
    }
}

impl Rig {
    fn new() -> Self {
        let mut peers = SlotMap::with_key();
        let keys = (0..20).map(|_| peers.insert(PeerWindow::default())).collect();
        Self { controller: Controller::default(), peers, keys, now: Time(1_000_000_000), wait: None }
    }

    fn hold(&mut self, scope: Scope, held: &mut Slots, calls: u32) {
        let (peer, slots) = match scope {
            Scope::Shared => (0, Slots { shared: calls, ..Slots::default() }),
            Scope::Peer(peer) => (peer, Slots { own: calls, ..Slots::default() }),
        };
        self.controller.hold(&mut self.peers[self.keys[peer]], held, slots);
    }

    fn answer(&mut self, peer: usize, sample: Sample, demand: [Demand; 2]) {
        let key = self.keys[peer];
        self.controller.on_answer(self.now, (key, &mut self.peers[key], 1), sample, demand);
    }

    /// Has `used` slots of a window held while answers come: from its peer alone, or else from all in turn.
    fn run(&mut self, scope: Scope, used: u32, count: usize, sample: impl Fn(usize) -> Sample) {
        let mut slots = Slots::default();
        self.hold(scope, &mut slots, used);
        for nth in 0..count {
            self.now = self.now + MS;
            let calm = |calls| Demand { calls, ..Demand::default() };
            let waiting = Demand { wait: self.wait, ..calm(100) };
            let (peer, demand) = match scope {
                Scope::Peer(peer) => (peer, [waiting, calm(100)]),
                Scope::Shared => (nth % 20, [calm(5), waiting]),
            };
            self.answer(peer, Sample { sent_calls: 100, ..sample(nth) }, demand);
        }
        self.hold(scope, &mut slots, 0);
        assert!(self.controller.is_idle());
    }

    fn limit(&mut self, scope: Scope) -> u32 {
        let mut slots = Slots::default();
        let is_full = |&calls: &u32| {
            self.hold(scope, &mut slots, calls);
            !self.controller.is_open()
        };
        let limit = (0..100_000).find(is_full).unwrap();
        self.hold(scope, &mut slots, 0);
        limit
    }

    fn is_clear(&self, peer: usize) -> bool {
        self.controller.is_clear(self.now, &self.peers[self.keys[peer]])
    }

    fn is_congested(&self) -> bool {
        self.controller.shared.is_congested(self.now)
    }

    /// Sheds a step every 50 ms, which has waited for nearly all of its `timeout`.
    fn shed(&mut self, steps: usize, timeout: Duration, with_answers: bool) {
        self.wait = Some(timeout);
        for _ in 0..steps {
            match with_answers {
                true => self.run(Scope::Shared, 0, 50, |_| answer(1, 0)),
                false => self.now = self.now + 50 * MS,
            }
            self.controller.shared.on_shed(self.now, timeout * 9 / 10, timeout);
        }
    }

    fn sheds_after(&self, waited_ms: u32, timeout: Duration) -> bool {
        self.controller.shared.overload.patience(timeout).is_some_and(|most| waited_ms * MS > most)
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
        for scope in [Scope::Shared, OWN] {
            rig.run(scope, 20, 2_000, sample);
            assert!(rig.limit(scope) >= 1_000 && !rig.is_congested());
        }
    }
}

#[test]
fn a_cut_for_losses_that_turn_up_is_undone() {
    let mut rig = Rig::new();
    rig.wait = Some(10 * MS);
    rig.run(OWN, 20, 20, |_| answer(20, 1));
    assert!(rig.limit(OWN) <= 25);
    rig.run(OWN, 20, 1, |_| Sample { were_late: true, ..answer(20, 0) });
    assert!(rig.limit(OWN) >= 1_000);
}

#[test]
fn one_burst_of_losses_cuts_no_window() {
    let mut rig = Rig::new();
    rig.run(Scope::Shared, 20, 200, |nth| answer(30, if nth == 100 { 50 } else { 0 }));
    assert!(rig.limit(Scope::Shared) >= 1_000);
}

#[test]
fn a_standing_queue_at_a_busy_peer_shrinks_its_window_and_no_other() {
    let mut rig = Rig::new();
    rig.run(OWN, 20, 200, |_| answer(300, 0));
    assert!(rig.limit(OWN) <= 4);
    assert!(rig.limit(Scope::Shared) >= 1_000 && rig.limit(Scope::Peer(1)) >= 1_000);
}

#[test]
fn a_standing_queue_in_front_of_many_peers_shrinks_the_shared_window_which_a_quick_peer_passes() {
    let mut rig = Rig::new();
    rig.wait = Some(10 * MS);
    rig.run(Scope::Shared, 20, 2_000, |nth| answer(if nth % 20 == 0 { 1 } else { 300 }, 0));
    assert!(rig.limit(Scope::Shared) <= 4 && rig.limit(Scope::Peer(1)) >= 1_000);
    assert!(rig.is_clear(0) && !rig.is_clear(1));
}

#[test]
fn no_delay_holds_a_window_below_its_usual_rate() {
    let mut rig = Rig::new();
    rig.run(OWN, 1, 3_000, |_| answer(1, 0));
    rig.run(OWN, 400, 3_000, |_| answer(400, 0));
    assert!((400..600).contains(&rig.limit(OWN)));
}

#[test]
fn a_cut_that_lowers_no_delay_is_undone_and_one_that_does_stands() {
    let limit_after = |later_ms| {
        let mut rig = Rig::new();
        rig.run(OWN, 200, 400, |nth| answer(if nth < 200 { 300 } else { later_ms }, 0));
        rig.limit(OWN)
    };
    assert!(limit_after(300) >= 200 && limit_after(130) < 100);
}

#[test]
fn once_a_buffer_overflows_a_short_queue_counts_too_until_the_losses_have_long_ceased() {
    let mut rig = Rig::new();
    rig.wait = Some(10 * MS);
    rig.run(Scope::Shared, 20, 20, |_| answer(20, 1));
    rig.run(Scope::Shared, 20, 2_500, |_| answer(20, 0));
    assert!(rig.limit(Scope::Shared) <= 25 && rig.is_congested());
    rig.run(Scope::Shared, 20, 3_000, |_| answer(20, 0));
    assert!(rig.limit(Scope::Shared) >= 1_000 && !rig.is_congested());
}

#[test]
fn a_caller_whose_steps_have_waited_long_keeps_a_longer_queue() {
    let limit_after = |wait_ms: u32| {
        let mut rig = Rig::new();
        rig.wait = Some(wait_ms * MS);
        rig.run(Scope::Shared, 20, 500, |_| answer(150, 0));
        rig.limit(Scope::Shared)
    };
    assert!(limit_after(10) <= 4 && limit_after(1_000) >= 1_000);
}

#[test]
fn a_path_that_holds_many_packets_reopens_its_window_and_one_that_holds_few_does_not() {
    for (overtaken, reopens) in [(10, false), (100, true)] {
        let mut rig = Rig::new();
        rig.run(OWN, 20, 200, |_| answer(300, 0));
        let key = rig.keys[0];
        rig.controller.on_overtaken(rig.now, (key, &mut rig.peers[key]), overtaken as f32, 200 * MS);
        assert_eq!(rig.limit(OWN) >= 1_000, reopens);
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
    rig.run(Scope::Shared, 0, 400, |_| answer(1, 0));
    assert!(rig.sheds_after(200, TIMEOUT));
    rig.run(Scope::Shared, 0, 200, |_| answer(1, 0));
    assert!(!rig.sheds_after(200, TIMEOUT));
}

#[test]
fn one_quiet_peers_losses_do_not_cut_the_shared_window() {
    let mut rig = Rig::new();
    rig.run(Scope::Shared, 2, 2_000, |nth| answer(30, if nth % 20 == 0 { 5 } else { 0 }));
    assert!(rig.limit(Scope::Shared) >= 1_000 && !rig.is_congested());
}

#[test]
fn steps_that_run_out_of_time_while_few_answers_come_prove_no_overload() {
    let mut rig = Rig::new();
    rig.run(Scope::Shared, 0, 2_000, |_| answer(1, 0));
    rig.wait = Some(TIMEOUT);
    for nth in 0..40 {
        rig.run(Scope::Shared, 0, 5, |_| answer(1, 0));
        rig.now = rig.now + 45 * MS;
        rig.shed(usize::from(nth >= 20), TIMEOUT, false);
    }
    assert!(!rig.sheds_after(1_000, TIMEOUT));
}

#[test]
fn steps_that_waited_through_an_outage_prove_no_overload() {
    let sheds_early_after = |outage| {
        let mut rig = Rig::new();
        for _ in 0..30_000 {
            rig.now = rig.now + MS / 10;
            rig.answer(0, answer(1, 0), [Demand::default(); 2]);
        }
        rig.now = rig.now + outage;
        for _ in 0..60 {
            rig.now = rig.now + 10 * MS;
            let waiting = Demand { wait: Some(1_300 * MS), calls: 1_000, ..Demand::default() };
            rig.answer(0, answer(50, 0), [Demand::default(), waiting]);
            rig.controller.shared.on_shed(rig.now, 1_300 * MS, TIMEOUT);
        }
        rig.sheds_after(200, TIMEOUT)
    };
    assert_eq!([Duration::ZERO, 800 * MS].map(sheds_early_after), [true, false]);
}

#[test]
fn the_gap_in_answers_as_a_delay_begins_does_not_lower_the_usual_rate() {
    let mut rig = Rig::new();
    rig.run(OWN, 1, 3_000, |_| answer(1, 0));
    for _ in 0..20 {
        rig.now = rig.now + 10 * MS;
        rig.run(OWN, 20, 1, |_| answer(50, 0));
    }
    rig.run(OWN, 400, 3_000, |_| answer(400, 0));
    assert!(rig.limit(OWN) > 540, "{}", rig.limit(OWN));
}

#[test]
fn one_answer_for_many_calls_moves_a_window_as_far_as_one_for_each() {
    let limit_after = |calls: u8| {
        let mut rig = Rig::new();
        rig.run(OWN, 20, 100, |_| answer(300, 0));
        rig.run(OWN, 20, 160 / usize::from(calls), |_| Sample { calls: calls.into(), ..answer(1, 0) });
        rig.limit(OWN)
    };
    let (each, together) = (limit_after(1), limit_after(8));
    assert!(each > 100 && each.abs_diff(together) < each / 4, "{each} and {together}");
}
