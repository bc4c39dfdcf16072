use super::*;

#[test]
fn a_shorter_slice_leaves_a_threads_niceness_alone() {
    // SAFETY: takes no pointer. On Linux it applies to this thread only.
    unsafe { libc::nice(1) };
    let Some(before) = attributes() else { return };
    shorten_time_slice();
    let after = attributes().unwrap();
    assert_eq!((after.sched_policy, after.sched_nice), (before.sched_policy, before.sched_nice));
    // Only a kernel that lets a thread choose its slice reports one.
    if before.sched_policy == libc::SCHED_OTHER as u32 && before.sched_runtime > 0 {
        assert_eq!(Duration::from_nanos(after.sched_runtime), SHORT_SLICE);
    }
}
