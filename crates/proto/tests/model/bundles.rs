//! A model of bundles and of declared calls, on one channel (journal/decisions/wire-version-4.md).
//!
//! Two calls leave together or apart. The network may deliver any frame ever sent, at any time, any number of times.
//! The first session may be lost, by a crash, a close or forgetting, and a second one then takes its place.
//!
//! Handshakes are in `world`, and the files of watermarks in `channels`. A floor does what some ACKs do, and a STATUS
//! can only end a call as a timeout does, so neither is here.

use std::collections::{BTreeMap, BTreeSet};

use stateright::{Model, Property};

use crate::world::{Ending, NOT_EXECUTED_IS_FOR_EVER, ONCE, OWN_RESPONSE};

pub const WHOLE: &str = "no block is put together from the pieces of different blocks";

#[derive(Clone, Copy, Debug)]
pub struct Bundles {
    /// Which calls are declared idempotent.
    pub declared: [bool; 2],
    /// Into how many pieces each block is cut.
    pub pieces: u8,
    pub may_lose_session: bool,
    pub flaw: Option<Flaw>,
}

/// The ways to leave a rule out.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Flaw {
    RetryDropsCancelledBytes,
    /// A response becomes the verdict *response refused* within its block, as it may in wire version 3.
    VerdictRewritesAnswers,
    AnswersAreNamedByFirstAlone,
    OnlyTheFirstIsRecorded,
    OnlyTheFirstIsLookedUp,
    UnsentCancelStaysInMask,
    CancelBeforeLastPieceMeansNotExecuted,
    WatermarkCountsTheFirstAlone,
    DeclaredSharesBundle,
    WatermarkSpeaksForDeclared,
    ClosedNamesTheWatermark,
    CopySpeaksForOriginal,
    UndeclaredIsSentAgain,
}

/// Some of a bundle's calls. Bit `i` stands for the number `first + i`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Named {
    session: u8,
    first: u8,
    mask: u8,
}

impl Named {
    /// Each call's place in the bundle, and its number.
    fn calls(self) -> impl Iterator<Item = (usize, u8)> {
        (0..2).filter(move |place| self.mask >> place & 1 == 1).map(move |at| (at.into(), self.first + at))
    }
}

/// A block's bytes, by place in the bundle. A call's index stands for its request.
type Block<T> = [Option<T>; 2];

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Frame {
    Requests {
        named: Named,
        piece: u8,
        block: Block<u8>,
        is_declared: bool,
    },
    Cancel(Named),
    Ack(Named),
    Answers {
        named: Named,
        piece: u8,
        block: Block<Ending>,
    },
    /// The second server has welcomed the caller, and has stated its watermark.
    Watermark(Option<u8>),
    Closed {
        from: u8,
    },
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
enum Stage {
    #[default]
    Waiting,
    /// It has its number, and its bytes are in a block.
    Bundled {
        first: u8,
        seq: u8,
    },
    Ended(Ending),
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Call {
    stage: Stage,
    /// A bit for each piece that has left, in this session, with this call in its mask.
    pieces_sent: u8,
    is_cancelled: bool,
    /// It was declared, and had left in a session that is lost.
    may_have_run: bool,
}

/// The pieces of a block that have arrived.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
struct Assembly<T> {
    block: Block<T>,
    pieces: u8,
    /// The union of their masks.
    mask: u8,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
struct Caller {
    session: u8,
    next_seq: u8,
    calls: [Call; 2],
    requests: BTreeMap<u8, Block<u8>>,
    answers: BTreeMap<Named, Assembly<Ending>>,
    closed_from: Option<u8>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
enum Entry {
    Running,
    /// It waits for a block of answers.
    Ready(Ending),
}

/// A request that the application holds. It may still run after the server has let go of it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Job {
    session: u8,
    first: u8,
    seq: u8,
    call: u8,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
struct Server {
    session: u8,
    requests: BTreeMap<u8, Assembly<u8>>,
    recorded: BTreeSet<u8>,
    /// By `first` and number.
    entries: BTreeMap<(u8, u8), Entry>,
    watermark: u8,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct World {
    caller: Caller,
    server: Server,
    jobs: BTreeSet<Job>,
    /// Nothing is taken out on delivery. A loss is a frame that is never chosen.
    network: BTreeSet<Frame>,
    /// How often each call's handler has started, in each session.
    runs: [[u8; 2]; 2],
    has_mixed_blocks: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Step {
    /// Bit `i` stands for the call with index `i`.
    Bundle {
        calls: u8,
    },
    Send {
        first: u8,
        piece: u8,
    },
    Cancel(usize),
    TimeOut(usize),
    Deliver(Frame),
    /// The design does not say whose mask counts when tries differ, so a server may heed any that it has seen.
    Complete {
        frame: Frame,
        mask: u8,
    },
    Run(Job),
    /// For overload, lateness or a CANCEL.
    Decline(Job),
    /// The answers of a bundle that are ready become a block.
    Flush {
        first: u8,
    },
    ServerCrashes,
    ServerCloses,
    ServerForgets,
}

impl Bundles {
    fn has(&self, flaw: Flaw) -> bool {
        self.flaw == Some(flaw)
    }

    fn all_pieces(&self) -> u8 {
        (1 << self.pieces) - 1
    }

    fn bundle(&self, caller: &mut Caller, calls: u8) -> Option<()> {
        let members: Vec<u8> = (0..2).filter(|call| calls >> call & 1 == 1).collect();
        let is_mixed = members.len() == 2 && self.declared[0] != self.declared[1];
        if is_mixed && !self.has(Flaw::DeclaredSharesBundle) {
            return None;
        }
        let first = caller.next_seq;
        for &index in &members {
            let call = Some(&mut caller.calls[usize::from(index)]).filter(|it| it.stage == Stage::Waiting)?;
            call.stage = Stage::Bundled { first, seq: caller.next_seq };
            caller.next_seq += 1;
        }
        caller.requests.insert(first, [0, 1].map(|place| members.get(place).copied()));
        Some(())
    }

    fn send(&self, world: &mut World, first: u8, piece: u8) {
        let Caller { session, calls, requests, .. } = &mut world.caller;
        let (mut block, mut mask) = (requests[&first], 0);
        let is_declared = block.iter().flatten().any(|&index| self.declared[usize::from(index)]);
        for (place, bytes) in block.iter_mut().enumerate() {
            let Some(call) = bytes.map(|index| &mut calls[usize::from(index)]) else { continue };
            if matches!(call.stage, Stage::Bundled { .. }) && !call.is_cancelled {
                call.pieces_sent |= 1 << piece;
                mask |= 1 << place;
            } else if self.has(Flaw::UnsentCancelStaysInMask) {
                mask |= 1 << place;
            } else if self.has(Flaw::RetryDropsCancelledBytes) {
                *bytes = None;
            }
        }
        let named = Named { session: *session, first, mask };
        world.network.extend((mask != 0).then_some(Frame::Requests { named, piece, block, is_declared }));
    }

    fn cancel(&self, world: &mut World, index: usize) {
        let call = &mut world.caller.calls[index];
        let is_partial = call.pieces_sent != self.all_pieces();
        if call.pieces_sent == 0 || is_partial && self.has(Flaw::CancelBeforeLastPieceMeansNotExecuted) {
            self.end(world, index, Ending::NotExecuted);
        } else if let Some(named) = world.caller.name_of(index) {
            world.caller.calls[index].is_cancelled = true;
            world.network.insert(Frame::Cancel(named));
        }
    }

    /// `ending` is what is known of the copy in the present session.
    fn end(&self, world: &mut World, index: usize, ending: Ending) {
        let (call, closed_from) = (world.caller.calls[index], world.caller.closed_from);
        let ending = match (call.stage, ending) {
            (Stage::Ended(_), _) => return,
            (Stage::Bundled { seq, .. }, Ending::Unknown) if closed_from.is_some_and(|from| seq >= from) => {
                Ending::NotExecuted
            }
            _ => ending,
        };
        let is_in_doubt = call.may_have_run && !self.has(Flaw::CopySpeaksForOriginal);
        let ending = if ending == Ending::NotExecuted && is_in_doubt { Ending::Unknown } else { ending };
        world.network.extend(world.caller.name_of(index).map(Frame::Ack));
        world.caller.calls[index] = Call { stage: Stage::Ended(ending), ..Call::default() };
    }

    fn handle_answers(&self, world: &mut World, named: Named, piece: u8, block: Block<Ending>) {
        let key =
            if self.has(Flaw::AnswersAreNamedByFirstAlone) { Named { mask: 0, ..named } } else { named };
        let assembly = world.caller.answers.entry(key).or_insert(Assembly { block, pieces: 0, mask: 0 });
        world.has_mixed_blocks |= assembly.block != block;
        assembly.pieces |= 1 << piece;
        if assembly.pieces == self.all_pieces() {
            for (place, seq) in named.calls() {
                if let (Some(index), Some(ending)) = (world.caller.find(seq), block[place]) {
                    self.end(world, index, ending);
                }
            }
        }
    }

    fn handle_watermark(&self, world: &mut World, watermark: Option<u8>) {
        for index in 0..2 {
            let call = world.caller.calls[index];
            let Stage::Bundled { seq, .. } = call.stage else { continue };
            let is_covered = watermark.is_some_and(|watermark| seq >= watermark)
                && (!self.declared[index] || self.has(Flaw::WatermarkSpeaksForDeclared));
            let has_not_run = call.pieces_sent == 0
                || is_covered
                || world.caller.closed_from.is_some_and(|from| seq >= from);
            let may_repeat = self.declared[index] || self.has(Flaw::UndeclaredIsSentAgain);
            if !call.is_cancelled && (has_not_run || may_repeat) {
                world.caller.calls[index] = Call { may_have_run: !has_not_run, ..Call::default() };
            } else {
                self.end(world, index, if has_not_run { Ending::NotExecuted } else { Ending::Unknown });
            }
        }
        world.caller = Caller { session: 1, calls: world.caller.calls, ..Caller::default() };
    }

    /// `heeded` is the mask to run, if this piece completes its block.
    fn handle_requests(&self, world: &mut World, frame: Frame, heeded: Option<u8>) -> Option<()> {
        let Frame::Requests { named, piece, block, is_declared } = frame else { return None };
        let (server, Named { session, first, .. }) = (&mut world.server, named);
        let assembly = server.requests.entry(first).or_insert(Assembly { block, pieces: 0, mask: 0 });
        world.has_mixed_blocks |= assembly.block != block;
        assembly.pieces |= 1 << piece;
        assembly.mask |= named.mask;
        let is_whole = assembly.pieces == self.all_pieces();
        let Some(mask) = heeded else { return (!is_whole).then_some(()) };
        if !is_whole || mask & !assembly.mask != 0 {
            return None;
        }
        server.requests.remove(&first);
        let is_first_new = !server.recorded.contains(&first);
        for (place, seq) in (Named { mask, ..named }).calls() {
            let is_new = match self.has(Flaw::OnlyTheFirstIsLookedUp) {
                true => is_first_new,
                false => !server.recorded.contains(&seq),
            };
            if is_new {
                server.recorded.insert(if self.has(Flaw::OnlyTheFirstIsRecorded) { first } else { seq });
                let highest = if self.has(Flaw::WatermarkCountsTheFirstAlone) { first } else { seq };
                server.watermark = server.watermark.max(if is_declared { 0 } else { highest + 1 });
                server.entries.insert((first, seq), Entry::Running);
                world.jobs.insert(Job { session, first, seq, call: block[place]? });
            }
        }
        Some(())
    }

    fn flush(&self, world: &mut World, first: u8) {
        let (mut named, mut block) = (Named { session: world.server.session, first, mask: 0 }, [None; 2]);
        for (place, seq) in (Named { mask: 0b11, ..named }).calls() {
            if let Some(&Entry::Ready(ending)) = world.server.entries.get(&(first, seq)) {
                world.server.entries.remove(&(first, seq));
                (named.mask, block[place]) = (named.mask | 1 << place, Some(ending));
            }
        }
        let rewritten = block.map(|answer| answer.map(|_| Ending::Unknown));
        let rewritten = self.has(Flaw::VerdictRewritesAnswers).then_some(rewritten);
        for block in [block].into_iter().chain(rewritten) {
            world.network.extend((0..self.pieces).map(|piece| Frame::Answers { named, piece, block }));
        }
    }

    fn lose_session(&self, world: &mut World, step: Step) {
        let Server { recorded, watermark, .. } = std::mem::take(&mut world.server);
        world.server.session = 1;
        world.network.insert(Frame::Watermark(None));
        world.network.extend((step != Step::ServerForgets).then_some(Frame::Watermark(Some(watermark))));
        if step == Step::ServerCrashes {
            world.jobs.clear();
        }
        if step == Step::ServerCloses {
            let above_all = recorded.last().map_or(0, |last| last + 1);
            let from = if self.has(Flaw::ClosedNamesTheWatermark) { watermark } else { above_all };
            world.network.insert(Frame::Closed { from });
        }
    }
}

impl Caller {
    fn name_of(&self, index: usize) -> Option<Named> {
        let Stage::Bundled { first, seq } = self.calls[index].stage else { return None };
        Some(Named { session: self.session, first, mask: 1 << (seq - first) })
    }

    fn find(&self, number: u8) -> Option<usize> {
        self.calls.iter().position(|call| matches!(call.stage, Stage::Bundled { seq, .. } if seq == number))
    }

    fn awaits(&self, named: Named) -> bool {
        named.session == self.session && named.calls().any(|(_, seq)| self.find(seq).is_some())
    }
}

impl World {
    fn answer(&mut self, job: Job, ending: Ending) {
        self.jobs.remove(&job);
        if job.session == self.server.session {
            self.server.entries.entry((job.first, job.seq)).and_modify(|it| *it = Entry::Ready(ending));
        }
    }

    /// Worlds that differ only in what can never have an effect again are the same world.
    fn prune(&mut self) {
        let Self { caller, server, network, .. } = self;
        network.retain(|frame| match *frame {
            Frame::Requests { named, .. } | Frame::Cancel(named) | Frame::Ack(named) => {
                named.session == server.session
            }
            Frame::Answers { named, .. } => caller.awaits(named),
            Frame::Watermark(_) | Frame::Closed { .. } => caller.session == 0,
        });
        let known = caller.clone();
        caller.answers.retain(|&named, _| named.mask == 0 || known.awaits(named));
        caller.requests.retain(|&first, block| {
            let mask = if block[1].is_some() { 0b11 } else { 0b01 };
            known.awaits(Named { session: known.session, first, mask })
        });
    }

    /// Each call's index, its ending if it has one, and its runs in each session.
    fn calls(&self) -> impl Iterator<Item = (u8, Option<Ending>, [u8; 2])> {
        (0..).zip(self.caller.calls).zip(self.runs).map(|((index, call), runs)| match call.stage {
            Stage::Ended(ending) => (index, Some(ending), runs),
            _ => (index, None, runs),
        })
    }

    fn has_call(&self, ending: fn(u8) -> Ending, runs: [u8; 2]) -> bool {
        self.calls()
            .any(|(index, its_ending, its_runs)| (its_ending, its_runs) == (Some(ending(index)), runs))
    }
}

impl Model for Bundles {
    type State = World;
    type Action = Step;

    fn init_states(&self) -> Vec<World> {
        vec![World::default()]
    }

    fn actions(&self, world: &World, steps: &mut Vec<Step>) {
        steps.extend((1..=0b11).map(|calls| Step::Bundle { calls }));
        for &first in world.caller.requests.keys() {
            steps.extend((0..self.pieces).map(|piece| Step::Send { first, piece }));
        }
        steps.extend((0..2).flat_map(|index| [Step::Cancel(index), Step::TimeOut(index)]));
        for &frame in &world.network {
            steps.push(Step::Deliver(frame));
            if let Frame::Requests { .. } = frame {
                steps.extend((1..=0b11).map(|mask| Step::Complete { frame, mask }));
            }
        }
        steps.extend(world.jobs.iter().flat_map(|&job| [Step::Run(job), Step::Decline(job)]));
        steps.extend((0..2).map(|first| Step::Flush { first }));
        if self.may_lose_session && world.server.session == 0 {
            steps.extend([Step::ServerCrashes, Step::ServerCloses, Step::ServerForgets]);
        }
    }

    fn next_state(&self, before: &World, step: Step) -> Option<World> {
        let mut world = before.clone();
        match step {
            Step::Bundle { calls } => self.bundle(&mut world.caller, calls)?,
            Step::Send { first, piece } => self.send(&mut world, first, piece),
            Step::Cancel(index) => self.cancel(&mut world, index),
            Step::TimeOut(index) => self.end(&mut world, index, Ending::Unknown),
            Step::Deliver(frame @ Frame::Requests { .. }) => self.handle_requests(&mut world, frame, None)?,
            Step::Complete { frame, mask } => self.handle_requests(&mut world, frame, Some(mask))?,
            Step::Deliver(Frame::Cancel(named)) => {
                for (_, seq) in named.calls().filter(|&(_, seq)| world.server.recorded.insert(seq)) {
                    world.server.entries.insert((named.first, seq), Entry::Ready(Ending::NotExecuted));
                }
            }
            Step::Deliver(Frame::Ack(named)) => {
                for (_, seq) in named.calls() {
                    world.server.recorded.insert(seq);
                    world.server.entries.remove(&(named.first, seq));
                }
            }
            Step::Deliver(Frame::Answers { named, piece, block }) => {
                self.handle_answers(&mut world, named, piece, block)
            }
            Step::Deliver(Frame::Watermark(watermark)) => self.handle_watermark(&mut world, watermark),
            Step::Deliver(Frame::Closed { from }) => world.caller.closed_from = Some(from),
            Step::Run(job) => {
                world.runs[usize::from(job.call)][usize::from(job.session)] += 1;
                world.answer(job, Ending::Executed { call: job.call });
            }
            Step::Decline(job) => world.answer(job, Ending::NotExecuted),
            Step::Flush { first } => self.flush(&mut world, first),
            Step::ServerCrashes | Step::ServerCloses | Step::ServerForgets => {
                self.lose_session(&mut world, step)
            }
        }
        world.prune();
        (world != *before).then_some(world)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        const SUCCESS: fn(u8) -> Ending = |call| Ending::Executed { call };
        let mut properties = vec![
            Property::always(ONCE, |model: &Self, world: &World| {
                world.runs.iter().zip(model.declared).all(|(&[old, new], is_declared)| match is_declared {
                    true => old.max(new) <= 1,
                    false => old + new <= 1,
                })
            }),
            Property::always(NOT_EXECUTED_IS_FOR_EVER, |_, world: &World| {
                world.calls().all(|(_, ending, runs)| ending != Some(Ending::NotExecuted) || runs == [0, 0])
            }),
            Property::always(OWN_RESPONSE, |_, world: &World| {
                world.calls().all(|(own, ending, runs)| match ending {
                    Some(Ending::Executed { call }) => call == own && runs != [0, 0],
                    _ => true,
                })
            }),
            Property::always(WHOLE, |_, world: &World| !world.has_mixed_blocks),
            Property::sometimes("one call succeeds, and the other is not executed", |_, world: &World| {
                world.has_call(SUCCESS, [1, 0]) && world.has_call(|_| Ending::NotExecuted, [0, 0])
            }),
            Property::sometimes("a call ends unknown and has run", |_, world: &World| {
                world.has_call(|_| Ending::Unknown, [1, 0])
            }),
        ];
        if self.may_lose_session {
            properties
                .push(Property::sometimes("a call succeeds in the second session", |_, world: &World| {
                    world.has_call(SUCCESS, [0, 1])
                }));
        }
        if self.may_lose_session && self.declared.contains(&true) {
            properties.push(Property::sometimes("a declared call runs twice", |_, world: &World| {
                world.has_call(SUCCESS, [1, 1])
            }));
        }
        properties
    }
}
