//! An address passes to a server that was running before, or was never its host's own (rule S10).

use std::process::Command;
use std::time::Duration;

use hickory_resolver::proto::op::ResponseCode;
use lanebreak::{Endpoint, Handler, Service};
use lanebreak_test_support::{expect_failure, in_own_network};

use crate::name_server::{NameServer, Reply};
use crate::reused_addresses::assert_unresolved;
use crate::{builder, caller, old_server_at, who};

const HOST: &str = "kv-0.test";
const NAME: &str = "kv-0.test:7400";
const FLOATING: &str = "10.0.0.2:7400";
/// So much news of other addresses that the kernel drops some.
const CROWD: &str = "seq 1000 | sed 's|.*|address add fd00::&/128 dev lo|' | ip -batch -";

fn run(script: &str) {
    assert!(Command::new("sh").args(["-ec", script]).status().unwrap().success(), "{script}");
}

fn name_server() -> NameServer {
    let names = NameServer::start(300);
    names.set(HOST, Reply::Addresses(vec![[10, 0, 0, 2].into()]));
    names
}

/// A server at `address`, which is reached at [`FLOATING`] once that is [translated](translate_to).
fn server_with_alias(address: &str, title: &'static str) -> Endpoint {
    let builder = builder().alias(FLOATING.parse().unwrap());
    builder.handle("who", Handler::inline(move |_| Ok(title.into()))).bind(address).unwrap()
}

/// It keeps no state, so a flow that is under way moves too.
fn translate_to(ip: &str) {
    run(&format!(
        "ip address replace 10.0.0.2 dev lo; nft 'flush ruleset; add table t
        add chain t c {{ type filter hook output priority 0; }}
        add rule t c ip daddr 10.0.0.2 ip daddr set {ip}; add rule t c ip saddr {ip} ip saddr set 10.0.0.2'"
    ));
}

#[test]
fn an_address_that_returns_to_its_first_host_is_new_there() {
    in_own_network(|| {
        let names = name_server();
        for meanwhile in ["", CROWD] {
            names.set(HOST, Reply::Addresses(vec![[10, 0, 0, 2].into()]));
            run("ip address replace 10.0.0.2 dev lo");
            let _stranger = old_server_at("0.0.0.0:7400", "a stranger");
            run(meanwhile);
            run("ip address delete 10.0.0.2/32 dev lo");
            let member = Service::new([NAME]).unwrap().any();
            names.set(HOST, Reply::Code(ResponseCode::ServFail));
            run("ip address add 10.0.0.2 dev lo");
            assert_unresolved(&caller(), member);
        }
    });
}

#[test]
fn a_standby_is_not_believed_to_have_had_an_address_at_which_another_has_answered_since() {
    in_own_network(|| {
        let (names, caller, _member) = (name_server(), caller(), server_with_alias("127.0.0.2:7400", "kv-0"));
        translate_to("127.0.0.2");
        let service = Service::dns(NAME).unwrap();
        assert_eq!([who(&caller, NAME), who(&caller, service.any())].map(Result::unwrap), ["kv-0"; 2]);
        let _standby = old_server_at(FLOATING, "a stranger");
        caller.resolve(NAME).unwrap();
        assert_eq!(who(&caller, NAME).unwrap(), "kv-0");
        names.set(HOST, Reply::Code(ResponseCode::ServFail));
        run("nft flush ruleset");
        crate::eventually("the address has moved", || {
            who(&caller, FLOATING).is_ok_and(|it| it == "a stranger")
        });
        assert_unresolved(&caller, NAME);
        assert_unresolved(&caller, service.any());
    });
}

#[test]
fn a_server_in_use_outlives_the_resolver_though_its_address_came_late() {
    in_own_network(|| {
        let (names, _server) = (name_server(), crate::server_at("0.0.0.0:7400", "kv-0"));
        run("ip address add 10.0.0.2 dev lo");
        who(&caller(), FLOATING).unwrap();
        std::thread::sleep(Duration::from_secs(2));
        let member = Service::new([NAME]).unwrap().any();
        names.set(HOST, Reply::Code(ResponseCode::ServFail));
        // As when a lease is renewed.
        run("ip address replace 10.0.0.2 dev lo valid_lft 1000 preferred_lft 1000");
        run("ip address add 10.0.0.2/24 dev lo; ip address delete 10.0.0.2/24 dev lo");
        run(CROWD);
        assert_eq!(who(&caller(), member).unwrap(), "kv-0");
    });
}

#[test]
fn a_first_call_to_an_alias_takes_one_lookup() {
    in_own_network(|| {
        let (names, _server) = (name_server(), server_with_alias("127.0.0.2:7400", "kv-0"));
        translate_to("127.0.0.2");
        std::thread::sleep(Duration::from_secs(2));
        // A hello that a busy machine makes it repeat does call for another lookup.
        crate::eventually("a call needs no second answer", || {
            names.set(HOST, Reply::Once([10, 0, 0, 2].into()));
            who(&caller(), NAME).is_ok_and(|title| title == "kv-0")
        });
    });
}

#[test]
fn a_member_at_an_alias_that_was_never_called_outlives_the_resolver() {
    in_own_network(|| {
        let (names, _server) = (name_server(), server_with_alias("127.0.0.2:7400", "kv-0"));
        translate_to("127.0.0.2");
        let [called, never_called] = [(); 2].map(|()| Service::new([NAME]).unwrap().any());
        who(&caller(), &called).unwrap();
        names.set(HOST, Reply::Code(ResponseCode::ServFail));
        assert_eq!(who(&caller(), called).unwrap(), "kv-0");
        expect_failure("bug-a-failing-resolver-shuts-out-a-server-that-may-be-new", "not executed", || {
            who(&caller().fail_fast(), never_called).unwrap();
        });
    });
}
