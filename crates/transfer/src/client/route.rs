//! Where a transfer's peer is. A transfer keeps its peer's name, and never relies on an address that it has kept: after a
//! restart, that may be another server's.

use std::net::SocketAddr;
use std::pin::Pin;
use std::sync::atomic::Ordering::SeqCst;
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};

use lanebreak::layers::RoleId;
use lanebreak::{CallError, Choice, Doubt, Endpoint, Failure, Peer, Refusal, ToPeer, block_for};

use crate::client::handle::Controls;
use crate::client::ping::{PING_AFTER, PING_TIMEOUT, is_silence};
use crate::common::error::AttemptError;
use crate::common::error::TransferError;
use crate::lock;

const PAUSE: Duration = Duration::from_millis(50);

/// All runs of a transfer share one.
#[derive(Clone)]
pub(crate) struct Route(Arc<Mutex<Known>>);

#[derive(Clone)]
struct Known {
    /// `HOST:PORT`, which may be an address.
    name: String,
    /// Once a member has answered, this chooses no other.
    choice: Option<Choice>,
    last: Option<Location>,
    /// The endpoint in the role, or with the demand, of the first run that had any.
    caller: Option<Endpoint>,
}

#[derive(Clone)]
pub(crate) struct Location {
    pub peer: SocketAddr,
    /// Those of the peer's name, of which `peer` is one.
    pub addresses: Arc<[SocketAddr]>,
}

impl<P: ToPeer> From<P> for Route {
    fn from(peer: P) -> Self {
        let peer = peer.to_peer();
        let choice = if let Peer::Service(choice) = peer { Some(choice.clone()) } else { None };
        Self(Arc::new(Known { name: peer.to_string(), choice, last: None, caller: None }.into()))
    }
}

impl Route {
    /// `endpoint`, in the role in which it calls the peer that was found at this address. Later runs and withdrawals keep that,
    /// though the guard or the membership that gave it has gone.
    pub fn caller(&self, endpoint: &Endpoint, peer: SocketAddr) -> Endpoint {
        let mut known = lock(&self.0);
        let caller = known.caller.clone().unwrap_or_else(|| match &known.choice {
            Some(choice) => endpoint.in_role_at(choice, peer),
            None => endpoint.in_role_at(&known.name, peer),
        });
        known.caller =
            caller.kept_role().is_some_and(|role| role != RoleId::FIRST_KEY).then(|| caller.clone());
        caller
    }

    pub fn is_an_address(&self) -> bool {
        lock(&self.0).name.parse::<SocketAddr>().is_ok()
    }

    /// Where the peer was last found.
    pub fn last(&self) -> Option<Location> {
        lock(&self.0).last.clone()
    }

    /// Where the peer is now, which is at `preferred` if that is one of its addresses. One that may be restarting has as long
    /// to come back as one that is silent.
    pub fn locate(
        &self,
        endpoint: &Endpoint,
        controls: &Controls,
        preferred: Option<SocketAddr>,
    ) -> Result<Location, TransferError> {
        let (mut known, began) = (lock(&self.0).clone(), Instant::now());
        let addresses = loop {
            let timeout = PING_TIMEOUT.saturating_sub(began.elapsed()) + 2 * PING_AFTER;
            let error = match known.addresses(&endpoint.with_timeout(timeout), controls) {
                Ok(addresses) => break addresses,
                Err(error) => error,
            };
            let peer = error.peer.or(known.last.as_ref().map(|last| last.peer));
            match peer.filter(|_| may_be_restarting(&error.failure)) {
                _ if controls.is_cancelled() => return Err(TransferError::Cancelled),
                None => return Err(TransferError::Call(error)),
                Some(_) if began.elapsed() < PING_TIMEOUT => std::thread::sleep(PAUSE),
                Some(peer) => return Err(TransferError::Silent { peer }),
            }
        };
        let preferred = preferred.filter(|it| addresses.contains(it));
        let peer = preferred
            .unwrap_or_else(|| choose(addresses.clone(), controls.addresses_passed.load(SeqCst), endpoint));
        let location = Location { peer, addresses: addresses.into() };
        let mut shared = lock(&self.0);
        *shared = Known { last: Some(location.clone()), caller: shared.caller.take(), ..known };
        Ok(location)
    }
}

impl Known {
    fn addresses(&mut self, endpoint: &Endpoint, controls: &Controls) -> Result<Vec<SocketAddr>, CallError> {
        let Some(choice) = &self.choice else { return endpoint.resolve(&self.name) };
        let mut call = endpoint.connect(choice);
        let connected = loop {
            match block_for(Pin::new(&mut call), PAUSE) {
                Some(connected) => break connected,
                None if controls.is_cancelled() => {
                    return Err(CallError::new(None, Failure::NotExecuted(Refusal::Cancelled)));
                }
                None => {}
            }
        };
        match connected {
            // A member that has been taken off the list keeps the transfers that it has.
            Err(CallError { failure: Failure::NotExecuted(Refusal::Unresolved(_)), .. })
                if self.last.is_some() =>
            {
                return endpoint.resolve(&self.name);
            }
            connected => connected?,
        }
        let peer = call.peer().expect("a call that was answered has a peer");
        let has_just_moved = || CallError::new(Some(peer), Failure::NotExecuted(Refusal::Unreachable));
        let member = choice.member_at(peer).ok_or_else(has_just_moved)?;
        (self.name, self.choice) = (member.to_string(), Some(member));
        Ok(vec![peer])
    }
}

/// Fails unless the transfer's [required name](crate::Transfer::require_name), if any, has the address `peer`. It asks for a
/// while, since a name may come back after its server, or give only some of its addresses at a time.
pub(crate) fn check_required_name(
    peer: SocketAddr,
    endpoint: &Endpoint,
    controls: &Controls,
) -> Result<(), AttemptError> {
    let Some((name, wait)) = controls.required_name.get() else { return Ok(()) };
    let (began, mut result) = (Instant::now(), Ok(()));
    while !endpoint.resolve(name).is_ok_and(|addresses| addresses.contains(&peer)) {
        if controls.is_cancelled() {
            return Err(TransferError::Cancelled.into());
        } else if began.elapsed() >= PING_TIMEOUT.max(*wait) {
            let reason = format!(
                "{name} no longer leads to {peer}, so another server may be answering there; start the copy again"
            );
            return Err(std::io::Error::other(reason).into());
        }
        std::thread::sleep(PAUSE);
        // The answer that it has is from before the name had the address.
        result = Err(AttemptError::Stale);
    }
    result
}

/// A server's name may be gone for as long as the server is.
fn may_be_restarting(failure: &Failure) -> bool {
    use Refusal::{Draining, Overloaded, TlsUnfinished, Unresolved};
    is_silence(failure)
        || matches!(
            failure,
            Failure::NotExecuted(Draining | Overloaded { .. } | TlsUnfinished | Unresolved(_))
                | Failure::Unknown(Doubt::SessionLost)
        )
}

/// One of a name's addresses. As with calls, each silence moves it on to the next. A suspect is the last resort.
fn choose(mut addresses: Vec<SocketAddr>, passed: usize, endpoint: &Endpoint) -> SocketAddr {
    let count = addresses.len();
    addresses.rotate_left(passed % count);
    let suspects = if count > 1 { endpoint.suspects() } else { Vec::new() };
    *addresses.iter().find(|address| !suspects.contains(address)).unwrap_or(&addresses[0])
}
