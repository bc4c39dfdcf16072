//! An address passes from one server to another, and no call follows it there (rule S10).

use std::process::Command;

use hickory_resolver::proto::op::ResponseCode;
use lanebreak::{Bytes, Endpoint, Failure, Outcome, Refusal, Service, Target, ToPeer};
use lanebreak_test_support::{expect_failure, in_own_network};

use crate::name_server::{NameServer, Reply, SystemFile};
use crate::{caller, eventually, key_of, old_server_at, server_at, silent_peer, who};

const NAMES: [&str; 2] = ["kv-0:7400", "kv-1:7400"];

/// The two members, which draw their addresses from a pool of two.
struct Pair {
    hosts: SystemFile,
    ips: [&'static str; 2],
    servers: Vec<Endpoint>,
    caller: Endpoint,
}

impl Pair {
    fn start() -> Self {
        let mut pair = Self {
            hosts: SystemFile::hosts(""),
            ips: ["127.0.0.3", "127.0.0.2"],
            servers: vec![],
            caller: caller(),
        };
        pair.swap();
        pair
    }

    fn stop(&mut self) {
        self.servers.drain(..).for_each(|server| close(&server, &self.caller));
    }

    fn swap(&mut self) {
        self.stop();
        self.ips.reverse();
        self.publish();
        self.serve();
    }

    fn publish(&self) {
        self.hosts.write(&format!("{} kv-0\n{} kv-1", self.ips[0], self.ips[1]));
    }

    fn serve(&mut self) {
        self.servers.extend([0, 1].map(|nth| server_at((self.ips[nth], 7400), NAMES[nth])));
    }
}

/// Returns once `caller` has read the goodbye, which a call would otherwise cross.
fn close(server: &Endpoint, caller: &Endpoint) {
    caller.ping(server.address(), "").wait().unwrap();
    server.close();
    caller.ping(caller.address(), "").wait().unwrap();
}

pub fn assert_unresolved(caller: &Endpoint, peer: impl Target) {
    let error = who(&caller.fail_fast(), peer).unwrap_err();
    assert!(matches!(error.failure, Failure::NotExecuted(Refusal::Unresolved(_))), "{error}");
}

#[test]
fn every_kind_of_call_follows_its_name_when_two_servers_swap_addresses() {
    in_own_network(|| {
        let mut pair = Pair::start();
        let caller = pair.caller.clone();
        let (service, name) = (Service::new(NAMES).unwrap(), NAMES[0]);
        let owner = service.by_key(key_of(&service, name));
        let ways: [(&str, &dyn Fn() -> Bytes); 6] = [
            ("by key", &|| caller.call(&owner, "who", "").wait().unwrap()),
            ("by member", &|| caller.call(service.member(name), "who", vec![0; 100_000]).wait().unwrap()),
            ("by name", &|| caller.call(name, "who", vec![0; 100_000]).wait().unwrap()),
            ("into", &|| caller.call_into(name, "who", "", vec![0; name.len()]).wait().unwrap().0.into()),
            ("a step by name", &|| caller.step([(name, "who", ""); 50]).wait().remove(49).unwrap()),
            ("a step by key", &|| caller.step([(&owner, "who", ""); 50]).wait().remove(49).unwrap()),
        ];
        for (way, call) in ways {
            assert_eq!(call(), name, "{way}, before");
            pair.swap();
            assert_eq!(call(), name, "{way}");
        }
    });
}

#[test]
fn a_swap_is_noticed_by_a_caller_that_had_no_session_or_has_opened_the_new_one_by_address() {
    in_own_network(|| {
        let (mut pair, service) = (Pair::start(), Service::new(NAMES).unwrap());
        for calls_by_address in [false, true] {
            pair.swap();
            let caller = caller();
            if calls_by_address {
                pair.servers.iter().for_each(|server| _ = who(&caller, server.address()).unwrap());
            }
            let connect = std::sync::Mutex::new(caller.connect(service.member(NAMES[0])));
            eventually("it ends", || connect.lock().unwrap().try_result().map(Result::unwrap).is_some());
            assert_eq!(connect.lock().unwrap().peer(), Some(pair.servers[0].address()));
        }
    });
}

#[test]
fn a_call_that_waits_through_the_swap_follows_its_name() {
    in_own_network(|| {
        let mut pair = Pair::start();
        let (service, caller) = (Service::new(NAMES).unwrap(), pair.caller.clone());
        pair.stop();
        let hellos = caller.stats().counters.hellos_sent;
        let calls = [caller.call(NAMES[0], "who", ""), caller.call(service.member(NAMES[1]), "who", "")];
        eventually("both have tried", || {
            calls.iter().all(|call| call.peer().is_some()) && caller.stats().counters.hellos_sent > hellos + 5
        });
        pair.swap();
        assert_eq!(calls.map(|call| call.wait().unwrap()), NAMES);
    });
}

#[test]
fn a_backup_follows_its_name() {
    in_own_network(|| {
        let mut pair = Pair::start();
        let (caller, (_socket, dead)) = (pair.caller.clone(), silent_peer());
        let service = Service::new([NAMES[0], &dead.to_string()]).unwrap();
        assert_eq!(who(&caller, NAMES[0]).unwrap(), NAMES[0]);
        pair.swap();
        assert_eq!(who(&caller, service.by_key(key_of(&service, dead)).with_backup()).unwrap(), NAMES[0]);
        assert_eq!(who(&caller, dead.or(NAMES[0])).unwrap(), NAMES[0]);
        pair.swap();
        assert_eq!(who(&caller, dead.or(service.member(NAMES[0]))).unwrap(), NAMES[0]);
    });
}

#[test]
fn names_that_change_only_after_the_swap_are_soon_looked_up_again() {
    in_own_network(|| {
        let mut pair = Pair::start();
        let (service, caller) = (Service::new(NAMES).unwrap(), pair.caller.clone());
        let answers = || [who(&caller, NAMES[0]).unwrap(), who(&caller, service.member(NAMES[0])).unwrap()];
        answers();
        pair.stop();
        pair.ips.reverse();
        pair.serve();
        answers();
        pair.publish();
        eventually("both follow", || answers() == [NAMES[0]; 2]);
    });
}

#[test]
fn a_deleted_names_calls_do_not_go_to_the_server_that_gets_its_address() {
    in_own_network(|| {
        let mut pair = Pair::start();
        let (service, caller) = (Service::new(NAMES).unwrap(), pair.caller.clone());
        let member = service.member(NAMES[0]);
        assert_eq!([who(&caller, NAMES[0]).unwrap(), who(&caller, &member).unwrap()], [NAMES[0]; 2]);
        pair.hosts.write("");
        assert_eq!(who(&crate::caller(), &member).unwrap(), NAMES[0], "the same process outlasts a denial");
        pair.stop();
        let stranger = server_at((pair.ips[0], 7400), "a stranger");
        for _ in 0..2 {
            assert_unresolved(&caller, NAMES[0]);
            assert_unresolved(&caller, &member);
        }
        close(&stranger, &caller);
        pair.swap();
        assert_eq!([who(&caller, NAMES[0]).unwrap(), who(&caller, &member).unwrap()], [NAMES[0]; 2]);
    });
}

#[test]
fn a_stranger_at_an_address_that_dns_no_longer_lists_is_not_called_whatever_the_ttl() {
    in_own_network(|| {
        let names = NameServer::start(300);
        for is_listed_at_once in [true, false] {
            let caller = caller();
            let (old, _new) = (server_at("127.0.0.2:7400", "old"), server_at("127.0.0.3:7400", "new"));
            names.list([2]);
            let service = Service::dns("kv.example:7400").unwrap();
            assert_eq!(who(&caller, service.any()).unwrap(), "old");
            close(&old, &caller);
            let _stranger = server_at("127.0.0.2:7400", "a stranger");
            if !is_listed_at_once {
                names.list([]);
                assert_unresolved(&caller, service.any());
            }
            names.list([3]);
            assert_eq!(who(&caller, service.any()).unwrap(), "new");
        }
    });
}

#[test]
fn a_server_that_restarts_while_the_name_server_fails_is_called_as_soon_as_that_answers() {
    in_own_network(|| {
        let (names, caller, old) = (NameServer::start(300), caller(), server_at("127.0.0.2:7400", "old"));
        names.list([2]);
        let name = "kv.example:7400";
        let [listed, found] = [Service::new([name]), Service::dns(name)].map(|it| it.unwrap().any());
        let answers =
            || [who(&caller, name), who(&caller, &listed), who(&caller, &found)].map(Result::unwrap);
        assert_eq!(answers(), ["old"; 3]);
        *names.addresses.lock().unwrap() = None;
        close(&old, &caller);
        let _new = server_at("127.0.0.2:7400", "new");
        assert_unresolved(&caller, name);
        [&listed, &found].into_iter().for_each(|member| assert_unresolved(&caller, member));
        names.list([2]);
        assert_eq!(answers(), ["new"; 3]);
    });
}

#[test]
fn the_last_answer_serves_for_a_server_that_restarts_in_place_while_the_name_server_fails() {
    in_own_network(|| {
        let (names, old) = (NameServer::start(300), server_at("127.0.0.2:7400", "old"));
        names.list([2]);
        let ways = ThreeWays::new();
        assert!(ways.all_reach("old"));
        *names.addresses.lock().unwrap() = None;
        assert!(ways.all_reach("old"));
        close(&old, &ways.1);
        let _new = server_at("127.0.0.2:7400", "new");
        expect_failure("bug-a-failing-resolver-shuts-out-a-server-that-may-be-new", "NotExecuted", || {
            assert_eq!(ways.answers().map(Result::unwrap), ["new"; 3]);
        });
    });
}

#[test]
fn while_dns_lists_nobody_only_a_process_that_is_known_as_a_member_is_called() {
    in_own_network(|| {
        let (names, _member) = (NameServer::start(300), server_at("127.0.0.2:7400", "a member"));
        names.list([2, 3]);
        let service = Service::dns("kv.example:7400").unwrap();
        let [known, unknown] = ["127.0.0.2:7400", "127.0.0.3:7400"].map(|name| service.member(name));
        assert_eq!(who(&caller(), &known).unwrap(), "a member");
        names.list([]);
        let _stranger = server_at("127.0.0.3:7400", "a stranger");
        assert_unresolved(&caller(), &unknown);
        assert_eq!(who(&caller(), &known).unwrap(), "a member");
    });
}

/// A host that is called by its plain name, as a listed member, and through `dns:`.
struct ThreeWays([Service; 2], Endpoint);

impl ThreeWays {
    const NAME: &str = "kv-0.test:7400";

    fn new() -> Self {
        Self([Service::new([Self::NAME]), Service::dns(Self::NAME)].map(Result::unwrap), caller())
    }

    fn answers(&self) -> [Result<Bytes, Outcome>; 3] {
        let [listed, found] = self.0.each_ref().map(|service| self.1.call(service.any(), "who", ""));
        [self.1.call(Self::NAME, "who", ""), listed, found].map(|call| call.wait().map_err(|it| it.outcome()))
    }

    fn all_reach(&self, title: &str) -> bool {
        self.answers().into_iter().all(|answer| answer.is_ok_and(|it| it == title))
    }

    fn assert_none_runs(&self) {
        (0..2).for_each(|_| assert_eq!(self.answers(), [const { Err(Outcome::NotExecuted) }; 3]));
    }
}

#[test]
fn a_stranger_is_not_called_while_the_resolver_fails_or_is_silent() {
    in_own_network(|| {
        let names = NameServer::start(300);
        names.settings.write("nameserver 127.0.0.1\noptions timeout:3 attempts:1");
        for (fault, has_met) in [Reply::Code(ResponseCode::ServFail), Reply::Silence]
            .into_iter()
            .flat_map(|it| [(it.clone(), true), (it, false)])
        {
            names.set("kv-0.test", Reply::host(2));
            let (server, ways) = (server_at("127.0.0.2:7400", "kv-0"), ThreeWays::new());
            assert!(if has_met { ways.all_reach("kv-0") } else { ways.1.resolve(ThreeWays::NAME).is_ok() });
            close(&server, &ways.1);
            names.set("kv-0.test", fault);
            let _stranger = server_at("127.0.0.2:7400", "a stranger");
            ways.assert_none_runs();
            let _moved = server_at("127.0.0.3:7400", "kv-0");
            names.set("kv-0.test", Reply::host(3));
            eventually("calls follow the name again", || ways.all_reach("kv-0"));
        }
    });
}

#[test]
fn a_call_that_may_move_leaves_a_member_which_a_silent_resolver_cannot_confirm() {
    in_own_network(|| {
        let (names, other) = (NameServer::start(300), server_at("127.0.0.3:7400", "another member"));
        names.list([2]);
        let (caller, name) = (caller(), ThreeWays::NAME);
        let service = Service::new([name, "127.0.0.3:7400"]).unwrap();
        caller.resolve(name).unwrap();
        names.set("kv-0.test", Reply::Silence);
        let _stranger = server_at("127.0.0.2:7400", "a stranger");
        assert_eq!(who(&caller, name.or(other.address())).unwrap(), "another member");
        assert_eq!(who(&caller, service.by_key(key_of(&service, name)).or_next()).unwrap(), "another member");
    });
}

#[test]
fn an_old_server_that_is_given_a_floating_address_is_new_there() {
    in_own_network(|| {
        let (names, _stranger) = (NameServer::start(300), old_server_at("0.0.0.0:7400", "a stranger"));
        names.set("kv-0.test", Reply::Addresses(vec![[10, 0, 0, 2].into()]));
        let member = Service::new([ThreeWays::NAME]).unwrap().any();
        names.set("kv-0.test", Reply::Code(ResponseCode::ServFail));
        let added = Command::new("ip").args("address add 10.0.0.2 dev lo".split(' ')).status();
        assert!(added.unwrap().success());
        assert_unresolved(&crate::builder().bind("0.0.0.0:0").unwrap(), member);
    });
}

#[test]
fn a_servers_age_does_not_stand_in_for_a_lookup_while_the_resolver_answers() {
    in_own_network(|| {
        let (names, _stranger) = (NameServer::start(300), old_server_at("127.0.0.2:7400", "a stranger"));
        names.list([2]);
        let (ways, _moved) = (ThreeWays::new(), server_at("127.0.0.3:7400", "kv-0"));
        ways.1.resolve(ThreeWays::NAME).unwrap();
        names.list([3]);
        assert!(ways.all_reach("kv-0"));
    });
}

#[test]
fn a_server_that_restarted_before_the_last_good_answer_outlives_the_resolver() {
    in_own_network(|| {
        let (names, caller, old) = (NameServer::start(300), caller(), server_at("127.0.0.2:7400", "old"));
        names.list([2]);
        assert_eq!(who(&caller, ThreeWays::NAME).unwrap(), "old");
        close(&old, &caller);
        let _new = old_server_at("127.0.0.2:7400", "new");
        caller.resolve(ThreeWays::NAME).unwrap();
        *names.addresses.lock().unwrap() = None;
        assert_eq!(who(&caller, ThreeWays::NAME).unwrap(), "new");
    });
}

#[test]
fn a_stale_record_does_not_lead_to_a_stranger() {
    in_own_network(|| {
        let names = NameServer::start(300);
        names.list([2]);
        let (server, ways) = (server_at("127.0.0.2:7400", "pod-a"), ThreeWays::new());
        assert!(ways.all_reach("pod-a"));
        close(&server, &ways.1);
        let (_stranger, _moved) =
            (server_at("127.0.0.2:7400", "pod-b"), server_at("127.0.0.3:7400", "moved"));
        expect_failure("bug-a-stale-record-lets-a-stranger-be-called", "pod-b", || ways.assert_none_runs());
        names.list([3]);
        eventually("calls follow the name again", || ways.all_reach("moved"));
    });
}
