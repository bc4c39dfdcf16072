//! The pair keys with which this endpoint calls, one for each address, and when to agree another.
//!
//! A key that calls have used is renewed well before it ends, while they go on under the old one. What must stay true: an address has
//! at most one connection under way, and a key that leaves this table is retired, so that no new call uses its sessions.

use std::collections::HashMap;
use std::net::SocketAddr;
use std::sync::{Arc, RwLock, Weak};
use std::time::{Duration, Instant, SystemTime};

use lanebreak_proto::{Credential, KeyId, Refusal};
use tokio::sync::Notify;

use crate::callers::lifetime_until;
use crate::demands::Demand;
use crate::exchange::{Agreed, Failure};
use crate::files::{InUse, Own};
use crate::trust::Verified;
use crate::{read, write};

/// The rest between two connections to one address doubles from the first of these to the second. That is short enough for a server
/// that has been mended to be found within a second.
const GAPS: (Duration, Duration) = (Duration::from_millis(25), Duration::from_millis(500));
/// What a connection has found is told to calls for this long. After that the server may be another.
const NEWS_FOR: Duration = Duration::from_secs(1);
/// A key is renewed after this share of its lifetime, drawn evenly, so that the keys of one restart are not all renewed at once. If the
/// certificates are the same by then, the new key ends when the old one did, and is renewed in its turn.
const RENEW_AFTER: (f64, f64) = (0.5, 0.75);

#[derive(Default)]
pub struct Servers {
    table: RwLock<Table>,
    pub has_wishes: Notify,
}

#[derive(Default)]
struct Table {
    by_address: HashMap<SocketAddr, Server>,
    wishes: Vec<Wish>,
}

/// A connection to make.
pub struct Wish {
    pub peer: SocketAddr,
    pub not_before: Instant,
    /// No call waits for it.
    pub is_renewal: bool,
}

#[derive(Default)]
struct Server {
    pair: Option<Pair>,
    /// A wish is open, and whether calls wait for it.
    wish: Option<Urgency>,
    /// When the latest connection ended, and why if one end refused the other.
    latest: Option<(Instant, Option<String>)>,
    gap: Duration,
}

#[derive(Clone, Copy, PartialEq)]
enum Urgency {
    /// It waits for its turn among the renewals, and is dropped if calls come to need the key first.
    QueuedRenewal,
    UnderWay,
}

struct Pair {
    credential: Arc<Credential>,
    server: Arc<Verified>,
    /// The certificate that we showed.
    shown: Weak<Own>,
    renew_at: Instant,
    ends_at: Instant,
}

impl Pair {
    fn has_ended(&self, now: Instant, date: SystemTime) -> bool {
        now >= self.ends_at || date >= self.server.expires_at
    }
}

impl Drop for Pair {
    fn drop(&mut self) {
        self.credential.retire();
    }
}

impl Server {
    fn news(&self, now: Instant) -> Option<&Option<String>> {
        self.latest.as_ref().filter(|(at, _)| now < *at + NEWS_FOR).map(|(_, refusal)| refusal)
    }

    fn wish(&mut self, peer: SocketAddr, now: Instant, is_renewal: bool) -> Wish {
        self.gap =
            if self.news(now).is_some() { (2 * self.gap).clamp(GAPS.0, GAPS.1) } else { Duration::ZERO };
        self.wish = Some(if is_renewal { Urgency::QueuedRenewal } else { Urgency::UnderWay });
        Wish { peer, not_before: self.latest.as_ref().map_or(now, |(at, _)| *at + self.gap), is_renewal }
    }
}

impl Servers {
    pub fn find(&self, peer: SocketAddr, demand: &Demand) -> Option<Arc<Credential>> {
        let table = read(&self.table);
        let pair = table.by_address.get(&peer)?.pair.as_ref()?;
        let is_good = !pair.has_ended(Instant::now(), SystemTime::now()) && demand.is_met_by(&pair.server);
        is_good.then(|| pair.credential.clone())
    }

    pub fn chain_of(&self, peer: SocketAddr) -> Option<Arc<Verified>> {
        Some(read(&self.table).by_address.get(&peer)?.pair.as_ref()?.server.clone())
    }

    pub fn len(&self) -> usize {
        read(&self.table).by_address.values().filter(|it| it.pair.is_some()).count()
    }

    /// Anyone on the path can forge a reject. That costs a handshake, and no call that has left.
    pub fn on_reject(&self, peer: SocketAddr, demand: &Demand, key: KeyId) -> Refusal {
        let (now, mut table) = (Instant::now(), write(&self.table));
        let Table { by_address, wishes } = &mut *table;
        let server = by_address.entry(peer).or_default();
        server.pair.take_if(|pair| pair.credential.id == key || pair.has_ended(now, SystemTime::now()));
        if server.pair.as_ref().is_some_and(|pair| demand.is_met_by(&pair.server)) {
            // That hello left before the key was agreed.
            return Refusal::TlsUnfinished;
        }
        // A certificate that does not meet the demand is asked for again too, since the address may have passed to the right server.
        if server.wish != Some(Urgency::UnderWay) {
            wishes.push(server.wish(peer, now, false));
            self.has_wishes.notify_one();
        }
        let unmet = || server.pair.as_ref().map(|pair| demand.complaint(&pair.server));
        let refusal = server.news(now).and_then(|refusal| refusal.clone().or_else(unmet));
        refusal.map_or(Refusal::TlsUnfinished, Refusal::Untrusted)
    }

    pub fn take_wishes(&self) -> Vec<Wish> {
        std::mem::take(&mut write(&self.table).wishes)
    }

    /// Returns whether the wish still stands. If so, [`Self::finish`] must follow.
    pub fn begin(&self, wish: &Wish) -> bool {
        let mut table = write(&self.table);
        let Some(server) = table.by_address.get_mut(&wish.peer) else { return false };
        let stands = !wish.is_renewal || server.wish == Some(Urgency::QueuedRenewal);
        if stands {
            server.wish = Some(Urgency::UnderWay);
        }
        stands
    }

    /// Takes the outcome of a connection in which we showed `own`. A failure leaves any key as it was.
    pub fn finish(&self, wish: &Wish, own: &Arc<Own>, outcome: Result<Agreed, Failure>) {
        let (now, draw) = (Instant::now(), getrandom::u32().unwrap_or_default());
        let pair = outcome.map(|Agreed { key, server, grant, granted_after }| {
            let lifetime = grant.lifetime.min(lifetime_until(server.expires_at));
            let share =
                RENEW_AFTER.0 + (RENEW_AFTER.1 - RENEW_AFTER.0) * f64::from(draw) / f64::from(u32::MAX);
            Pair {
                credential: Credential::of_pair(grant.id, key, server.names.clone()).into(),
                server: server.into(),
                shown: Arc::downgrade(own),
                renew_at: granted_after + lifetime.mul_f64(share),
                ends_at: granted_after + lifetime,
            }
        });
        let mut table = write(&self.table);
        let server = table.by_address.entry(wish.peer).or_default();
        // A server that is down refuses connections too. One that has rejected a hello between two refusals has no listener.
        let is_news = |failure: &&Failure| match failure {
            Failure::BrokenOff(_) => false,
            Failure::NoListener => !wish.is_renewal && !server.gap.is_zero(),
            _ => !wish.is_renewal,
        };
        let refusal = pair.as_ref().err().filter(is_news).map(Failure::to_string);
        (server.wish, server.latest) = (None, Some((now, refusal)));
        // Calls that demand another name ask again and again. If they find the same server, the other calls keep their key and their
        // sessions, and the server sees that the new key is spare.
        let is_same = |new: &Pair, old: &Pair| {
            now < old.renew_at && old.shown.ptr_eq(&new.shown) && old.server.chain == new.server.chain
        };
        let pair = pair.ok().filter(|new| !server.pair.as_ref().is_some_and(|old| is_same(new, old)));
        server.pair = pair.or(server.pair.take());
    }

    /// Drops the keys that have ended or that `files` do not accept, and wishes for those that are due.
    pub fn review(&self, files: &InUse) {
        let (now, date, trust) = (Instant::now(), SystemTime::now(), &files.trust);
        // Our earlier certificate may be about to be revoked.
        let is_due = |pair: &Pair| now >= pair.renew_at || pair.shown.as_ptr() != Arc::as_ptr(&files.own);
        let (mut in_doubt, mut due, mut idle) = (Vec::new(), Vec::new(), Vec::new());
        for (&peer, server) in &read(&self.table).by_address {
            match &server.pair {
                Some(pair) if pair.has_ended(now, date) || !trust.has_accepted(&pair.server) => {
                    in_doubt.push((peer, pair.server.clone(), pair.has_ended(now, date)));
                }
                _ if server.wish.is_some() => {}
                Some(pair) if is_due(pair) && pair.credential.take_use() => due.push(peer),
                None if server.news(now).is_none() => idle.push(peer),
                _ => {}
            }
        }
        // The lanes wait for the lock, so it is taken for each address, and no chain is checked under it.
        for (peer, chain, _) in in_doubt
            .into_iter()
            .filter(|(_, chain, has_ended)| *has_ended || trust.check_again(chain).is_err())
        {
            if let Some(server) = write(&self.table).by_address.get_mut(&peer) {
                server.pair.take_if(|pair| Arc::ptr_eq(&pair.server, &chain));
            }
        }
        for peer in due {
            let Table { by_address, wishes } = &mut *write(&self.table);
            wishes.extend(
                by_address.get_mut(&peer).filter(|it| it.wish.is_none()).map(|it| it.wish(peer, now, true)),
            );
            self.has_wishes.notify_one();
        }
        for peer in idle {
            let by_address = &mut write(&self.table).by_address;
            if by_address
                .get(&peer)
                .is_some_and(|it| it.pair.is_none() && it.wish.is_none() && it.news(now).is_none())
            {
                by_address.remove(&peer);
            }
        }
    }
}

#[cfg(test)]
#[path = "servers_tests.rs"]
mod tests;
