//! Members from SRV records, and how the application hears of their changes.

use std::net::UdpSocket;
use std::pin::pin;
use std::time::Duration;

use hickory_resolver::proto::op::{Message, ResponseCode};
use hickory_resolver::proto::rr::rdata::NS;
use hickory_resolver::proto::rr::{Name, RData, Record};
use lanebreak::{Changes, Service, ServiceError, block_for};
use lanebreak_test_support::in_own_network;

use crate::name_server::{NameServer, Reply};
use crate::{caller, server_at, who};

fn next_within(changes: &mut Changes, seconds: u64) -> Option<Vec<String>> {
    block_for(pin!(changes.next()), Duration::from_secs(seconds)).map(|members| members.to_vec())
}

#[test]
fn several_workers_of_one_host_are_members_and_each_change_is_told() {
    in_own_network(|| {
        let (names, caller) = (NameServer::start(1), caller());
        let _servers = [server_at("127.0.0.2:7400", "a"), server_at("127.0.0.2:7402", "b")];
        names.settings.write("nameserver 127.0.0.1\nsearch example\noptions ndots:5");
        names.list([]);
        names.set("pod.example", Reply::host(2));
        let workers = vec![(0, "Pod.example.", 7400), (0, "pod.example.", 7402), (1, "spare.example.", 7400)];
        names.set("_w._udp.example", Reply::Servers(workers));
        let service: Service = "srv:_w._udp, _late._udp.example".parse().unwrap();
        let (mut changes, both) = (service.changes(), ["pod.example.:7400", "pod.example.:7402"]);
        assert_eq!(next_within(&mut changes, 0).unwrap(), both);
        assert_eq!(both.map(|name| who(&caller, service.member(name)).unwrap()), ["a", "b"]);

        // While one name fails, the other's answer is not the whole list.
        names.set("_w._udp.example", Reply::Code(ResponseCode::ServFail));
        assert_eq!(next_within(&mut changes, 2), None);
        names.set("_late._udp.example", Reply::Servers(vec![(5, "pod.example.", 7404)]));
        assert_eq!(next_within(&mut changes, 3), None);

        names.set("_w._udp.example", Reply::Servers(vec![(0, ".", 0)]));
        assert_eq!(next_within(&mut changes, 30).unwrap(), ["pod.example.:7404"]);
    });
}

#[test]
fn a_short_name_does_not_pass_to_a_later_search_domain_when_its_records_go() {
    in_own_network(|| {
        let names = NameServer::start(1);
        names.settings.write("nameserver 127.0.0.1\nsearch team.test shared.test\noptions ndots:5");
        names.list([]);
        let ours = Reply::Servers(vec![(0, "ours.example.", 7400)]);
        names.set("_w._udp.team.test", ours.clone());
        names.set("_w._udp.shared.test", Reply::Servers(vec![(0, "theirs.example.", 7400)]));
        names.set("_other._udp.team.test", Reply::Servers(vec![(0, "other.example.", 7400)]));
        let service = Service::srv("_w._udp, _other._udp").unwrap();
        let mut changes = service.changes();
        assert_eq!(next_within(&mut changes, 0).unwrap(), ["other.example.:7400", "ours.example.:7400"]);

        for code in [ResponseCode::NXDomain, ResponseCode::NoError] {
            names.set("_w._udp.team.test", Reply::Code(code));
            assert_eq!(next_within(&mut changes, 30).unwrap(), ["other.example.:7400"], "{code}");
            names.set("_w._udp.team.test", ours.clone());
            assert_eq!(next_within(&mut changes, 30).unwrap(), ["other.example.:7400", "ours.example.:7400"]);
        }
    });
}

#[test]
fn a_second_name_server_is_asked_only_if_the_first_fails() {
    in_own_network(|| {
        let (names, silent) = (NameServer::start(1), UdpSocket::bind("127.0.0.2:53").unwrap());
        silent.set_nonblocking(true).unwrap();
        names.set("_w._udp.example", Reply::Servers(vec![(0, "pod.example.", 7400)]));
        names.set("pod.example", Reply::host(2));
        let first_members = || {
            let service = Service::srv("_w._udp.example.").unwrap();
            let mut changes = service.changes();
            std::iter::from_fn(|| next_within(&mut changes, 30)).find(|members| !members.is_empty())
        };

        names.settings.write("nameserver 127.0.0.1\nnameserver 127.0.0.2");
        assert_eq!(first_members().unwrap(), ["pod.example.:7400"]);
        assert!(silent.recv(&mut [0; 512]).is_err(), "the second name server was asked");

        names.settings.write("nameserver 127.0.0.2\nnameserver 127.0.0.1\noptions timeout:1");
        assert_eq!(first_members().unwrap(), ["pod.example.:7400"]);
    });
}

#[test]
fn a_name_server_whose_port_is_closed_is_not_waited_for() {
    in_own_network(|| {
        let names = NameServer::start(1);
        names.list([2]);
        names.set("_w._udp.example", Reply::Servers(vec![(0, "pod.example.", 7400)]));
        names.settings.write("nameserver 127.0.0.2\nnameserver 127.0.0.1\noptions timeout:30");
        let service = Service::srv("_w._udp.example.").unwrap();
        crate::eventually("the members are found", || *service.members() == ["pod.example.:7400"]);
    });
}

#[test]
fn a_referral_does_not_hide_the_next_name_server() {
    in_own_network(|| {
        let (names, referring) = (NameServer::start(1), UdpSocket::bind("127.0.0.2:53").unwrap());
        std::thread::spawn(move || {
            let mut query = [0; 512];
            while let Ok((length, from)) = referring.recv_from(&mut query) {
                let mut reply = Message::from_vec(&query[..length]).unwrap().into_response();
                reply.authorities.push(Record::from_rdata(Name::root(), 1, RData::NS(NS(Name::root()))));
                referring.send_to(&reply.to_vec().unwrap(), from).unwrap();
            }
        });
        names.list([2]);
        names.set("_w._udp.example", Reply::Servers(vec![(0, "pod.example.", 7400)]));
        names.settings.write("nameserver 127.0.0.2\nnameserver 127.0.0.1");
        let service = Service::srv("_w._udp.example.").unwrap();
        crate::eventually("the members are found", || *service.members() == ["pod.example.:7400"]);
    });
}

#[test]
fn a_record_that_nobody_can_call_hides_no_other() {
    in_own_network(|| {
        let records = vec![(0, "pod.example.", 0), (0, "10.0.0.1.", 7400), (1, "pod.example.", 7400)];
        NameServer::start(1).set("_w._udp.example", Reply::Servers(records));
        assert_eq!(*Service::srv("_w._udp.example.").unwrap().members(), ["pod.example.:7400"]);
    });
}

#[test]
fn a_mistaken_name_is_refused_and_calls_say_why_there_are_no_members() {
    in_own_network(|| {
        NameServer::start(1).list([]);
        for name in ["", "a,", "kv.example:7400", "two words", &"x".repeat(300)] {
            assert!(matches!(Service::srv(name), Err(ServiceError::SrvName(_))), "{name}");
        }
        let error = who(&caller(), Service::srv("_w._udp.example").unwrap().any()).unwrap_err();
        assert!(error.to_string().contains("the service srv:_w._udp.example has no members"), "{error}");
    });
}

#[test]
fn a_late_reader_of_changes_gets_the_latest_list_once() {
    let service = Service::new(["127.0.0.1:1"]).unwrap();
    let mut changes = service.changes();
    assert_eq!(next_within(&mut changes, 0).unwrap(), ["127.0.0.1:1"]);
    ["127.0.0.1:3", "127.0.0.1:5"].iter().for_each(|member| service.set_members([member]).unwrap());
    assert_eq!(next_within(&mut changes, 0).unwrap(), ["127.0.0.1:5"]);
    service.set_members(["127.0.0.1:5"]).unwrap();
    assert_eq!(next_within(&mut changes, 0), None);
}
