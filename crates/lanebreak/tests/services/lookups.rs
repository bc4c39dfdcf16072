//! Every name means what the system's resolver says, and keeps its meaning when the name server fails.

use hickory_resolver::proto::op::ResponseCode;
use lanebreak::{Outcome, Service};
use lanebreak_test_support::in_own_network;

use crate::name_server::{NameServer, Reply, SystemFile};
use crate::{builder, caller, eventually, old_server_at, server_at, who};

/// It knows no name yet.
fn with_search_list() -> NameServer {
    let names = NameServer::start(0);
    names.list([]);
    names.settings.write("nameserver 127.0.0.1\nsearch staging.test corp.test");
    names
}

#[test]
fn a_line_of_the_hosts_file_comes_before_the_search_list() {
    in_own_network(|| {
        with_search_list().set("kv.corp.test", Reply::host(99));
        SystemFile::mount("/etc/hosts").write("127.0.0.7 kv");
        assert_eq!(*Service::dns("kv:7400").unwrap().members(), ["127.0.0.7:7400"]);
    });
}

#[test]
fn a_server_that_is_bound_to_a_name_with_both_ip_versions_is_reached_by_that_name() {
    in_own_network(|| {
        let _hosts = SystemFile::hosts("127.0.0.1 localhost\n::1 localhost");
        let (_server, caller) = (server_at("localhost:7400", "here"), builder().bind("0.0.0.0:0").unwrap());
        assert_eq!(who(&caller, "localhost:7400").unwrap(), "here");
    });
}

#[test]
fn a_name_may_have_an_underscore() {
    in_own_network(|| {
        with_search_list().set("app_kv.corp.test", Reply::host(7));
        assert_eq!(*Service::dns("app_kv:7400").unwrap().members(), ["127.0.0.7:7400"]);
    });
}

#[test]
fn a_name_in_the_hosts_file_needs_no_name_server() {
    in_own_network(|| {
        SystemFile::mount("/etc/resolv.conf").write("");
        SystemFile::mount("/etc/hosts").write("127.0.0.7 kv");
        assert_eq!(*Service::dns("kv:7400").unwrap().members(), ["127.0.0.7:7400"]);
    });
}

#[test]
fn a_short_name_does_not_pass_to_a_later_search_domain_when_its_own_fails() {
    in_own_network(|| {
        let (names, _other) = (with_search_list(), server_at("127.0.0.99:7400", "another zone"));
        names.set("kv.corp.test", Reply::host(99));
        names.set("balancer.example", Reply::host(2));
        let codes =
            [ResponseCode::ServFail, ResponseCode::Refused, ResponseCode::NoError, ResponseCode::NXDomain];
        for (code, healthy) in
            codes.iter().flat_map(|&it| [(it, Reply::host(2)), (it, Reply::Alias("balancer.example"))])
        {
            names.set("kv.staging.test", healthy);
            let (caller, old) = (caller(), server_at("127.0.0.2:7400", "staging"));
            let [listed, found] = [Service::new(["kv:7400"]), Service::dns("kv:7400")].map(Result::unwrap);
            let answers =
                |caller| [who(caller, "kv:7400"), who(caller, listed.any()), who(caller, found.any())];
            assert_eq!(answers(&caller).map(Result::unwrap), ["staging"; 3]);

            // A call that the server refuses has each of them look the name up.
            names.set("kv.staging.test", Reply::Code(code));
            old.drain().wait();
            let hasty = caller.with_timeout(std::time::Duration::from_millis(350));
            for answer in answers(&hasty).into_iter().chain(answers(&hasty)) {
                assert_eq!(answer.map_err(|error| error.outcome()), Err(Outcome::NotExecuted), "{code}");
            }
            assert_eq!(*found.members(), ["127.0.0.2:7400"], "{code}");
        }
    });
}

#[test]
fn a_short_name_passes_to_an_earlier_search_domain_and_follows_its_alias() {
    in_own_network(|| {
        let names = with_search_list();
        names.set("kv.corp.test", Reply::host(99));
        let service = Service::dns("kv:7400").unwrap();
        assert_eq!(*service.members(), ["127.0.0.99:7400"]);
        for (target, host) in [("blue.example", 2), ("green.example", 3)] {
            names.set(target, Reply::host(host));
            names.set("kv.staging.test", Reply::Alias(target));
            eventually(target, || *service.members() == [format!("127.0.0.{host}:7400")]);
        }
    });
}

#[test]
fn a_member_is_found_behind_hundreds_whose_lookups_hang() {
    in_own_network(|| {
        let (names, _server) = (NameServer::start(0), server_at("127.0.0.2:7400", "healthy"));
        names.list([2]);
        let silent = Vec::from_iter((0..200).map(|nth| format!("a-{nth}.example")));
        silent.iter().for_each(|name| names.set(name, Reply::Silence));
        let hosts = silent.iter().map(String::as_str).chain(["z.example"]);
        let service = Service::new(hosts.map(|host| format!("{host}:7400"))).unwrap();
        assert_eq!(who(&caller(), service.any()).unwrap(), "healthy");
    });
}

#[test]
fn a_member_with_an_address_of_each_family_is_called_at_the_one_that_works() {
    in_own_network(|| {
        let _hosts = SystemFile::hosts("127.0.0.1 kv\n::1 kv");
        for (server, caller) in [("[::1]:7400", "[::]:0"), ("[::]:7400", "[::1]:0")] {
            let (_server, caller) = (server_at(server, "kv"), builder().bind(caller).unwrap());
            assert_eq!(who(&caller, Service::new(["kv:7400"]).unwrap().any()).unwrap(), "kv", "{server}");
        }
    });
}

#[test]
fn a_name_moves_on_from_a_server_of_another_version() {
    const REJECT_BY_VERSION_1: [u8; 2] = [3, 1];
    in_own_network(|| {
        let (_hosts, caller) = (SystemFile::hosts("127.0.0.2 kv\n127.0.0.3 kv"), caller());
        let addresses = caller.resolve("kv:7400").unwrap();
        let (old, _new) = (std::net::UdpSocket::bind(addresses[0]).unwrap(), server_at(addresses[1], "new"));
        std::thread::spawn(move || {
            // A reject is the start of its hello, with another kind and version.
            let mut packet = [0; 18];
            while let Ok((_, from)) = old.recv_from(&mut packet) {
                packet[..2].copy_from_slice(&REJECT_BY_VERSION_1);
                old.send_to(&packet, from).unwrap();
            }
        });
        let error = who(&caller, "kv:7400").unwrap_err();
        assert!(error.to_string().contains("wire version 1"), "{error}");
        assert_eq!(who(&caller, "kv:7400").unwrap(), "new");
    });
}

#[test]
fn a_first_call_with_a_short_timeout_outlives_a_silent_name_server() {
    in_own_network(|| {
        let (names, _server) = (NameServer::start(300), old_server_at("127.0.0.2:7400", "kv"));
        names.list([2]);
        let services = [Service::new(["kv.example:7400"]), Service::dns("kv.example:7400")];
        names.set("kv.example", Reply::Silence);
        let caller = caller().with_timeout(std::time::Duration::from_millis(990));
        services.into_iter().for_each(|it| assert_eq!(who(&caller, it.unwrap().any()).unwrap(), "kv"));
    });
}

#[test]
fn a_name_that_has_moved_to_a_live_server_is_not_looked_up_as_after_a_restart() {
    in_own_network(|| {
        let (names, caller) = (NameServer::start(0), caller());
        let servers = [(2, "a"), (3, "b"), (4, "c")]
            .map(|(host, title)| server_at(format!("127.0.0.{host}:7400"), title));
        names.list([2]);
        assert_eq!(who(&caller, "kv.example:7400").unwrap(), "a");
        names.list([3]);
        servers[0].drain().wait();
        eventually("it moves", || who(&caller, "kv.example:7400").is_ok());
        assert_eq!(who(&caller, "kv.example:7400").unwrap(), "b");
        names.list([4]);
        for _ in 0..10 {
            std::thread::sleep(std::time::Duration::from_millis(50));
            assert_eq!(who(&caller, "kv.example:7400").unwrap(), "b");
        }
    });
}

#[test]
fn a_live_member_that_was_never_called_outlasts_a_denial_of_its_name() {
    in_own_network(|| {
        let (hosts, _server) = (SystemFile::hosts("127.0.0.2 kv"), old_server_at("127.0.0.2:7400", "kv"));
        let services = [Service::new(["kv:7400"]), Service::dns("kv:7400")];
        hosts.write("");
        for service in services {
            assert_eq!(who(&caller().fail_fast(), service.unwrap().any()).unwrap(), "kv");
        }
    });
}

#[test]
fn a_live_member_whose_address_came_late_outlasts_a_denial_of_its_name() {
    in_own_network(|| {
        let (hosts, _server) = (SystemFile::hosts("10.9.9.9 kv"), old_server_at("0.0.0.0:7400", "kv"));
        let added =
            std::process::Command::new("ip").args("address add 10.9.9.9/32 dev lo".split(' ')).status();
        assert!(added.unwrap().success());
        let service = Service::new(["kv:7400"]).unwrap();
        hosts.write("");
        let result = who(&caller().fail_fast(), service.any());
        assert_eq!(who(&caller(), "10.9.9.9:7400").unwrap(), "kv");
        lanebreak_test_support::expect_failure(
            "bug-a-failing-resolver-shuts-out-a-server-that-may-be-new",
            "not executed",
            || assert_eq!(result.unwrap(), "kv"),
        );
    });
}
