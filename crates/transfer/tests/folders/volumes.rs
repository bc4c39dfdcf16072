//! Servers that come back before their volumes.

use lanebreak_test_support::in_own_network;

use super::*;

/// Its server restarts in the middle of `copy`, without the volume that was at `model/rank1`.
fn without_its_volume<T: Send + 'static>(copy: impl FnOnce(&Host, &Host) -> Transfer<T>) -> TransferError {
    let (client, mut server) = (Host::slow_server(), Host::slow_server());
    for name in ["volume/shard", "volume/config", "model/rank1/config", "model/rank1/shard"] {
        write(server.path(name), 1_000);
    }
    assert!(sh(server.root.path(), "mount --bind volume model/rank1"));
    let mut copy = copy(&client, &server);
    has_begun(&copy);
    server.endpoint.close();
    assert!(matches!(copy.wait(), Err(TransferError::Silent { .. })));
    assert!(sh(server.root.path(), "umount -l model/rank1"));
    server.restart();
    copy.resume();
    finish(copy).unwrap_err()
}

#[test]
fn a_pull_takes_no_bare_mount_point_though_that_has_the_volumes_names() {
    in_own_network(|| {
        let error = without_its_volume(|client, server| client.pull(server, "model", "copy"));
        assert!(matches!(error, TransferError::Changed), "{error}");
    });
}

#[test]
fn no_push_goes_on_under_a_bare_mount_point() {
    in_own_network(|| {
        let name = "model/rank1/job/new";
        for error in [
            without_its_volume(|client, server| client.push(server, "model", name)),
            without_its_volume(|client, server| {
                client.endpoint.push(server.endpoint.address(), name, vec![7; 48 * MIB])
            }),
        ] {
            assert!(error.to_string().contains("no longer mounted"), "{error}");
        }
    });
}

#[test]
fn no_push_goes_on_in_a_served_folder_that_was_within_a_volume() {
    in_own_network(|| {
        let (client, server) = (Host::slow_server(), Host::client());
        assert!(sh(server.root.path(), "mkdir -p volume/a/b disk/a/b && mount --bind volume disk"));
        let serve = || server.endpoint.serve(Folder::open(server.path("disk/a/b")).unwrap());
        serve();
        let mut push = client.push(&server, "model", "copy");
        has_begun(&push);
        push.cancel();
        push.wait().unwrap_err();
        assert!(sh(server.root.path(), "umount -l disk"));
        serve();
        push.resume();
        assert!(push.wait().unwrap_err().to_string().contains("no longer mounted"));
    });
}

#[test]
fn a_larger_folder_with_other_names_is_taken_after_a_restart() {
    let (client, mut server) = (Host::client(), Host::slow_server());
    let mut pull = client.pull(&server, "model", "copy");
    has_begun(&pull);
    server.endpoint.close();
    pull.wait().unwrap_err();
    fs::remove_file(server.path("model/shard-3")).unwrap();
    write(server.path("model/shard-4"), 7 * MIB);
    server.restart();
    pull.resume();
    finish(pull).unwrap();
    assert!(client.has("copy", &contents(&server.path("model"))));
}

#[test]
fn a_push_goes_on_if_its_server_reaches_the_same_folder_by_fewer_mounts() {
    in_own_network(|| {
        let (client, server) = (Host::slow_server(), Host::client());
        assert!(sh(server.root.path(), "mkdir volume bound && mount --bind volume bound"));
        server.endpoint.serve(Folder::open(server.path("bound")).unwrap());
        let mut push = client.push(&server, "model", "copy");
        has_begun(&push);
        push.cancel();
        push.wait().unwrap_err();
        server.endpoint.serve(Folder::open(server.path("volume")).unwrap());
        assert!(sh(server.root.path(), "umount -l bound"));
        push.resume();
        let result = push.wait();
        finish(client.push(&server, "model", "copy")).unwrap();
        let bug = "bug-a-push-takes-fewer-mounts-for-a-missing-volume";
        lanebreak_test_support::expect_failure(bug, "no longer mounted", || result.unwrap());
    });
}
