//! A model of address validation: rules V2 and V3 in the express lane, and V4 in the bulk lane.
//!
//! The caller is at one of two addresses, and may move once. An outsider delivers any of its packets from any address, at any
//! time and any number of times. It may also pass on what goes to the victim, whose address it forges.

use std::collections::BTreeSet;

use stateright::{Model, Property};

pub const NO_ANSWER_TO_THE_VICTIM: &str = "no answer goes to the victim";
pub const NEVER_BACK: &str = "an old packet does not take the session back to an old address";
pub const TRUE_GRANT_IS_SERVED: &str = "a forged copy does not use a grant up";
const MAX_PACKETS: u8 = 3;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Address {
    First,
    Second,
    Victim,
}

/// A rule left out.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Flaw {
    AnyTokenWillDo,
    OldPacketsMove,
    CallerBelievesAnyAddress,
    GrantIsServedAtOnce,
    GrantAsideCountsAsSeen,
}

pub struct Addresses {
    /// The outsider sees what goes to the victim.
    pub relays: bool,
    pub flaw: Option<Flaw>,
}

/// A token stands for the address that it was made for, since nobody can make one up.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct State {
    caller_at: Address,
    token: Option<Address>,
    /// The token that each of the caller's packets showed, by its number.
    packets: Vec<Option<Address>>,
    /// Where challenges have gone, in either lane.
    challenges: BTreeSet<Address>,
    /// The return address, and the number that validated it.
    validated: Option<(Address, u8)>,
    has_gone_back: bool,
    /// The bulk lane's one grant: from where it has been put aside, whether it counts as seen, and where it was served.
    aside: BTreeSet<Address>,
    is_seen: bool,
    served: Option<Address>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Step {
    Send,
    Move,
    Deliver { number: u8, from: Address },
    TakeChallenge(Address),
    DeliverGrant { from: Address },
    Echo(Address),
}

impl Addresses {
    fn has(&self, flaw: Flaw) -> bool {
        self.flaw == Some(flaw)
    }

    /// Whether the caller gets a challenge that went to `address`, and believes in it. Its patience has not run out.
    fn believes(&self, state: &State, address: Address) -> bool {
        address == state.caller_at
            || self.relays && address == Address::Victim && self.has(Flaw::CallerBelievesAnyAddress)
    }
}

impl Model for Addresses {
    type State = State;
    type Action = Step;

    fn init_states(&self) -> Vec<State> {
        let (token, packets, challenges, validated, has_gone_back, aside, is_seen, served) =
            Default::default();
        vec![State {
            caller_at: Address::First,
            token,
            packets,
            challenges,
            validated,
            has_gone_back,
            aside,
            is_seen,
            served,
        }]
    }

    fn actions(&self, state: &State, steps: &mut Vec<Step>) {
        steps.extend((state.packets.len() < MAX_PACKETS.into()).then_some(Step::Send));
        steps.extend((state.caller_at == Address::First).then_some(Step::Move));
        for from in [Address::First, Address::Second, Address::Victim] {
            steps.extend((0..state.packets.len() as u8).map(|number| Step::Deliver { number, from }));
            steps.push(Step::DeliverGrant { from });
            if self.believes(state, from) {
                steps.extend(state.challenges.contains(&from).then_some(Step::TakeChallenge(from)));
                steps.extend(state.aside.contains(&from).then_some(Step::Echo(from)));
            }
        }
    }

    fn next_state(&self, last: &State, step: Step) -> Option<State> {
        let mut state = last.clone();
        match step {
            Step::Send => state.packets.push(state.token),
            Step::Move => state.caller_at = Address::Second,
            Step::TakeChallenge(address) => state.token = Some(address),
            Step::Deliver { number, from } => {
                let shown = state.packets[usize::from(number)];
                let is_newest = state.validated.is_none_or(|(_, newest)| number > newest);
                if shown != Some(from) && !(shown.is_some() && self.has(Flaw::AnyTokenWillDo)) {
                    state.challenges.insert(from);
                } else if is_newest || self.has(Flaw::OldPacketsMove) {
                    state.has_gone_back |=
                        from == Address::First && matches!(state.validated, Some((Address::Second, _)));
                    state.validated = Some((from, number));
                }
            }
            Step::DeliverGrant { .. } if state.is_seen => return None,
            Step::DeliverGrant { from } if self.has(Flaw::GrantIsServedAtOnce) => {
                (state.is_seen, state.served) = (true, Some(from))
            }
            Step::DeliverGrant { from } => {
                state.aside.insert(from);
                state.is_seen = self.has(Flaw::GrantAsideCountsAsSeen);
            }
            Step::Echo(from) => (state.is_seen, state.served) = (true, state.served.or(Some(from))),
        }
        Some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(NO_ANSWER_TO_THE_VICTIM, |_, state: &State| {
                ![state.validated.map(|(address, _)| address), state.served].contains(&Some(Address::Victim))
            }),
            Property::always(NEVER_BACK, |_, state: &State| !state.has_gone_back),
            Property::always(TRUE_GRANT_IS_SERVED, |_, state: &State| {
                !state.is_seen || state.served.is_some() || state.aside.contains(&state.caller_at)
            }),
            Property::sometimes("both lanes follow a caller that has moved", |_, state: &State| {
                matches!((state.validated, state.served), (Some((Address::Second, _)), Some(Address::Second)))
            }),
        ]
    }
}
