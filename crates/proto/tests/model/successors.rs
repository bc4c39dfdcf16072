//! A model of rule S8: when may a call that has left move to another server's session?
//!
//! Three server processes start, close and die in any order, two of them on one host, and any of them may be alive at once.
//! Every packet may reach every process, at any time and any number of times. That covers duplicates, delay, moved addresses,
//! aliases and NAT, so the model has no addresses.

use std::collections::{BTreeMap, BTreeSet};

use stateright::{Model, Property};

use crate::world::{NOT_EXECUTED_IS_FOR_EVER, ONCE};

/// The host of each process.
const HOSTS: [usize; 3] = [0, 0, 1];

/// What convinces a caller that its call has not run.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Proof {
    /// Rule S8.
    Watermark,
    /// A rejected design: the request has reached the new server, which was up before it left. Clocks are perfect.
    Receipt,
    /// A rejected design: the new server got the old one's port, on the same host, before the request left. The caller judges
    /// "before" by the ages of the two, and its clock may stand still.
    AddressAge,
}

/// The ways to get rule S8 wrong.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Flaw {
    ReadsWithoutTheLock,
    AcceptsAfterUnlocking,
    RaisesAfterTheStart,
    FollowsTheLatestCall,
    MatchesByNameAlone,
    MissingMeansZero,
    OldCopySurvivesReboot,
    MovesTheCallBelow,
}

#[derive(Clone, Copy, Debug)]
pub struct Successors {
    pub calls: usize,
    pub hellos: u8,
    /// Reboots, and sessions that a server forgets.
    pub losses: u8,
    pub proof: Proof,
    pub flaw: Option<Flaw>,
}

/// The first session of every process has the same name, so names collide as often as they can.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Session {
    name: u8,
    secret: usize,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Request {
    session: Session,
    seq: u8,
    call: usize,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Welcome {
    session: Session,
    /// No call of the previous session from this number on has run, or will.
    watermark: Option<u8>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
enum Life {
    #[default]
    Unborn,
    Serving,
    /// It has let go of its port and its watermarks, but its handlers still run.
    Closed,
    Dead,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
struct Process {
    life: Life,
    has_lock: bool,
    opened: u8,
    recorded: BTreeMap<Session, BTreeSet<u8>>,
    jobs: BTreeSet<Request>,
    /// The requests that had left when it started, and those of unknown sessions that have reached it. Only rejected designs use these.
    older: BTreeSet<Request>,
    strays: BTreeSet<Request>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
enum Call {
    #[default]
    Waiting,
    Sent(Request),
    NotExecuted,
    Unknown,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct World {
    processes: [Process; 3],
    watermarks: [BTreeMap<Session, u8>; 2],
    requests: BTreeSet<Request>,
    /// The answers to the open hello. A caller heeds no others (rule S1).
    welcomes: BTreeSet<Welcome>,
    hellos: u8,
    session: Option<Session>,
    next_seq: u8,
    calls: [Call; 2],
    runs: [u8; 2],
    has_moved: bool,
    clock_has_stood_still: bool,
    losses: u8,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Step {
    Start(usize),
    Close(usize),
    Kill(usize),
    Reboot {
        host: usize,
    },
    Forget(usize, Session),
    /// The caller's open hello reaches this process.
    Hello(usize),
    /// Calls that have not run either move, or end "not executed".
    Heed {
        welcome: Welcome,
        moves: bool,
    },
    Send {
        call: usize,
    },
    Deliver(usize, Request),
    Run(usize, Request),
    CallersClockStandsStill,
}

impl Successors {
    fn has(&self, flaw: Flaw) -> bool {
        self.flaw == Some(flaw)
    }

    fn start(&self, world: &mut World, at: usize) {
        let is_free = world.processes.iter().zip(HOSTS).all(|(it, host)| host != HOSTS[at] || !it.has_lock);
        let older = if self.proof == Proof::Watermark { BTreeSet::new() } else { world.requests.clone() };
        if is_free || self.proof != Proof::AddressAge {
            world.processes[at] =
                Process { life: Life::Serving, has_lock: is_free, older, ..Process::default() };
        }
    }

    fn welcome(&self, world: &mut World, at: usize) {
        let watermark = world.session.and_then(|previous| self.testify(world, at, previous));
        let process = &mut world.processes[at];
        let session = Session { name: process.opened, secret: at };
        process.opened += 1;
        process.recorded.insert(session, BTreeSet::new());
        if process.has_lock {
            world.watermarks[HOSTS[at]].insert(session, 0);
        }
        world.welcomes.insert(Welcome { session, watermark });
    }

    fn testify(&self, world: &World, at: usize, previous: Session) -> Option<u8> {
        let process = &world.processes[at];
        let latest = world.requests.iter().rfind(|it| it.session == previous);
        let is_newer = |request| !process.older.contains(request);
        match self.proof {
            Proof::Receipt => {
                latest.filter(|it| process.strays.contains(it) && is_newer(it)).map(|it| it.seq)
            }
            Proof::AddressAge if HOSTS[previous.secret] != HOSTS[at] || previous.secret == at => None,
            Proof::AddressAge => {
                latest.filter(|it| is_newer(it) || world.clock_has_stood_still).map(|it| it.seq)
            }
            Proof::Watermark if !process.has_lock && !self.has(Flaw::ReadsWithoutTheLock) => None,
            Proof::Watermark => {
                let by_name = self.has(Flaw::MatchesByNameAlone);
                let is_it = |it: Session| it == previous || by_name && it.name == previous.name;
                let found = world.watermarks[HOSTS[at]].iter().find(|&(&session, _)| is_it(session));
                found.map(|(_, &seq)| seq).or(self.has(Flaw::MissingMeansZero).then_some(0))
            }
        }
    }

    fn deliver(&self, world: &mut World, at: usize, request: Request) {
        let process = &mut world.processes[at];
        let accepts = process.life == Life::Serving || self.has(Flaw::AcceptsAfterUnlocking);
        let Some(recorded) = process.recorded.get_mut(&request.session) else {
            return process.strays.extend((self.proof == Proof::Receipt).then_some(request));
        };
        if accepts && recorded.insert(request.seq) {
            process.jobs.insert(request);
            if !self.has(Flaw::RaisesAfterTheStart) {
                self.raise(world, at, request);
            }
        }
    }

    fn raise(&self, world: &mut World, at: usize, Request { session, seq, .. }: Request) {
        let watermark = world.watermarks[HOSTS[at]].get_mut(&session);
        if let Some(watermark) = watermark.filter(|_| world.processes[at].has_lock) {
            *watermark =
                if self.has(Flaw::FollowsTheLatestCall) { seq + 1 } else { (seq + 1).max(*watermark) };
        }
    }

    fn heed(&self, world: &mut World, Welcome { session, watermark }: Welcome, moves: bool) {
        let slack = u8::from(self.has(Flaw::MovesTheCallBelow));
        for call in &mut world.calls {
            let Call::Sent(Request { seq, .. }) = *call else { continue };
            *call = match watermark.is_some_and(|watermark| seq + slack >= watermark) {
                true if moves => Call::Waiting,
                true => Call::NotExecuted,
                false => Call::Unknown,
            };
            world.has_moved |= *call == Call::Waiting;
        }
        (world.session, world.next_seq, world.hellos) = (Some(session), 0, world.hellos + 1);
        world.welcomes.clear();
    }
}

impl Model for Successors {
    type State = World;
    type Action = Step;

    fn init_states(&self) -> Vec<World> {
        vec![World::default()]
    }

    fn actions(&self, world: &World, steps: &mut Vec<Step>) {
        let may_lose = world.losses < self.losses;
        for (at, process) in world.processes.iter().enumerate() {
            match process.life {
                // The first two are alike, so they may as well start in order.
                Life::Unborn if at == 1 && world.processes[0].life == Life::Unborn => {}
                Life::Unborn => steps.push(Step::Start(at)),
                Life::Dead => {}
                Life::Serving | Life::Closed => {
                    steps.extend([Step::Close(at), Step::Kill(at)]);
                    steps.extend(world.requests.iter().map(|&request| Step::Deliver(at, request)));
                    steps.extend(process.jobs.iter().map(|&request| Step::Run(at, request)));
                    steps
                        .extend(process.recorded.keys().filter(|_| may_lose).map(|&it| Step::Forget(at, it)));
                    // A server that has the session, or has opened one for this hello, changes nothing (rule S4).
                    let mut known =
                        world.session.into_iter().chain(world.welcomes.iter().map(|it| it.session));
                    if world.hellos < self.hellos && !known.any(|it| process.recorded.contains_key(&it)) {
                        steps.push(Step::Hello(at));
                    }
                }
            }
        }
        for &welcome in &world.welcomes {
            steps.extend([true, false].map(|moves| Step::Heed { welcome, moves }));
        }
        let waiting = world.calls[..self.calls].iter().position(|&call| call == Call::Waiting);
        steps.extend(waiting.map(|call| Step::Send { call }));
        steps.extend(may_lose.then_some(Step::Reboot { host: 0 }));
        steps.extend((self.proof == Proof::AddressAge).then_some(Step::CallersClockStandsStill));
    }

    fn next_state(&self, before: &World, step: Step) -> Option<World> {
        let (mut world, dead) = (before.clone(), Process { life: Life::Dead, ..Process::default() });
        match step {
            Step::Start(at) => self.start(&mut world, at),
            Step::Close(at) => {
                (world.processes[at].life, world.processes[at].has_lock) = (Life::Closed, false)
            }
            Step::Kill(at) => world.processes[at] = dead,
            Step::Reboot { host } => {
                let on_host = world.processes.iter_mut().zip(HOSTS).filter(|(_, its)| *its == host);
                on_host.filter(|(it, _)| it.life != Life::Unborn).for_each(|(it, _)| *it = dead.clone());
                world.watermarks[host].values_mut().for_each(|watermark| *watermark = 0);
                world.watermarks[host].retain(|_, _| self.has(Flaw::OldCopySurvivesReboot));
                world.losses += 1;
            }
            Step::Forget(at, session) => {
                world.processes[at].recorded.remove(&session);
                world.watermarks[HOSTS[at]].remove(&session);
                world.losses += 1;
            }
            Step::Hello(at) => self.welcome(&mut world, at),
            Step::Heed { welcome, moves } => self.heed(&mut world, welcome, moves),
            Step::Send { call } => {
                let request = Request { session: world.session?, seq: world.next_seq, call };
                (world.calls[call], world.next_seq) = (Call::Sent(request), request.seq + 1);
                world.requests.insert(request);
            }
            Step::Deliver(at, request) => self.deliver(&mut world, at, request),
            Step::Run(at, request) => {
                world.processes[at].jobs.remove(&request);
                world.runs[request.call] += 1;
                if self.has(Flaw::RaisesAfterTheStart) {
                    self.raise(&mut world, at, request);
                }
            }
            Step::CallersClockStandsStill => world.clock_has_stood_still = true,
        }
        (world != *before).then_some(world)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(ONCE, |_, world: &World| world.runs.iter().all(|&runs| runs <= 1)),
            Property::always(NOT_EXECUTED_IS_FOR_EVER, |_, world: &World| {
                world.calls.iter().zip(world.runs).all(|(&call, runs)| call != Call::NotExecuted || runs == 0)
            }),
            Property::sometimes("a call moves, and every call runs", |model, world: &World| {
                world.has_moved && world.runs[..model.calls].iter().all(|&runs| runs == 1)
            }),
        ]
    }
}
