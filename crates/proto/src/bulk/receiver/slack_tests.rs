use super::*;

/// The slack after a hundred measurements of `gbps`, on a link that carries 10.
fn settle(slack: &mut Slack, gbps: f64, limited: bool) -> usize {
    for _ in 0..100 {
        if limited {
            slack.on_limited();
        }
        slack.on_rate(Rate::from_gbps(gbps), Some(Rate::from_gbps(10.0)));
    }
    slack.bytes()
}

/// Rule B1.
#[test]
fn it_is_there_only_while_a_spent_budget_leaves_the_link_short_of_full() {
    for (gbps, limited) in [(9.8, true), (7.0, false)] {
        let mut slack = Slack::default();
        assert_eq!(settle(&mut slack, 7.0, true), MAX_BYTES);
        assert_eq!(settle(&mut slack, gbps, limited), 0);
    }
}
