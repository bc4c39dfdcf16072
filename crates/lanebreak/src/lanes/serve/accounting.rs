//! Counts the memory that an endpoint holds for its callers: each request until its handler is done with it, and
//! each long response until the last lane lets go of it.
//!
//! The limit is shared by Choudhury and Hahne's dynamic threshold, as a switch shares its buffer: a peer may take
//! more only while it holds less than a multiple of what is free. So no peer can have it all, and one that holds
//! nothing is refused only when nothing is free.

use std::collections::HashMap;
use std::hash::{DefaultHasher, Hash, Hasher};
use std::net::SocketAddr;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, Mutex, PoisonError, Weak};

use bytes::Bytes;
use lanebreak_proto::{Answer, Config, Payload, Verdict};

use super::load::Load;

/// The multiple for starting a request. A lone peer is refused, "not executed", at half of the limit.
const REQUEST_ALPHA: usize = 1;
/// The multiple for keeping a response. Its handler has run, so refusing it is worse, and comes at three quarters.
const RESPONSE_ALPHA: usize = 3;
/// About what a request costs beside its bytes: its job, its task and its entries.
const REQUEST_OVERHEAD_BYTES: usize = 1_024;
/// A table is not searched for dead entries until it has this many, which is more than a cluster has hosts.
const PRUNE_ABOVE: usize = 14_000;

/// One for each endpoint.
pub(crate) struct Accounting {
    limit: usize,
    max_waiting: usize,
    short_bytes: usize,
    /// While it is light, no limit is near.
    load: Load,
    /// The responses that are held, by address and length, so that a shard which goes to many callers counts once.
    /// Letting go of a response does not take this lock, so the bulk lane never holds it.
    responses: Mutex<HashMap<(u64, usize), Weak<Charge>>>,
    /// A peer chooses its partitions, and has the same account in all of them.
    accounts: Mutex<HashMap<SocketAddr, Weak<Account>>>,
}

/// What is held for one peer.
struct Account {
    accounting: Arc<Accounting>,
    held: AtomicUsize,
}

/// Memory that counts against a peer and the endpoint, until this is dropped.
pub(super) struct Charge {
    account: Arc<Account>,
    bytes: usize,
    shard: u8,
    /// Its request counts among those whose handlers have not started.
    is_waiting: bool,
}

/// The accounts of one partition's peers.
pub(super) struct Accounts {
    accounting: Arc<Accounting>,
    shard: u8,
    by_peer: HashMap<SocketAddr, Arc<Account>>,
    /// That of the latest request. A peer's requests come in runs, and hashing an address is slow.
    latest: Option<(SocketAddr, Arc<Account>)>,
}

impl Accounting {
    pub fn new(config: &Config, max_waiting: usize) -> Self {
        let (limit, short_bytes) = (config.memory_bytes, config.tuning.short_bytes);
        let load = Load::new((limit / 2).min(max_waiting.saturating_mul(REQUEST_OVERHEAD_BYTES)));
        let (responses, accounts) = Default::default();
        Self { limit, max_waiting, short_bytes, load, responses, accounts }
    }

    /// Whether a request of this length would find no room even if nothing were held.
    pub fn is_too_large(&self, bytes: usize) -> bool {
        bytes >= self.limit
    }

    /// Whether no limit is near, even with so many `bytes` more.
    #[inline]
    pub fn has_plenty(&self, bytes: usize) -> bool {
        self.load.is_light() && bytes < self.limit / 2
    }

    pub fn held_bytes(&self) -> usize {
        self.load.sum(|shard| &shard.held_bytes)
    }

    /// Whether any request waits for its handler.
    pub fn has_waiting(&self) -> bool {
        self.load.sum(|shard| &shard.waiting) > 0
    }

    /// How many of a partition's requests wait for their handlers.
    pub fn waiting_in(&self, partition: usize) -> usize {
        self.load.shard(partition as u8).waiting.load(Relaxed)
    }

    /// All the requests that wait, and their bytes.
    #[cfg(feature = "metrics")]
    pub fn waiting(&self) -> (usize, usize) {
        (self.load.sum(|shard| &shard.waiting), self.load.sum(|shard| &shard.waiting_bytes))
    }

    fn account_of(self: &Arc<Self>, peer: SocketAddr) -> Arc<Account> {
        let mut accounts = self.accounts.lock().unwrap_or_else(PoisonError::into_inner);
        prune(&mut accounts, |account| account.strong_count() > 0);
        let known = accounts.entry(peer).or_default();
        let account =
            known.upgrade().unwrap_or_else(|| Arc::new(Account { accounting: self.clone(), held: 0.into() }));
        *known = Arc::downgrade(&account);
        account
    }

    /// A short response is the express lane's to count.
    pub(super) fn counts(&self, answer: &Answer) -> bool {
        matches!(answer, Answer::Response(response) if response.len() > self.short_bytes)
    }
}

impl Accounts {
    pub fn new(accounting: Arc<Accounting>, partition: usize) -> Self {
        Self { accounting, shard: partition as u8, by_peer: HashMap::new(), latest: None }
    }

    /// Whether `peer` may bring a request of this length, which perhaps `waits` for its handler.
    pub fn has_room(&self, peer: SocketAddr, bytes: usize, waits: bool) -> bool {
        let accounting = &*self.accounting;
        if accounting.has_plenty(bytes) {
            return true;
        }
        let free = accounting.limit.saturating_sub(accounting.held_bytes());
        let of_peer = self.by_peer.get(&peer).map_or(0, |account| account.held.load(Relaxed));
        bytes < free
            && of_peer < REQUEST_ALPHA * free
            && (!waits || accounting.load.sum(|shard| &shard.waiting) < accounting.max_waiting)
    }

    /// For so many requests, which have so many `bytes` in all.
    pub fn charge_requests(&mut self, peer: SocketAddr, count: usize, bytes: usize) -> Charge {
        self.latest.take_if(|(latest, _)| *latest != peer);
        let (_, account) = self.latest.get_or_insert_with(|| {
            prune(&mut self.by_peer, |account| account.held.load(Relaxed) > 0);
            (peer, self.by_peer.entry(peer).or_insert_with(|| self.accounting.account_of(peer)).clone())
        });
        Charge::new(account, self.shard, bytes + count * REQUEST_OVERHEAD_BYTES)
    }
}

impl Charge {
    fn new(account: &Arc<Account>, shard: u8, bytes: usize) -> Self {
        account.held.fetch_add(bytes, Relaxed);
        account.accounting.load.hold(shard, bytes);
        Self { account: account.clone(), bytes, shard, is_waiting: false }
    }

    /// Says whether the request that this is for waits for its handler.
    pub fn set_waiting(&mut self, is_waiting: bool) {
        if std::mem::replace(&mut self.is_waiting, is_waiting) != is_waiting {
            let count = if is_waiting { Load::begin_wait } else { Load::end_wait };
            count(&self.account.accounting.load, self.shard, self.bytes - REQUEST_OVERHEAD_BYTES);
        }
    }

    /// Whether a request that has waited may still start. Others' responses may have filled the memory meanwhile.
    pub fn may_start(&self) -> bool {
        self.is_below(REQUEST_ALPHA)
    }

    /// Counts the response to the request that this is for, or refuses it.
    pub fn settle(&self, answer: Answer) -> Answer {
        let accounting = &self.account.accounting;
        let response = match (accounting.counts(&answer), answer) {
            (true, Answer::Response(response)) => response,
            (_, other) => return other,
        };
        let identity = (memory_of(&response), response.len());
        let mut responses = accounting.responses.lock().unwrap_or_else(PoisonError::into_inner);
        prune(&mut responses, |charge| charge.strong_count() > 0);
        let known = responses.entry(identity).or_default();
        let charge = match known.upgrade() {
            Some(charge) => charge,
            None if self.is_below(RESPONSE_ALPHA) => {
                Arc::new(Self::new(&self.account, self.shard, response.len()))
            }
            None => return Answer::Verdict(Verdict::ResponseRefused),
        };
        *known = Arc::downgrade(&charge);
        drop(responses);
        let mut pieces = response.pieces().iter().cloned();
        let first = pieces.next().map(|piece| Bytes::from_owner(Charged { _charge: charge, piece }));
        Answer::Response(first.into_iter().chain(pieces).collect())
    }

    /// Whether, but for this charge, its peer holds less than `alpha` times what is free.
    fn is_below(&self, alpha: usize) -> bool {
        let Account { accounting, held } = &*self.account;
        let free = || accounting.limit.saturating_sub(accounting.held_bytes() - self.bytes);
        accounting.load.is_light() || held.load(Relaxed) - self.bytes < free().saturating_mul(alpha)
    }
}

impl Drop for Charge {
    fn drop(&mut self) {
        self.set_waiting(false);
        self.account.held.fetch_sub(self.bytes, Relaxed);
        self.account.accounting.load.release(self.shard, self.bytes);
    }
}

/// A hash of where a response's pieces lie.
fn memory_of(response: &Payload) -> u64 {
    let mut hasher = DefaultHasher::new();
    response.pieces().iter().for_each(|piece| piece.as_ptr_range().hash(&mut hasher));
    hasher.finish()
}

/// A response's first piece. The charge is dropped first, so that it cannot be found for other memory at the same address.
struct Charged {
    _charge: Arc<Charge>,
    piece: Bytes,
}

impl AsRef<[u8]> for Charged {
    fn as_ref(&self) -> &[u8] {
        &self.piece
    }
}

/// Drops the dead entries of a large table that would otherwise grow. It leaves room for as many again as it keeps,
/// so that the cost for each new entry is constant.
fn prune<K: Eq + Hash, V>(table: &mut HashMap<K, V>, is_live: impl Fn(&V) -> bool) {
    if table.len() > PRUNE_ABOVE && table.len() == table.capacity() {
        table.retain(|_, value| is_live(value));
        table.reserve(table.len());
    }
}

#[cfg(test)]
#[path = "accounting_tests.rs"]
mod tests;
