//! Members from DNS. Each test has a network and a name server of its own.

use std::thread;
use std::time::Duration;

use lanebreak::{Outcome, Service, ServiceError};
use lanebreak_test_support::in_own_network;

use crate::name_server::NameServer;
use crate::{caller, eventually, server_at, who};

#[test]
fn every_address_is_a_member_even_of_thousands_and_is_kept_for_its_ttl() {
    in_own_network(|| {
        let names = NameServer::start(4);
        names.list(1..=2_400);
        let service: Service = "dns:kv.example:7400".parse().unwrap();
        assert_eq!(service.members().len(), 2_400);
        names.list([3, 2]);
        thread::sleep(Duration::from_millis(1_500));
        assert_eq!(service.members().len(), 2_400);
        eventually("the TTL runs out", || *service.members() == ["127.0.0.2:7400", "127.0.0.3:7400"]);
    });
}

#[test]
fn calls_say_why_there_are_no_members_and_the_last_known_outlive_the_resolver() {
    in_own_network(|| {
        let (names, caller, _server) = (NameServer::start(0), caller(), server_at("127.0.0.2:7400", "a"));
        let service = Service::dns("kv.example:7400").unwrap();
        let says = |words| {
            let error = who(&caller, service.any()).unwrap_err();
            assert_eq!(error.outcome(), Outcome::NotExecuted);
            error.to_string().contains(&format!("the service dns:kv.example:7400 has no members: {words}"))
        };
        assert!(says("the lookup failed"));
        names.list([]);
        eventually("the denial is heard", || says("the name has no address"));
        names.list([2]);
        eventually("the member is found", || who(&caller, service.any()).is_ok());
        for answer in [None, Some(Vec::new())] {
            *names.addresses.lock().unwrap() = answer;
            thread::sleep(Duration::from_millis(1_300));
            assert_eq!(who(&caller, service.any()).unwrap(), "a");
        }
    });
}

#[test]
fn a_waiting_call_finds_a_successor_at_a_new_address_whatever_the_ttl() {
    in_own_network(|| {
        let names = NameServer::start(300);
        for source in ["dns:kv.example:7400", "kv-0.example:7400"] {
            let (caller, old, _new) =
                (caller(), server_at("127.0.0.2:7400", "old"), server_at("127.0.0.3:7400", "new"));
            names.list([2]);
            let owner = source.parse::<Service>().unwrap().by_key("key");
            assert_eq!(who(&caller, &owner).unwrap(), "old");
            old.drain().wait();
            old.close();
            names.list([3]);
            assert_eq!(who(&caller, &owner).unwrap(), "new", "{source}");
        }
    });
}

#[test]
fn a_members_name_must_stand_for_one_host() {
    in_own_network(|| {
        NameServer::start(5).list([2, 3]);
        let error = Service::new(["kv.example:7400"]).unwrap_err();
        assert!(matches!(error, ServiceError::SeveralAddresses { .. }));
        assert!(error.to_string().contains("dns:kv.example:7400"), "{error}");
    });
}
