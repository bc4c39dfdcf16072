use lanebreak_workload::MS;

use super::*;

/// The library keeps a backlog of requests outside the runtime, and wakes a waiter past the tasks that are inside.
#[test]
fn the_end_of_a_call_passes_a_backlog_as_it_does_in_the_library() {
    let mut application = Application::default();
    (0..100).for_each(|_| application.add(0, Task::Issue(Vec::new())));
    application.add(MS, Task::End(None, Ok(Bytes::new())));
    assert!(matches!(application.take(100 * MS), Some((_, Task::End(..)))), "the backlog went first");
}
