//! A model of twins: a hedged call whose two legs reach one server, by two sessions (journal/decisions/wire-version-4.md).
//!
//! Leg 1 names leg 0 as its twin. Each is the only call of its channel, so a channel is its one record.

use stateright::{Model, Property};

use crate::world::{Ending, NOT_EXECUTED_IS_FOR_EVER, ONCE};

#[derive(Clone, Copy, Debug)]
pub struct Twins {
    pub flaw: Option<Flaw>,
}

/// The ways to leave a rule out.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Flaw {
    TwinIsNotLookedUp,
    TwinIsNotRecorded,
    UnopenedChannelIsNotMade,
    ForgottenSessionMeansUnrecorded,
    LegsMeetOnDifferentShards,
    JoinedLegIsCancelledAlone,
    SecondLegRaisesNoWatermark,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
enum Record {
    /// The session is known, but no packet of the channel has come.
    #[default]
    Unopened,
    Unrecorded,
    /// It gets the answer of the queued job, if that is still to come.
    Waiting,
    Recorded,
    SessionForgotten,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Leg {
    record: Record,
    is_watermark_raised: bool,
    /// Whether the caller has been told, or may yet be, that this leg was executed, or that it was not.
    hears_executed: bool,
    hears_not_executed: bool,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct World {
    legs: [Leg; 2],
    /// The second leg's shard has found its twin unrecorded, and has yet to record it.
    has_looked: bool,
    has_crashed: bool,
    jobs: u8,
    runs: u8,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Step {
    /// Some other packet of the leg's channel arrives.
    Open(usize),
    First,
    Second,
    LookUpTwin,
    Cancel(usize),
    /// By an ACK, a floor or the deadline.
    Release(usize),
    Forget(usize),
    Run,
    Decline,
    /// The successor finds every watermark.
    Crash,
}

impl Leg {
    fn is_new(self) -> bool {
        matches!(self.record, Record::Unopened | Record::Unrecorded)
    }
}

impl Twins {
    fn has(&self, flaw: Flaw) -> bool {
        self.flaw == Some(flaw)
    }

    fn handle_second(&self, world: &mut World) {
        let [first, second] = &mut world.legs;
        let is_forgotten = first.record == Record::SessionForgotten;
        let starts = first.is_new()
            || world.has_looked
            || self.has(Flaw::TwinIsNotLookedUp)
            || is_forgotten && self.has(Flaw::ForgottenSessionMeansUnrecorded);
        if !starts {
            second.record = if first.record == Record::Waiting { Record::Waiting } else { Record::Recorded };
            return;
        }
        let skips_twin = self.has(Flaw::TwinIsNotRecorded)
            || first.record == Record::Unopened && self.has(Flaw::UnopenedChannelIsNotMade);
        if first.is_new() && !skips_twin {
            first.record = Record::Waiting;
        }
        second.record = Record::Waiting;
        // The first leg's watermark need not rise: the hedged call is *not executed* only if both legs are (rule F7).
        second.is_watermark_raised = !self.has(Flaw::SecondLegRaisesNoWatermark);
        world.jobs += 1;
    }
}

impl World {
    fn answer(&mut self, ending: Ending) {
        self.jobs -= 1;
        for leg in self.legs.iter_mut().filter(|leg| leg.record == Record::Waiting) {
            leg.record = Record::Recorded;
            leg.hears_not_executed |= ending == Ending::NotExecuted;
            leg.hears_executed |= ending != Ending::NotExecuted;
        }
    }
}

impl Model for Twins {
    type State = World;
    type Action = Step;

    fn init_states(&self) -> Vec<World> {
        vec![World::default()]
    }

    fn actions(&self, world: &World, steps: &mut Vec<Step>) {
        if world.has_crashed {
            return;
        }
        for (at, leg) in world.legs.iter().enumerate() {
            steps.extend(leg.is_new().then_some([Step::First, Step::Second][at]));
            steps.extend(leg.is_new().then_some(Step::Open(at)));
            if leg.record != Record::SessionForgotten {
                steps.extend([Step::Cancel, Step::Release, Step::Forget].map(|step| step(at)));
            }
        }
        steps.extend(self.has(Flaw::LegsMeetOnDifferentShards).then_some(Step::LookUpTwin));
        steps.extend([Step::Run, Step::Decline].into_iter().filter(|_| world.jobs > 0));
        steps.push(Step::Crash);
    }

    fn next_state(&self, before: &World, step: Step) -> Option<World> {
        let mut world = before.clone();
        match step {
            Step::Open(at) => world.legs[at].record = Record::Unrecorded,
            Step::First => {
                (world.legs[0].record, world.legs[0].is_watermark_raised) = (Record::Waiting, true);
                world.jobs += 1;
            }
            Step::Second => self.handle_second(&mut world),
            Step::LookUpTwin => world.has_looked |= world.legs[0].is_new(),
            Step::Cancel(at) => {
                let leg = &mut world.legs[at];
                if leg.is_new() || leg.record == Record::Waiting && self.has(Flaw::JoinedLegIsCancelledAlone)
                {
                    (leg.record, leg.hears_not_executed) = (Record::Recorded, true);
                }
            }
            Step::Release(at) => world.legs[at].record = Record::Recorded,
            Step::Forget(at) => world.legs[at].record = Record::SessionForgotten,
            Step::Run => {
                world.runs += 1;
                world.answer(Ending::Executed { call: 0 });
            }
            Step::Decline => world.answer(Ending::NotExecuted),
            Step::Crash => {
                world.has_crashed = true;
                for leg in world.legs.iter_mut().filter(|leg| leg.record != Record::SessionForgotten) {
                    leg.hears_not_executed |= !leg.is_watermark_raised;
                }
            }
        }
        (world != *before).then_some(world)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(ONCE, |_, world: &World| world.runs <= 1),
            Property::always(NOT_EXECUTED_IS_FOR_EVER, |_, world: &World| {
                world.runs == 0 || !world.legs.iter().all(|leg| leg.hears_not_executed)
            }),
            Property::sometimes("the second leg gets the first one's response", |_, world: &World| {
                world.legs[0].is_watermark_raised && world.legs[1].hears_executed
            }),
            Property::sometimes("the second leg runs, and both are answered", |_, world: &World| {
                world.legs[1].is_watermark_raised && world.legs.iter().all(|leg| leg.hears_executed)
            }),
            Property::sometimes("neither leg is executed", |_, world: &World| {
                world.legs.iter().all(|leg| leg.hears_not_executed)
            }),
        ]
    }
}
