use super::Time;
use crate::example::{Example, short};
use crate::{Action, Host, Load, MS, Outcome, Row, US};

/// Ten hosts send 1 MB each to host 0 at 100 ms, and the last is done at 110 ms.
fn add_wave(run: &mut Example) {
    for sender in 1..=10 {
        run.call(Row::new(100 * MS, Host(sender), Host(0), 1_000_000, 1), u64::from(sender) * MS);
    }
}

#[test]
fn percentiles_are_exact_and_run_from_the_rows_start_however_late_it_was_issued() {
    let mut run = Example::new();
    for latency_us in 1..=100 {
        let call = run.call(short(0, 1), latency_us * US);
        call.issued_ns = call.ended_ns;
    }
    let flood = run.report().figures.short_calls.flood.unwrap();
    assert_eq!([flood.p50_us, flood.p99_us, flood.p999_us], [Time(50.0), Time(99.0), Time(100.0)]);
}

#[test]
fn an_error_is_infinitely_slow_and_a_dead_caller_is_left_out() {
    let mut run = Example::new();
    run.call(short(0, 1), US);
    run.call(short(0, 1), 7 * US).outcome = Outcome::NotExecuted;
    run.call(short(0, 1), US).outcome = Outcome::CallerDown;
    let figures = run.report().figures;
    let flood = figures.short_calls.flood.unwrap();
    assert_eq!((flood.count, flood.errors, flood.p99_us), (2, 1, Time(f64::INFINITY)));
    assert_eq!(figures.time_to_outcome["not_executed"].max_us, Time(7.0));
}

#[test]
fn a_flood_with_waves_counts_the_calls_that_start_during_one_from_its_first_instant() {
    let mut run = Example::new();
    run.phase(Load::Flood, 100, 200);
    add_wave(&mut run);
    for (start_ms, latency_us) in [(100, 30), (109, 20), (111, 900)] {
        run.call(short(start_ms, 1), latency_us * US);
    }
    let group = run.report().figures.short_calls;
    assert_eq!(group.flood.map(|flood| (flood.count, flood.max_us)), Some((2, Time(30.0))));
    assert_eq!(group.between.unwrap().max_us, Time(900.0));
}

#[test]
fn goodput_is_all_payload_that_reached_the_receiver_during_the_wave() {
    let mut run = Example::new();
    add_wave(&mut run);
    run.call(Row::new(105 * MS, Host(0), Host(1), 100, 1_000_000), MS);
    run.call(Row::new(105 * MS, Host(2), Host(1), 1_000_000, 100), MS);
    run.call(Row::new(106 * MS, Host(2), Host(0), 1_000_000, 100), 5 * MS);
    let figures = run.report().figures;
    assert_eq!(figures.waves.len(), 1);
    assert_eq!(figures.goodput_gbps, Some(8.8));
}

#[test]
fn a_step_ends_with_its_last_call_and_fails_with_any() {
    let mut run = Example::new();
    for (step, start_ms, latency_us) in [(1, 0, 1500), (2, 0, 10), (1, 1, 600)] {
        run.call(Row { step: Some(step), ..short(start_ms, 1) }, latency_us * US);
    }
    run.call(Row { step: Some(2), ..short(1, 1) }, US).outcome = Outcome::Unknown;
    let steps = run.report().figures.steps.unwrap().all.flood.unwrap();
    assert_eq!((steps.count, steps.errors, steps.p50_us), (2, 1, Time(1600.0)));
}

#[test]
fn bystander_steps_are_compared_during_an_outage_and_outside_it() {
    let mut run = Example::new();
    run.fault(Action::Kill, 2, 10, 20);
    for (step, (start_ms, src, latency_us)) in (0..).zip([(0, 1, 100), (15, 1, 130), (15, 2, 9000)]) {
        run.call(Row { step: Some(step), ..short(start_ms, src) }, latency_us * US);
    }
    assert_eq!(run.report().figures.steps.unwrap().bystander_p99_rise, Some(1.3));
}

#[test]
fn a_few_sizes_are_kept_apart_and_many_fall_into_classes() {
    let labels = |sizes: &[u32]| {
        let mut run = Example::new();
        sizes.iter().for_each(|&size| _ = run.call(Row { response_bytes: size, ..short(0, 1) }, US));
        Vec::from_iter(run.report().figures.short_calls_by_size_and_rack.into_iter().map(|group| group.label))
    };
    assert_eq!(labels(&[100, 512, 2049]), ["100 B, one rack", "512 B, one rack"]);
    assert_eq!(
        labels(&[101, 102, 103, 104, 105, 256, 257]),
        ["up to 256 B, one rack", "up to 1024 B, one rack"]
    );
}
