//! The client: it sorts each batch by server, asks them all at once, and puts the answers back in order.
//!
//! A key belongs to one server, whether or not that server is up. If it moved to the next in line, the first would
//! come back from a partition with an old value.

mod agreement;
mod lease;
mod remote;
mod servers;
mod transport;

use std::net::Ipv4Addr;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures_util::future::join_all;
use lanebreak::{Builder, Payload, ReceiveBuffer, Service};

use self::agreement::Use;
use self::remote::{Batch, Remote};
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
pub struct Client {
    servers: Servers,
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
    /// A key loses its value when it moves to another server, and never finds an older one there. While it moves, for up to two
    /// seconds or for as long as clients disagree on the members, its uses may fail with [`Error::Moving`].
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
        Ok(Self { servers: Servers::new(service, may_change, transport.clone()), transport })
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
        self.spread(keys.into_iter().map(|key| (key, ())), Use::Read, Remote::exists).await
    }

    /// Loads each key's value straight into its buffer, which comes back if there was a value of just that length.
    pub async fn get<K: AsRef<[u8]>, B: ReceiveBuffer>(
        &self,
        wanted: impl IntoIterator<Item = (K, B)>,
    ) -> Vec<Result<Option<B>, Error>> {
        self.spread(wanted, Use::Read, Remote::get).await
    }

    /// Loads each key's value, whatever its length, into memory of the client's own.
    pub async fn load<K: AsRef<[u8]>>(
        &self,
        keys: impl IntoIterator<Item = K>,
    ) -> Vec<Result<Option<Bytes>, Error>> {
        self.spread(keys.into_iter().map(|key| (key, ())), Use::Read, Remote::load).await
    }

    /// Stores each value. After an error the key has either its old value or the new one, which may come late but undoes no
    /// later store or delete. Of a key that comes twice, the last value stays.
    pub async fn set<K: AsRef<[u8]>, V: Into<Payload>>(
        &self,
        values: impl IntoIterator<Item = (K, V)>,
    ) -> Vec<Result<(), Error>> {
        self.spread(values.into_iter().map(|(key, value)| (key, value.into())), Use::Change, Remote::set)
            .await
    }

    /// Forgets each key, and tells whether it had a value.
    pub async fn delete<K: AsRef<[u8]>>(
        &self,
        keys: impl IntoIterator<Item = K>,
    ) -> Vec<Result<bool, Error>> {
        self.spread(keys.into_iter().map(|key| (key, ())), Use::Change, Remote::delete).await
    }

    /// Has every server forget all its values, whoever stored them. Gives the first error, once all have been asked.
    pub async fn clear(&self) -> Result<(), Error> {
        let (remotes, agreement) = self.servers.agreed().await;
        join_all(remotes.iter().map(|remote| remote.clear())).await.into_iter().collect::<Result<(), _>>()?;
        if agreement.is_none_or(|it| it.is_settled()) { Ok(()) } else { Err(Error::Moving) }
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
        self.transport.close();
    }

    async fn spread<K: AsRef<[u8]>, T, R, F: Future<Output = Result<Vec<Result<R, Error>>, Error>>>(
        &self,
        items: impl IntoIterator<Item = (K, T)>,
        usage: Use,
        ask: impl Fn(Arc<Remote>, Batch<K, T>) -> F,
    ) -> Vec<Result<R, Error>> {
        let ((remotes, agreement), mut answers, mut shares) =
            (self.servers.agreed().await, Vec::new(), Vec::new());
        shares.resize_with(remotes.len(), Vec::new);
        let server_for = |key: &[u8]| {
            if key.len() > MAX_KEY_BYTES {
                return Err(Error::KeyTooLong(key.len()));
            }
            let index = place(&remotes, key);
            agreement
                .as_ref()
                .map_or(Ok(()), |it| it.admit(index, remotes[index].member, key, usage))
                .map(|()| index)
        };
        for (position, (key, item)) in items.into_iter().enumerate() {
            match server_for(key.as_ref()) {
                Ok(index) => shares[index].push((position, (key, item))),
                Err(error) => answers.push((position, Err(error))),
            }
        }
        let mut asking = Vec::new();
        for (remote, share) in remotes.iter().zip(shares) {
            asking.push(in_batches(share, |batch| ask(remote.clone(), batch)));
        }
        answers.extend(join_all(asking).await.into_iter().flatten());
        answers.sort_by_key(|&(position, _)| position);
        answers.into_iter().map(|(_, answer)| answer).collect()
    }
}

/// Asks about one server's share, in batches whose keys fit one list. Each item and answer has its position.
async fn in_batches<K: AsRef<[u8]>, T, R, F: Future<Output = Result<Vec<Result<R, Error>>, Error>>>(
    share: Vec<(usize, (K, T))>,
    ask: impl Fn(Batch<K, T>) -> F,
) -> Vec<(usize, Result<R, Error>)> {
    let (mut share, mut answers) = (share.into_iter().peekable(), Vec::new());
    while share.peek().is_some() {
        let (mut positions, mut batch, mut list_bytes) = (Vec::new(), Vec::new(), 0);
        while let Some((position, item)) = share.next_if(|(_, (key, _))| {
            list_bytes += wire::listed_bytes(key.as_ref());
            list_bytes <= wire::MAX_LIST_BYTES
        }) {
            positions.push(position);
            batch.push(item);
        }
        match ask(batch).await {
            Ok(results) => answers.extend(positions.into_iter().zip(results)),
            Err(error) => {
                answers.extend(positions.into_iter().map(|position| (position, Err(error.clone()))))
            }
        }
    }
    answers
}
