//! Advice to the kernel about the memory that packets are opened into.

/// The size of a huge page where pages have 4 KB, and a multiple of every smaller page's size.
pub const HUGE_PAGE_BYTES: usize = 2 << 20;

/// Asks for huge pages behind as much of `memory` as they can cover. Without them it is only slower.
pub fn prefer_huge_pages(memory: &mut [u8]) {
    let unaligned = memory.as_ptr().align_offset(HUGE_PAGE_BYTES).min(memory.len());
    let aligned = &mut memory[unaligned..];
    let bytes = aligned.len() - aligned.len() % HUGE_PAGE_BYTES;
    // SAFETY: the range lies within `memory`, and this advice changes neither its contents nor its protection.
    unsafe { libc::madvise(aligned.as_mut_ptr().cast(), bytes, libc::MADV_HUGEPAGE) };
}
