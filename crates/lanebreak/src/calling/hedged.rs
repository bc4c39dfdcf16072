//! A peer that names its backup, and how such a call finds both addresses.

use std::sync::{Arc, Mutex};

use crossbeam_utils::atomic::AtomicCell;
use lanebreak_proto::{Failure, NewCall};

use crate::calling::found::Found;
use crate::calling::names::{Name, Names};
use crate::lanes::express::{Partition, dialled};
use crate::lanes::slot::Ending;
use crate::{Peer, ToPeer};

/// A peer and its backup, as [`ToPeer::or`] makes them. **Only for methods that may run twice.**
///
/// A call to this goes to `peer`, and to `backup` as well if `peer` is late, seems dead, or fails without its handler
/// having answered. The first success wins, and the other call is cancelled. The error is "not executed" only if that
/// is true of both, and it names `peer` whichever it came from.
#[derive(Clone, Copy, Debug)]
pub struct Hedged<P, B = P> {
    /// Who is called first.
    pub peer: P,
    /// `None` makes an ordinary call, so that one step can have both kinds.
    pub backup: Option<B>,
}

/// Whom a call or a step's call is for: any [peer](ToPeer), or a [`Hedged`] one.
pub trait Target {
    /// The peer, and its backup if it has one.
    fn peers(&self) -> (Peer<'_>, Option<Peer<'_>>);
}

impl<P: ToPeer> Target for P {
    fn peers(&self) -> (Peer<'_>, Option<Peer<'_>>) {
        (self.to_peer(), None)
    }
}

impl<P: ToPeer, B: ToPeer> Target for Hedged<P, B> {
    fn peers(&self) -> (Peer<'_>, Option<Peer<'_>>) {
        (self.peer.to_peer(), self.backup.as_ref().map(B::to_peer))
    }
}

impl<P: ToPeer, B: ToPeer> Target for &Hedged<P, B> {
    fn peers(&self) -> (Peer<'_>, Option<Peer<'_>>) {
        (**self).peers()
    }
}

/// A hedged call that waits for its two addresses. Whoever finds the last starts it.
struct Waiting {
    partition: Partition,
    found: [AtomicCell<Option<Result<Found, Failure>>>; 2],
    call: Mutex<(NewCall, Ending)>,
}

/// Starts a hedged call once both `peers` are resolved, or half of its time has passed. If only one has an address by
/// then, the call goes to that one. Returns the first peer's name, if it has one.
pub(crate) fn submit(
    names: &Names,
    partition: &Partition,
    peers: [Peer<'_>; 2],
    call: NewCall,
    ending: Ending,
) -> Option<Arc<Name>> {
    if let Peer::Name(text) = peers[0] {
        names.keep_second_try(text, partition, ending.slot(), Some(&call));
    }
    let (slot, until) = (ending.slot().clone(), call.issued + call.timeout / 2);
    let waiting = Arc::new(Waiting {
        partition: partition.clone(),
        found: Default::default(),
        call: (call, ending).into(),
    });
    let find = |nth: usize, waiting: Arc<Waiting>| match peers[nth] {
        Peer::Address(address) => {
            waiting.resume(nth, Ok(address.into()));
            None
        }
        Peer::Service(choice) => {
            waiting.resume(nth, choice.find(Some(partition.lanes())).map_err(|error| error.failure));
            None
        }
        Peer::Name(text) => names.find(text, until, slot.clone(), move |found| waiting.resume(nth, found)),
    };
    find(1, waiting.clone());
    find(0, waiting)
}

impl Waiting {
    fn resume(self: Arc<Self>, nth: usize, found: Result<Found, Failure>) {
        self.found[nth].store(Some(found));
        let Some(Self { partition, found, call }) = Arc::into_inner(self) else { return };
        let (Ok((call, ending)), [Some(first), Some(second)]) =
            (call.into_inner(), found.map(AtomicCell::into_inner))
        else {
            return;
        };
        let (lanes, slot) = (partition.lanes(), ending.slot().clone());
        let is_usable = |found: &Found| {
            lanes.can_reach(dialled(found.address)) && !found.is_ambiguous(slot.kept_role(), lanes)
        };
        let (peer, backup) = match (first, second.ok().filter(is_usable)) {
            (Ok(peer), backup) if is_usable(&peer) => (peer, backup),
            (_, Some(peer)) | (Ok(peer), None) => (peer, None),
            (Err(failure), None) => return ending.end(Err(failure)),
        };
        let backup = backup.map(|backup| backup.give_to(&slot, true, lanes));
        partition.call(peer.give_to(&slot, false, lanes), Some(NewCall { backup, ..call }), ending);
    }
}
