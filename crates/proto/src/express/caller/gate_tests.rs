use super::*;

const MS: Duration = Duration::from_millis(1);

/// One call that left with so many open, and waited so long for a processor.
fn delayed(position: u32, in_hosts: f32) -> Sample {
    let (position, limit) = (position as f32, f32::INFINITY);
    Sample { calls: 1, position, limit, is_first: true, took: in_hosts + 1e-4, in_hosts, ..Sample::default() }
}

/// Gives the gate so many samples, a millisecond apart.
fn feed(gate: &mut Gate, now: &mut Time, count: u32, mut sample: impl FnMut(u32) -> Sample) {
    for index in 0..count {
        *now = *now + MS;
        gate.on_sample(*now, &sample(index), || None);
    }
}

fn limited() -> (Gate, Time) {
    let (mut gate, mut now) = (Gate { open: 400, ..Gate::default() }, Time(0));
    feed(&mut gate, &mut now, 500, |_| delayed(400, 0.2));
    (gate, now)
}

#[test]
fn a_lasting_wait_gives_the_limit_that_would_bring_it_to_its_target() {
    let (gate, _) = limited();
    assert!((100.0..110.0).contains(&gate.limit()), "{gate:?}");
}

#[test]
fn the_time_in_a_handler_is_no_wait() {
    let (mut gate, mut now) = (Gate { open: 400, ..Gate::default() }, Time(0));
    feed(&mut gate, &mut now, 500, |_| Sample { took: 1.0, ..delayed(400, 0.1) });
    assert!((370.0..400.0).contains(&gate.limit()), "{gate:?}");
}

#[test]
fn answers_that_a_pause_has_delayed_begin_no_limit() {
    let (mut gate, mut now) = (Gate::default(), Time(0));
    (0..1_000).for_each(|position| gate.on_sample(now, &delayed(position + 1, 1.0), || None));
    feed(&mut gate, &mut now, 100, |_| delayed(10, 0.001));
    assert_eq!(gate.opens_at(1.0), Time(0));
}

#[test]
fn a_delayed_minority_begins_no_limit() {
    let (mut gate, mut now) = (Gate::default(), Time(0));
    feed(&mut gate, &mut now, 3_000, |index| delayed(100, if index % 3 == 0 { 0.5 } else { 0.01 }));
    assert_eq!(gate.limited_until(), Time(0));
}

#[test]
fn a_limit_grows_while_steps_wait_behind_a_delay_that_it_cannot_cure() {
    let (mut gate, mut now) = limited();
    let before = gate.limit();
    for _ in 0..1_000 {
        now = now + MS;
        gate.on_sample(now, &Sample { limit: gate.limit(), ..delayed(gate.limit() as u32, 0.2) }, || {
            Some(300 * MS)
        });
    }
    assert!(gate.limit() > 4.0 * before, "{gate:?}");
}

#[test]
fn a_full_gate_that_hears_nothing_lets_a_step_go_and_then_lapses() {
    let (mut gate, now) = limited();
    let opens_at = gate.opens_at(1.0);
    assert!(now + 100 * MS < opens_at && opens_at < now + 500 * MS);
    gate.on_call(opens_at, 1);
    assert!(gate.opens_at(1.0) > opens_at && gate.limited_until() < now + 2 * LAPSE);
    assert!(gate.has_moved(now, Time(0)) && !gate.has_moved(now + 400 * MS, Time(0)));
}

#[test]
fn a_step_that_is_larger_than_the_limit_is_followed_by_a_gap() {
    let (mut gate, now) = limited();
    (0..300).for_each(|_| gate.on_call(now, 1));
    gate.open = 0;
    let gap = gate.opens_at(1.0) - now;
    assert!(140 * MS < gap && gap < 170 * MS, "{gap:?}");
}
