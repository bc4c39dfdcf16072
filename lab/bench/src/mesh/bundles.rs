//! A host's calls in the new express lane.

use std::cell::LazyCell;
use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use anyhow::{Context, anyhow};
use lanebreak::bundles::{self, Bound, Call, Handler, Shard};
use lanebreak::{Bytes, Keys, Method, Outcome};
use lanebreak_proto::{Counters, MAX_TIMEOUT};

use super::Service;
use super::owner::Owner;

const ASK: Method = Method::named("ask");
const GREET: Method = Method::named("greet");
const MAX_SHARDS: usize = 8;
const GREET_WITHIN: Duration = Duration::from_millis(200);

/// An owner has one shard of its host's endpoint. A multi-threaded runtime has one for each worker, as far as they go.
pub struct Bundles {
    shards: Vec<Shard>,
    peers: Vec<SocketAddr>,
}

impl Bundles {
    /// The first owner binds the shards of all.
    pub fn bind(
        host: u16,
        address: SocketAddr,
        owner: Owner,
        service: Service,
        keys: &Keys,
    ) -> anyhow::Result<Self> {
        static UNOWNED: Mutex<BTreeMap<SocketAddr, Vec<Bound>>> = Mutex::new(BTreeMap::new());
        let each = 1 << tokio::runtime::Handle::current().metrics().num_workers().min(MAX_SHARDS).ilog2();
        let mut unowned = UNOWNED.lock().map_err(|_| anyhow!("an owner has panicked"))?;
        if owner.index == 0 {
            unowned.insert(address, bundles::bind(address, keys, each * usize::from(owner.count))?);
        }
        let handler: Handler = Arc::new(move |request| {
            Box::pin(async move {
                Ok(if request.method == ASK { service.answer(host, &request.body) } else { Bytes::new() })
            })
        });
        let ours = unowned.get_mut(&address).context("the first owner has not bound")?.drain(..each);
        Ok(Self {
            shards: ours.map(|bound| bound.start(handler.clone())).collect::<Result<_, _>>()?,
            peers: Vec::new(),
        })
    }

    pub async fn connect(&mut self, peer: SocketAddr) -> anyhow::Result<()> {
        let results = self.shards[0].step([call(peer, GREET, Bytes::new())], GREET_WITHIN).await;
        results
            .into_iter()
            .try_for_each(|result| result.map(drop))
            .map_err(|failure| anyhow!("{failure:?}"))?;
        self.peers.push(peer);
        Ok(())
    }

    pub async fn step(&self, calls: impl Iterator<Item = (usize, Bytes)>) -> Vec<Result<Bytes, Outcome>> {
        static THREADS: AtomicUsize = AtomicUsize::new(0);
        thread_local!(static THREAD: LazyCell<usize> = LazyCell::new(|| THREADS.fetch_add(1, Relaxed)));
        let shard = &self.shards[THREAD.with(|thread| **thread) % self.shards.len()];
        let results =
            shard.step(calls.map(|(peer, body)| call(self.peers[peer], ASK, body)), MAX_TIMEOUT).await;
        results.into_iter().map(|result| result.map_err(|failure| failure.outcome())).collect()
    }

    pub fn counters(&self) -> impl Iterator<Item = Counters> {
        self.shards.iter().flat_map(Shard::counters)
    }
}

fn call(peer: SocketAddr, method: Method, body: Bytes) -> Call {
    Call { peer, method, body }
}
