//! One point in the product of the features. A seed names it, and also draws its lengths and bytes.

use std::ops::Range;

use fastrand::Rng;

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Target {
    Address,
    Name,
    /// A service's `by_key`, which only the first host may answer.
    Owner,
    /// A service's `by_key(..).or_next()`, which either host may answer.
    OwnerOrNext,
    /// The first host's address, with the second as its backup. Such a call has no buffer.
    Backup,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Buffer {
    None,
    Whole,
    Scattered,
    /// The program's own kind, which gives only one run at a time.
    OneRunAtATime,
    /// It begins with the call's request, and is lent as Python, C and Go lend theirs.
    OwnRequest,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Size {
    Short,
    Page,
    Shard,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Carrier {
    Udp,
    Tcp,
}

/// What happens to the first host.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Fault {
    /// Its server crashes, and a successor takes its place.
    Restart,
    /// Its server says goodbye, and a successor takes its place.
    Close,
    /// It falls silent for good.
    Death,
    /// Its packets wait for long enough that a service gives it up.
    Pause,
    /// Its packets are lost for a moment.
    Loss,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Moment {
    BeforeCall,
    InRequest,
    /// The handler has begun, and the caller has heard nothing.
    InHandler,
    /// The server has said that it is working on the call.
    InSlowHandler,
    /// One packet of the response has passed.
    AfterHead,
    InResponse,
    /// As many bytes have passed as the response has. With their headers, that leaves its last ones behind.
    BeforeEnd,
}

#[derive(Clone, Copy, Debug)]
pub struct Case {
    pub seed: u64,
    pub target: Target,
    pub is_declared: bool,
    pub buffer: Buffer,
    pub request: Size,
    pub first_response: Size,
    pub later_responses: Size,
    /// Whether the method has had responses like the first at this caller.
    pub is_familiar: bool,
    pub carrier: Carrier,
    pub fault: Fault,
    pub moment: Moment,
}

pub const TARGETS: [Target; 5] =
    [Target::Address, Target::Name, Target::Owner, Target::OwnerOrNext, Target::Backup];
pub const BUFFERS: [Buffer; 5] =
    [Buffer::None, Buffer::Whole, Buffer::Scattered, Buffer::OneRunAtATime, Buffer::OwnRequest];
pub const SIZES: [Size; 3] = [Size::Short, Size::Page, Size::Shard];
pub const FAULTS: [Fault; 5] = [Fault::Restart, Fault::Close, Fault::Death, Fault::Pause, Fault::Loss];
pub const MOMENTS: [Moment; 7] = [
    Moment::BeforeCall,
    Moment::InRequest,
    Moment::InHandler,
    Moment::InSlowHandler,
    Moment::AfterHead,
    Moment::InResponse,
    Moment::BeforeEnd,
];

/// A prime that divides no count of choices. So 189,000 seeds in a row give every case once, and a few give very different ones.
const STRIDE: u64 = 116_803;

impl Case {
    pub fn of(seed: u64) -> Self {
        let mut digits = u128::from(seed) * u128::from(STRIDE);
        let mut pick = |choices: usize| {
            let digit = digits % choices as u128;
            digits /= choices as u128;
            digit as usize
        };
        let (target, buffer) = (TARGETS[pick(TARGETS.len())], BUFFERS[pick(BUFFERS.len())]);
        Self {
            seed,
            target,
            is_declared: pick(2) == 0,
            buffer,
            request: SIZES[pick(SIZES.len())],
            first_response: SIZES[pick(SIZES.len())],
            later_responses: SIZES[pick(SIZES.len())],
            is_familiar: pick(2) == 0,
            carrier: [Carrier::Udp, Carrier::Tcp][pick(2)],
            fault: FAULTS[pick(FAULTS.len())],
            moment: MOMENTS[pick(MOMENTS.len())],
        }
    }

    /// Whether the guides say that the call outlasts its fault.
    pub fn must_succeed(&self) -> bool {
        let is_service = matches!(self.target, Target::Owner | Target::OwnerOrNext);
        match self.fault {
            Fault::Pause | Fault::Loss => true,
            _ if self.target == Target::Backup => self.is_declared && self.fault != Fault::Close,
            Fault::Restart => self.is_declared && is_service,
            Fault::Death => self.is_declared && self.target == Target::OwnerOrNext,
            Fault::Close => false,
        }
    }

    /// How often its handler may run on one host, with that host's successor.
    pub fn most_runs_on_a_host(&self) -> usize {
        if self.is_declared { usize::MAX } else { 1 }
    }
}

impl Size {
    /// A page is at most 4 MiB long.
    pub const fn lengths(self) -> Range<usize> {
        match self {
            Self::Short => 100..8_000,
            Self::Page => 20_000..500_000,
            Self::Shard => 4_300_000..5_000_000,
        }
    }

    pub fn draw(self, generator: &mut Rng) -> usize {
        generator.usize(self.lengths())
    }
}
