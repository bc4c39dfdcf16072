//! Methods that are declared idempotent.

use std::net::{SocketAddr, UdpSocket};
use std::process::Command;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::SeqCst;
use std::sync::mpsc::{Receiver, channel};
use std::sync::{Arc, Weak};
use std::time::Duration;

use lanebreak::{Endpoint, Handler, Outcome, Service, ToPeer};
use lanebreak_test_support::{expect_failure, in_own_network};

use super::{builder, caller, key_of, server, who};

fn declaring() -> Endpoint {
    builder().idempotent(["who"]).bind("127.0.0.1:0").unwrap()
}

/// A server behind a relay that can be cut, so that it falls silent with no goodbye.
struct Mortal {
    address: SocketAddr,
    is_cut: Arc<AtomicBool>,
    _server: Endpoint,
}

impl Mortal {
    /// `caller` has a session with it.
    fn known_to(caller: &Endpoint) -> Self {
        let (relay, is_cut) = (UdpSocket::bind("127.0.0.1:0").unwrap(), Arc::<AtomicBool>::default());
        let (address, who_am_i) = (relay.local_addr().unwrap(), Handler::inline(|_| Ok("mortal".into())));
        let server = builder().alias(address).handle("who", who_am_i).bind("127.0.0.1:0").unwrap();
        let (to, switch) = (server.address(), Arc::downgrade(&is_cut));
        std::thread::spawn(move || forward(&relay, to, &switch));
        assert_eq!(who(caller, address).unwrap(), "mortal");
        Self { address, is_cut, _server: server }
    }

    fn die(&self) {
        self.is_cut.store(true, SeqCst);
    }
}

fn forward(relay: &UdpSocket, server: SocketAddr, is_cut: &Weak<AtomicBool>) {
    relay.set_read_timeout(Some(Duration::from_millis(100))).unwrap();
    let (mut packet, mut caller) = ([0; 2_000], server);
    while let Some(is_cut) = is_cut.upgrade() {
        if let (Ok((length, from)), false) = (relay.recv_from(&mut packet), is_cut.load(SeqCst)) {
            let to = if from == server { caller } else { server };
            caller = if from == server { caller } else { from };
            _ = relay.send_to(&packet[..length], to);
        }
    }
}

/// It never answers, and tells of each request.
fn stuck_server(address: &str) -> (Endpoint, Receiver<lanebreak::Responder>) {
    let (arrived, requests) = channel();
    let handler = Handler::deferred(move |_, responder| _ = arrived.send(responder));
    (builder().handle("who", handler).bind(address).unwrap(), requests)
}

#[test]
fn a_declared_call_has_a_backup_only_where_another_member_may_answer() {
    let ((stuck, _requests), other) = (stuck_server("127.0.0.1:0"), server("other"));
    let service = Service::new([stuck.address(), other.address()]).unwrap();
    let (owner, declaring) = (service.by_key(key_of(&service, stuck.address())), declaring());
    assert_eq!(who(&declaring, owner.clone().or_next()).unwrap(), "other");
    (0..8).for_each(|_| assert_eq!(who(&declaring, service.any()).unwrap(), "other"));

    let timeout = Duration::from_millis(500);
    assert!(who(&declaring.with_timeout(timeout), &owner).is_err());
    assert!(who(&caller().with_timeout(timeout), owner.or_next()).is_err());
}

#[test]
fn a_declared_call_leaves_a_dead_owner_for_the_member_that_replaces_it() {
    let (caller, heir) = (declaring(), server("heir"));
    let mortal = Mortal::known_to(&caller);
    let service = Service::new([mortal.address]).unwrap();
    mortal.die();
    let call = caller.call(service.by_key("key"), "who", "");
    service.set_members([heir.address()]).unwrap();
    assert_eq!(call.wait().unwrap(), "heir");
}

#[test]
fn a_declared_call_that_may_have_run_never_ends_not_executed() {
    let (caller, stranger) = (declaring(), builder().bind("127.0.0.1:0").unwrap());
    let mortal = Mortal::known_to(&caller);
    let services = [(); 2].map(|()| Service::new([mortal.address]).unwrap());
    mortal.die();
    let calls = caller.step(services.iter().map(|service| (service.by_key("key"), "who", "")));
    // One call waits for its member in vain. The other moves to one that lacks the method.
    services[1].set_members([stranger.address()]).unwrap();
    for result in calls.wait() {
        assert_eq!(result.unwrap_err().outcome(), Outcome::Unknown);
    }
}

#[test]
fn a_servers_other_address_saves_a_declared_call() {
    let (server, requests) = stuck_server("0.0.0.0:0");
    let [first, second] = [1, 2].map(|host| SocketAddr::from(([127, 0, 0, host], server.address().port())));
    let caller = declaring();
    let call = caller.call(first.or(second), "who", "");
    let [_stuck, copy] = [(); 2].map(|()| requests.recv_timeout(Duration::from_secs(10)).unwrap());
    copy.respond(Ok(lanebreak::Bytes::from("copy")));
    assert_eq!(call.wait().unwrap(), "copy");
}

#[test]
fn a_one_way_message_of_a_declared_method_still_needs_a_handshake() {
    let caller = declaring();
    let mortal = Mortal::known_to(&caller);
    mortal.die();
    std::thread::sleep(Duration::from_secs(1));
    let (message, call) = (caller.send(mortal.address, "who", ""), caller.call(mortal.address, "who", ""));
    assert_eq!(message.wait().unwrap_err().outcome(), Outcome::NotExecuted);
    assert_eq!(call.wait().unwrap_err().outcome(), Outcome::Unknown);
}

/// The first run answers once its call has moved on, and no other run ever does. A call with no buffer would take that answer.
#[test]
fn a_call_into_a_buffer_takes_the_answer_of_a_member_that_was_briefly_silent() {
    in_own_network(|| {
        let (starts, started) = channel();
        let members = ["127.0.0.2", "127.0.0.3"].map(|host| {
            let starts = starts.clone();
            let work = Handler::deferred(move |_, responder| _ = starts.send((host, responder)));
            builder().handle("who", work).bind((host, 7400)).unwrap()
        });
        let service = Service::new(members.each_ref().map(Endpoint::address)).unwrap();
        let nft = |rules: &str| assert!(Command::new("nft").arg(rules).status().unwrap().success());
        let (caller, longer_than_a_call) = (declaring(), Duration::from_secs(3));
        let call = caller.call_into(service.any(), "who", "", [0; 8]);
        let mut _second_run = None;
        if let Ok((host, first_run)) = started.recv_timeout(longer_than_a_call) {
            // By then it has said that it is working on the call.
            std::thread::sleep(Duration::from_millis(200));
            nft(&format!(
                "table ip t {{ chain c {{ type filter hook input priority 0; ip daddr {host} drop; }}; }}"
            ));
            _second_run = started.recv_timeout(longer_than_a_call).ok();
            nft("flush ruleset");
            first_run.respond(Ok("done".into()));
        }
        expect_failure("bug-a-short-pause-costs-a-slow-call-into-a-buffer", "thrown away", || {
            assert!(call.wait().is_ok(), "the first run's answer was thrown away");
        });
    });
}
