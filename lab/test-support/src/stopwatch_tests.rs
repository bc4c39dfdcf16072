use std::process::Command;

use super::*;
use crate::in_own_process;

#[test]
fn stalls_of_two_cores_at_once_count_once_and_only_within_the_span() {
    let zero = Instant::now();
    let span = |ms: Range<u64>| zero + Duration::from_millis(ms.start)..zero + Duration::from_millis(ms.end);
    let stalls = [90..200, 30..50, 0..15, 20..40, 32..35, 300..400].map(span);
    assert_eq!(covered(stalls.into(), span(10..100)).as_millis(), 5 + 30 + 10);
}

#[test]
fn a_failure_is_excused_only_by_a_stall_that_is_longer_than_its_slack() {
    let watch = Stopwatch::start();
    let fail = |slack| catch_unwind(|| watch.unless_stalled(slack, || panic!("an example"))).ok();
    assert_eq!(watch.unless_stalled(Duration::ZERO, || 7), Some(7));
    stalls().past.push(watch.0..Instant::now());
    assert_eq!((fail(Duration::from_secs(600)), fail(Duration::ZERO)), (None, Some(None::<()>)));
}

#[test]
fn it_stands_still_while_its_process_is_stopped_and_then_goes_on() {
    in_own_process(|| {
        let (watch, freeze) = (Stopwatch::start(), "kill -STOP $PPID; sleep 0.5; kill -CONT $PPID");
        assert!(Command::new("sh").args(["-c", freeze]).status().unwrap().success());
        assert!(watch.stalled() > Duration::from_millis(400), "{:?}", watch.stalled());
        while watch.elapsed() < Duration::from_millis(200) {
            thread::sleep(TICK);
        }
        assert!(watch.0.elapsed() > Duration::from_millis(600));
    });
}

#[test]
fn a_short_span_is_not_excused_by_all_the_stalls_of_a_long_run() {
    in_own_process(|| {
        let (_, ms) = (Stopwatch::start(), Duration::from_millis);
        let zero = Instant::now() + Duration::from_secs(3_600);
        stalls().past.extend((0..10).map(|nth| zero + ms(1_000 * nth)..zero + ms(1_000 * nth + 50)));
        assert_eq!(Stopwatch(zero).most_stalled_in(ms(2_020)), ms(120));
    });
}
