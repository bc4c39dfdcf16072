use std::sync::mpsc;

use super::*;

#[test]
fn a_report_waits_only_briefly_after_another_and_while_many_more_messages_are_arriving() {
    let (sender, handed) = mpsc::channel();
    let reports = Reports::new(move |batch| sender.send(batch).unwrap());
    let add = |now, new, arriving| (reports.add(now, new, arriving), handed.try_recv().ok());
    let (now, later) = (Time(0), Time(0) + GAP);
    assert_eq!(add(now, vec![1], 100), (None, Some(vec![1])));
    assert_eq!(add(now, vec![2], 100), (Some(later), None));
    assert_eq!(add(now, vec![3], 100), (Some(later), None));
    assert_eq!(add(later, vec![], 100), (None, Some(vec![2, 3])));
    assert_eq!(add(later, vec![], 100), (None, None));
    assert_eq!(add(later, vec![4], BACKLOG_MESSAGES - 1), (None, Some(vec![4])));
    assert_eq!(add(later, vec![5; 10], 30), (None, Some(vec![5; 10])));
}
