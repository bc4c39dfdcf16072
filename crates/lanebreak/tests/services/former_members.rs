//! Which key a name is shown, if it leads to an address that a service with a role has stopped listing.

use std::time::Duration;

use lanebreak::{Endpoint, Handler, Key, Keys, Service, ToPeer};
use lanebreak_test_support::{expect_failure, in_own_network};

use crate::name_server::SystemFile;
use crate::{eventually, silent_peer, who};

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

    /// Returns once the service knows. Only then can a server that lacks its key be called at the second member's address.
    fn unlist(&self) {
        self.hosts.write(&format!("{}\n{}", self.afterwards, Self::NAMES));
        let _sentinel = endpoint("127.0.0.3:7400", &["admin"]);
        eventually("the service knows", || who(&self.caller, "sentinel:7400").is_ok());
    }

    fn role_by(&self, name: &str) -> String {
        let role = who(&self.caller, name).unwrap();
        let kept = self.caller.in_role_of(name).in_role_of(MEMBER);
        assert_eq!(who(&kept, MEMBER).unwrap(), role, "as a transfer goes on");
        role
    }
}

#[test]
fn a_former_member_keeps_its_role_by_a_name_that_was_never_called() {
    in_own_network(|| Scene::play(keeps_its_role, &[BOTH, &["kv"]]));

    fn keeps_its_role(scene: &Scene<'_>, roles: &[&str]) {
        let _member = endpoint(MEMBER, roles);
        // Its age is known only to within a round trip.
        std::thread::sleep(Duration::from_secs(2));
        scene.unlist();
        assert_eq!(scene.role_by("pod:7400"), "kv");
    }
}

#[test]
fn a_former_member_that_restarts_keeps_its_role_by_the_name_that_it_had() {
    in_own_network(|| {
        let test = |scene: &Scene<'_>, roles: &[&str]| {
            let member = endpoint(MEMBER, roles);
            assert_eq!(scene.role_by("pod:7400"), "kv");
            member.close();
            scene.unlist();
            let _successor = endpoint(MEMBER, roles);
            assert_eq!(["pod:7400", "other:7400"].map(|name| scene.role_by(name)), ["kv"; 2]);
        };
        Scene::play(test, &[BOTH, &["kv"]]);
    });
}

#[test]
fn a_new_server_with_a_new_name_does_not_take_the_role_of_the_member_that_had_its_address() {
    in_own_network(|| Scene::play(gets_first_key, &[BOTH, &["admin"]]));

    fn gets_first_key(scene: &Scene<'_>, roles: &[&str]) {
        let member = endpoint(MEMBER, BOTH);
        assert_eq!(scene.role_by("pod:7400"), "kv");
        member.close();
        scene.unlist();
        let _stranger = endpoint(MEMBER, roles);
        assert_eq!(scene.caller.step([("other:7400", "who", ""); 50]).wait(), vec![Ok("admin".into()); 50]);
        assert_eq!(scene.role_by("other:7400"), "admin");
    }
}

#[test]
fn a_server_that_lacks_the_key_is_called_at_once_though_it_came_while_its_address_was_listed() {
    in_own_network(|| {
        let test = |scene: &Scene<'_>, roles: &[&str]| {
            let (_stranger, (_socket, dead)) = (endpoint(MEMBER, roles), silent_peer());
            scene.unlist();
            let as_a_transfer = scene.caller.in_role_of("other:7400").in_role_of(MEMBER);
            (0..50).for_each(|_| assert_eq!(who(&as_a_transfer, MEMBER).unwrap(), "admin"));
            assert_eq!(who(&scene.caller, dead.or("other:7400")).unwrap(), "admin");
            assert_eq!(scene.role_by("other:7400"), "admin");
        };
        Scene::play(test, &[&["admin"]]);
    });
}

#[test]
fn a_new_server_is_shown_the_first_key_by_a_name_that_the_member_had() {
    in_own_network(|| Scene::play(test, &[&["admin"], BOTH]));

    fn test(scene: &Scene<'_>, roles: &[&str]) {
        let member = endpoint(MEMBER, BOTH);
        assert_eq!(scene.role_by("pod:7400"), "kv");
        member.close();
        scene.unlist();
        let _stranger = endpoint(MEMBER, roles);
        let role = scene.role_by("pod:7400");
        let judge = || assert_eq!(role, "admin");
        match roles {
            ["admin"] => judge(),
            _ => expect_failure("bug-a-new-server-passes-for-a-former-members-restart", "kv", judge),
        }
    }
}

#[test]
fn what_goes_on_with_a_call_has_its_role_though_the_server_has_since_proved_to_be_the_member() {
    in_own_network(|| Scene::play(test, &[BOTH]));

    fn test(scene: &Scene<'_>, roles: &[&str]) {
        let member = endpoint(MEMBER, roles);
        assert_eq!(scene.role_by("pod:7400"), "kv");
        member.close();
        scene.unlist();
        let _successor = endpoint(MEMBER, roles);
        let mut call = scene.caller.call("other:7400", "who", "");
        let first = std::iter::repeat_with(std::thread::yield_now).find_map(|()| call.try_result());
        assert_eq!(scene.role_by("pod:7400"), "kv");
        assert_eq!(who(&scene.caller.in_role_of_call(&call), MEMBER).unwrap(), first.unwrap().unwrap());
    }
}
