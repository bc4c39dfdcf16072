//! Servers that come back before their volumes.

use lanebreak_test_support::in_own_network;

use super::*;

/// Its server restarts in the middle of `copy`, without the volume that was at `model/rank1`.
fn without_its_volume<T: Send + 'static>(copy: impl FnOnce(&Host, &Host) -> Transfer<T>) -> TransferError {
    let (client, mut server) = (Host::slow_server(), Host::slow_server());
    for name in ["volume/shard", "volume/config", "model/rank1/config"] {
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
fn a_pull_takes_no_bare_mount_point_though_that_has_a_name_of_the_volumes() {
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
