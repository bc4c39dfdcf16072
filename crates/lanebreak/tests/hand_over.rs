//! A model check of the hand-over between threads: every interleaving, under the C++ memory model.
#![allow(dead_code, reason = "the library's files are included whole")]

#[path = "../src/express/presence.rs"]
mod presence;
#[path = "../src/express/turn_lock.rs"]
mod turn_lock;

mod sync {
    pub use loom::sync::atomic::AtomicU8;
    pub use loom::sync::{Mutex, MutexGuard};
}

use std::sync::atomic::Ordering::Relaxed;

use loom::sync::Arc;
use loom::sync::atomic::{AtomicBool, AtomicUsize};
use loom::thread;

use self::presence::{Presence, VISITED, WANTED};
use self::turn_lock::TurnLock;

/// The lock guards a count of the mail that has been taken. The mail itself is as weakly ordered as can be.
struct Partition {
    taken: TurnLock<usize>,
    mail: AtomicUsize,
}

impl Partition {
    fn post(&self, heeds_requests: bool) {
        self.mail.fetch_add(1, Relaxed);
        while let Some(mut held) = self.taken.take_or_ask() {
            *held = self.mail.load(Relaxed);
            if !(held.release() && heeds_requests) {
                return;
            }
        }
    }
}

fn three_threads_post(heeds_requests: bool) {
    let mut model = loom::model::Builder::new();
    model.preemption_bound = Some(3);
    model.check(move || {
        let partition = Arc::new(Partition { taken: TurnLock::new(0), mail: AtomicUsize::new(0) });
        let others =
            [(); 2].map(|()| partition.clone()).map(|it| thread::spawn(move || it.post(heeds_requests)));
        partition.post(heeds_requests);
        others.into_iter().for_each(|other| other.join().unwrap());
        assert_eq!(*partition.taken.try_take().unwrap(), 3, "mail was left behind");
    });
}

#[test]
fn no_mail_is_left_behind_whoever_holds_the_lock() {
    three_threads_post(true);
}

#[test]
#[should_panic(expected = "mail was left behind")]
fn the_check_catches_a_holder_that_ignores_a_request() {
    three_threads_post(false);
}

#[test]
fn the_endpoints_thread_never_dozes_on_a_sign_without_being_rung() {
    for signs in [[VISITED, VISITED], [VISITED, WANTED], [WANTED, WANTED]] {
        loom::model(move || {
            let shared = Arc::new((Presence::default(), AtomicBool::new(false)));
            let visitors = signs.map(|sign| {
                let shared = shared.clone();
                thread::spawn(move || shared.0.leave(sign).then(|| shared.1.store(true, Relaxed)))
            });
            let (presence, rung) = &*shared;
            let seen = presence.collect();
            let dozes = presence.may_doze();
            visitors.into_iter().for_each(|visitor| _ = visitor.join().unwrap());
            let unseen = presence.collect();
            assert_eq!(seen | unseen, signs[0] | signs[1]);
            assert!(rung.load(Relaxed) || unseen & WANTED == 0 && !(dozes && unseen != 0));
        });
    }
}
