use super::*;

const US: Duration = Duration::from_micros(1);
const MS: Duration = Duration::from_millis(1);
const GOOD: Signal = Signal { rtt: US, least_rtt: US, lost_at: None, is_lossy: false, bypassed: false };
const LATE: Signal = Signal { rtt: Duration::from_millis(80), ..GOOD };

/// A window with a hundred tries out, whose answers come 100 µs apart.
struct Trial {
    window: Window,
    now: Time,
    backlog: Option<Duration>,
}

impl Trial {
    fn new() -> Self {
        let mut trial = Self { window: Window::default(), now: Time(1 << 32), backlog: None };
        (0..100).for_each(|_| trial.window.take(&mut Slot::default()));
        trial.answer(1, |_, _| GOOD);
        trial
    }

    fn congested() -> Self {
        let mut trial = Self::new();
        trial.answer(150, |_, _| LATE);
        trial.backlog = Some(Duration::ZERO);
        trial
    }

    fn answer(&mut self, count: u32, signal: impl Fn(u32, Time) -> Signal) -> Option<f32> {
        for number in 0..count {
            self.now = self.now + 100 * US;
            self.window.on_answer(self.now, signal(number, self.now), self.backlog);
        }
        self.window.limit
    }
}

#[test]
fn neither_random_loss_nor_jitter_nor_a_hiccup_makes_it_bind() {
    let lossy = |number, now| Signal { lost_at: (number % 10 == 0).then_some(now), is_lossy: true, ..GOOD };
    assert_eq!(Trial::new().answer(5_000, lossy), None);
    assert_eq!(Trial::new().answer(5_000, |_, _| Signal { rtt: 40 * MS, ..GOOD }), None);
    let mut trial = Trial::new();
    for number in 0..1_000 {
        assert_eq!(trial.answer(1, |_, _| if number < 40 { LATE } else { GOOD }), None);
    }
}

#[test]
fn a_standing_queue_shrinks_it_to_the_least() {
    let mut trial = Trial::congested();
    assert!(!trial.window.has_room());
    assert_eq!(trial.answer(200, |_, _| LATE), Some(MIN_TRIES));
}

#[test]
fn after_a_loss_a_short_queue_counts_too_for_as_long_as_it_binds() {
    let mut trial = Trial::new();
    assert!(trial.answer(150, |_, _| Signal { rtt: 3 * MS, is_lossy: true, ..GOOD }).is_some());
    assert_eq!(trial.answer(200, |_, _| Signal { rtt: 3 * MS, ..GOOD }), Some(MIN_TRIES));
}

#[test]
fn it_grows_by_one_for_each_window_of_answers_and_lets_go_only_with_the_backlog() {
    let mut trial = Trial::congested();
    let before = trial.window.limit.unwrap();
    let after = trial.answer(10 * before as u32, |_, _| GOOD).unwrap();
    assert!((9.0..10.5).contains(&(after - before)), "{before} to {after}");
    trial.backlog = None;
    assert_eq!(trial.answer(1, |_, _| GOOD), None);
}

#[test]
fn only_what_was_lost_since_it_bound_shrinks_it() {
    let mut trial = Trial::congested();
    let before = trial.window.limit;
    assert!(trial.answer(10, |_, _| Signal { lost_at: Some(Time(0)), ..GOOD }) > before);
    assert!(trial.answer(1, |_, now| Signal { lost_at: Some(now), ..GOOD }) < before);
}

#[test]
fn a_caller_whose_steps_have_waited_long_yields_less() {
    let [patient, pressed] = [Duration::ZERO, 1_500 * MS].map(|wait| {
        let mut trial = Trial { backlog: Some(wait), ..Trial::congested() };
        [trial.answer(20, |_, _| LATE), trial.answer(5, |_, now| Signal { lost_at: Some(now), ..GOOD })]
            .map(Option::unwrap)
    });
    assert!(patient[0] < pressed[0] && patient[0] - patient[1] > 4.0 * (pressed[0] - pressed[1]));
}

#[test]
fn a_peer_is_clear_of_the_bottleneck_if_it_has_answered_quickly_during_the_congestion() {
    let Trial { window, now, .. } = Trial::congested();
    assert!(window.is_clear(MS) && !window.is_clear(60 * MS));
    assert!(window.is_current(now) && !window.is_current(now - 100 * MS));
    assert!(!Trial::new().window.is_clear(Duration::ZERO));
}

#[test]
fn answers_from_peers_that_are_clear_do_not_hide_the_congestion() {
    let mixed = |number, _| if number % 10 == 0 { LATE } else { Signal { bypassed: true, ..GOOD } };
    assert!(Trial::new().answer(300, mixed).is_some());
}

#[test]
fn loss_that_would_not_make_it_bind_does_not_keep_it_shut() {
    let mut trial = Trial::congested();
    assert_eq!(trial.answer(200, |_, _| LATE), Some(MIN_TRIES));
    let lossy = |number, now| Signal { lost_at: (number % 10 == 0).then_some(now), is_lossy: true, ..GOOD };
    assert!(trial.answer(5_000, lossy).unwrap() > 50.0);
}
