use std::time::Duration;

use super::load::{Demand, Load};
use super::plan::{Claim, Plan};
use crate::units::{Priority, Rate, Time};

/// The demand of a lane with one message, on a link of 125 MB a second.
fn lane(bytes: usize, left_ms: u64) -> Demand {
    let claim = Claim { key: 0, bytes, began: Time(0), deadline: Time(0) + Duration::from_millis(left_ms) };
    Demand::new(bytes, Plan::new(Time(0), [claim].into_iter()).pressure(Rate::from_gbps(1.0)))
}

#[test]
fn lanes_with_like_deadlines_share_by_backlog() {
    let share = lane(30_000_000, 1_000).share(lane(10_000_000, 1_000));
    assert!((share - 0.75).abs() < 0.001);
}

#[test]
fn a_small_backlog_that_is_nearly_due_takes_the_link_but_the_other_lane_still_expects_its_turn() {
    let (urgent, large) = (lane(10_000_000, 100), lane(100_000_000, 1_900));
    assert!(urgent.share(large) > 0.9 && large.expected_share(urgent) > 0.9);
}

#[test]
fn a_message_that_cannot_make_its_deadline_does_not_take_the_link() {
    assert!(lane(10_000_000, 20).share(lane(100_000_000, 1_900)) < 0.2);
}

/// Rule B4.
#[test]
fn a_lane_with_a_short_message_gets_the_link_from_one_with_a_long_backlog() {
    let lane = |bytes| Demand::new(bytes, 0).led_by(Some(bytes));
    let (short, long) = (lane(300_000), lane(16_000_000));
    assert!(short.share(long) > 0.8 && long.share(short) < 0.2);
}

/// Rule B4.
#[test]
fn four_lanes_that_are_alike_get_a_quarter_each() {
    let inbound = Demand::new(48_000_000, 0).led_by(Some(16_000_000));
    let others: Load = [Load { inbound, ..Load::default() }; 3].into_iter().sum();
    assert!((inbound.share(others.inbound) - 0.25).abs() < 0.001);
}

/// Rule G4.
#[test]
fn the_lowest_ceiling_of_any_lane_reaches_the_others() {
    let heard = |ceilings: &[Option<Priority>]| {
        let loads = ceilings.iter().map(|&ceiling| Load { ceiling, ..Load::default() });
        loads.map(|load| Load::from_words(load.to_words())).sum::<Load>().ceiling
    };
    let [lowest, low] = [3, 1].map(|levels| Some(Priority::TOP_SCHEDULED.lowered(levels)));
    assert_eq!([heard(&[None, None]), heard(&[None, low]), heard(&[low, None, lowest])], [None, low, lowest]);
}
