use super::*;

const INTERVAL_US: f64 = 2_000.0;

/// A link with a bottomless buffer, and delay that comes whatever is sent. Grants are paced each 50 us.
struct Link {
    gbps: f64,
    noise_us: f64,
    queue_us: f64,
    is_laxity_low: bool,
    belief: Bottleneck,
}

impl Link {
    fn new(gbps: f64, noise_us: f64) -> Self {
        Self { gbps, noise_us, queue_us: 0.0, is_laxity_low: false, belief: Bottleneck::new(None, 1_500) }
    }

    /// Returns the part of the link that was used, and the mean queue in microseconds.
    fn run(&mut self, intervals: usize) -> (f64, f64) {
        let micros = |us: f64| Duration::from_secs_f64(us / 1e6);
        let (mut all_used, mut all_queued) = (0.0, 0.0);
        for _ in 0..intervals {
            let (mut used, mut queued) = (0.0, 0.0);
            for _ in 0..40 {
                let pace = self.belief.pace(micros(self.queue_us + self.noise_us)).map_or(0.1, Rate::gbps);
                // The cap on credit bounds the queue.
                let most_us = 2e6 * (self.belief.ambient() + self.belief.margin()).as_secs_f64() + 200.0;
                let backlog_us = (self.queue_us + 50.0 * pace / self.gbps).min(most_us + 50.0);
                self.queue_us = (backlog_us - 50.0).max(0.0);
                used += backlog_us.min(50.0) / INTERVAL_US;
                queued += self.queue_us / 40.0;
            }
            let (rate, delay) = (Rate::from_gbps(used * self.gbps), micros(queued + self.noise_us));
            let (cushion, is_laxity_low) = (Duration::ZERO, self.is_laxity_low);
            self.belief.on_sample(Sample {
                rate,
                others: Others::none(),
                cushion,
                is_laxity_low,
                is_cpu_limited: false,
                delay,
                was_idle: false,
            });
            (all_used, all_queued) = (all_used + used, all_queued + queued);
        }
        (all_used / intervals as f64, all_queued / intervals as f64)
    }
}

#[test]
fn a_quiet_link_is_kept_full_behind_a_short_queue_when_its_rate_changes_too() {
    let mut link = Link::new(10.0, 0.0);
    for gbps in [10.0, 2.0, 25.0] {
        link.gbps = gbps;
        link.run(20);
        let (used, queue_us) = link.run(300);
        assert!(used > 0.99 && queue_us < 150.0, "{used} of {gbps} Gbit/s behind {queue_us} us");
    }
}

#[test]
fn no_ambient_delay_starves_the_link_or_fills_its_buffer_whenever_it_begins() {
    for noise_us in (4..40).map(|step| 1.3_f64.powi(step) * 10.0) {
        for at_first_us in [0.0, noise_us] {
            let mut link = Link::new(10.0, at_first_us);
            link.run(20);
            link.noise_us = noise_us;
            let (used, queue_us) = link.run(300);
            assert!(
                used > 0.6 && queue_us < 100.0 + noise_us,
                "{used} behind {queue_us} us with {noise_us} us"
            );
        }
    }
}

#[test]
fn the_queue_is_short_again_after_ambient_delay_has_ended() {
    let mut link = Link::new(10.0, 800.0);
    link.run(50);
    link.noise_us = 0.0;
    link.run(AMBIENT_INTERVALS as usize);
    let (used, queue_us) = link.run(100);
    assert!(used > 0.95 && queue_us < 100.0, "{used} behind {queue_us} us");
}

/// The delay is about what the target is for a slow receiver, so nothing tells that the link has become faster.
#[test]
fn a_rate_that_delay_holds_down_is_found_out_when_time_is_short() {
    for noise_us in [105.0, 140.0] {
        let mut link = Link::new(10.0, 0.0);
        link.run(20);
        link.gbps = 1.0;
        link.run(50);
        (link.gbps, link.noise_us, link.queue_us) = (10.0, noise_us, 0.0);
        assert!(link.run(50).0 < 0.3);
        link.is_laxity_low = true;
        link.run(10);
        assert!(link.run(100).0 > 0.9);
    }
}

#[test]
fn time_being_short_does_not_fill_the_buffer_of_a_link_that_is_full() {
    let mut link = Link { is_laxity_low: true, ..Link::new(10.0, 0.0) };
    link.run(20);
    let (used, queue_us) = link.run(1_000);
    assert!(used > 0.97 && queue_us < 200.0, "{used} behind {queue_us} us");
}

#[test]
fn one_stall_does_not_lower_the_rate_but_a_second_does() {
    let mut link = Link::new(10.0, 0.0);
    link.run(50);
    let (rate, cushion, delay) = (Rate::from_gbps(1.0), Duration::ZERO, Duration::from_millis(10));
    let mut stall = || {
        link.belief.on_sample(Sample {
            rate,
            others: Others::none(),
            cushion,
            is_laxity_low: false,
            is_cpu_limited: false,
            delay,
            was_idle: false,
        });
        link.belief.rate().unwrap().gbps()
    };
    assert!(stall() > 9.0);
    assert!(stall() < 1.1);
}

#[test]
fn a_pressed_hosts_own_absences_do_not_pass_for_a_slow_link() {
    let (link, delay) = (Rate::from_gbps(3.0), Duration::from_millis(2));
    let mut belief = Bottleneck::new(None, 1_500);
    for part in [1.0, 1.0, 1.0, 1.0, 1.0, 0.1, 0.1, 0.1] {
        let (rate, cushion, is_cpu_limited) = (link.times(part), Duration::ZERO, part < 1.0);
        let delay = if is_cpu_limited { delay } else { Duration::ZERO };
        belief.on_sample(Sample {
            rate,
            others: Others::none(),
            cushion,
            is_laxity_low: false,
            is_cpu_limited,
            delay,
            was_idle: false,
        });
    }
    assert!(belief.pace(Duration::ZERO) >= Some(link), "{:?}", belief.pace(Duration::ZERO));
    assert!(belief.pace(delay) >= Some(link), "{:?}", belief.pace(delay));
}
