//! The client: it sorts each batch by server, asks them all at once, and puts the answers back in order.
//!
//! A key belongs to one server, whether or not that server is up. If it moved to the next in line, the first would
//! come back from a partition with an old value.

mod health;
mod lease;
mod names;
mod remote;
mod streams;

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures_util::future::join_all;
use lanebreak::{Builder, Payload, ReceiveBuffer};

use self::remote::{Batch, Remote};
use self::streams::Streams;
use crate::{Error, MAX_KEY_BYTES, SetupError, Stats, wire};

/// A [`Client`]'s settings.
#[derive(Clone, Debug)]
pub struct Options {
    /// A server that does not answer a short call for this long is taken for dead until it does: 300 ms by default.
    pub timeout: Duration,
    /// How many values move at full speed at once, each on a thread of its own. By default one for every
    /// 25 Gbit/s of the link; toward servers on this host, one for every four cores, up to eight.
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
    remotes: Vec<Remote>,
    streams: Arc<Streams>,
}

impl Client {
    /// A client of `servers`, each `HOST:PORT`. All clients must spell them alike, in any order.
    /// A name must stand for one host, with at most one IPv4 and one IPv6 address.
    /// `endpoint` gives the settings of each endpoint that it needs: [`lanebreak::Endpoint::builder`] will do.
    pub fn new(
        servers: &[impl AsRef<str>],
        options: Options,
        endpoint: impl Fn() -> Builder,
    ) -> Result<Self, SetupError> {
        let servers: Vec<_> = servers.iter().map(AsRef::as_ref).collect();
        let streams = Arc::new(Streams::bind(&servers, &options, endpoint)?);
        Ok(Self { remotes: servers.iter().map(|name| Remote::new(name, streams.clone())).collect(), streams })
    }

    /// The server that holds `key`, if any does. Adding or removing a server moves only that server's keys.
    pub fn server_of(&self, key: impl AsRef<[u8]>) -> &str {
        self.remotes[self.place(key.as_ref())].name()
    }

    /// Whether each key has a value. This counts as a use of it, since a load is likely to follow.
    pub async fn exists<K: AsRef<[u8]>>(
        &self,
        keys: impl IntoIterator<Item = K>,
    ) -> Vec<Result<bool, Error>> {
        self.spread(keys.into_iter().map(|key| (key, ())), Remote::exists).await
    }

    /// Loads each key's value straight into its buffer, which comes back if there was a value of just that length.
    pub async fn get<K: AsRef<[u8]>, B: ReceiveBuffer>(
        &self,
        wanted: impl IntoIterator<Item = (K, B)>,
    ) -> Vec<Result<Option<B>, Error>> {
        self.spread(wanted, Remote::get).await
    }

    /// Loads each key's value, whatever its length, into memory of the client's own.
    pub async fn load<K: AsRef<[u8]>>(
        &self,
        keys: impl IntoIterator<Item = K>,
    ) -> Vec<Result<Option<Bytes>, Error>> {
        self.spread(keys.into_iter().map(|key| (key, ())), Remote::load).await
    }

    /// Stores each value. After an error the key has either its old value or the new one, which may come late but undoes no
    /// later store or delete. Of a key that comes twice, the last value stays.
    pub async fn set<K: AsRef<[u8]>, V: Into<Payload>>(
        &self,
        values: impl IntoIterator<Item = (K, V)>,
    ) -> Vec<Result<(), Error>> {
        self.spread(values.into_iter().map(|(key, value)| (key, value.into())), Remote::set).await
    }

    /// Forgets each key, and tells whether it had a value.
    pub async fn delete<K: AsRef<[u8]>>(
        &self,
        keys: impl IntoIterator<Item = K>,
    ) -> Vec<Result<bool, Error>> {
        self.spread(keys.into_iter().map(|key| (key, ())), Remote::delete).await
    }

    /// Has every server forget all its values, whoever stored them. Gives the first error, once all have been asked.
    pub async fn clear(&self) -> Result<(), Error> {
        join_all(self.remotes.iter().map(Remote::clear)).await.into_iter().collect()
    }

    /// Each server's name and figures.
    pub async fn stats(&self) -> Vec<(&str, Result<Stats, Error>)> {
        join_all(self.remotes.iter().map(|remote| async { (remote.name(), remote.stats().await) })).await
    }

    /// Ends every call under way. When this returns, no buffer is read or written any more.
    /// Only a waker or a buffer that calls this from within the poll of a load cannot wait for the polls under way.
    pub fn close(&self) {
        self.streams.close();
    }

    /// Rendezvous hashing: every server bids for the key, and the highest wins.
    fn place(&self, key: &[u8]) -> usize {
        (0..self.remotes.len()).max_by_key(|&index| self.remotes[index].bid(key)).unwrap_or_default()
    }

    async fn spread<'a, K: AsRef<[u8]>, T, R, F: Future<Output = Result<Vec<Result<R, Error>>, Error>>>(
        &'a self,
        items: impl IntoIterator<Item = (K, T)>,
        ask: impl Fn(&'a Remote, Batch<K, T>) -> F,
    ) -> Vec<Result<R, Error>> {
        let (mut answers, mut shares) = (Vec::new(), Vec::new());
        shares.resize_with(self.remotes.len(), Vec::new);
        for (position, (key, item)) in items.into_iter().enumerate() {
            match key.as_ref().len() {
                length if length > MAX_KEY_BYTES => answers.push((position, Err(Error::KeyTooLong(length)))),
                _ => shares[self.place(key.as_ref())].push((position, (key, item))),
            }
        }
        let mut asking = Vec::new();
        for (remote, share) in self.remotes.iter().zip(shares) {
            asking.push(in_batches(share, |batch| ask(remote, batch)));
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
