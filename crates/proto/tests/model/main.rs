//! A model check of sessions and at-most-once: rules S1 to S8 and O1 to O6, in every order of events.
//!
//! The model is written from the rules, one function for each of the code's. It leaves out what only decides when
//! things happen (timers, probes, the replay window), and lets them happen at any time instead.

mod addresses;
mod bundles;
mod caller;
mod channels;
mod server;
mod successors;
mod wire_4;
mod world;

use stateright::{Checker, HasDiscoveries, Model};

use self::successors::{Proof, Successors};
use self::world::{Flaw, Limits};

const TWO_CALLS: Limits =
    Limits { calls: 2, hellos: 2, sessions: 2, disasters: 1, closes: false, flaw: None };
const ONE_CALL: Limits = Limits { calls: 1, hellos: 3, sessions: 3, disasters: 3, closes: false, flaw: None };
const TWO_CALLS_AND_A_CLOSE: Limits = Limits { hellos: 1, sessions: 1, closes: true, ..TWO_CALLS };
const ONE_CALL_AND_CLOSES: Limits = Limits { hellos: 2, sessions: 2, disasters: 2, closes: true, ..ONE_CALL };

fn explore(limits: Limits) -> impl Checker<Limits> {
    let threads = std::thread::available_parallelism().map_or(1, |cores| cores.get().min(4));
    limits.checker().threads(threads).finish_when(HasDiscoveries::AnyFailures).spawn_bfs().join()
}

/// Also checks that each kind of ending is reached, so that the promises are not kept by doing nothing.
fn assert_no_counterexample(limits: Limits) {
    let checker = explore(limits);
    println!("{limits:?}: {} states, depth {}", checker.unique_state_count(), checker.max_depth());
    checker.assert_properties();
}

#[test]
fn two_calls_keep_the_promises_through_a_restart_or_a_forgotten_session() {
    assert_no_counterexample(TWO_CALLS);
}

#[test]
fn one_call_keeps_the_promises_through_any_three_of_those() {
    assert_no_counterexample(ONE_CALL);
}

#[test]
fn calls_keep_the_promises_when_their_server_closes() {
    assert_no_counterexample(TWO_CALLS_AND_A_CLOSE);
    assert_no_counterexample(ONE_CALL_AND_CLOSES);
}

#[test]
#[ignore = "takes minutes and gigabytes"]
fn two_calls_keep_the_promises_in_a_larger_world() {
    assert_no_counterexample(Limits { hellos: 3, sessions: 3, disasters: 2, ..TWO_CALLS });
    assert_no_counterexample(Limits { closes: true, ..TWO_CALLS });
}

#[test]
fn without_any_one_of_the_rules_a_promise_is_broken() {
    use Flaw::*;
    use world::{NOT_EXECUTED_IS_FOR_EVER, ONCE, OWN_RESPONSE};
    for (flaw, limits, promise) in [
        (NonceRepeatsAfterRestart, TWO_CALLS, OWN_RESPONSE),
        (NameRepeatsAfterRestart, ONE_CALL, ONCE),
        (ReplayedHelloRevivesSession, ONE_CALL, ONCE),
        (RequestOpensSession, ONE_CALL, ONCE),
        (ClosedServerStartsCalls, TWO_CALLS_AND_A_CLOSE, NOT_EXECUTED_IS_FOR_EVER),
        (ClosedNamesTheFirstGap, TWO_CALLS_AND_A_CLOSE, NOT_EXECUTED_IS_FOR_EVER),
        (ClosedSpeaksForAnySession, ONE_CALL_AND_CLOSES, NOT_EXECUTED_IS_FOR_EVER),
        (CallMovesToNewSession, ONE_CALL, ONCE),
        (RefusalLeavesNoRecord, ONE_CALL, NOT_EXECUTED_IS_FOR_EVER),
        (RecordGoesWithEntry, ONE_CALL, ONCE),
        (FloorIsNoRecord, TWO_CALLS, ONCE),
        (EarlyCancelLeavesNoRecord, ONE_CALL, NOT_EXECUTED_IS_FOR_EVER),
        (CancelDoesNotAskHandler, ONE_CALL, NOT_EXECUTED_IS_FOR_EVER),
        (LostSessionMeansNotExecuted, ONE_CALL, NOT_EXECUTED_IS_FOR_EVER),
        (ForgottenMeansNotExecuted, ONE_CALL, NOT_EXECUTED_IS_FOR_EVER),
    ] {
        let checker = explore(Limits { flaw: Some((flaw, promise)), ..limits });
        let path = checker.discovery(promise).unwrap_or_else(|| panic!("{flaw:?} went unnoticed"));
        println!("{flaw:?} breaks \"{promise}\": {:?}\n", path.into_actions());
    }
}

#[test]
fn no_order_of_copies_sends_answers_to_an_address_that_is_not_the_callers() {
    for relays in [false, true] {
        addresses::Addresses { relays, flaw: None }.checker().spawn_bfs().join().assert_properties();
    }
}

#[test]
fn without_any_one_of_the_rules_for_addresses_a_promise_is_broken() {
    use addresses::Flaw::*;
    use addresses::{NEVER_BACK, NO_ANSWER_TO_THE_VICTIM, TRUE_GRANT_IS_SERVED};
    for (flaw, promise) in [
        (AnyTokenWillDo, NO_ANSWER_TO_THE_VICTIM),
        (OldPacketsMove, NEVER_BACK),
        (CallerBelievesAnyAddress, NO_ANSWER_TO_THE_VICTIM),
        (GrantIsServedAtOnce, NO_ANSWER_TO_THE_VICTIM),
        (GrantAsideCountsAsSeen, TRUE_GRANT_IS_SERVED),
    ] {
        let checker = addresses::Addresses { relays: true, flaw: Some(flaw) }.checker().spawn_bfs().join();
        assert!(checker.discovery(promise).is_some(), "{flaw:?} went unnoticed");
    }
}

const ONE_SUCCESSOR: Successors =
    Successors { calls: 2, hellos: 2, losses: 1, proof: Proof::Watermark, flaw: None };

#[test]
fn a_watermark_keeps_the_promises_whichever_servers_are_alive_and_wherever_packets_go() {
    for model in [ONE_SUCCESSOR, Successors { calls: 1, hellos: 3, losses: 0, ..ONE_SUCCESSOR }] {
        let checker = model.checker().threads(4).spawn_dfs().join();
        println!("{model:?}: {} states", checker.unique_state_count());
        checker.assert_properties();
    }
}

fn assert_both_promises_break(model: Successors) {
    let promises = [world::ONCE, world::NOT_EXECUTED_IS_FOR_EVER];
    let checker = model.checker().finish_when(HasDiscoveries::AllOf(promises.into())).spawn_bfs().join();
    for promise in promises {
        let path = checker.discovery(promise).unwrap_or_else(|| panic!("{model:?} went unnoticed"));
        println!("{:?} with {:?} breaks \"{promise}\": {:?}\n", model.proof, model.flaw, path.into_actions());
    }
}

#[test]
fn without_any_one_of_the_rules_for_watermarks_a_call_runs_twice() {
    use successors::Flaw::*;
    for flaw in [
        ReadsWithoutTheLock,
        AcceptsAfterUnlocking,
        RaisesAfterTheStart,
        FollowsTheLatestCall,
        MatchesByNameAlone,
        MissingMeansZero,
        OldCopySurvivesReboot,
        MovesTheCallBelow,
    ] {
        let (calls, losses) =
            (1 + usize::from(flaw == FollowsTheLatestCall), (flaw == OldCopySurvivesReboot).into());
        assert_both_promises_break(Successors { calls, losses, flaw: Some(flaw), ..ONE_SUCCESSOR });
    }
}

#[test]
fn a_successor_that_speaks_only_of_itself_proves_nothing() {
    for proof in [Proof::Receipt, Proof::AddressAge] {
        assert_both_promises_break(Successors { calls: 1, losses: 0, proof, ..ONE_SUCCESSOR });
    }
}
