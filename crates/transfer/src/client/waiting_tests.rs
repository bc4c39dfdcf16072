use lanebreak_test_support::expect_failure;

use super::*;
use crate::common::delivery::{from_words, to_words};

/// The minutes of a day in which a transfer that asks once a minute is given `advice`.
fn minutes_of(advice: Advice, outlook: impl Fn(u64) -> Option<Outlook>) -> Vec<u64> {
    let now = Instant::now();
    let mut waiting = Waiting::new(now, true);
    let mut judge = |minute| waiting.judge(outlook(minute), None, now + Duration::from_secs(60 * minute));
    (0..24 * 60).filter(|&minute| judge(minute) == advice).collect()
}

fn serving(served: u64, recoveries: u64) -> Option<Outlook> {
    Some(Outlook::Serving(Counts { served, recoveries }))
}

#[test]
fn only_work_that_moves_is_waited_for_without_limit() {
    assert_eq!(minutes_of(Advice::GiveUp, |minute| serving(minute, 0)), [0; 0]);
    assert_eq!(minutes_of(Advice::GiveUp, |minute| serving(minute.min(100), 0))[0], 161);
    assert_eq!(minutes_of(Advice::GiveUp, |_| Some(Outlook::Committing))[0], 61);
    assert_eq!(minutes_of(Advice::GiveUp, |_| None)[0], 61);
    assert_eq!(minutes_of(Advice::GiveUp, |_| Some(Outlook::Stuck))[0], 1);
}

#[test]
fn lost_calls_are_put_down_to_load_only_while_others_recover_from_them_and_not_for_ever() {
    assert_eq!(minutes_of(Advice::Crowded, |minute| serving(minute, 7)), [0; 0]);
    assert_eq!(minutes_of(Advice::Crowded, |minute| serving(minute, minute)), Vec::from_iter(1..10));
}

/// What a transfer is told in the fifth, the thirtieth and the last minute of a day in which its counters grow steadily.
fn advice_at(sender: BulkCounters, receiver: BulkCounters) -> [Advice; 3] {
    let now = Instant::now();
    let mut waiting = Waiting::new(now, true);
    let mut advice = Vec::from_iter((0..24 * 60).map(|minute| {
        let [sender, receiver] =
            [sender, receiver].map(|counters| from_words(to_words(counters).map(|word| word * minute)));
        let at = now + Duration::from_secs(60 * minute);
        waiting.judge(
            serving(0, minute * receiver.finished.min(1)),
            Some(PathCounters { sender, receiver }),
            at,
        )
    }));
    let [last, later, early] = [24 * 60 - 1, 30, 5].map(|minute| advice.remove(minute));
    [early, later, last]
}

#[test]
fn a_crowd_is_waited_out_only_if_what_is_granted_comes() {
    use Advice::*;
    let offered = BulkCounters { offered: 1, ..BulkCounters::default() };
    let granted = BulkCounters { granted: 1, ..offered };
    let served = BulkCounters { served: 1, chunks_sent: 10, ..granted };
    let crowded = BulkCounters { finished: 100, ..BulkCounters::default() };
    let announced = BulkCounters { announced: 1, ..crowded };
    let asking = BulkCounters { grants_sent: 1, ..announced };
    let getting = |chunks_received| BulkCounters { chunks_received, ..asking };

    // It waits at the receiver, at the sender, or between its turns.
    assert_eq!(advice_at(offered, announced), [Untried, Untried, Untried]);
    assert_eq!(advice_at(granted, asking), [Untried, Untried, Untried]);
    assert_eq!(advice_at(served, getting(9)), [Crowded, Crowded, Crowded]);
    assert_eq!(advice_at(served, getting(1)), [Crowded, GoOn, GiveUp]);
    // Its announcements, its grants or its chunks are lost.
    assert_eq!(advice_at(offered, crowded), [GoOn, GoOn, GiveUp]);
    assert_eq!(advice_at(offered, asking), [GiveUp, GiveUp, GiveUp]);
    assert_eq!(advice_at(served, asking), [GiveUp, GiveUp, GiveUp]);
    // There is no crowd.
    for (sender, receiver) in [(offered, announced), (served, getting(9))] {
        assert_eq!(advice_at(sender, BulkCounters { finished: 0, ..receiver }), [GoOn, GoOn, GiveUp]);
    }
}

#[test]
fn a_push_does_not_take_its_earlier_pieces_for_a_crowd_when_one_does_not_reach_the_store() {
    for others_finish in [0, 2] {
        let now = Instant::now();
        let mut waiting = Waiting::new(now, true);
        let advice = (0..5).map(|nth| {
            let finished = nth * (1 + others_finish);
            let receiver = BulkCounters { chunks_received: nth, finished, ..BulkCounters::default() };
            waiting.on_failure(nth < 4);
            waiting.judge(
                serving(0, 0),
                Some(PathCounters { sender: BulkCounters::default(), receiver }),
                now,
            )
        });
        let expected = if others_finish > 0 { Advice::Crowded } else { Advice::GoOn };
        assert_eq!(Vec::from_iter(advice)[4], expected);
    }
}

#[test]
fn a_crowd_that_overflows_a_queue_is_waited_out_however_long_it_lasts() {
    expect_failure("bug-a-transfer-cannot-tell-long-load-from-a-dead-end", "load ends it", || {
        let sender =
            BulkCounters { offered: 1, granted: 1, served: 1, chunks_sent: 10, ..BulkCounters::default() };
        let receiver = BulkCounters {
            announced: 1,
            grants_sent: 1,
            chunks_received: 1,
            finished: 100,
            ..BulkCounters::default()
        };
        let advice = advice_at(sender, receiver);
        assert!(advice.iter().all(|advice| *advice == Advice::Crowded), "load ends it: {advice:?}");
    });
}

#[test]
fn a_sync_that_hangs_is_given_up_within_a_minute() {
    expect_failure("bug-a-transfer-cannot-tell-long-load-from-a-dead-end", "it waits for", || {
        let minutes = minutes_of(Advice::GiveUp, |_| Some(Outlook::Committing))[0];
        assert!(minutes <= 1, "it waits for {minutes} minutes");
    });
}

#[test]
fn pieces_that_only_their_sender_counted_are_no_broken_path_while_it_is_refused() {
    let (now, sender) = (Instant::now(), BulkCounters { served: 4, ..BulkCounters::default() });
    let mut waiting = Waiting { is_refused: true, ..Waiting::new(now, true) };
    waiting.judge(serving(0, 0), Some(PathCounters::default()), now);
    let counters = PathCounters { sender, ..PathCounters::default() };
    assert_eq!(waiting.judge(serving(0, 0), Some(counters), now + 2 * STALLED_AFTER), Advice::GoOn);
}
