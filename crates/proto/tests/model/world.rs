//! One caller, one server, and a network that may deliver any packet ever sent, at any time, any number of times.

use std::collections::BTreeSet;

use stateright::{Model, Property};

use crate::caller::{Call, Caller};
use crate::server::{Job, Server};

pub const ONCE: &str = "no call runs twice";
pub const NOT_EXECUTED_IS_FOR_EVER: &str = "a call that ended not executed never runs";
pub const OWN_RESPONSE: &str = "a call that ended executed has run, and the answer is its own";

/// How much may happen.
#[derive(Clone, Copy, Debug)]
pub struct Limits {
    pub calls: u8,
    pub hellos: u8,
    pub sessions: u8,
    /// Restarts of either end, and sessions forgotten by either.
    pub disasters: u8,
    /// Whether a server may close, which it survives for any time.
    pub closes: bool,
    /// A rule to leave out, and the one promise to check then.
    pub flaw: Option<(Flaw, &'static str)>,
}

/// The ways to leave a rule out.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Flaw {
    /// Rule S1.
    NonceRepeatsAfterRestart,
    /// Rule S2.
    NameRepeatsAfterRestart,
    /// Rule S2.
    ReplayedHelloRevivesSession,
    /// Rule S3.
    RequestOpensSession,
    /// Rule S3.
    ClosedServerStartsCalls,
    /// Rule S3.
    ClosedNamesTheFirstGap,
    /// Rule S3.
    ClosedSpeaksForAnySession,
    /// Rule O1.
    CallMovesToNewSession,
    /// Rule O2.
    RefusalLeavesNoRecord,
    /// Rule O3.
    RecordGoesWithEntry,
    /// Rule O3.
    FloorIsNoRecord,
    /// Rule O4.
    EarlyCancelLeavesNoRecord,
    /// Rule O4.
    CancelDoesNotAskHandler,
    /// Rule O5.
    LostSessionMeansNotExecuted,
    /// Rule O5.
    ForgottenMeansNotExecuted,
}

/// All that a session's secret is made from. A packet opens only under the same.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct SessionId {
    pub incarnation: u8,
    pub count: u8,
    pub nonce: u8,
}

/// What a server says of a call, and how a call ends.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Ending {
    /// A response, or an error after the handler started, for the request of this call.
    Executed {
        call: u8,
    },
    NotExecuted,
    Unknown,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Packet {
    Hello {
        nonce: u8,
        previous: Option<SessionId>,
    },
    Welcome {
        nonce: u8,
        session: SessionId,
    },
    /// `call` stands for the request's bytes.
    Request {
        session: SessionId,
        seq: u8,
        floor: u8,
        call: u8,
    },
    Cancel {
        session: SessionId,
        seq: u8,
    },
    Ack {
        session: SessionId,
        seq: u8,
    },
    Answer {
        session: SessionId,
        seq: u8,
        ending: Ending,
    },
    Closed {
        session: SessionId,
        from: u8,
    },
}

/// What both ends can touch.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Outside {
    /// Nothing is taken out on delivery. A loss is a packet that is never chosen.
    pub network: BTreeSet<Packet>,
    pub flaw: Option<Flaw>,
}

impl Outside {
    pub fn send(&mut self, packet: Packet) {
        self.network.insert(packet);
    }

    pub fn has(&self, flaw: Flaw) -> bool {
        self.flaw == Some(flaw)
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct World {
    caller: Caller,
    server: Server,
    outside: Outside,
    /// How often each call's handler has started.
    runs: [u8; 2],
    disasters: u8,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Step {
    Deliver(Packet),
    /// At first contact, after silence, or after a reset, which anyone can forge.
    SendHello,
    /// For the first time, or again with the present floor.
    Send(u8),
    Cancel(u8),
    TimeOut(u8),
    /// The rest of a request has arrived.
    Dispatch(SessionId, u8),
    /// For overload, draining, size or lateness.
    Refuse(SessionId, u8),
    /// A call's deadline has passed at its server.
    Sweep(SessionId, u8),
    Run(Job),
    Decline(Job),
    ServerCloses,
    CallerForgets,
    ServerForgets(SessionId),
    CallerRestarts,
    ServerRestarts,
}

impl Model for Limits {
    type State = World;
    type Action = Step;

    fn init_states(&self) -> Vec<World> {
        let outside = Outside { network: BTreeSet::new(), flaw: self.flaw.map(|(flaw, _)| flaw) };
        vec![World {
            caller: Caller::default(),
            server: Server::default(),
            outside,
            runs: [0; 2],
            disasters: 0,
        }]
    }

    fn actions(&self, world: &World, steps: &mut Vec<Step>) {
        steps.extend(world.outside.network.iter().copied().map(Step::Deliver));
        steps.push(Step::SendHello);
        steps.extend(
            (0..self.calls).flat_map(|call| [Step::Send(call), Step::Cancel(call), Step::TimeOut(call)]),
        );
        for (session, seq) in world.server.entries() {
            steps.extend([Step::Dispatch, Step::Refuse, Step::Sweep].map(|step| step(session, seq)));
        }
        steps.extend(world.server.jobs.iter().flat_map(|&job| [Step::Run(job), Step::Decline(job)]));
        steps.extend(self.closes.then_some(Step::ServerCloses));
        if world.disasters < self.disasters {
            steps.extend([Step::CallerForgets, Step::CallerRestarts, Step::ServerRestarts]);
            steps.extend(world.server.sessions().map(Step::ServerForgets));
        }
    }

    fn next_state(&self, before: &World, step: Step) -> Option<World> {
        let mut world = before.clone();
        let World { caller, server, outside, runs, disasters } = &mut world;
        match step {
            Step::Deliver(Packet::Welcome { nonce, session }) => {
                caller.handle_welcome(nonce, session, outside)
            }
            Step::Deliver(Packet::Answer { session, seq, ending }) => {
                caller.handle_answer(session, seq, ending, outside)
            }
            Step::Deliver(Packet::Closed { session, from }) => caller.handle_closed(session, from, outside),
            Step::Deliver(Packet::Hello { nonce, previous }) => server.handle_hello(nonce, previous, outside),
            Step::Deliver(frame) => server.handle_frame(frame, outside),
            Step::SendHello => caller.start_handshake(outside),
            Step::Send(call) => caller.send(call, outside),
            Step::Cancel(call) => caller.cancel(call, outside),
            Step::TimeOut(call) => caller.end(call, Ending::Unknown, outside),
            Step::Dispatch(session, seq) => server.dispatch(session, seq),
            Step::Refuse(session, seq) => server.refuse(session, seq, outside),
            Step::Sweep(session, seq) => server.sweep(session, seq, outside),
            Step::Run(job) => {
                runs[usize::from(job.call)] += 1;
                server.answer(job, Ending::Executed { call: job.call }, outside);
            }
            Step::Decline(job) => server.answer(job, Ending::NotExecuted, outside),
            Step::ServerCloses => server.close(outside),
            Step::CallerForgets => caller.forget(),
            Step::ServerForgets(session) => server.forget(session),
            Step::CallerRestarts => caller.restart(outside),
            Step::ServerRestarts => server.restart(outside),
        }
        *disasters += u8::from(matches!(
            step,
            Step::CallerForgets | Step::ServerForgets(_) | Step::CallerRestarts | Step::ServerRestarts
        ));
        // Worlds that differ only in packets that the caller would ignore for ever are the same world.
        outside.network.retain(|packet| caller.may_heed(packet, outside.flaw));
        (world != *before).then_some(world)
    }

    fn within_boundary(&self, world: &World) -> bool {
        world.caller.hellos <= self.hellos
            && world.server.opened <= self.sessions
            && world.runs.iter().all(|&runs| runs <= 2)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        let mut properties = vec![
            Property::always(ONCE, |_, world: &World| world.runs.iter().all(|&runs| runs <= 1)),
            Property::always(NOT_EXECUTED_IS_FOR_EVER, |_, world: &World| {
                !world.any(|_, ending, runs| ending == Ending::NotExecuted && runs > 0)
            }),
            Property::always(OWN_RESPONSE, |_, world: &World| {
                !world.any(|own, ending, runs| matches!(ending, Ending::Executed { call } if call != own || runs == 0))
            }),
            Property::sometimes("a call succeeds after a disaster", |_, world: &World| {
                world.disasters > 0 && world.any(|call, ending, _| ending == Ending::Executed { call })
            }),
            Property::sometimes("a call is refused", |_, world: &World| {
                world.any(|_, ending, _| ending == Ending::NotExecuted)
            }),
            Property::sometimes("a call ends unknown and has run", |_, world: &World| {
                world.any(|_, ending, runs| ending == Ending::Unknown && runs == 1)
            }),
        ];
        properties.retain(|property| self.flaw.is_none_or(|(_, promise)| promise == property.name));
        properties
    }
}

impl World {
    /// Whether `holds` for some call that has ended, given its index, its ending and its runs.
    fn any(&self, holds: impl Fn(u8, Ending, u8) -> bool) -> bool {
        let mut calls = (0..).zip(self.caller.calls).zip(self.runs);
        calls.any(|((index, call), runs)| matches!(call, Call::Ended(ending) if holds(index, ending, runs)))
    }
}
