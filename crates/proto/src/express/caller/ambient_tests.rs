use super::*;

const MS: Duration = Duration::from_millis(1);
const BOUND: Standing = Standing {
    limit: Some(10.0),
    wait: MS,
    is_shallow: false,
    target: Duration::from_millis(50),
    path: Duration::ZERO,
};

struct Rounds {
    ambient: Ambient,
    now: Time,
    window: Standing,
}

impl Rounds {
    /// A window that has begun to bind with 120 tries out, behind a delay of 100 ms.
    fn new(window: Standing) -> Self {
        let mut rounds = Self { ambient: Ambient::default(), now: Time(1 << 32), window };
        assert_eq!(rounds.play(2, 120, 100), None);
        rounds
    }

    /// Plays so many rounds, and returns the first finding.
    fn play(&mut self, rounds: u32, answers: u32, rtt_ms: u32) -> Option<f32> {
        let mut finding = None;
        for _ in 0..rounds {
            self.now = self.now + MS * rtt_ms;
            for _ in 0..answers {
                finding = finding.or(self.ambient.on_answer(self.now, MS * rtt_ms, false, self.window));
            }
        }
        finding
    }
}

#[test]
fn a_cut_that_lowers_no_delay_is_undone_and_the_delay_is_forgotten_once_it_has_gone() {
    let mut rounds = Rounds::new(BOUND);
    assert_eq!((rounds.play(2, 10, 100), rounds.ambient.floor()), (None, 10.0));
    assert_eq!((rounds.play(1, 10, 100), rounds.ambient.delay()), (Some(120.0), 100 * MS));
    rounds.play(1_100, 1, 1);
    assert_eq!(rounds.ambient.delay(), Duration::ZERO);
}

#[test]
fn few_answers_show_nothing_while_no_call_waits() {
    assert_eq!(Rounds::new(Standing { wait: Duration::ZERO, ..BOUND }).play(20, 10, 100), None);
}

#[test]
fn a_delay_that_has_once_halved_is_a_queue_whoever_fills_it_again() {
    let mut rounds = Rounds::new(BOUND);
    assert_eq!(rounds.play(4, 10, 30).or(rounds.play(20, 10, 100)), None);
    assert_eq!(rounds.ambient.floor(), 0.0);
}

#[test]
fn a_window_that_stays_shut_is_tried_again() {
    let mut rounds = Rounds::new(BOUND);
    rounds.play(4, 10, 30);
    rounds.window.limit = Some(1.0);
    assert_eq!((rounds.play(10, 1, 100), rounds.play(10, 1, 100)), (None, Some(120.0)));
}

#[test]
fn a_finding_that_makes_the_delay_rise_is_taken_back_and_not_repeated() {
    let mut rounds = Rounds::new(BOUND);
    assert!(rounds.play(3, 10, 100).is_some());
    rounds.window.limit = Some(1.0);
    assert_eq!(rounds.play(2, 120, 200).or(rounds.play(15, 10, 200)), None);
    assert_eq!(rounds.ambient.delay(), Duration::ZERO);
}

#[test]
fn a_smooth_delay_that_has_once_gone_is_a_queue() {
    let mut rounds = Rounds::new(BOUND);
    rounds.play(2, 120, 100);
    rounds.ambient.on_peer_clear();
    assert_eq!(rounds.play(20, 10, 100), None);
}

#[test]
fn congestion_leaves_a_finding_under_which_the_whole_load_was_carried() {
    let [doubted, proven] = [2, 8].map(|calm_rounds| {
        let mut rounds = Rounds::new(BOUND);
        assert!(rounds.play(3, 10, 100).is_some());
        rounds.window = Standing { limit: None, wait: Duration::ZERO, ..BOUND };
        rounds.play(calm_rounds, 120, 100);
        rounds.ambient.forget();
        rounds.ambient.delay()
    });
    assert_eq!((doubted, proven), (Duration::ZERO, 100 * MS));
}

#[test]
fn a_cut_has_worked_if_it_leaves_only_the_distance() {
    let mut rounds = Rounds::new(Standing { path: 80 * MS, ..BOUND });
    assert_eq!(rounds.play(20, 10, 80), None);
}

#[test]
fn a_delay_that_wavers_needs_no_cut_unless_some_of_it_is_in_a_socket() {
    let findings = [false, true].map(|is_in_socket| {
        let mut rounds = Rounds::new(Standing { wait: 500 * MS, ..BOUND });
        if is_in_socket {
            rounds.ambient.on_socket_queue();
        }
        (0..600).any(|answer| {
            rounds.now = rounds.now + MS;
            let rtt = MS * [80, 120][answer % 2];
            rounds.ambient.on_answer(rounds.now, rtt, false, rounds.window).is_some()
        })
    });
    assert_eq!(findings, [true, false]);
}
