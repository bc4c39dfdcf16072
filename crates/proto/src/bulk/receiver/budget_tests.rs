use super::*;

const RTT: Duration = Duration::from_micros(20);

/// A budget that always has more to grant, and what it is told of each round trip.
struct Driver(Budget, Time);

impl Driver {
    fn grown(config: Config) -> Self {
        let mut driver = Self(Budget::new(&Config { link: Some(Rate::from_gbps(10.0)), ..config }), Time(0));
        driver.rounds(1_000, false, Duration::ZERO);
        driver
    }

    /// Returns the budget after them.
    fn rounds(&mut self, count: usize, marked: bool, delay: Duration) -> usize {
        let Self(budget, now) = self;
        for _ in 0..count {
            let issued = *now;
            *now = issued + RTT + delay;
            budget.on_limited();
            budget.on_data(budget.bytes().min(Rate::from_gbps(9.0).bytes_in(RTT + delay)), marked);
            budget.on_answer(*now, issued, RTT, delay);
        }
        budget.bytes()
    }
}

/// Rule B1.
#[test]
fn the_budget_fills_the_link_but_never_half_a_port() {
    let (Driver(budget, _), product) =
        (Driver::grown(Config::default()), Rate::from_gbps(10.0).bytes_in(RTT));
    assert!((product..product + 500_000).contains(&budget.bytes()), "{}", budget.bytes());
    assert!(budget.grant_bytes() <= budget.sender_bytes() && budget.sender_bytes() < budget.bytes());
}

/// Rule B1.
#[test]
fn no_more_is_granted_than_the_socket_can_hold() {
    assert!(Driver::grown(Config { socket_bytes: 50_000, ..Config::default() }).0.bytes() <= 50_000);
}

/// Rule B2.
#[test]
fn marks_or_a_standing_queue_shrink_it_but_not_to_nothing_and_it_grows_back() {
    for (marked, delay) in [(true, Duration::ZERO), (false, Duration::from_millis(5))] {
        let mut driver = Driver::grown(Config::default());
        let full = driver.0.bytes();
        assert!((1_500..full / 2).contains(&driver.rounds(200, marked, delay)));
        assert!(driver.rounds(1_000, false, Duration::ZERO) >= full * 9 / 10);
    }
}

/// Rule B2.
#[test]
fn a_delay_that_the_least_budget_does_not_cure_is_put_down_to_distance() {
    let mut driver = Driver::grown(Config::default());
    driver.rounds(20, false, Duration::from_millis(5));
    assert!(!driver.0.has_cut_in_vain());
    driver.rounds(40, false, Duration::from_millis(5));
    assert!(driver.0.has_cut_in_vain());
}

/// Rule B2.
#[test]
fn a_delay_that_no_cut_removes_leaves_what_the_path_has_carried() {
    let (base, delay) = (Duration::from_millis(2), Duration::from_millis(6));
    let (mut budget, mut now) = (Budget::new(&Config::default()), Time(0));
    let product = Rate::from_gbps(2.0).bytes_in(base);
    for delay in [[Duration::ZERO; 100], [delay; 100]].concat() {
        let issued = now;
        now = issued + base + delay;
        budget.on_limited();
        budget.on_data(budget.bytes().min(product), false);
        budget.on_answer(now, issued, base, delay);
    }
    assert!((product * 9 / 10..product * 11 / 10).contains(&budget.bytes()), "{}", budget.bytes());
}

/// Rule B2.
#[test]
fn hosts_that_wait_milliseconds_for_a_core_keep_more_than_a_trickle() {
    let mut driver = Driver::grown(Config::default());
    assert!(driver.rounds(200, false, Duration::from_millis(4)) >= 60_000);
    (0..10).for_each(|_| driver.0.on_silence());
    assert!(driver.rounds(5, false, Duration::from_millis(4)) >= 60_000);
    assert!(driver.rounds(200, true, Duration::ZERO) < 20_000, "marks still cut it further");
}

/// Rule B2.
#[test]
fn a_deadline_in_danger_outweighs_delay_but_not_marks() {
    let (mut driver, delay) = (Driver::grown(Config::default()), Duration::from_millis(15));
    assert!(driver.rounds(20, false, delay) < 100_000);
    driver.0.set_short_of_time(true);
    assert!(driver.rounds(3, false, delay) >= 250_000);
    assert!(driver.rounds(100, true, delay) < 20_000);
}

/// What is left of the budget after many rounds of `base`, in each of which `harm` is done.
fn harmed(base: Duration, harm: impl Fn(&mut Budget)) -> usize {
    let (mut budget, mut now) = (Budget::new(&Config::default()), Time(0));
    for _ in 0..200 {
        let issued = now;
        now = issued + base;
        budget.on_limited();
        harm(&mut budget);
        budget.on_answer(now, issued, base, Duration::ZERO);
    }
    budget.bytes()
}

/// Rule B2.
#[test]
fn marks_alone_leave_more_than_a_trickle_on_a_long_path() {
    assert!(harmed(Duration::from_millis(8), |budget| budget.on_data(budget.bytes(), true)) >= 50_000);
}

/// Rule B2.
#[test]
fn loss_leaves_more_of_the_budget_when_it_takes_long_to_find() {
    let after = |wait| harmed(RTT, |budget| budget.on_loss(budget.bytes() / 5, wait));
    assert!(after(RTT) < 20_000 && after(Duration::from_millis(10)) >= 80_000);
}
