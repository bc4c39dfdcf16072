//! The client: it sorts each batch by server, asks them all at once, and puts the answers back in order.
//!
//! A key belongs to one server, whether or not that server is up. If it moved to the next in line, the first would
//! come back from a partition with an old value.

mod admission;
mod keeper;
mod lease;
mod messenger;
mod remote;
mod servers;
mod transport;

use std::collections::VecDeque;
use std::net::Ipv4Addr;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures_util::future::join_all;
use lanebreak::{Builder, Method, Payload, ReceiveBuffer, Service};

use self::admission::{Admission, Subject, open};
use self::keeper::Keeper;
use self::remote::{Batch, Opening, Remote};
use self::servers::{Servers, place};
use self::transport::Transport;
use crate::{Error, MAX_KEY_BYTES, SetupError, Stats, wire};

/// A [`Client`]'s settings.
#[derive(Clone, Debug)]
pub struct Options {
    /// A server that does not answer a short call for this long is taken for dead until it does: 300 ms by default.
    pub timeout: Duration,
    /// How many threads move values, up to eight. By default as many as any endpoint has; toward servers on this host, one for
    /// every four cores.
    pub streams: Option<usize>,
}

impl Default for Options {
    fn default() -> Self {
        Self { timeout: Duration::from_millis(300), streams: None }
    }
}

/// Uses a set of cache servers as one. Every method takes a batch, and gives a result for each key, in order.
///
/// Its futures run on any executor. Dropping one cancels its calls.
///
/// From its first use, a thread of its own tells the servers who the members are, even while it is idle.
pub struct Client {
    servers: Arc<Servers>,
    keeper: Arc<Keeper>,
    transport: Arc<Transport>,
}

impl Client {
    /// A client of `servers`, each `HOST:PORT`. All clients must spell them alike, in any order.
    /// A name must stand for one host, with at most one IPv4 and one IPv6 address.
    /// `endpoint` gives the settings of its endpoint: [`lanebreak::Endpoint::builder`] will do.
    pub fn new(
        servers: &[impl AsRef<str>],
        options: Options,
        endpoint: impl Fn() -> Builder,
    ) -> Result<Self, SetupError> {
        if servers.is_empty() {
            return Err(SetupError::NoServers);
        }
        let service = Service::new(servers.iter().map(AsRef::as_ref))?;
        let is_local = |name: &String| {
            service
                .member(name)
                .address()
                .is_ok_and(|address| address.is_ipv4() && address.ip().is_loopback())
        };
        // Loopback has no link's rate to keep to, and the wildcard reaches IPv6 too.
        let ip =
            if service.members().iter().all(is_local) { Ipv4Addr::LOCALHOST } else { Ipv4Addr::UNSPECIFIED };
        Self::bind(ip, service, false, &options, endpoint)
    }

    /// A client of whichever servers are the members of `service` at the time.
    ///
    /// A key loses its value when it moves to another server, and never finds an older one there. Its first change may wait for up to
    /// two seconds. For as long as clients disagree on the members, its changes may fail with [`Error::Moving`].
    ///
    /// Values last only while some client of the cache runs: after a second with none, the members may have been others.
    /// Those of [immutable keys](crate::IMMUTABLE_PREFIX) outlast such a time.
    pub fn of_service(
        service: &Service,
        options: Options,
        endpoint: impl Fn() -> Builder,
    ) -> Result<Self, SetupError> {
        Self::bind(Ipv4Addr::UNSPECIFIED, service.clone(), true, &options, endpoint)
    }

    fn bind(
        ip: Ipv4Addr,
        service: Service,
        may_change: bool,
        options: &Options,
        endpoint: impl Fn() -> Builder,
    ) -> Result<Self, SetupError> {
        let transport = Arc::new(Transport::bind((ip, 0).into(), options, endpoint())?);
        let servers = Arc::new(Servers::new(service, may_change, transport.clone()));
        Ok(Self { keeper: Keeper::new(servers.clone(), transport.short_calls.clone()), servers, transport })
    }

    /// The server that holds `key`, if any does. Adding or removing a server moves only that server's keys.
    pub fn server_of(&self, key: impl AsRef<[u8]>) -> &str {
        let remotes = self.servers.now();
        self.servers.name_of(&remotes[place(&remotes, key.as_ref())])
    }

    /// Whether each key has a value. This counts as a use of it, since a load is likely to follow.
    pub async fn exists<K: AsRef<[u8]>>(
        &self,
        keys: impl IntoIterator<Item = K>,
    ) -> Vec<Result<bool, Error>> {
        self.spread(keys.into_iter().map(|key| (key, ())), wire::LOOK_UP, Remote::exists).await
    }

    /// Loads each key's value straight into its buffer, which comes back if there was a value of just that length.
    pub async fn get<K: AsRef<[u8]>, B: ReceiveBuffer>(
        &self,
        wanted: impl IntoIterator<Item = (K, B)>,
    ) -> Vec<Result<Option<B>, Error>> {
        self.spread(wanted, wire::LOOK_UP, Remote::get).await
    }

    /// Loads each key's value, whatever its length, into memory of the client's own.
    pub async fn load<K: AsRef<[u8]>>(
        &self,
        keys: impl IntoIterator<Item = K>,
    ) -> Vec<Result<Option<Bytes>, Error>> {
        self.spread(keys.into_iter().map(|key| (key, ())), wire::LOOK_UP, Remote::load).await
    }

    /// Stores each value. After an error the key has either its old value or the new one, which may come late but undoes no
    /// later store or delete. Of a key that comes twice, the last value stays.
    pub async fn set<K: AsRef<[u8]>, V: Into<Payload>>(
        &self,
        values: impl IntoIterator<Item = (K, V)>,
    ) -> Vec<Result<(), Error>> {
        self.spread(values.into_iter().map(|(key, value)| (key, value.into())), wire::OFFER, Remote::set)
            .await
    }

    /// Forgets each key, and tells whether it had a value.
    pub async fn delete<K: AsRef<[u8]>>(
        &self,
        keys: impl IntoIterator<Item = K>,
    ) -> Vec<Result<bool, Error>> {
        self.spread(keys.into_iter().map(|key| (key, ())), wire::DELETE, Remote::delete).await
    }

    /// Has every server forget all its values, whoever stored them. Gives the first error, once all have been asked.
    pub async fn clear(&self) -> Result<(), Error> {
        self.keeper.note_clear();
        let remotes = self.servers.now();
        let clears = remotes.iter().enumerate().map(|(index, remote)| async move {
            let subject = Subject::Everything { with_former_members: index == 0 };
            remote.cleared(&open(&self.keeper, remote, wire::CLEAR, subject).await?.0)
        });
        join_all(clears).await.into_iter().collect::<Result<(), _>>()?;
        // A server that has joined meanwhile was not asked.
        if Arc::ptr_eq(&remotes, &self.servers.now()) { Ok(()) } else { Err(Error::Moving) }
    }

    /// Each server's name and stats.
    pub async fn stats(&self) -> Vec<(&str, Result<Stats, Error>)> {
        join_all(
            self.servers
                .now()
                .iter()
                .map(|remote| async { (self.servers.name_of(remote), remote.stats().await) }),
        )
        .await
    }

    /// Ends every call under way. When this returns, no buffer is read or written any more.
    /// Only a waker or a buffer that calls this from within the poll of a load cannot wait for the polls under way.
    pub fn close(&self) {
        self.keeper.close();
        self.transport.close();
    }

    async fn spread<K: AsRef<[u8]>, T, R, F: Future<Output = Result<Vec<Result<R, Error>>, Error>>>(
        &self,
        items: impl IntoIterator<Item = (K, T)>,
        method: Method,
        finish: impl Fn(Arc<Remote>, Opening, Batch<K, T>) -> F,
    ) -> Vec<Result<R, Error>> {
        let (remotes, mut answers, mut shares) = (self.servers.now(), Vec::new(), Vec::new());
        shares.resize_with(remotes.len(), Vec::new);
        for (position, (key, item)) in items.into_iter().enumerate() {
            match key.as_ref().len() {
                ..=MAX_KEY_BYTES => shares[place(&remotes, key.as_ref())].push((position, (key, item))),
                length => answers.push((position, Err(Error::KeyTooLong(length)))),
            }
        }
        let mut asking = Vec::new();
        for (remote, share) in remotes.iter().zip(shares) {
            // Immutable keys go apart, since their permit asks for less.
            let (immutable, ordinary) =
                share.into_iter().partition(|(_, (key, _))| wire::is_immutable(key.as_ref()));
            asking.extend(
                [immutable, ordinary].map(|part| in_batches(&self.keeper, remote, method, part, &finish)),
            );
        }
        answers.extend(join_all(asking).await.into_iter().flatten());
        answers.sort_by_key(|&(position, _)| position);
        answers.into_iter().map(|(_, answer)| answer).collect()
    }
}

/// The keeper's thread would keep the endpoint open a little longer.
impl Drop for Client {
    fn drop(&mut self) {
        self.keeper.close();
        self.transport.endpoint.close();
    }
}

/// Asks about one server's share, in batches whose keys fit one list. Each item and answer has its position.
async fn in_batches<K: AsRef<[u8]>, T, R, F: Future<Output = Result<Vec<Result<R, Error>>, Error>>>(
    keeper: &Arc<Keeper>,
    remote: &Arc<Remote>,
    method: Method,
    share: Vec<(usize, (K, T))>,
    finish: impl Fn(Arc<Remote>, Opening, Batch<K, T>) -> F,
) -> Vec<(usize, Result<R, Error>)> {
    let (mut share, mut answers) = (VecDeque::from(share), Vec::new());
    while !share.is_empty() {
        let (mut batch, mut list_bytes) = (Vec::new(), 0);
        while let Some((_, (key, _))) = share.front()
            && list_bytes + wire::listed_bytes(key.as_ref()) <= wire::MAX_LIST_BYTES
        {
            list_bytes += wire::listed_bytes(key.as_ref());
            batch.extend(share.pop_front());
        }
        let keys = Vec::from_iter(batch.iter().map(|(_, (key, _))| key.as_ref()));
        let (opening, admissions) = match open(keeper, remote, method, Subject::Keys(&keys)).await {
            Ok(opened) => opened,
            Err(error) => {
                answers.extend(batch.into_iter().map(|(position, _)| (position, Err(error.clone()))));
                continue;
            }
        };
        let mut admitted = Vec::new();
        for (item, admission) in batch.into_iter().zip(admissions) {
            match admission {
                Admission::Now => admitted.push(item),
                Admission::Later => share.push_back(item),
                Admission::Refused => answers.push((item.0, Err(Error::Moving))),
            }
        }
        let (positions, batch): (Vec<_>, _) = admitted.into_iter().unzip();
        match finish(remote.clone(), opening, batch).await {
            Ok(results) => answers.extend(positions.into_iter().zip(results)),
            Err(error) => {
                answers.extend(positions.into_iter().map(|position| (position, Err(error.clone()))))
            }
        }
    }
    answers
}
