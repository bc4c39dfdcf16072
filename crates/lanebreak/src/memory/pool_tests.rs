use std::convert::Infallible;

use super::*;

#[test]
fn a_buffer_is_used_again_only_after_it_has_been_dropped_and_few_are_kept() {
    let pool = BufferPool::new(16 << 17, drop);
    let filled = |byte| {
        let Ok(mut buffer) = pool.take(100_000, |bytes| Ok::<Block, Infallible>(Box::new(vec![0; bytes])));
        buffer.as_mut().fill(byte);
        buffer
    };
    let buffers: Vec<_> = (0..32).map(filled).collect();
    assert!(buffers.iter().zip(0..).all(|(buffer, byte)| buffer.as_ref() == vec![byte; 100_000]));
    let last_kept = buffers[15].as_ref().as_ptr();
    drop(buffers);
    assert_eq!(pool.0.lock().by_size.iter().flatten().count(), 16);
    assert_eq!(filled(0).as_ref().as_ptr(), last_kept);
}
