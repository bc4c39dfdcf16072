use std::collections::VecDeque;

use super::*;

const MS: Duration = Duration::from_millis(1);

/// A host that works off its calls in order, ten each millisecond.
#[derive(Default)]
struct Host {
    saturation: Saturation,
    now: Time,
    queue: VecDeque<Time>,
    /// With each call it makes so many to dead peers, which stay open until these times.
    dead_calls: usize,
    deadlines: VecDeque<Time>,
}

#[derive(Debug, Default)]
struct Counts {
    answered: usize,
    refused: usize,
    slowest: Duration,
}

impl Host {
    /// For so many milliseconds, it is `offered` so many calls in each. Up to `socket_wait` of an answer's delay is in its socket.
    fn run(&mut self, ms: u32, offered: usize, socket_wait: Duration) -> Counts {
        let mut counts = Counts::default();
        for _ in 0..ms {
            self.now = self.now + MS;
            self.deadlines.drain(..self.deadlines.partition_point(|&deadline| deadline <= self.now));
            counts.refused += (0..offered).filter(|_| !self.start(self.now)).count();
            for _ in 0..10 {
                let Some(delay) = self.queue.pop_front().map(|issued| self.now - issued) else { break };
                self.saturation.on_answer(self.now, delay, socket_wait.min(delay), self.open());
                (counts.answered, counts.slowest) = (counts.answered + 1, counts.slowest.max(delay));
            }
        }
        counts
    }

    fn start(&mut self, issued: Time) -> bool {
        let has_room = self.saturation.limit(self.now).is_none_or(|(limit, _)| self.open() < limit);
        self.saturation.on_start(self.now, self.now - issued, self.open());
        if has_room {
            self.queue.push_back(issued);
            self.deadlines.extend(std::iter::repeat_n(issued + MAX_TIMEOUT, self.dead_calls));
        }
        has_room
    }

    fn open(&self) -> usize {
        self.queue.len() + self.deadlines.len()
    }
}

#[test]
fn a_late_host_refuses_its_excess_and_no_more_though_some_calls_wait_for_dead_peers() {
    for (offered, dead_calls) in [(12, 0), (20, 0), (40, 0), (20, 1)] {
        let mut host = Host { dead_calls, ..Host::default() };
        host.run(12_000, offered, 50 * MS);
        let counts = host.run(5_000, offered, 50 * MS);
        assert!(
            counts.answered == 50_000 && counts.slowest < MAX_TIMEOUT,
            "{offered}, {dead_calls}: {counts:?}"
        );
    }
}

#[test]
fn a_limit_refuses_nothing_once_the_load_fits_and_soon_ends() {
    let mut host = Host::default();
    assert!(host.run(6_000, 20, 50 * MS).refused > 0);
    host.run(1_000, 5, 50 * MS);
    assert_eq!(host.run(5_000, 5, 50 * MS).refused, 0);
    assert_eq!(host.saturation.limit(host.now), None);
}

#[test]
fn a_limit_does_not_outlast_a_silence() {
    let mut host = Host::default();
    host.run(6_000, 20, 50 * MS);
    assert!(host.saturation.limit(host.now).is_some());
    assert_eq!(host.saturation.limit(host.now + MAX_TIMEOUT), None);
}

#[test]
fn a_prompt_host_leaves_an_overload_to_its_windows() {
    assert_eq!(Host::default().run(5_000, 40, 5 * MS).refused, 0);
}

#[test]
fn a_late_host_whose_other_calls_are_prompt_leaves_an_overloaded_peer_to_its_window() {
    let mut host = Host::default();
    for _ in 0..50 {
        assert_eq!(host.run(100, 40, 50 * MS).refused, 0);
        host.saturation.on_answer(host.now, 50 * MS, 50 * MS, host.open());
    }
}

#[test]
fn the_backlog_of_a_pause_is_not_refused() {
    for pause_ms in [500, 1_000, 1_800] {
        let mut host = Host::default();
        host.run(1_000, 9, Duration::MAX);
        let paused_at = std::mem::replace(&mut host.now, Time(0) + (1_000 + pause_ms) * MS);
        assert!((0..9 * pause_ms).all(|nth| host.start(paused_at + nth * MS / 9)));
        assert_eq!(host.run(20_000, 9, Duration::MAX).refused, 0, "after {pause_ms} ms");
    }
}

#[test]
fn a_host_that_is_too_far_behind_to_get_any_answer_sets_a_limit_too() {
    let mut host = Host::default();
    let refused_at = (1..2_000).find(|&ms| {
        host.now = Time(0) + ms * MS;
        !host.start(Time(0) + ms * MS / 4)
    });
    assert!(refused_at.is_some_and(|ms| ms < 1_200), "{refused_at:?}");
}

#[test]
fn a_limit_soon_lets_a_closed_loop_that_fits_have_all_its_calls_open() {
    let mut host = Host::default();
    assert!(host.run(6_000, 20, 50 * MS).refused > 0);
    let refused = Vec::from_iter(
        (0..10_000).map(|_| host.run(1, 10_000_usize.saturating_sub(host.open()), 50 * MS).refused),
    );
    assert_eq!(refused[2_000..].iter().sum::<usize>(), 0);
}

#[test]
fn a_host_that_is_often_stopped_but_otherwise_idle_leaves_an_overload_to_its_windows() {
    let mut host = Host::default();
    for _ in 0..50 {
        assert_eq!(host.run(60, 40, 50 * MS).refused + host.run(40, 40, MS / 10).refused, 0);
    }
}

#[test]
fn one_slow_period_of_a_host_that_catches_up_sets_no_limit() {
    let (mut saturation, mut now) = (Saturation::default(), Time(0));
    for (answers, open) in [(200, 100), (200, 200), (40, 300), (200, 200)] {
        for _ in 0..answers {
            saturation.on_answer(now, 550 * MS, 50 * MS, open);
            assert_eq!(saturation.limit(now), None);
            now = now + 200 * MS / answers;
        }
        saturation.on_start(now, Duration::ZERO, open);
    }
}

/// Beyond 4,000 open calls, the host works only in every third millisecond.
#[test]
fn a_host_whose_backlog_makes_its_calls_dearer_keeps_that_short() {
    let (mut host, mut answered) = (Host::default(), 0);
    for ms in 0..30_000 {
        if host.open() <= 4_000 || ms % 3 == 0 {
            answered += host.run(1, 20, 50 * MS).answered;
        } else {
            host.now = host.now + MS;
            (0..20).for_each(|_| _ = host.start(host.now));
        }
    }
    assert!(answered > 130_000, "{answered} calls were answered");
}
