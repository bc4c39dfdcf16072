//! Two copies of one running process, as when a snapshot of a virtual machine is restored twice.

use std::collections::BTreeSet;

use bytes::Bytes;
use lanebreak_test_support::expect_failure;

use super::network::*;
use crate::wire::kind;

/// The packets of an echo of so many bytes that are all `byte`, between hosts that have a session.
/// The virtual network is deterministic, so up to that call every run is a copy of the same two processes.
fn sent_after_a_restore(byte: u8, length: usize) -> Vec<Packet> {
    let mut network = Network::new(2);
    network.echo(0, 1, 10);
    network.sent.clear();
    let call = network.call(0, 1, ECHO, Bytes::from(vec![byte; length]));
    network.finish(call).unwrap();
    network.sent
}

/// Under one key and nonce, two ciphertexts differ in just the bits in which their plaintexts do (rule K4).
#[test]
fn two_copies_of_a_process_do_not_reveal_how_their_messages_differ() {
    let mut kinds = BTreeSet::new();
    for length in [16, 20_000] {
        let [zeros, ones] = [0x00, 0xff].map(|byte| sent_after_a_restore(byte, length));
        assert_eq!(zeros.len(), ones.len());
        for (one, other) in zeros.iter().zip(&ones).map(|(one, other)| (&one.bytes, &other.bytes)) {
            let difference = Vec::from_iter(one.iter().zip(other).map(|(a, b)| a ^ b));
            let shows_the_bodies = difference.windows(8).any(|run| run == [0xff; 8]);
            assert!(!shows_the_bodies && one != other, "a nonce was repeated in kind {}", one[0]);
            kinds.insert(one[0]);
        }
    }
    assert_eq!(kinds, [kind::FROM_CALLER, kind::FROM_SERVER, kind::GRANT, kind::DONE, kind::DATA].into());
}

#[test]
fn two_copies_of_a_server_run_a_call_once_between_them() {
    let request = sent_after_a_restore(0, 16).swap_remove(0);
    let runs = [(); 2].map(|()| {
        let mut network = Network::new(2);
        network.echo(0, 1, 10);
        network.inject(request.clone(), network.now);
        network.run(MS);
        network.executed.len() - 1
    });
    expect_failure("bug-each-copy-of-a-snapshot-can-run-a-call", "each copy ran it", || {
        assert!(runs != [1, 1], "each copy ran it");
    });
}
