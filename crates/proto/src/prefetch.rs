//! Has the processor load a value's cache lines side by side, before they are needed one after another.
//!
//! A thread that has just woken finds a session's state in another core's cache, and waits over 100 ns for each line.

const LINE_BYTES: usize = 64;

/// Trial.
pub fn on(bit: u32) -> bool {
    static MASK: std::sync::LazyLock<u32> =
        std::sync::LazyLock::new(|| std::env::var("PF").map_or(0, |it| it.parse().unwrap()));
    *MASK & bit != 0
}

/// Begins to load all of `value`.
#[inline]
pub fn prefetch<T: ?Sized>(value: &T) {
    // An index may be out of bounds, so any slice reaches any address.
    let (base, start): (&[u8], _) = (&[], std::ptr::from_ref(value).addr());
    for line in start / LINE_BYTES..(start + size_of_val(value)).div_ceil(LINE_BYTES) {
        prefetch_index::prefetch_index(base, (line * LINE_BYTES).wrapping_sub(base.as_ptr().addr()));
    }
}
