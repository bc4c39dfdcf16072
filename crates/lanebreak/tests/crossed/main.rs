//! Crosses the features of a call with each moment of each fault, between real endpoints. Every run of the handler answers with other
//! bytes, so a response that mixes two tries is seen. `crates/proto/src/tests/crossed.rs` does the same for the protocol alone.

mod buffers;
mod case;
mod relay;
mod scene;

use std::panic::catch_unwind;
use std::sync::Mutex;
use std::thread;
use std::time::{Duration, Instant};

use self::case::{BUFFERS, Buffer, Carrier, Case, Fault, MOMENTS, Moment, SIZES, Size, Target};
use self::scene::{Played, play};

/// Cases mostly wait for timers.
const AT_ONCE: usize = 4;

/// A declared call through a service, whose member restarts in the midst of its response.
const SENT_AGAIN: Case = Case {
    seed: 0,
    target: Target::Owner,
    is_declared: true,
    buffer: Buffer::Whole,
    request: Size::Short,
    first_response: Size::Page,
    later_responses: Size::Page,
    is_familiar: false,
    carrier: Carrier::Udp,
    fault: Fault::Restart,
    moment: Moment::InResponse,
};

/// Plays all `cases`, and then fails if any did.
fn play_all(cases: impl Iterator<Item = Case> + Send) -> Vec<Played> {
    let (cases, played, failed) = (Mutex::new(cases), Mutex::new(Vec::new()), Mutex::new(Vec::new()));
    let next = || cases.lock().unwrap().next();
    let work = || {
        while let Some(case) = next() {
            match catch_unwind(|| play(case)) {
                Ok(one) => played.lock().unwrap().push(one),
                Err(_) => failed.lock().unwrap().push(case.seed),
            }
        }
    };
    // A thread that reports a skip needs the test's name.
    let worker = || thread::Builder::new().name(thread::current().name().unwrap().into());
    thread::scope(|scope| (0..AT_ONCE).for_each(|_| _ = worker().spawn_scoped(scope, work).unwrap()));
    let (played, failed) = (played.into_inner().unwrap(), failed.into_inner().unwrap());
    let count = |counts: fn(&Played) -> bool| played.iter().filter(|one| counts(one)).count();
    println!(
        "{} cases failed and {} held. Of those, {} met their fault, {} succeeded, {} did so after several runs, and {} had pages",
        failed.len(),
        played.len(),
        count(|one| one.has_struck),
        count(|one| one.has_succeeded),
        count(|one| one.has_succeeded && one.runs > 1),
        count(|one| one.page_bytes > 0),
    );
    assert!(failed.is_empty(), "the cases with these seeds failed: {failed:?}");
    played
}

fn numbered(cases: impl Iterator<Item = Case>) -> impl Iterator<Item = Case> {
    cases.zip(0..).map(|(case, seed)| Case { seed, ..case })
}

#[test]
fn a_second_try_has_no_byte_of_the_first_in_any_kind_of_buffer() {
    let cases = BUFFERS.into_iter().flat_map(|buffer| {
        let sized = SIZES.map(|later_responses| Case { buffer, later_responses, ..SENT_AGAIN });
        sized.into_iter().flat_map(|case| [false, true].map(|is_familiar| Case { is_familiar, ..case }))
    });
    assert!(play_all(numbered(cases)).iter().any(|one| one.has_succeeded && one.runs > 1));
}

#[test]
fn a_call_into_its_own_request_is_sent_again_as_it_was() {
    let own = Case { buffer: Buffer::OwnRequest, request: Size::Page, ..SENT_AGAIN };
    let cases = MOMENTS
        .into_iter()
        .flat_map(|moment| [false, true].map(|is_familiar| Case { moment, is_familiar, ..own }));
    assert!(play_all(numbered(cases)).iter().any(|one| one.has_succeeded && one.runs > 1));
}

/// P163.
#[test]
fn a_declared_call_into_a_buffer_leaves_a_member_that_dies_at_any_moment() {
    let death = Case { target: Target::OwnerOrNext, fault: Fault::Death, ..SENT_AGAIN };
    let cases = MOMENTS
        .into_iter()
        .flat_map(|moment| [false, true].map(|is_familiar| Case { moment, is_familiar, ..death }));
    assert!(play_all(numbered(cases)).iter().any(|one| one.has_succeeded && one.runs > 1));
}

#[test]
fn the_first_seeds_hold() {
    assert!(play_all((0..35).map(Case::of)).iter().any(|one| one.has_struck));
}

/// `FIRST_SEED` and `RUN_SECONDS` say where to begin and for how long to go on. With no seconds it plays only that seed.
#[test]
#[ignore = "it takes as long as it is given"]
fn further_seeds_hold() {
    let number = |name| std::env::var(name).map_or(0, |text| text.parse().expect("it is a number"));
    let (first, end) = (number("FIRST_SEED"), Instant::now() + Duration::from_secs(number("RUN_SECONDS")));
    play_all((first..).take_while(|&seed| seed == first || Instant::now() < end).map(Case::of));
}
