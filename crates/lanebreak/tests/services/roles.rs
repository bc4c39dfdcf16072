//! A call through a service shows that service's key, whoever else has or had the member's address.

use std::net::SocketAddr;

use lanebreak::{Endpoint, Handler, Key, Keys, Service, ToPeer};

use crate::former_members::is_refused;
use crate::{eventually, silent_peer, who};

/// It holds three roles' keys, and its method `who` answers with the caller's role.
fn endpoint() -> Endpoint {
    let keys =
        Keys::named([("admin", 1), ("kv", 2), ("weights", 3)].map(|(role, it)| (role, Key::from([it; 32]))));
    let tell = Handler::inline(|request| Ok(request.role().unwrap().to_owned().into()));
    Endpoint::builder().keys(keys.unwrap()).handle("who", tell).bind("127.0.0.1:0").unwrap()
}

fn service_as(role: &str, caller: &Endpoint, member: SocketAddr) -> Service {
    let service = Service::new([member]).unwrap();
    service.call_as(caller, role).unwrap();
    service
}

/// Returns once the service's own thread has seen the change, which it must have to look the new member up.
fn replace_members(service: &Service, port: u16) {
    service.set_members([format!("localhost:{port}")]).unwrap();
    eventually("it is looked up", || service.any().address().is_ok());
}

#[test]
fn a_member_that_was_away_when_the_role_was_given_is_called_with_it() {
    let [first, second, member] = [(); 3].map(|()| endpoint());
    let service = service_as("kv", &first, member.address());
    replace_members(&service, 7_400);
    service.call_as(&second, "kv").unwrap();
    service.set_members([member.address()]).unwrap();
    assert_eq!(who(&second, service.any()).unwrap(), "kv");
    assert_eq!(who(&second, member.address()).unwrap(), "kv");
}

#[test]
fn an_address_that_passes_to_another_service_is_shown_that_ones_key() {
    for role in [Some("weights"), None] {
        let (caller, server) = (endpoint(), endpoint());
        let kv = service_as("kv", &caller, server.address());
        replace_members(&kv, 7_400);
        let other = Service::new([server.address()]).unwrap();
        role.inspect(|role| other.call_as(&caller, role).unwrap());
        replace_members(&kv, 7_402);
        assert_eq!(who(&caller, other.any()).unwrap(), role.unwrap_or("admin"));
        assert_eq!(who(&caller, server.address()).unwrap(), role.unwrap_or("admin"));
    }
}

#[test]
fn a_guard_is_not_outranked_when_an_older_service_changes() {
    let (caller, server) = (endpoint(), endpoint());
    let kv = service_as("kv", &caller, server.address());
    let _guard = caller.call_as("weights", [server.address()]).unwrap();
    kv.set_members([server.address(), caller.address()]).unwrap();
    assert_eq!(who(&caller, server.address()).unwrap(), "weights");
}

#[test]
fn two_services_that_list_one_address_each_show_their_own_key() {
    let (caller, server, (_socket, dead)) = (endpoint(), endpoint(), silent_peer());
    let [kv, weights] = ["kv", "weights"].map(|role| service_as(role, &caller, server.address()).any());
    for bytes in [0, 1 << 20] {
        let step = caller.step([&kv, &weights, &kv].map(|choice| (choice, "who", vec![0; bytes])));
        assert_eq!(step.wait(), ["kv", "weights", "kv"].map(|role| Ok(role.into())));
    }
    assert_eq!(who(&caller, service_as("weights", &caller, dead).any().or(&kv)).unwrap(), "kv");
}

#[test]
fn a_service_without_a_role_shows_the_first_key_though_another_still_lists_its_member() {
    let (caller, server) = (endpoint(), endpoint());
    let (_weights, kv) =
        (service_as("weights", &caller, server.address()), Service::new([server.address()]).unwrap());
    let role = who(&caller, kv.any()).unwrap();
    kv.call_as(&caller, "admin").unwrap();
    assert_eq!(who(&caller, kv.any()).unwrap(), "admin");
    assert_eq!(role, "admin");
}

#[test]
fn a_name_has_the_role_of_a_service_that_lists_it_or_else_of_one_that_lists_its_address() {
    let (caller, server) = (endpoint(), endpoint());
    let name = format!("localhost:{}", server.address().port());
    let _weights = service_as("weights", &caller, server.address());
    assert_eq!(who(&caller, &name).unwrap(), "weights");
    let kv = Service::new([&name]).unwrap();
    kv.call_as(&caller, "kv").unwrap();
    let _newer = service_as("weights", &caller, server.address());
    assert_eq!(caller.step([(&name, "who", ""); 2]).wait(), [Ok("kv".into()), Ok("kv".into())]);
}

#[test]
fn what_goes_on_by_address_keeps_the_key_of_its_name_or_service() {
    let (caller, server) = (endpoint(), endpoint());
    let _weights = service_as("weights", &caller, server.address());
    let (kv, name) =
        (Service::new([server.address()]).unwrap(), format!("localhost:{}", server.address().port()));
    for (began, role) in [(caller.in_role_of(kv.any()), "admin"), (caller.in_role_of(name), "weights")] {
        assert_eq!(who(&began.in_role_of(server.address()), server.address()).unwrap(), role);
    }
}

#[test]
fn an_address_that_was_given_a_role_keeps_it_whatever_roleless_service_leads_there() {
    let (caller, server) = (endpoint(), endpoint());
    let _guard = caller.call_as("kv", [server.address()]).unwrap();
    let _weights = service_as("weights", &caller, server.address());
    assert_eq!(who(&caller, Service::new([server.address()]).unwrap().any()).unwrap(), "kv");
}

#[test]
fn another_name_of_a_member_that_has_just_left_is_refused() {
    let (caller, server) = (endpoint(), endpoint());
    let (kv, name) =
        (service_as("kv", &caller, server.address()), format!("localhost:{}", server.address().port()));
    assert_eq!(who(&caller, &name).unwrap(), "kv");
    replace_members(&kv, 1);
    eventually("the service knows", || who(&caller, &name) != Ok("kv".into()));
    assert!(is_refused(&who(&caller, &name)));
    assert_eq!(who(&caller, server.address()).unwrap(), "kv");
}
