//! Peers that hold the key and break the rules. They may harm their own calls, and nobody else's.

use std::time::Duration;

use super::hostile::member::{MEMBER, Member, usual_terms};
use super::network::*;
use crate::units::{Chunk, Chunks, GrantNumber, Seq, SessionId};
use crate::wire::Terms;
use crate::wire::bulk::Grant;
use crate::*;

/// Rule M1.
#[test]
fn terms_that_allow_a_head_larger_than_a_send_are_refused() {
    let mut network = Network::new(1);
    let call = network.call(0, MEMBER, ECHO, payload(65_535));
    Member::welcome(&mut network, SessionId(1), Terms { short_bytes: u16::MAX.into(), ..usual_terms() });
    assert_eq!(network.finish(call), Err(Failure::NotExecuted(Refusal::Unreachable)));
    network.assert_nothing_is_left();
}
