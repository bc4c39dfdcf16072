//! A driver is asked before a request first leaves, so that it can say "not executed" without the state machine.

use super::network::{ECHO, Network, address, payload};
use crate::{Failure, NewCall, Refusal};

#[test]
fn a_call_that_the_driver_holds_back_never_leaves_with_a_session_or_without_and_hedged_or_not() {
    for (has_session, backup) in [(false, None), (true, None), (false, Some(2)), (true, Some(2))] {
        let mut network = Network::new(3);
        if has_session {
            [1, 2].into_iter().for_each(|server| network.echo(0, server, 10));
        }
        network.hosts[0].express.ask_before_sending(|_, _| false);
        let call = NewCall { backup: backup.map(address), ..network.new_call(1, ECHO, payload(10)) };
        let (executed, (call, _)) = (network.executed.len(), network.start(0, call));
        assert_eq!(network.finish(call), Err(Failure::NotExecuted(Refusal::Expired)));
        assert_eq!(network.executed.len(), executed);
        network.assert_nothing_is_left();
    }
}
