//! A name with two servers, each on a disk of its own.

use std::fs;

use lanebreak_test_support::{expect_failure, in_own_network};
use lanebreak_transfer::Transfer;

use crate::disk::Disk;
use crate::hosts::name_with_two_addresses;
use crate::*;

const NEW: &str = "truncate -s 32M pool/image && mkfs.ext4 -q pool/image";

fn slow_server(disk: &Disk, address: std::net::SocketAddr) -> Endpoint {
    builder().link_gbps(0.02).serve(Folder::open(disk.path()).unwrap()).bind(address).unwrap()
}

fn outlive<T: Send + 'static>(server: Endpoint, transfer: &mut Transfer<T>) {
    eventually("it moves", || transfer.progress().done_bytes > 0);
    server.close();
    assert!(matches!(transfer.wait(), Err(TransferError::Silent { .. })));
    transfer.resume();
}

/// The first server has `object(10 * MB, 1)`. The pull is interrupted once more at the second.
fn pull_that_moves_to(other: &[u8]) -> Option<Result<Bytes, TransferError>> {
    let ([first, second], [one, two]) = (name_with_two_addresses()?, [Disk::new(NEW)?, Disk::new(NEW)?]);
    fs::write(one.path().join("a"), object(10 * MB, 1)).and(fs::write(two.path().join("a"), other)).unwrap();
    let (server, _other) = (slow_server(&one, first), slow_server(&two, second));
    let mut pull = bind(builder()).pull("two.test:7400", "a");
    outlive(server, &mut pull);
    while pull.progress().resumed_bytes == 0 {
        if let Some(result) = lanebreak::block_for(std::pin::Pin::new(&mut pull), Duration::from_millis(1)) {
            return Some(result);
        }
    }
    pull.cancel();
    Some(pull.wait().or_else(|_| {
        pull.resume();
        pull.wait()
    }))
}

#[test]
fn a_pull_goes_on_from_a_replica_however_often_it_is_resumed() {
    in_own_network(|| {
        let Some(result) = pull_that_moves_to(&object(10 * MB, 1)) else { return };
        assert!(result.unwrap() == object(10 * MB, 1));
    });
}

#[test]
fn a_file_that_only_begins_alike_is_no_replica() {
    in_own_network(|| {
        let other = [object(10 * MB, 1).slice(..9 * MB), object(MB, 2)].concat();
        let Some(result) = pull_that_moves_to(&other) else { return };
        assert!(result.is_err_and(|error| error.to_string().contains("is another")));
    });
}

#[test]
fn a_file_that_differs_in_one_byte_is_no_replica() {
    in_own_network(|| {
        let mut other = object(10 * MB, 1).to_vec();
        other[7 * MB] ^= 1;
        let Some(result) = pull_that_moves_to(&other) else { return };
        assert!(!result.as_ref().is_ok_and(|copy| *copy != other), "it is a mix");
        expect_failure("bug-a-similar-file-passes-for-a-replica", "has passed", || {
            assert!(result.is_err(), "it has passed");
        });
    });
}

#[test]
fn a_push_does_not_take_a_clone_of_its_servers_disk_for_a_shared_folder() {
    in_own_network(|| {
        let (Some([first, second]), Some(one)) = (name_with_two_addresses(), Disk::new(NEW)) else { return };
        let two = Disk::new(&format!("cp {}/pool/image pool", one.0.path().display())).unwrap();
        let (server, _other) = (slow_server(&one, first), slow_server(&two, second));
        let mut push = bind(builder()).push("two.test:7400", "a", object(10 * MB, 1));
        outlive(server, &mut push);
        assert!(matches!(push.wait(), Err(TransferError::Silent { .. })) && !two.path().join("a").exists());
    });
}
