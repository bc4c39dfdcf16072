//! One server, as a client sees it.
//!
//! Every operation begins with one short call about all its keys, which has a short timeout. So a dead server is
//! found out before any value waits two seconds for it, and a miss never touches a buffer.
//! Only short calls go through the service. Values go to the address that answered, since the server's name may move meanwhile.

use std::net::SocketAddr;
use std::sync::{Arc, Mutex};

use bytes::Bytes;
use futures_util::{StreamExt, stream};
use lanebreak::{
    Call, CallError, Choice, Doubt, Endpoint, Failure, Fault, Method, Outcome, Payload, ReceiveBuffer,
    Service,
};

use super::lease::Lease;
use super::transport::Transport;
use crate::ownership::{Listed, Member, Permit, Query, Reply};
use crate::{Error, Stats, lock, wire};

/// A batch keeps this much in flight with one server, so that each of its calls can end in time however many
/// there are. A 10 Gbit/s link moves it in a ninth of a second.
const WINDOW_BYTES: usize = 128 << 20;
/// However large or small the values, this many are in flight.
const WINDOW_VALUES: (usize, usize) = (2, 64);

/// Keys that fit one list, each with what goes with it.
pub(super) type Batch<K, T> = Vec<(K, T)>;
/// The outer error is the whole batch's.
type Answers<T> = Result<Vec<Result<T, Error>>, Error>;

/// The short call with which an operation began.
pub(super) struct Opening {
    /// The address that answered.
    server: SocketAddr,
    response: Bytes,
    /// Its calls demand of the server what that one did, such as a certificate for the member's name.
    endpoint: Endpoint,
    /// The same, with the permit.
    permitted: Endpoint,
    /// The error of an earlier attempt at a removal, which may have run.
    lost: Option<CallError>,
}

pub(super) struct Remote {
    pub name: String,
    pub member: Member,
    pub choice: Choice,
    transport: Arc<Transport>,
    /// Once a call has found the server gone, others fail at once, until it answers the service's probe.
    outage: Mutex<Option<CallError>>,
}

impl Remote {
    pub fn new(service: &Service, name: &str, transport: Arc<Transport>) -> Self {
        Self {
            name: name.into(),
            member: Member::named(name),
            choice: service.member(name),
            outage: Mutex::default(),
            transport,
        }
    }

    pub fn listed(&self) -> Listed {
        Listed { member: self.member, addresses: self.choice.addresses() }
    }

    /// For short calls to one of its addresses, which demand what a call by its name would.
    pub fn short_calls_at(&self, address: SocketAddr) -> Endpoint {
        self.transport.short_calls.in_role_at(&self.choice, address)
    }

    /// Succeeds if a cache answers. Like any short call, it waits for a restart and remembers an outage.
    pub async fn greet(&self) -> Result<(), Error> {
        match self.persist(|| self.short_call(wire::CONFER, wire::encode(&Query::default()))).await {
            Ok(response) if wire::decode::<Reply>(&response).is_some() => Ok(()),
            Ok(_) | Err(CallError { failure: Failure::Executed(Fault::Handler(_)), .. }) => {
                Err(self.not_a_cache())
            }
            Err(error) => Err(error.into()),
        }
    }

    /// The short call about a `list` of keys. It gives [`Error::Moving`] if the permit is out of date.
    pub async fn open(&self, method: Method, list: Bytes, permit: Permit) -> Result<Opening, Error> {
        let permit = wire::encode(&permit);
        let short_calls = self.transport.short_calls.with_metadata(permit.clone());
        let call = || async {
            let mut call = short_calls.call(&self.choice, method, list.clone());
            let response = (&mut call).await?;
            let server = call.peer().expect("a call that was answered has a peer");
            Ok((server, self.transport.endpoint.in_role_of_call(&call), response))
        };
        let answer = match method {
            wire::DELETE | wire::CLEAR => self.change(call).await,
            _ => self.persist(call).await.map(|answer| (answer, None)),
        };
        let ((server, endpoint, response), lost) =
            answer.map_err(|error| if means_outdated(&error) { Error::Moving } else { error.into() })?;
        Ok(Opening { server, response, permitted: endpoint.with_metadata(permit), endpoint, lost })
    }

    pub async fn exists<K>(self: Arc<Self>, opening: Opening, batch: Batch<K, ()>) -> Answers<bool> {
        Ok(self.lengths(&opening, batch.len())?.into_iter().map(|length| Ok(length > 0)).collect())
    }

    pub async fn delete<K>(self: Arc<Self>, opening: Opening, batch: Batch<K, ()>) -> Answers<bool> {
        self.read(&opening.response, batch.len(), |[found]| match &opening.lost {
            // The call that was lost may have removed it.
            Some(lost) if found != 1 => Err(lost.clone().into()),
            _ => Ok(found == 1),
        })
    }

    pub async fn get<K: AsRef<[u8]>, B: ReceiveBuffer>(
        self: Arc<Self>,
        opening: Opening,
        batch: Batch<K, B>,
    ) -> Answers<Option<B>> {
        let lengths = self.lengths(&opening, batch.len())?;
        let largest = lengths.iter().copied().max();
        let loads = batch.into_iter().zip(lengths).map(|((key, buffer), length)| {
            self.fill(&opening, Bytes::copy_from_slice(key.as_ref()), buffer, length)
        });
        Ok(in_window(loads.collect(), largest).await)
    }

    pub async fn load<K: AsRef<[u8]>>(
        self: Arc<Self>,
        opening: Opening,
        batch: Batch<K, ()>,
    ) -> Answers<Option<Bytes>> {
        let lengths = self.lengths(&opening, batch.len())?;
        let largest = lengths.iter().copied().max();
        let loads = (batch.into_iter().zip(lengths))
            .map(|((key, ()), length)| self.fetch(&opening, Bytes::copy_from_slice(key.as_ref()), length));
        Ok(in_window(loads.collect(), largest).await)
    }

    pub fn cleared(&self, opening: &Opening) -> Result<(), Error> {
        self.read(&opening.response, 0, |[_]| ()).map(drop)
    }

    pub async fn stats(&self) -> Result<Stats, Error> {
        let response = self.persist(|| self.short_call(wire::STATS, "")).await?;
        Stats::read(&response).ok_or_else(|| self.not_a_cache())
    }

    pub async fn set<K>(self: Arc<Self>, opening: Opening, batch: Batch<K, Payload>) -> Answers<()> {
        let tickets =
            self.read(&opening.response, batch.len(), |ticket| Method(u64::from_be_bytes(ticket)))?;
        let largest = batch.iter().map(|(_, value)| value.len()).max();
        let stores =
            batch.into_iter().zip(tickets).map(|((_, value), ticket)| self.store(&opening, ticket, value));
        Ok(in_window(stores.collect(), largest).await)
    }

    fn short_call(&self, method: Method, request: impl Into<Payload>) -> Call {
        self.transport.short_calls.call(&self.choice, method, request)
    }

    fn not_a_cache(&self) -> Error {
        Error::NotACache(self.name.clone())
    }

    /// Of each key's value, or 0.
    fn lengths(&self, opening: &Opening, count: usize) -> Result<Vec<usize>, Error> {
        self.read(&opening.response, count, |length| u32::from_be_bytes(length) as usize)
    }

    /// A response has `N` bytes for each of its `count` keys.
    fn read<const N: usize, T>(
        &self,
        response: &[u8],
        count: usize,
        read: impl Fn([u8; N]) -> T,
    ) -> Result<Vec<T>, Error> {
        if response.len() != N * count {
            return Err(self.not_a_cache());
        }
        Ok(response.as_chunks().0.iter().copied().map(read).collect())
    }

    async fn store(&self, opening: &Opening, ticket: Method, value: Payload) -> Result<(), Error> {
        if value.is_empty() {
            return Err(Error::EmptyValue);
        }
        self.change(|| opening.endpoint.call(opening.server, ticket, value.clone())).await?;
        Ok(())
    }

    async fn fetch(&self, opening: &Opening, key: Bytes, length: usize) -> Result<Option<Bytes>, Error> {
        if length == 0 {
            return Ok(None);
        }
        match self.persist(|| opening.permitted.call(opening.server, wire::GET, key.clone())).await {
            // It may have been evicted since it was looked up.
            Ok(value) => Ok((!value.is_empty()).then_some(value)),
            Err(error) if means_outdated(&error) => Ok(None),
            Err(error) => Err(error.into()),
        }
    }

    async fn fill<B: ReceiveBuffer>(
        &self,
        opening: &Opening,
        key: Bytes,
        mut buffer: B,
        length: usize,
    ) -> Result<Option<B>, Error> {
        if length == 0 || length != self.transport.unless_closed(async { buffer.capacity_bytes() }).await? {
            return Ok(None);
        }
        let load_into = async |buffer| {
            let (lease, returned) = Lease::new(buffer);
            let load =
                self.attempt(|| opening.permitted.call_into(opening.server, wire::GET, key.clone(), lease));
            let loaded = self.transport.unless_closed(load).await?.map(|(_lease, length)| length);
            Ok::<_, CallError>((loaded, returned.await.expect("a lease always returns its buffer")))
        };
        let (mut loaded, mut buffer) = load_into(buffer).await?;
        if loaded.as_ref().is_err_and(means_restarted) {
            (loaded, buffer) = load_into(buffer).await?;
        }
        // The value may have been evicted or replaced since it was looked up.
        match loaded {
            Ok(loaded) => Ok((loaded == length).then_some(buffer)),
            Err(CallError { failure: Failure::Executed(Fault::BufferTooSmall { .. }), .. }) => Ok(None),
            Err(error) if means_outdated(&error) => Ok(None),
            Err(error) => Err(error.into()),
        }
    }

    /// A client learns of a restart by losing a call. No method of a cache does harm if it runs twice.
    async fn persist<T, F: Future<Output = Result<T, CallError>>>(&self, call: impl Fn() -> F) -> F::Output {
        match self.attempt(&call).await {
            Err(error) if means_restarted(&error) => self.attempt(&call).await,
            result => result,
        }
    }

    /// The same for a call that changes a value. The first attempt may have run, though the second did not.
    /// So the error of a first attempt comes with the response to the second.
    async fn change<T, F: Future<Output = Result<T, CallError>>>(
        &self,
        call: impl Fn() -> F,
    ) -> Result<(T, Option<CallError>), CallError> {
        match self.attempt(&call).await {
            Err(first) if means_restarted(&first) => match self.attempt(&call).await {
                Ok(response) => Ok((response, Some(first))),
                Err(second) => Err(if second.outcome() == Outcome::NotExecuted { first } else { second }),
            },
            result => Ok((result?, None)),
        }
    }

    async fn attempt<T, F: Future<Output = Result<T, CallError>>>(
        &self,
        call: impl FnOnce() -> F,
    ) -> F::Output {
        self.admit()?;
        call().await.inspect_err(|error| {
            if means_gone(error) {
                self.choice.avoid(&self.transport.short_calls, error);
                *lock(&self.outage) = Some(error.clone());
            }
        })
    }

    fn admit(&self) -> Result<(), CallError> {
        let outage = &mut *lock(&self.outage);
        let Some(cause) = outage.take() else { return Ok(()) };
        let Err(error) = self.choice.address() else { return Ok(()) };
        // An error with no peer says why the server's name has no address.
        Err(outage.insert(if error.peer.is_none() { error } else { cause }).clone())
    }
}

async fn in_window<F: Future>(moves: Vec<F>, largest_bytes: Option<usize>) -> Vec<F::Output> {
    let values = (WINDOW_BYTES / largest_bytes.unwrap_or(0).max(1)).clamp(WINDOW_VALUES.0, WINDOW_VALUES.1);
    stream::iter(moves).buffered(values).collect().await
}

pub(super) fn means_restarted(error: &CallError) -> bool {
    error.failure == Failure::Unknown(Doubt::SessionLost)
}

fn means_outdated(error: &CallError) -> bool {
    matches!(&error.failure, Failure::Executed(Fault::Handler(status)) if status.code == wire::OUTDATED)
}

fn means_gone(error: &CallError) -> bool {
    match &error.failure {
        Failure::NotExecuted(refusal) => refusal.shows_peer_away(),
        failure => matches!(failure, Failure::Unknown(Doubt::TimedOut | Doubt::Silent)),
    }
}
