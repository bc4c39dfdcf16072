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
    Call, CallError, Choice, Doubt, Failure, Fault, Method, Outcome, Payload, ReceiveBuffer, Refusal, Service,
};

use super::lease::Lease;
use super::transport::Transport;
use crate::epoch::{Epoch, Member, Standing};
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

pub(super) struct Remote {
    pub name: String,
    pub member: Member,
    choice: Choice,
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

    /// Calls `EPOCH` or `ENTER`, and also gives the rest of the response.
    pub async fn standing(&self, method: Method, request: Bytes) -> Result<(Standing, Bytes), Error> {
        let mut response = self.persist(|| self.short_call(method, request.clone())).await?;
        Ok((Standing::read(&mut response).ok_or_else(|| self.not_a_cache())?, response))
    }

    pub async fn epoch(&self) -> Result<Epoch, Error> {
        Epoch::read(&self.standing(wire::EPOCH, "1".into()).await?.1).ok_or_else(|| self.not_a_cache())
    }

    pub async fn exists<K: AsRef<[u8]>>(self: Arc<Self>, batch: Batch<K, ()>) -> Answers<bool> {
        Ok(self.lengths(list(&batch)).await?.1.into_iter().map(|length| Ok(length > 0)).collect())
    }

    pub async fn delete<K: AsRef<[u8]>>(self: Arc<Self>, batch: Batch<K, ()>) -> Answers<bool> {
        let (list, count) = list(&batch);
        let call = || self.short_call(wire::DELETE, list.clone());
        let (response, lost) = self.change(call).await?;
        self.read(&response, count, |[found]| match &lost {
            // The call that was lost may have removed it.
            Some(lost) if found != 1 => Err(lost.clone().into()),
            _ => Ok(found == 1),
        })
    }

    pub async fn get<K: AsRef<[u8]>, B: ReceiveBuffer>(
        self: Arc<Self>,
        batch: Batch<K, B>,
    ) -> Answers<Option<B>> {
        let (server, lengths) = self.lengths(list(&batch)).await?;
        let largest = lengths.iter().copied().max();
        let loads = batch.into_iter().zip(lengths).map(|((key, buffer), length)| {
            self.fill(server, Bytes::copy_from_slice(key.as_ref()), buffer, length)
        });
        Ok(in_window(loads.collect(), largest).await)
    }

    pub async fn load<K: AsRef<[u8]>>(self: Arc<Self>, batch: Batch<K, ()>) -> Answers<Option<Bytes>> {
        let (server, lengths) = self.lengths(list(&batch)).await?;
        let largest = lengths.iter().copied().max();
        let loads = (batch.into_iter().zip(lengths))
            .map(|((key, ()), length)| self.fetch(server, Bytes::copy_from_slice(key.as_ref()), length));
        Ok(in_window(loads.collect(), largest).await)
    }

    pub async fn clear(&self) -> Result<(), Error> {
        let (response, _) = self.change(|| self.short_call(wire::CLEAR, "")).await?;
        self.read(&response, 0, |[_]| ()).map(drop)
    }

    pub async fn stats(&self) -> Result<Stats, Error> {
        let response = self.persist(|| self.short_call(wire::STATS, "")).await?;
        Stats::read(&response).ok_or_else(|| self.not_a_cache())
    }

    pub async fn set<K: AsRef<[u8]>>(self: Arc<Self>, batch: Batch<K, Payload>) -> Answers<()> {
        let (server, tickets) =
            self.ask(wire::OFFER, list(&batch), |ticket| Method(u64::from_be_bytes(ticket))).await?;
        let largest = batch.iter().map(|(_, value)| value.len()).max();
        let stores =
            batch.into_iter().zip(tickets).map(|((_, value), ticket)| self.store(server, ticket, value));
        Ok(in_window(stores.collect(), largest).await)
    }

    fn short_call(&self, method: Method, request: impl Into<Payload>) -> Call {
        self.transport.short_calls.call(&self.choice, method, request)
    }

    fn not_a_cache(&self) -> Error {
        Error::NotACache(self.name.clone())
    }

    /// Of each key's value, or 0.
    async fn lengths(&self, keys: (Bytes, usize)) -> Result<(SocketAddr, Vec<usize>), Error> {
        self.ask(wire::LOOK_UP, keys, |length| u32::from_be_bytes(length) as usize).await
    }

    /// The short call about a list of `count` keys, and the address that answered it.
    async fn ask<const N: usize, T>(
        &self,
        method: Method,
        (list, count): (Bytes, usize),
        read: fn([u8; N]) -> T,
    ) -> Result<(SocketAddr, Vec<T>), Error> {
        let call = || async {
            let mut call = self.short_call(method, list.clone());
            let response = (&mut call).await?;
            Ok((call.peer().expect("a call that was answered has a peer"), response))
        };
        let (server, response) = self.persist(call).await?;
        Ok((server, self.read(&response, count, read)?))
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

    async fn store(&self, server: SocketAddr, ticket: Method, value: Payload) -> Result<(), Error> {
        if value.is_empty() {
            return Err(Error::EmptyValue);
        }
        self.change(|| self.transport.endpoint.call(server, ticket, value.clone())).await?;
        Ok(())
    }

    async fn fetch(&self, server: SocketAddr, key: Bytes, length: usize) -> Result<Option<Bytes>, Error> {
        if length == 0 {
            return Ok(None);
        }
        let value = self.persist(|| self.transport.endpoint.call(server, wire::GET, key.clone())).await?;
        // It may have been evicted since it was looked up.
        Ok((!value.is_empty()).then_some(value))
    }

    async fn fill<B: ReceiveBuffer>(
        &self,
        server: SocketAddr,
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
                self.attempt(|| self.transport.endpoint.call_into(server, wire::GET, key.clone(), lease));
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
    async fn change(&self, call: impl Fn() -> Call) -> Result<(Bytes, Option<CallError>), CallError> {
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

fn list<K: AsRef<[u8]>, T>(batch: &Batch<K, T>) -> (Bytes, usize) {
    (wire::write_keys(batch.iter().map(|(key, _)| key.as_ref())), batch.len())
}

async fn in_window<F: Future>(moves: Vec<F>, largest_bytes: Option<usize>) -> Vec<F::Output> {
    let values = (WINDOW_BYTES / largest_bytes.unwrap_or(0).max(1)).clamp(WINDOW_VALUES.0, WINDOW_VALUES.1);
    stream::iter(moves).buffered(values).collect().await
}

fn means_restarted(error: &CallError) -> bool {
    error.failure == Failure::Unknown(Doubt::SessionLost)
}

fn means_gone(error: &CallError) -> bool {
    use Refusal::{Draining, KeyMismatch, UnknownAddress, Unreachable, Unresolved, VersionMismatch};
    match &error.failure {
        Failure::NotExecuted(refusal) => matches!(
            refusal,
            Unreachable | Unresolved(_) | Draining | KeyMismatch | UnknownAddress | VersionMismatch { .. }
        ),
        failure => *failure == Failure::Unknown(Doubt::TimedOut),
    }
}
