//! Two copies of one running process, as when a snapshot of a virtual machine is restored twice.

use bytes::Bytes;
use lanebreak_test_support::expect_failure;

use super::network::*;

const BODY_BYTES: usize = 16;

/// The packet in which a caller that has a session sends a request filled with `byte`.
/// The virtual network is deterministic, so up to that request every run is a copy of the same process.
fn sealed_after_a_restore(byte: u8) -> Vec<u8> {
    let mut network = Network::new(2);
    network.echo(0, 1, 10);
    network.sent.clear();
    let call = network.call(0, 1, ECHO, Bytes::from(vec![byte; BODY_BYTES]));
    network.finish(call).unwrap();
    network.sent.swap_remove(0).bytes
}

/// Under one key and nonce, two ciphertexts differ in just the bits in which their plaintexts do (rule K4).
#[test]
fn two_copies_of_a_process_do_not_reveal_how_their_requests_differ() {
    let [zeros, ones] = [0x00, 0xff].map(sealed_after_a_restore);
    let difference = Vec::from_iter(zeros.iter().zip(&ones).map(|(a, b)| a ^ b));
    expect_failure("bug-two-restored-snapshots-repeat-nonces", "a nonce was repeated", || {
        let shows_the_bodies = difference.windows(BODY_BYTES / 2).any(|run| run.iter().all(|&it| it == 0xff));
        assert!(!shows_the_bodies, "a nonce was repeated");
    });
}
