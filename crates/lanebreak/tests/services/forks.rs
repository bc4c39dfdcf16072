//! A child of `fork` has none of its parent's threads.

use std::io::Write;

use lanebreak::{Outcome, Service};
use lanebreak_test_support::{forked_child_finishes, in_own_process};

use crate::{caller, server_at, who};

#[test]
fn a_forked_child_is_told_to_make_its_own_service() {
    in_own_process(|| {
        let service = Service::new([""; 0]).unwrap();
        assert!(forked_child_finishes(|| {
            let (caller, server) = (caller(), server_at("127.0.0.1:0", "member"));
            let own = Service::new([server.address()]).unwrap();
            assert_eq!(who(&caller, own.any()).unwrap(), "member");
            for error in
                [who(&caller, service.by_key("key")).unwrap_err(), service.any().address().unwrap_err()]
            {
                assert!(
                    error.outcome() == Outcome::NotExecuted && error.to_string().contains("fork"),
                    "{error}"
                );
            }
        }));
    });
}

#[test]
fn a_forked_child_does_not_draw_the_members_that_its_parent_draws() {
    let draws = || {
        let service = Service::new((1..100).map(|host| format!("127.0.0.{host}:7400"))).unwrap();
        String::from_iter((0..20).map(|_| service.any().address().unwrap().to_string()))
    };
    in_own_process(|| {
        let (_, (reader, mut writer)) = (draws(), std::io::pipe().unwrap());
        assert!(forked_child_finishes(move || writer.write_all(draws().as_bytes()).unwrap()));
        assert_ne!(std::io::read_to_string(reader).unwrap(), draws());
    });
}
