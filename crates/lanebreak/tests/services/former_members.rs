//! Calls by a name that leads to an address that a service with a role has stopped listing.

use lanebreak::{CallError, Endpoint, Failure, Handler, Key, Keys, Refusal, Service, ToPeer};
use lanebreak_test_support::in_own_network;

use crate::name_server::SystemFile;
use crate::{eventually, who};

const MEMBER: &str = "127.0.0.2:7400";
/// The caller's first key, and the service's.
const BOTH: &[&str] = &["admin", "kv"];

fn endpoint(address: &str, roles: &[&str]) -> Endpoint {
    let keys = Keys::named(roles.iter().map(|&role| (role, Key::from([role.len() as u8; 32]))));
    let tell = Handler::inline(|request| Ok(request.role().unwrap().to_owned().into()));
    Endpoint::builder().keys(keys.unwrap()).handle("who", tell).bind(address).unwrap()
}

/// A service whose member's address also has the names `pod` and `other`.
struct Scene<'a> {
    hosts: &'a SystemFile,
    /// What the service's name will stand for.
    afterwards: &'static str,
    caller: Endpoint,
}

impl Scene<'_> {
    const NAMES: &'static str = "127.0.0.2 pod other\n127.0.0.3 sentinel";

    /// Plays it with a source that comes to list nobody, and with one that comes to list another.
    fn play(test: impl Fn(&Scene<'_>, &[&str]), servers_roles: &[&[&str]]) {
        let hosts = SystemFile::hosts("");
        for (roles, afterwards) in servers_roles.iter().flat_map(|it| [(it, ""), (it, "127.0.0.4 kv")]) {
            hosts.write(&format!("127.0.0.2 kv\n127.0.0.3 kv\n{}", Self::NAMES));
            let (caller, service) = (endpoint("127.0.0.1:0", BOTH), Service::dns("kv:7400").unwrap());
            service.call_as(&caller, "kv").unwrap();
            test(&Scene { hosts: &hosts, afterwards, caller }, roles);
        }
    }

    /// Returns once the service knows. Only then is a call by the second member's name refused.
    fn unlist(&self) {
        self.hosts.write(&format!("{}\n{}", self.afterwards, Self::NAMES));
        let _sentinel = endpoint("127.0.0.3:7400", BOTH);
        eventually("the service knows", || is_refused(&who(&self.caller, "sentinel:7400")));
    }

    /// As a call, in a step, and as a transfer goes on.
    fn assert_refuses(&self, name: &str) {
        let (call, step) = (who(&self.caller, name), self.caller.step([(name, "who", ""); 50]).wait());
        assert!(is_refused(&call) && step.iter().all(is_refused), "{call:?}");
        assert!(is_refused(&who(&self.caller.in_role_of(name).in_role_of(MEMBER), MEMBER)));
    }

    fn role_by(&self, name: &str) -> String {
        let role = who(&self.caller, name).unwrap();
        let kept = self.caller.in_role_of(name).in_role_of(MEMBER);
        assert_eq!(who(&kept, MEMBER).unwrap(), role, "as a transfer goes on");
        role
    }
}

pub fn is_refused<T>(result: &Result<T, CallError>) -> bool {
    let failure = result.as_ref().err().map(|error| &error.failure);
    matches!(failure, Some(Failure::NotExecuted(Refusal::Unresolved(why))) if why.contains("role is unknown"))
}

#[test]
fn a_former_member_is_shown_no_key_by_a_name_that_its_service_does_not_list() {
    in_own_network(|| Scene::play(test, &[BOTH, &["kv"]]));

    fn test(scene: &Scene<'_>, roles: &[&str]) {
        let _member = endpoint(MEMBER, roles);
        assert_eq!(scene.role_by("pod:7400"), "kv");
        scene.unlist();
        ["pod:7400", "other:7400"].into_iter().for_each(|name| scene.assert_refuses(name));
        assert_eq!(who(&scene.caller, MEMBER).unwrap(), "kv");
    }
}

#[test]
fn the_next_server_at_a_former_members_address_is_shown_no_key_whichever_it_holds() {
    in_own_network(|| Scene::play(test, &[BOTH, &["kv"], &["admin"]]));

    fn test(scene: &Scene<'_>, roles: &[&str]) {
        let member = endpoint(MEMBER, BOTH);
        assert_eq!(scene.role_by("pod:7400"), "kv");
        member.close();
        scene.unlist();
        let _next = endpoint(MEMBER, roles);
        ["pod:7400", "other:7400"].into_iter().for_each(|name| scene.assert_refuses(name));
    }
}

#[test]
fn a_name_that_is_given_a_role_is_called_in_it_at_a_former_members_address() {
    in_own_network(|| Scene::play(test, &[&["kv"], &["admin"]]));

    fn test(scene: &Scene<'_>, roles: &[&str]) {
        scene.unlist();
        let (_next, named) = (endpoint(MEMBER, BOTH), Service::new(["pod:7400"]).unwrap());
        named.call_as(&scene.caller, roles[0]).unwrap();
        assert_eq!(who(&scene.caller, "pod:7400").unwrap(), roles[0]);
    }
}

#[test]
fn a_hedged_call_goes_to_its_other_peer() {
    in_own_network(|| Scene::play(test, &[BOTH]));

    fn test(scene: &Scene<'_>, roles: &[&str]) {
        let (_member, other) = (endpoint(MEMBER, roles), endpoint("127.0.0.1:0", &["admin"]));
        scene.unlist();
        let hedged = "pod:7400".or(other.address());
        assert_eq!(who(&scene.caller, hedged).unwrap(), "admin");
        assert_eq!(scene.caller.step([(&hedged, "who", ""); 2]).wait(), vec![Ok("admin".into()); 2]);
    }
}
