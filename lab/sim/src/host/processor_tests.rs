use lanebreak_workload::{MS, SECOND, US};

use super::{Processor, Schedule, TICK_NS};

/// When the thread, which has work at `now_ns`, gets to run.
fn start_ns(processor: &mut Processor, thread: &mut Schedule, mut now_ns: u64) -> u64 {
    while let Some(later_ns) = processor.delay(thread, now_ns) {
        now_ns = later_ns;
    }
    now_ns
}

/// The sorted waits of a thread that works for 30 us once a millisecond, or as soon after as it can.
fn waits_ns(busy_share: f64, poll_ns: u64) -> Vec<u64> {
    let (mut processor, mut thread) = (Processor { busy_share, ..Processor::new(2, 1) }, Schedule::default());
    let mut now_ns = 0;
    let mut waits_ns = Vec::from_iter((0..10_000).map(|_| {
        processor.rest(&mut thread, now_ns, poll_ns);
        let due_ns = now_ns + MS;
        let began_ns = start_ns(&mut processor, &mut thread, due_ns);
        now_ns = processor.spend(&mut thread, began_ns, 30 * US);
        began_ns - due_ns
    }));
    waits_ns.sort_unstable();
    waits_ns
}

#[test]
fn a_sleeper_takes_the_measured_time_to_wake_and_a_poller_none() {
    let asleep = waits_ns(0.0, 0);
    assert!((54..60).contains(&(asleep[5_000] / US)) && (150..250).contains(&(asleep[9_900] / US)));
    assert_eq!(waits_ns(0.0, 2 * MS).last(), Some(&0));
}

#[test]
fn on_busy_cores_a_light_thread_is_mostly_prompt_and_now_and_then_waits_for_a_tick() {
    let waits = waits_ns(1.0, 2 * MS);
    assert!(waits[9_500] < 20 * US && waits[9_950] > MS && waits[9_999] < 2 * TICK_NS);
}

#[test]
fn a_thread_that_always_has_work_gets_half_of_a_busy_core() {
    let (mut processor, mut thread) =
        (Processor { busy_share: 1.0, ..Processor::new(1, 1) }, Schedule::default());
    let mut now_ns = 0;
    while now_ns < SECOND {
        now_ns = start_ns(&mut processor, &mut thread, now_ns);
        now_ns = processor.spend(&mut thread, now_ns, 20 * US);
    }
    assert!((490..510).contains(&(processor.spent_ns / MS)), "{}", processor.spent_ns);
}

#[test]
fn work_waits_for_a_core() {
    let ends_ns = |cores| {
        let mut processor = Processor::new(cores, 1);
        [(); 3].map(|()| processor.spend(&mut Schedule::default(), 0, 10))
    };
    assert_eq!([ends_ns(1), ends_ns(2)], [[10, 20, 30], [10, 10, 20]]);
}

#[test]
fn a_thread_that_gives_way_delays_only_its_like() {
    let mut processor = Processor::new(1, 1);
    let ends_ns = [true, false, true].map(|gives_way| processor.spend(&mut Schedule::new(gives_way), 0, 10));
    assert_eq!(ends_ns, [10, 10, 30]);
}

#[test]
fn a_thread_that_always_has_work_gets_its_quota_and_no_more() {
    let (mut processor, mut thread) = (Processor::new(2, 1), Schedule::default());
    processor.quota = lanebreak_workload::Quota::new(25.0, 0, 0);
    let mut now_ns = 0;
    while now_ns < SECOND {
        now_ns = start_ns(&mut processor, &mut thread, now_ns);
        now_ns = processor.spend(&mut thread, now_ns, 20 * US);
    }
    assert_eq!(processor.spent_ns / MS, 250);
}
