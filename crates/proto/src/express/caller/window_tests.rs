use std::collections::VecDeque;

use super::*;

const MS: Duration = Duration::from_millis(1);
const NEAR: Duration = Duration::from_micros(20);

/// Fills the window with calls that have `waited`, ten times, and has each answered after `round_trip`.
/// Returns how many calls it held at the end.
fn calls_that_fit(window: &mut Window, waited: Duration, round_trip: Duration) -> usize {
    let mut calls = Vec::new();
    for _ in 0..10 {
        calls.clear();
        while window.has_room() {
            calls.push((window.next, window.charge(window.next, 2_048 - CALL_OVERHEAD_BYTES, waited)));
        }
        for &(seq, bytes) in &calls {
            window.on_round_trip(seq, round_trip, NEAR);
            window.refund(bytes);
        }
    }
    calls.len()
}

fn window(gbps: f64) -> Window {
    Window::new(Some(Rate::from_gbps(gbps)), NEAR)
}

/// Rule R8.
#[test]
fn of_two_sessions_in_one_queue_the_one_whose_calls_have_waited_less_gives_way() {
    assert!(calls_that_fit(&mut window(1.0), MS, 3 * MS) < 10);
    assert_eq!(calls_that_fit(&mut window(1.0), 40 * MS, 3 * MS), 128);
}

#[test]
fn on_a_fast_link_delay_counts_only_beside_loss() {
    let mut window = window(10.0);
    assert_eq!(calls_that_fit(&mut window, MS, 10 * MS), 128);
    window.on_loss(window.next, NEAR);
    assert!(calls_that_fit(&mut window, MS, 10 * MS) < 10);
}

#[test]
fn losses_leave_more_on_a_long_path() {
    let [near, far] = [NEAR, 5 * MS].map(|least| {
        let mut window = window(10.0);
        (0..20).for_each(|_| window.on_loss(window.next, least));
        window.bytes
    });
    assert!(far > 3 * near);
}

/// Rule R8. On a busy virtual machine, calls take 50 ms whether the window is large or small.
#[test]
fn a_delay_that_a_smaller_window_does_not_cure_keeps_no_call_waiting_for_long() {
    const LEAST: Duration = Duration::from_millis(2);
    const ROUND_TRIP_MS: u32 = 50;
    const CALL_EVERY_MS: u32 = 2;
    let mut window = Window::new(None, LEAST);
    let (mut under_way, mut longest_wait) = (VecDeque::<(u32, Seq, usize)>::new(), Duration::ZERO);
    for now_ms in 0..5_000_u32 {
        while let Some(&(back_ms, seq, bytes)) = under_way.front()
            && back_ms == now_ms
        {
            under_way.pop_front();
            if seq.0 % 1_000 == 100 {
                window.on_loss(seq, LEAST);
            }
            window.on_round_trip(seq, ROUND_TRIP_MS * MS, LEAST);
            window.refund(bytes);
        }
        while let Some(waited_ms) = now_ms.checked_sub(window.next.0 as u32 * CALL_EVERY_MS)
            && window.has_room()
        {
            longest_wait = longest_wait.max(waited_ms * MS);
            let seq = window.next;
            under_way.push_back((now_ms + ROUND_TRIP_MS, seq, window.charge(seq, 2_048, waited_ms * MS)));
        }
    }
    assert!(longest_wait < 200 * MS, "{longest_wait:?}");
}
