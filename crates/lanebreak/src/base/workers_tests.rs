use super::*;

/// Two workers have each seen that one place is left.
#[test]
fn only_one_of_two_hires_gets_the_last_place() {
    let (_sender, jobs) = crossbeam_channel::unbounded();
    let threads = (MAX_THREADS - 1).into();
    let pool = Arc::new(Pool { jobs, threads, idle: 0.into(), on_start: Arc::new(|_| ()) });
    (0..2).for_each(|_| pool.clone().hire().unwrap());
    assert_eq!((pool.threads.load(SeqCst), pool.idle.load(SeqCst)), (MAX_THREADS, 1));
}
