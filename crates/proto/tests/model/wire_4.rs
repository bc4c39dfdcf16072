//! Runs the models of wire version 4: `bundles` and `channels`.

use std::fmt::Debug;
use std::hash::Hash;

use stateright::{Checker, HasDiscoveries, Model};

use crate::bundles::{self, Bundles, WHOLE};
use crate::channels::{self, Channels, UNACCEPTED_CALLS_MOVE};
use crate::world::{NOT_EXECUTED_IS_FOR_EVER, ONCE, OWN_RESPONSE};

const IN_PIECES: Bundles = Bundles { declared: [false; 2], pieces: 2, may_lose_session: false, flaw: None };
const UNDECLARED: Bundles = Bundles { pieces: 1, may_lose_session: true, ..IN_PIECES };
const DECLARED: Bundles = Bundles { declared: [true; 2], ..UNDECLARED };
const ONE_DECLARED: Bundles = Bundles { declared: [true, false], ..UNDECLARED };

trait Checkable:
    Model<State: Hash + Debug + Clone + PartialEq + Send + Sync, Action: Debug + Clone + PartialEq>
    + Copy
    + Debug
    + Send
    + Sync
    + 'static
{
    /// Also checks that each kind of ending is reached, so that the promises are not kept by doing nothing.
    fn assert_no_counterexample(self) {
        let checker = self.checker().threads(4).finish_when(HasDiscoveries::AnyFailures).spawn_dfs().join();
        println!("{self:?}: {} states", checker.unique_state_count());
        checker.assert_properties();
    }

    fn assert_breaks(self, promise: &'static str) {
        let checker = self.checker().finish_when(HasDiscoveries::AllOf([promise].into())).spawn_bfs().join();
        let path = checker.discovery(promise).unwrap_or_else(|| panic!("{self:?} went unnoticed"));
        println!("{self:?} breaks \"{promise}\": {:?}\n", path.into_actions());
    }
}

impl Checkable for Bundles {}
impl Checkable for Channels {}

#[test]
fn a_bundle_keeps_the_promises_however_its_pieces_and_cancels_mix() {
    IN_PIECES.assert_no_counterexample();
}

#[test]
fn bundles_keep_the_promises_when_their_session_is_lost() {
    for model in [UNDECLARED, DECLARED, ONE_DECLARED] {
        model.assert_no_counterexample();
    }
}

#[test]
#[ignore = "takes over a minute of processor time"]
fn bundles_in_pieces_keep_the_promises_when_their_session_is_lost() {
    for model in [UNDECLARED, DECLARED, ONE_DECLARED] {
        Bundles { pieces: 2, ..model }.assert_no_counterexample();
    }
}

#[test]
fn without_any_one_of_the_rules_for_bundles_a_promise_is_broken() {
    use bundles::Flaw::*;
    for (flaw, model, promise) in [
        (RetryDropsCancelledBytes, IN_PIECES, WHOLE),
        (VerdictRewritesAnswers, IN_PIECES, WHOLE),
        (AnswersAreNamedByFirstAlone, IN_PIECES, WHOLE),
        (OnlyTheFirstIsRecorded, UNDECLARED, ONCE),
        (OnlyTheFirstIsLookedUp, UNDECLARED, NOT_EXECUTED_IS_FOR_EVER),
        (UnsentCancelStaysInMask, UNDECLARED, NOT_EXECUTED_IS_FOR_EVER),
        (CancelBeforeLastPieceMeansNotExecuted, IN_PIECES, NOT_EXECUTED_IS_FOR_EVER),
        (WatermarkCountsTheFirstAlone, UNDECLARED, ONCE),
        (DeclaredSharesBundle, ONE_DECLARED, ONCE),
        (WatermarkSpeaksForDeclared, DECLARED, NOT_EXECUTED_IS_FOR_EVER),
        (ClosedNamesTheWatermark, DECLARED, NOT_EXECUTED_IS_FOR_EVER),
        (CopySpeaksForOriginal, DECLARED, NOT_EXECUTED_IS_FOR_EVER),
        (UndeclaredIsSentAgain, UNDECLARED, ONCE),
    ] {
        Bundles { flaw: Some(flaw), ..model }.assert_breaks(promise);
    }
}

#[test]
fn channels_keep_the_promises_wherever_their_server_dies_and_whichever_files_are_found() {
    // Each mishap can happen only once to each channel, so this is all of them.
    Channels { mishaps: 7, flaw: None }.assert_no_counterexample();
}

#[test]
fn without_any_one_of_the_rules_for_channels_a_promise_is_broken() {
    use channels::Flaw::*;
    for (flaw, promise) in [
        (CallerReopensChannel, OWN_RESPONSE),
        (ServerDropsChannelAlone, ONCE),
        (BitIsStoredAfterTheCall, ONCE),
        (BitIsStoredBeforeTheSlot, UNACCEPTED_CALLS_MOVE),
        (BitIsLoadedAndStored, ONCE),
        (FullFileLeavesNoBit, ONCE),
        (BitsAreErasedBeforeTheName, ONCE),
        (SessionsFileIsUnlockedFirst, ONCE),
        (MissingSlotMeansZero, ONCE),
        (MissingSessionMeansZero, ONCE),
        (WatermarkSpeaksForAnyChannel, ONCE),
        (ClosedSpeaksForAnyChannel, NOT_EXECUTED_IS_FOR_EVER),
    ] {
        Channels { mishaps: 1, flaw: Some(flaw) }.assert_breaks(promise);
    }
}
