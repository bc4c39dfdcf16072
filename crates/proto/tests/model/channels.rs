//! A model of channels and of their watermarks (journal/decisions/wire-version-4.md).
//!
//! One session has two channels, each on a shard of its own, and two calls take either. Each store to a file is a step,
//! so the shards interleave, and the server may die between any two. A successor finds any subset of the files that
//! have been unlocked. A call that moves simply runs in its next session, which `successors` and `bundles` cover.

use std::collections::BTreeSet;

use stateright::{Model, Property};

use crate::world::{Ending, NOT_EXECUTED_IS_FOR_EVER, ONCE, OWN_RESPONSE};

pub const UNACCEPTED_CALLS_MOVE: &str =
    "with every file found, a channel that accepted nothing has watermark 0";

#[derive(Clone, Copy, Debug)]
pub struct Channels {
    /// A crash always may happen. These are the others: a close, forgetting, a full file and a dropped channel.
    pub mishaps: u8,
    pub flaw: Option<Flaw>,
}

/// The ways to leave a rule out.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Flaw {
    CallerReopensChannel,
    ServerDropsChannelAlone,
    BitIsStoredAfterTheCall,
    BitIsStoredBeforeTheSlot,
    BitIsLoadedAndStored,
    FullFileLeavesNoBit,
    BitsAreErasedBeforeTheName,
    SessionsFileIsUnlockedFirst,
    MissingSlotMeansZero,
    MissingSessionMeansZero,
    WatermarkSpeaksForAnyChannel,
    ClosedSpeaksForAnyChannel,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Request {
    channel: usize,
    seq: u8,
    call: u8,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Packet {
    Request(Request),
    Response(Request),
    /// The watermark in a successor's WELCOME. All ones, for none, ends a call as a timeout does, and is left out.
    Watermark {
        channel: usize,
        from: u8,
    },
    Closed {
        channel: usize,
        from: u8,
    },
}

/// What a shard still has to do for a request.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
enum Task {
    FillSlot,
    SetBit,
    /// The second half of a `SetBit` that is not atomic.
    StoreBits(u8),
    RaiseAndStart,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
struct Shard {
    /// The recorded numbers, if the channel has been made.
    recorded: Option<BTreeSet<u8>>,
    /// The next task is the last.
    work: Option<(Request, Vec<Task>)>,
    /// It accepts nothing more, and has unlocked its file.
    has_stopped: bool,
    /// The channel's watermark in the shard's file.
    slot: Option<u8>,
    has_accepted: bool,
}

/// The session's slot in the file of sessions.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct SessionSlot {
    is_name_erased: bool,
    bits: u8,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
enum Call {
    #[default]
    Waiting,
    Sent(Request),
    Ended(Ending),
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct World {
    calls: [Call; 2],
    /// Each channel's next number.
    next_seq: [u8; 2],
    is_dropped: [bool; 2],
    shards: [Shard; 2],
    is_forgotten: bool,
    session_slot: SessionSlot,
    jobs: BTreeSet<Request>,
    /// Nothing is taken out on delivery. A loss is a packet that is never chosen.
    network: BTreeSet<Packet>,
    runs: [u8; 2],
    has_moved: bool,
    mishaps: u8,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Step {
    Send {
        channel: usize,
    },
    TimeOut(usize),
    CallerDrops {
        channel: usize,
    },
    Deliver(Packet),
    /// The calls that a watermark covers go to the successor, and do not end *not executed*.
    Move(Packet),
    Work {
        channel: usize,
    },
    FindFileFull {
        channel: usize,
    },
    Run(Request),
    /// The session leaves the table from which shards make channels. The rest of it goes in the next three steps.
    ServerForgets,
    ServerDrops {
        channel: usize,
    },
    EraseName,
    EraseBits,
    ShardCloses {
        channel: usize,
    },
    ServerCrashes,
    Inherit {
        channel: usize,
        finds_shards_file: bool,
        finds_sessions_file: bool,
    },
}

impl Channels {
    fn has(&self, flaw: Flaw) -> bool {
        self.flaw == Some(flaw)
    }

    fn handle_request(&self, world: &mut World, request: Request) -> Option<()> {
        use Task::*;
        let shard =
            Some(&mut world.shards[request.channel]).filter(|it| !it.has_stopped && it.work.is_none())?;
        let mut tasks = match (&shard.recorded, self.flaw) {
            (Some(recorded), _) if recorded.contains(&request.seq) => return None,
            (Some(_), _) => vec![RaiseAndStart],
            (None, _) if world.is_forgotten => return None,
            (None, Some(Flaw::BitIsStoredAfterTheCall)) => vec![FillSlot, RaiseAndStart, SetBit],
            (None, Some(Flaw::BitIsStoredBeforeTheSlot)) => vec![SetBit, FillSlot, RaiseAndStart],
            (None, _) => vec![FillSlot, SetBit, RaiseAndStart],
        };
        tasks.reverse();
        shard.recorded.get_or_insert_default().insert(request.seq);
        shard.work = Some((request, tasks));
        Some(())
    }

    fn work(&self, world: &mut World, channel: usize, is_file_full: bool) -> Option<()> {
        let (shard, bits) = (&mut world.shards[channel], &mut world.session_slot.bits);
        let (request, mut tasks) = shard.work.take()?;
        match (tasks.pop()?, is_file_full) {
            (Task::FillSlot, true) => {
                tasks.retain(|&task| task != Task::SetBit || !self.has(Flaw::FullFileLeavesNoBit))
            }
            (_, true) => return None,
            (Task::FillSlot, _) => shard.slot = Some(0),
            (Task::SetBit, _) if self.has(Flaw::BitIsLoadedAndStored) => {
                tasks.push(Task::StoreBits(*bits | 1 << channel))
            }
            (Task::SetBit, _) => *bits |= 1 << channel,
            (Task::StoreBits(all), _) => *bits = all,
            (Task::RaiseAndStart, _) => {
                shard.slot = shard.slot.map(|watermark| watermark.max(request.seq + 1));
                shard.has_accepted = true;
                world.jobs.insert(request);
            }
        }
        shard.work = (!tasks.is_empty()).then_some((request, tasks));
        Some(())
    }

    fn is_sessions_file_unlocked(&self, world: &World) -> bool {
        let stopped = world.shards.iter().filter(|shard| shard.has_stopped).count();
        stopped == 2 || stopped == 1 && self.has(Flaw::SessionsFileIsUnlockedFirst)
    }

    /// The watermark in a successor's WELCOME. A file that is still locked counts as missing.
    fn inherit(&self, world: &World, channel: usize, finds_shards: bool, finds_sessions: bool) -> Option<u8> {
        let shard = &world.shards[channel];
        let finds_session =
            finds_sessions && self.is_sessions_file_unlocked(world) && !world.session_slot.is_name_erased;
        let is_zero = match finds_session {
            true => world.session_slot.bits >> channel & 1 == 0 || self.has(Flaw::MissingSlotMeansZero),
            false => self.has(Flaw::MissingSessionMeansZero),
        };
        shard.slot.filter(|_| finds_shards && shard.has_stopped).or(is_zero.then_some(0))
    }

    fn handle_proof(&self, world: &mut World, packet: Packet, moves: bool) -> Option<()> {
        let (channel, from, flaw) = match packet {
            Packet::Watermark { channel, from } => (channel, from, Flaw::WatermarkSpeaksForAnyChannel),
            Packet::Closed { channel, from } if !moves => (channel, from, Flaw::ClosedSpeaksForAnyChannel),
            _ => return None,
        };
        for (index, call) in world.calls.iter_mut().enumerate() {
            let Call::Sent(request) = *call else { continue };
            if request.seq >= from && (request.channel == channel || self.has(flaw)) {
                *call = Call::Ended(if moves {
                    Ending::Executed { call: request.call }
                } else {
                    Ending::NotExecuted
                });
                world.runs[index] += u8::from(moves);
                world.has_moved |= moves;
            }
        }
        Some(())
    }
}

impl World {
    fn send(&mut self, channel: usize) -> Option<()> {
        let index = self.calls.iter().position(|&call| call == Call::Waiting)?;
        let request = Request { channel, seq: self.next_seq[channel], call: index as u8 };
        (self.calls[index], self.next_seq[channel]) = (Call::Sent(request), request.seq + 1);
        self.network.insert(Packet::Request(request));
        Some(())
    }

    fn run(&mut self, job: Request) {
        self.jobs.remove(&job);
        self.runs[usize::from(job.call)] += 1;
        self.network.insert(Packet::Response(job));
    }

    fn handle_response(&mut self, response: Request) {
        for call in &mut self.calls {
            if matches!(call, Call::Sent(it) if (it.channel, it.seq) == (response.channel, response.seq)) {
                *call = Call::Ended(Ending::Executed { call: response.call });
            }
        }
    }

    fn close(&mut self, channel: usize) {
        let shard = &mut self.shards[channel];
        shard.has_stopped = true;
        // A channel that never arrived gets its goodbye in answer to its first packet, if its session is still known.
        let from = match &shard.recorded {
            Some(recorded) => Some(recorded.last().map_or(0, |last| last + 1)),
            None => (!self.is_forgotten).then_some(0),
        };
        self.network.extend(from.map(|from| Packet::Closed { channel, from }));
    }

    fn crash(&mut self) {
        self.jobs.clear();
        for shard in &mut self.shards {
            (shard.recorded, shard.work, shard.has_stopped) = (None, None, true);
        }
    }

    /// Each ended call's index, ending and runs.
    fn endings(&self) -> impl Iterator<Item = (u8, Ending, u8)> {
        (0..).zip(self.calls).zip(self.runs).filter_map(|((index, call), runs)| match call {
            Call::Ended(ending) => Some((index, ending, runs)),
            _ => None,
        })
    }
}

impl Model for Channels {
    type State = World;
    type Action = Step;

    fn init_states(&self) -> Vec<World> {
        vec![World::default()]
    }

    fn actions(&self, world: &World, steps: &mut Vec<Step>) {
        let may_go_wrong = world.mishaps < self.mishaps;
        for (channel, shard) in world.shards.iter().enumerate() {
            let is_idle = !shard.has_stopped && shard.work.is_none();
            let is_in_use =
                world.calls.iter().any(|it| matches!(it, Call::Sent(it) if it.channel == channel));
            let may_drop = world.is_forgotten || self.has(Flaw::ServerDropsChannelAlone);
            let possible = [
                (!world.is_dropped[channel], Step::Send { channel }),
                (may_go_wrong && !is_in_use, Step::CallerDrops { channel }),
                (true, Step::Work { channel }),
                (may_go_wrong, Step::FindFileFull { channel }),
                (may_drop && is_idle, Step::ServerDrops { channel }),
                (may_go_wrong && is_idle, Step::ShardCloses { channel }),
            ];
            steps.extend(possible.into_iter().filter_map(|(may, step)| may.then_some(step)));
            for (finds_shards_file, finds_sessions_file) in [(true, true), (true, false), (false, true)] {
                steps.push(Step::Inherit { channel, finds_shards_file, finds_sessions_file });
            }
        }
        steps.extend([Step::TimeOut(0), Step::TimeOut(1), Step::ServerCrashes]);
        steps.extend(world.network.iter().flat_map(|&packet| [Step::Deliver(packet), Step::Move(packet)]));
        steps.extend(world.jobs.iter().copied().map(Step::Run));
        if !self.is_sessions_file_unlocked(world) {
            let may_erase_bits =
                world.session_slot.is_name_erased || self.has(Flaw::BitsAreErasedBeforeTheName);
            steps.extend((may_go_wrong && !world.is_forgotten).then_some(Step::ServerForgets));
            steps.extend(world.is_forgotten.then_some(Step::EraseName));
            steps.extend((world.is_forgotten && may_erase_bits).then_some(Step::EraseBits));
        }
    }

    fn next_state(&self, before: &World, step: Step) -> Option<World> {
        let mut world = before.clone();
        match step {
            Step::Send { channel } => world.send(channel)?,
            Step::TimeOut(index) => match world.calls[index] {
                Call::Sent(_) => world.calls[index] = Call::Ended(Ending::Unknown),
                _ => return None,
            },
            Step::CallerDrops { channel } => {
                (world.next_seq[channel], world.is_dropped[channel]) =
                    (0, !self.has(Flaw::CallerReopensChannel))
            }
            Step::Deliver(Packet::Request(request)) => self.handle_request(&mut world, request)?,
            Step::Deliver(Packet::Response(response)) => world.handle_response(response),
            Step::Deliver(proof) => self.handle_proof(&mut world, proof, false)?,
            Step::Move(proof) => self.handle_proof(&mut world, proof, true)?,
            Step::Work { channel } => self.work(&mut world, channel, false)?,
            Step::FindFileFull { channel } => self.work(&mut world, channel, true)?,
            Step::Run(job) => world.run(job),
            Step::ServerForgets => world.is_forgotten = true,
            Step::ServerDrops { channel } => {
                (world.shards[channel].recorded, world.shards[channel].slot) = (None, None)
            }
            Step::EraseName => world.session_slot.is_name_erased = true,
            Step::EraseBits => world.session_slot.bits = 0,
            Step::ShardCloses { channel } => world.close(channel),
            Step::ServerCrashes => world.crash(),
            Step::Inherit { channel, finds_shards_file, finds_sessions_file } => {
                let from = self.inherit(&world, channel, finds_shards_file, finds_sessions_file)?;
                world.network.insert(Packet::Watermark { channel, from });
            }
        }
        let is_mishap = matches!(
            step,
            Step::CallerDrops { .. }
                | Step::FindFileFull { .. }
                | Step::ShardCloses { .. }
                | Step::ServerForgets
        );
        (world != *before).then(|| World { mishaps: world.mishaps + u8::from(is_mishap), ..world })
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(ONCE, |_, world: &World| world.runs.iter().all(|&runs| runs <= 1)),
            Property::always(NOT_EXECUTED_IS_FOR_EVER, |_, world: &World| {
                world.endings().all(|(_, ending, runs)| ending != Ending::NotExecuted || runs == 0)
            }),
            Property::always(OWN_RESPONSE, |_, world: &World| {
                !world.endings().any(
                    |(own, it, runs)| matches!(it, Ending::Executed { call } if call != own || runs == 0),
                )
            }),
            Property::always(UNACCEPTED_CALLS_MOVE, |model: &Self, world: &World| {
                let has_only_crashed = world.mishaps == 0 && model.is_sessions_file_unlocked(world);
                let is_known = |at: usize| {
                    world.shards[at].has_accepted || model.inherit(world, at, true, true) == Some(0)
                };
                !has_only_crashed || (0..2).all(is_known)
            }),
            Property::sometimes("a call moves from a channel that never arrived", |_, world: &World| {
                world.has_moved && world.session_slot.bits == 0 && !world.is_forgotten
            }),
            Property::sometimes("both channels run a call", |_, world: &World| {
                world.runs == [1, 1] && world.shards.iter().all(|shard| shard.has_accepted)
            }),
            Property::sometimes("a call is not executed", |_, world: &World| {
                world.endings().any(|(_, ending, _)| ending == Ending::NotExecuted)
            }),
            Property::sometimes("a call ends unknown and has run", |_, world: &World| {
                world.endings().any(|(_, ending, runs)| ending == Ending::Unknown && runs == 1)
            }),
        ]
    }
}
