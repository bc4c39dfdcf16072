//! Calls by name while the resolver hangs, a thread cannot be started, or one of a name's addresses is dead.
//!
//! This program has a `getaddrinfo`, a `gai_strerror` and a `pthread_create` of its own, in front of the C library's:
//!
//! | Name | |
//! |---|---|
//! | `hang-*.test` | fails after 10 s, as with a name server that is down |
//! | `stuck-*.test` | never ends |
//! | `two.test` | 127.0.0.2 and 127.0.0.1 |
//! | `twice.test` | 127.0.0.2, the same again, and 127.0.0.1 |
//! | `once-hangs*.test`, `once-fails*.test`, `once-denied*.test` | 127.0.0.1 the first time. Then it hangs, fails at once, or has no such name |
//! | any other `*.test` | 127.0.0.1 |

#![allow(unsafe_code, reason = "it stands in for three functions of the C library")]

use std::cell::Cell;
use std::ffi::{CStr, c_char, c_int, c_void};
use std::sync::Mutex;
use std::sync::atomic::Ordering::SeqCst;
use std::sync::atomic::{AtomicBool, AtomicUsize};
use std::thread;
use std::time::{Duration, Instant};

use lanebreak::{Builder, Bytes, Endpoint, Handler, Key, Outcome};
use lanebreak_test_support::{Stopwatch, expect_failure, in_own_process};
use libc::{addrinfo, pthread_attr_t, pthread_t};

/// While this is set, the threads that [`IS_LIMITED`] marks can start no other, as at a container's `pids.max`.
static NO_THREADS_LEFT: AtomicBool = AtomicBool::new(false);
/// How many starts of a thread have been refused, and how many lookups have begun to hang.
static REFUSED: AtomicUsize = AtomicUsize::new(0);
static HANGING: AtomicUsize = AtomicUsize::new(0);
thread_local!(static IS_LIMITED: Cell<bool> = const { Cell::new(false) });

type Start = extern "C" fn(*mut c_void) -> *mut c_void;
type Create = unsafe extern "C" fn(*mut pthread_t, *const pthread_attr_t, Start, *mut c_void) -> c_int;
type LookUp =
    unsafe extern "C" fn(*const c_char, *const c_char, *const addrinfo, *mut *mut addrinfo) -> c_int;

#[unsafe(no_mangle)]
unsafe extern "C" fn pthread_create(
    thread: *mut pthread_t,
    attributes: *const pthread_attr_t,
    start: Start,
    argument: *mut c_void,
) -> c_int {
    if NO_THREADS_LEFT.load(SeqCst) && IS_LIMITED.get() {
        REFUSED.fetch_add(1, SeqCst);
        return libc::EAGAIN;
    }
    // SAFETY: that is the function's type, and the arguments are our caller's.
    unsafe {
        let real: Create = std::mem::transmute(libc::dlsym(libc::RTLD_NEXT, c"pthread_create".as_ptr()));
        real(thread, attributes, start, argument)
    }
}

#[unsafe(no_mangle)]
unsafe extern "C" fn getaddrinfo(
    node: *const c_char,
    service: *const c_char,
    hints: *const addrinfo,
    found: *mut *mut addrinfo,
) -> c_int {
    static ASKED: Mutex<Vec<String>> = Mutex::new(Vec::new());
    // SAFETY: that is the function's type, and the arguments are our caller's. Each entry of a list is freed by itself.
    unsafe {
        let real: LookUp = std::mem::transmute(libc::dlsym(libc::RTLD_NEXT, c"getaddrinfo".as_ptr()));
        let name = CStr::from_ptr(node).to_string_lossy();
        let is_again = |prefix| {
            let mut asked = ASKED.lock().unwrap();
            name.starts_with(prefix) && (asked.contains(&name.to_string()), asked.push(name.to_string())).0
        };
        if name.starts_with("stuck-") {
            HANGING.fetch_add(1, SeqCst);
            loop {
                thread::park();
            }
        } else if name.starts_with("hang-") || is_again("once-hangs") {
            HANGING.fetch_add(1, SeqCst);
            thread::sleep(Duration::from_secs(10));
            libc::EAI_AGAIN
        } else if is_again("once-fails") {
            libc::EAI_AGAIN
        } else if is_again("once-denied") {
            libc::EAI_NONAME
        } else if name == "twice.test" {
            real(c"127.0.0.2".as_ptr(), service, hints, found);
            real(c"127.0.0.2".as_ptr(), service, hints, &raw mut (**found).ai_next);
            real(c"127.0.0.1".as_ptr(), service, hints, &raw mut (*(**found).ai_next).ai_next)
        } else if name == "two.test" {
            real(c"127.0.0.2".as_ptr(), service, hints, found);
            real(c"127.0.0.1".as_ptr(), service, hints, &raw mut (**found).ai_next)
        } else {
            real(if name.ends_with(".test") { c"127.0.0.1".as_ptr() } else { node }, service, hints, found)
        }
    }
}

/// The C library words its errors in the language of the program's locale.
#[unsafe(no_mangle)]
extern "C" fn gai_strerror(error: c_int) -> *const c_char {
    match error {
        libc::EAI_NONAME => c"Der Name oder der Dienst ist nicht bekannt".as_ptr(),
        libc::EAI_NODATA => c"Zu diesem Hostnamen gibt es keine Adresse".as_ptr(),
        _ => c"Fehler bei der Namenssuche".as_ptr(),
    }
}

fn ms(millis: u64) -> Duration {
    Duration::from_millis(millis)
}

fn builder() -> Builder {
    Endpoint::builder().keys(Key::from([7; 32]))
}

fn bind(builder: Builder) -> Endpoint {
    builder.bind("127.0.0.1:0").unwrap()
}

fn name(host: &str, server: &Endpoint) -> String {
    format!("{host}:{}", server.address().port())
}

fn eventually(what: &str, happened: impl Fn() -> bool) {
    let began = Instant::now();
    while !happened() {
        assert!(began.elapsed() < Duration::from_secs(8), "never happened: {what}");
        thread::sleep(ms(1));
    }
}

#[test]
fn names_are_looked_up_again_once_threads_can_be_started_again() {
    in_own_process(|| {
        let server = bind(builder());
        // First the endpoint's threads can start no other, and then the caller's cannot either.
        for caller_is_limited in [false, true] {
            let client = bind(builder().on_thread_start(|_| IS_LIMITED.set(true)));
            let before = REFUSED.load(SeqCst);
            IS_LIMITED.set(caller_is_limited);
            NO_THREADS_LEFT.store(true, SeqCst);
            let first = client.ping(name("first.test", &server), "");
            eventually("a thread is refused", || REFUSED.load(SeqCst) > before);
            thread::sleep(ms(50));
            NO_THREADS_LEFT.store(false, SeqCst);
            assert_eq!(first.wait().is_ok(), !caller_is_limited);
            for host in ["second.test", "first.test"] {
                client.ping(name(host, &server), "").wait().unwrap();
            }
        }
    });
}

#[test]
fn a_good_name_does_not_wait_behind_lookups_that_hang() {
    in_own_process(|| {
        let (server, client) = (bind(builder()), bind(builder()));
        let hanging = client.step((0..600).map(|nth| (format!("hang-{nth}.test:7400"), "vote", "")));
        eventually("hundreds hang", || HANGING.load(SeqCst) >= 500);
        client.ping(name("good.test", &server), "").wait().expect("while their calls wait");
        drop(hanging);
        client.resolve(&name("better.test", &server)).expect("after their calls have ended");
    });
}

#[test]
fn a_call_by_name_keeps_its_timeout_behind_resolves_that_hang() {
    in_own_process(|| {
        let client = bind(builder());
        for (nth, client) in std::iter::repeat_n(client.clone(), 600).enumerate() {
            thread::spawn(move || client.resolve(&format!("hang-{nth}.test:7400")));
        }
        eventually("hundreds hang", || HANGING.load(SeqCst) >= 512);
        let began = Instant::now();
        let error = client.with_timeout(ms(300)).ping("hang-last.test:7400", "").wait().unwrap_err();
        let took = began.elapsed();
        assert!(took < ms(1_200) && error.outcome() == Outcome::NotExecuted, "after {took:.3?}: {error}");
    });
}

#[test]
fn all_who_wait_for_one_name_share_one_lookup() {
    in_own_process(|| {
        let client = bind(builder());
        for client in std::iter::repeat_n(client.clone(), 20) {
            thread::spawn(move || client.resolve("hang-shared.test:7400"));
        }
        eventually("it hangs", || HANGING.load(SeqCst) > 0);
        client.with_timeout(ms(100)).ping("hang-shared.test:7400", "").wait().unwrap_err();
        assert_eq!(HANGING.load(SeqCst), 1);
    });
}

/// A client that has called its server by `host`, and has then had one such call run out of time.
fn after_a_slow_call(host: &str) -> (Endpoint, Endpoint) {
    let held = Mutex::new(Vec::new());
    let hold = Handler::deferred(move |_, responder| held.lock().unwrap().push(responder));
    let (server, client) = (bind(builder().handle("hold", hold)), bind(builder()));
    client.ping(name(host, &server), "").wait().unwrap();
    client.with_timeout(ms(100)).call(name(host, &server), "hold", "").wait().unwrap_err();
    (client, server)
}

#[test]
fn one_slow_call_does_not_lose_a_live_peer_while_the_resolver_is_down() {
    for host in ["once-hangs.test", "once-fails.test"] {
        let (client, server) = after_a_slow_call(host);
        (0..3).for_each(|_| _ = client.ping(name(host, &server), "").wait().expect(host));
    }
}

#[test]
fn an_address_that_has_failed_is_not_used_again_once_its_name_is_gone() {
    let (client, server) = after_a_slow_call("once-denied.test");
    let error = client.ping(name("once-denied.test", &server), "").wait().unwrap_err();
    assert_eq!(error.outcome(), Outcome::NotExecuted);
}

#[test]
fn messages_and_calls_that_nobody_waits_for_move_on_from_a_dead_address() {
    static ARRIVED: AtomicUsize = AtomicUsize::new(0);
    let count = Handler::inline(|_| (ARRIVED.fetch_add(1, SeqCst), Ok(Bytes::new())).1);
    let server = bind(builder().handle("note", count));
    for is_one_way in [true, false] {
        let (client, before) = (bind(builder()).with_timeout(ms(200)), ARRIVED.load(SeqCst));
        eventually("one arrives", || {
            match is_one_way {
                true => drop(client.send(name("two.test", &server), "note", "")),
                false => drop(client.call(name("two.test", &server), "note", "").detached()),
            }
            thread::sleep(ms(20));
            ARRIVED.load(SeqCst) > before
        });
    }
}

#[test]
fn a_name_gets_past_a_dead_address_that_is_listed_twice() {
    let (server, client) = (bind(builder()), bind(builder()).with_timeout(ms(200)));
    eventually("a call arrives", || client.ping(name("twice.test", &server), "").wait().is_ok());
}

#[test]
fn a_name_that_is_longer_than_any_can_be_is_refused_and_not_repeated() {
    let (server, client) = (bind(builder()), bind(builder()));
    let long = name(&format!("{}.test", "x".repeat(1_000_000)), &server);
    let in_a_step = client.step([(&long, "echo", "")]).wait().remove(0);
    for error in [client.ping(&long, "").wait().err(), client.resolve(&long).err(), in_a_step.err()] {
        let error = error.expect("it was looked up");
        assert!(error.outcome() == Outcome::NotExecuted && error.to_string().len() < 500);
    }
}

#[test]
fn calls_that_a_quorum_cancels_move_on_from_a_dead_address() {
    let (quick, replica, client) = (bind(builder()), bind(builder()), bind(builder()));
    let peers = [name("quick.test", &quick), name("two.test", &replica)];
    eventually("the replica hears of its caller", || {
        lanebreak::Step::from_iter(peers.iter().map(|peer| client.ping(peer, ""))).quorum(1).wait().unwrap();
        thread::sleep(ms(20));
        replica.stats().sessions > 0
    });
}

#[test]
fn a_good_name_does_not_wait_while_every_lookup_hangs() {
    const MAX_LOOKUPS: usize = 4_096;
    lanebreak_test_support::in_own_process(|| {
        let (server, client) = (bind(builder()), bind(builder()).with_timeout(ms(500)));
        let hang = |nth| client.with_timeout(ms(1_900)).send(format!("stuck-{nth}.test:7400"), "note", "");
        (0..MAX_LOOKUPS).for_each(|nth| drop(hang(nth)));
        // A busy machine takes many seconds to start so many threads.
        (1..=MAX_LOOKUPS).for_each(|count| eventually("one more hangs", || HANGING.load(SeqCst) >= count));
        let watch = Stopwatch::start();
        let result = client.ping(name("good.test", &server), "").wait();
        expect_failure("bug-a-new-name-waits-while-4096-lookups-hang", "not executed", || {
            result.as_ref().unwrap();
        });
        // After a stall the watchdog may end the call first, and does not know that it waited for a lookup.
        let error = result.unwrap_err().to_string();
        watch.unless_stalled(ms(10), || assert!(error.contains("took too long"), "{error}"));
    });
}

#[test]
fn a_call_that_meets_another_names_certificate_goes_where_its_name_leads_next() {
    let ca = lanebreak_test_support::certificates::Authority::new("root");
    let [right, wrong] = ["two.test", "other.test"].map(|name| ca.folder_for(name));
    let certified = |files: &lanebreak_test_support::certificates::Folder, answer: &'static str| {
        let builder =
            Endpoint::builder().certificate(files.path("tls.crt")).private_key(files.path("tls.key"));
        builder.ca(files.path("ca.crt")).handle("who", Handler::inline(move |_| Ok(answer.into())))
    };
    let server = certified(&right, "right").bind("127.0.0.1:0").unwrap();
    let _squatter = certified(&wrong, "wrong").bind(("127.0.0.2", server.address().port())).unwrap();
    let (peer, client) = (name("two.test", &server), || certified(&wrong, "").bind("127.0.0.1:0").unwrap());
    assert_eq!(client().call(&peer, "who", "").wait().unwrap(), "right");
    assert_eq!(client().call_into(&peer, "who", "", [0; 5]).wait().unwrap(), (*b"right", 5));
    let hedged = lanebreak::ToPeer::or(&peer, name("wrong-too.test", &server));
    assert_eq!(client().call(hedged, "who", "").wait().unwrap(), "right");
    client().connect(&peer).wait().unwrap();
    let stepping = client();
    stepping.resolve(&peer).unwrap();
    assert_eq!(stepping.step([(&peer, "who", ""); 2]).wait(), [Ok("right".into()), Ok("right".into())]);
}
