//! What a role that may only push can learn of a draft.

use crate::*;

fn key_of(role: &str) -> Key {
    Key::from([role.as_bytes()[0]; 32])
}

/// Whether `second` is told that a draft has the bytes that `first` has left in it.
fn is_told(first: &str, second: &str, restarts: bool) -> bool {
    let keys =
        lanebreak::Keys::named(["admin", "trainer", "uploader"].map(|role| (role, key_of(role)))).unwrap();
    let (there, policy) = (TempDir::new().unwrap(), builder().keys(keys).allow("*", ["transfer.push"]));
    let server = bind(policy.allow("admin", ["transfer.pull"]).serve(folder(&there)));
    let push = |client: Builder| bind(client).push(server.address(), "a", object(20 * MB, 1));
    let mut earlier = push(builder().keys(key_of(first)).link_gbps(0.01));
    eventually("the push moves", || earlier.progress().done_bytes > 0);
    earlier.cancel();
    earlier.wait().unwrap_err();
    if restarts {
        server.replace_store(folder(&there));
    }
    let mut later = push(builder().keys(key_of(second)));
    later.wait().unwrap();
    later.progress().resumed_bytes > 0
}

#[test]
fn a_role_that_may_only_push_learns_nothing_of_another_roles_draft() {
    for restarts in [false, true] {
        assert!(
            !is_told("trainer", "uploader", restarts) && !is_told("admin", "uploader", restarts),
            "{restarts}"
        );
    }
}

#[test]
fn a_draft_is_resumed_by_its_own_role_and_by_one_that_may_pull() {
    for restarts in [false, true] {
        assert!(
            is_told("trainer", "trainer", restarts) && is_told("trainer", "admin", restarts),
            "{restarts}"
        );
    }
}

#[test]
fn a_transfer_that_is_resumed_keeps_its_role_though_the_guard_has_gone() {
    let keys = lanebreak::Keys::named(["admin", "trainer"].map(|role| (role, key_of(role)))).unwrap();
    let (client, address) = (bind(builder().keys(keys.clone())), address::own_address());
    let guard = client.call_as("trainer", [address]).unwrap();
    let mut push = client.push(address, "a", "weights");
    assert!(matches!(push.wait(), Err(TransferError::Silent { .. })));
    drop(guard);
    let _server =
        builder().keys(keys).allow("trainer", ["transfer.push"]).serve(store()).bind(address).unwrap();
    push.resume();
    push.wait().unwrap();
}
