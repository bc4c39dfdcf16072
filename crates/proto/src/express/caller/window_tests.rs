use super::*;

const US: Duration = Duration::from_micros(1);
const MS: Duration = Duration::from_millis(1);
const GOOD: Signal = Signal {
    rtt: US,
    least_rtt: US,
    is_least_trusted: false,
    fall: None,
    lost_at: None,
    age: US,
    met_socket_queue: false,
    is_starved: false,
};
const LATE: Signal = Signal { rtt: Duration::from_millis(80), ..GOOD };
/// Behind the same queue as the late ones, but within the target.
const QUEUED: Signal = Signal { rtt: Duration::from_millis(45), ..GOOD };

fn lost(now: Time, rtt: Duration) -> Signal {
    Signal { rtt, lost_at: Some(now), ..GOOD }
}

/// A window with a hundred tries out, whose answers come 100 µs apart.
struct Trial {
    window: Window,
    probation: Probation,
    now: Time,
    backlog: Option<Duration>,
}

impl Trial {
    fn new() -> Self {
        let mut trial = Self {
            window: Window::default(),
            probation: Probation::default(),
            now: Time(1 << 32),
            backlog: None,
        };
        (0..100).for_each(|_| trial.window.take(&mut Slot::default()));
        trial
    }

    fn congested() -> Self {
        let mut trial = Self::new();
        trial.answer(60, |_, _| LATE);
        trial.backlog = Some(Duration::ZERO);
        trial
    }

    fn answer(&mut self, count: u32, signal: impl Fn(u32, Time) -> Signal) -> Option<f32> {
        for number in 0..count {
            self.now = self.now + 100 * US;
            self.window.on_answer(self.now, signal(number, self.now), &mut self.probation, self.backlog);
        }
        self.window.limit
    }
}

#[test]
fn neither_loss_without_a_queue_nor_jitter_nor_a_little_loss_at_a_short_queue_makes_it_bind() {
    assert_eq!(Trial::new().answer(5_000, |_, now| lost(now, 200 * US)), None);
    assert_eq!(Trial::new().answer(5_000, |_, _| QUEUED), None);
    let lossy = |number, now| if number % 10 == 0 { lost(now, MS) } else { Signal { rtt: MS, ..GOOD } };
    assert_eq!(Trial::new().answer(5_000, lossy), None);
}

#[test]
fn heavy_loss_counts_behind_a_steady_delay_and_not_behind_one_that_comes_and_goes() {
    let [steady, jittery] = [Duration::ZERO, MS].map(|fall| {
        let (mut trial, delayed) = (Trial::new(), Signal { rtt: 8 * MS, fall: Some(fall), ..GOOD });
        trial.answer(200, |_, _| delayed);
        trial.answer(5_000, |number, now| Signal { lost_at: (number % 5 == 0).then_some(now), ..delayed })
    });
    assert_eq!((steady, jittery), (Some(MIN_TRIES), None));
}

#[test]
fn a_hiccup_is_forgotten_once_the_answers_are_quick_again() {
    let mut trial = Trial::new();
    trial.answer(40, |_, _| LATE);
    assert!(trial.window.limit.is_some_and(|limit| limit > 80.0));
    assert_eq!(trial.answer(250, |_, _| GOOD), None);
}

#[test]
fn a_standing_queue_shrinks_it_to_the_least() {
    let mut trial = Trial::congested();
    assert!(!trial.window.has_room());
    assert_eq!(trial.answer(200, |_, _| LATE), Some(MIN_TRIES));
}

#[test]
fn a_stray_loss_or_one_burst_of_them_does_not_make_a_short_queue_count() {
    let (mut trial, short) = (Trial::new(), Signal { rtt: 8 * MS, ..GOOD });
    trial.answer(200, |_, _| short);
    let stray = |number, now| if number % 50 == 0 { lost(now, 8 * MS) } else { short };
    assert_eq!(trial.answer(5_000, stray), None);
    let sent_at = trial.now;
    trial.answer(100, |_, _| lost(sent_at, 8 * MS));
    assert_eq!(trial.answer(200, |_, _| short), None);
}

#[test]
fn once_a_buffer_overflows_a_short_queue_counts_too_until_the_losses_have_long_ceased() {
    let (mut trial, short) = (Trial::new(), Signal { rtt: 3 * MS, ..GOOD });
    assert!(
        trial.answer(150, |number, now| if number % 5 == 0 { lost(now, 3 * MS) } else { short }).is_some()
    );
    assert_eq!(trial.answer(200, |_, _| short), Some(MIN_TRIES));
    assert_eq!(trial.answer(19_000, |_, _| short), Some(MIN_TRIES));
    assert_eq!(trial.answer(2_000, |_, _| short), None);
}

#[test]
fn it_grows_by_one_for_each_window_of_answers_and_lets_go_only_with_the_backlog() {
    let mut trial = Trial::congested();
    let before = trial.window.limit.unwrap();
    let after = trial.answer(10 * before as u32, |_, _| QUEUED).unwrap();
    assert!((9.0..10.5).contains(&(after - before)), "{before} to {after}");
    trial.backlog = None;
    assert_eq!(trial.answer(1, |_, _| QUEUED), None);
}

#[test]
fn only_what_was_lost_since_it_bound_shrinks_it() {
    let mut trial = Trial::congested();
    let before = trial.window.limit;
    assert!(trial.answer(10, |_, _| lost(Time(0), 45 * MS)) > before);
    assert!(trial.answer(1, |_, now| lost(now, 45 * MS)) < before);
}

#[test]
fn a_caller_whose_steps_have_waited_long_yields_less() {
    let [patient, pressed] = [Duration::ZERO, 1_500 * MS].map(|wait| {
        let mut trial = Trial { backlog: Some(wait), ..Trial::congested() };
        [trial.answer(20, |_, _| LATE), trial.answer(5, |_, now| lost(now, 45 * MS))].map(Option::unwrap)
    });
    assert!(patient[0] + 10.0 < pressed[0] && patient[0] - patient[1] > 4.0 * (pressed[0] - pressed[1]));
}

#[test]
fn a_peer_passes_it_after_three_quick_answers_or_a_long_run_that_shows_no_congestion_of_its_own() {
    let starved = Signal { is_starved: true, rtt: 2 * MS, ..GOOD };
    for (signal, count) in [(GOOD, 3), (starved, 3), (QUEUED, 2 * GAIN_PARTS)] {
        let mut trial = Trial::congested();
        trial.answer(count - 1, |_, _| signal);
        assert!(!trial.window.lets_pass(trial.probation));
        trial.answer(1, |_, _| signal);
        assert!(trial.window.lets_pass(trial.probation));
    }
}

#[test]
fn answers_from_peers_that_are_clear_do_not_hide_the_congestion() {
    assert_eq!(
        Trial::new().answer(3_000, |number, _| if number % 10 == 0 { LATE } else { GOOD }),
        Some(MIN_TRIES)
    );
}

#[test]
fn loss_that_would_not_make_it_bind_does_not_keep_it_shut() {
    let mut trial = Trial::congested();
    assert_eq!(trial.answer(200, |_, _| LATE), Some(MIN_TRIES));
    assert!(
        trial.answer(5_000, |number, now| if number % 2 == 0 { lost(now, US) } else { GOOD }).unwrap() > 50.0
    );
}
