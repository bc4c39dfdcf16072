use super::*;

#[test]
fn a_buffer_is_used_again_once_its_bytes_are_dropped_and_not_before() {
    let buffers: &Buffers = Box::leak(Box::default());
    let mut first = buffers.take(100);
    first.push(7);
    let (place, lent) = (first.as_ptr(), buffers.lend(first));
    let second = buffers.take(100);
    assert_ne!(second.as_ptr(), place);
    drop(lent);
    let again = buffers.take(50);
    assert_eq!((again.as_ptr(), again.len()), (place, 0));
}

#[test]
fn a_buffer_that_is_too_small_gives_way_to_a_larger() {
    let buffers: &Buffers = Box::leak(Box::default());
    drop(buffers.lend(buffers.take(100)));
    assert!(buffers.take(1000).capacity() >= 1000);
    assert!(buffers.0.lock().unwrap().is_empty());
}
