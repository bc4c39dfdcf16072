use std::thread;
use std::time::Duration;

use super::{Divided, Window};

/// Fills `window` on another thread, a moment from now.
fn fill_later(mut window: Window<[u8; 6]>, byte: u8) {
    thread::spawn(move || {
        thread::sleep(Duration::from_millis(20));
        window.as_mut().fill(byte);
    });
}

#[test]
fn the_buffer_comes_back_only_after_every_window() {
    let buffer = Divided::new([0; 6]);
    let (left, right) = (buffer.window(0..2), buffer.window(2..5));
    fill_later(left, 1);
    fill_later(right, 2);
    assert_eq!(buffer.into_inner(), [1, 1, 2, 2, 2, 0]);
}

#[test]
fn a_window_waits_for_one_that_overlaps_it() {
    let buffer = Divided::new([0; 6]);
    fill_later(buffer.window(0..3), 1);
    assert_eq!(buffer.window(2..4).as_ref(), [1, 0]);
}

#[test]
fn a_window_keeps_its_buffer_alive() {
    let window = Divided::new(vec![7; 100_000]).window(99_998..100_000);
    assert_eq!(window.as_ref(), [7, 7]);
}

#[test]
#[should_panic = "within its buffer"]
fn no_window_reaches_past_the_end() {
    Divided::new([0; 6]).window(4..7);
}
