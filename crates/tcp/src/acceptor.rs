//! A server's connections: who gets one, and for how long it is kept.
//!
//! What must stay true: a connection lasts no longer than the key that its caller has proved last, and no member or host can keep
//! the others out by the number of its own.

use std::hash::Hash;
use std::io;
use std::net::{IpAddr, SocketAddr};
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use lanebreak_proto::{Addresses, KeyId, Keys};
use rustc_hash::FxHashMap;
use rustix::process::{Resource, getrlimit};

use crate::connection::{CLOSE_IDLE_AFTER, Connection, End};
use crate::handshake::{self, Proved};
use crate::{Carrier, PAGES, Port, RENEWAL, SLOTS, Seldom, Slot, Stream};

/// The most that one caller has. At a full server, whoever has more than this beyond a newcomer gives one up.
const CONNECTIONS_OF_A_CALLER: usize = SLOTS + PAGES + 1;

/// Who is at the far end of a server's connection.
#[derive(Clone, Copy)]
pub struct Member {
    key: KeyId,
    /// Stands for the shared key, or for the certificate's names, under which a member can have any number of pair keys.
    name: u64,
}

/// One of a server's connections, as it counts toward the shares.
#[derive(Clone, Copy, Debug, PartialEq)]
struct Place {
    member: u64,
    address: SocketAddr,
    slot: Slot,
}

impl Carrier {
    /// Takes a stranger's connection, and returns once that has proved a key or been told that it has none of ours.
    pub async fn accept(self: Arc<Self>, mut stream: Stream) -> io::Result<()> {
        let closed = || io::Error::from(io::ErrorKind::NotConnected);
        let (host, peer) = (&self.host.get().ok_or_else(closed)?.0, stream.peer_addr()?);
        let Some(proved) = handshake::answer(&mut *stream, peer, || host.keys()).await? else {
            return Ok(());
        };
        let Proved { stands_for: (port, slot), from, key } = proved;
        let names = host.keys().ok_or_else(closed)?.names_of(key);
        let name = names.map_or_else(|| self.draw(key), |names| self.draw(names));
        if (port, slot) == (Port::Express, RENEWAL) {
            self.renew(from, Member { key, name });
            // The key may have gone during the handshake.
            host.keys().filter(|keys| !keys.holds(key)).inspect(|keys| self.on_keys_changed(keys));
            return Ok(());
        }
        if !self.make_room(port, Place { member: name, address: port.of(from), slot }) {
            return Ok(());
        }

        let (local, inlet) = (stream.local_addr()?, host.inlet(port, slot, true).ok_or_else(closed)?);
        let to = SocketAddr::new(local.ip().to_canonical(), local.port());
        let addresses = Addresses { from: port.of(from), to: port.of(to) };
        let end = End::Server(Member { key, name });
        let open = Connection::open(&stream, (end, slot), addresses, inlet, &self.backlog_bytes)?;
        let in_use = self.take_up(&open, slot, None);
        // The key may have gone during the handshake, when `on_keys_changed` could not see this connection.
        if !host.keys().is_some_and(|keys| keys.holds(key)) {
            return Ok(());
        }
        self.spawn(async move {
            tokio::select! {
                () = open.keep() => {}
                () = until_idle(&open) => {}
            }
            drop(in_use);
        })
    }

    /// Ties all connections of the caller at `from` to the key that it has just proved, so that they outlast its old one.
    fn renew(&self, from: SocketAddr, proved: Member) {
        let places =
            [Port::Express, Port::Bulk].map(|port| (0..SLOTS).map(move |slot| (port.of(from), slot)));
        let connections = places.into_iter().flatten().filter_map(|(to, slot)| self.connection_to(to, slot));
        connections.for_each(|(connection, _)| connection.renew(proved));
    }

    /// Ends the callers' connections whose keys are not among `keys`, and has our own prove their keys anew.
    pub fn on_keys_changed(&self, keys: &Keys) {
        for (connection, demand) in self.connections().values() {
            demand.iter().for_each(|demand| demand.look_at_keys.notify_one());
            if connection.member().is_some_and(|member| !keys.holds(member.key)) {
                connection.end();
            }
        }
    }

    /// Returns whether the newcomer may stay.
    fn make_room(&self, port: Port, newcomer: Place) -> bool {
        // The other descriptors are the application's, and the listener's.
        let most = getrlimit(Resource::Nofile).current.map_or(usize::MAX, |limit| limit as usize / 2);
        let (count, all) = (self.count.load(Relaxed), self.connections());
        if all.contains_key(&(newcomer.address, newcomer.slot)) {
            return true;
        }
        // Further slots only add speed, so they leave room for first ones.
        if newcomer.slot > 0 {
            return count < if port == Port::Express { most } else { most / 4 };
        }
        if count < most {
            return true;
        }
        let places = all.iter().filter(|(_, (connection, _))| !connection.has_ended());
        let places = places.filter_map(|(&(address, slot), (connection, _))| {
            Some(Place { member: connection.member()?.name, address, slot })
        });
        let Some(victim) = to_displace(places.collect(), newcomer) else {
            static LOGGED: Seldom = Seldom::new();
            LOGGED.then(|| {
                tracing::warn!("{most} connections carry calls, so more are refused: raise `ulimit -n`");
            });
            return false;
        };
        all[&(victim.address, victim.slot)].0.end();
        true
    }
}

/// Returns once nothing has been sent by `connection` for a long time. Its caller may have gone in silence, beyond a proxy.
async fn until_idle(connection: &Connection) {
    while connection.take_use() {
        tokio::time::sleep(CLOSE_IDLE_AFTER).await;
    }
}

/// The place that `newcomer` gets at a full server: one of a member that has far more than its own, or else of such a host of its
/// own member's.
fn to_displace(mut places: Vec<Place>, newcomer: Place) -> Option<Place> {
    let host_of = |place: &Place| -> IpAddr { place.address.ip() };
    match far_ahead_of(newcomer.member, places.iter().map(|place| place.member)) {
        Some(member) => places.retain(|place| place.member == member),
        None => {
            places.retain(|place| place.member == newcomer.member);
            let host = far_ahead_of(host_of(&newcomer), places.iter().map(host_of))?;
            places.retain(|place| host_of(place) == host);
        }
    }
    places.into_iter().max_by_key(|place| place.slot)
}

/// The most frequent of `holders`, if it has over a caller's connections more than `own` has.
fn far_ahead_of<T: Copy + Eq + Hash>(own: T, holders: impl Iterator<Item = T>) -> Option<T> {
    let mut counts = FxHashMap::<T, usize>::default();
    holders.for_each(|holder| *counts.entry(holder).or_default() += 1);
    let enough = counts.get(&own).unwrap_or(&0) + CONNECTIONS_OF_A_CALLER;
    let (holder, count) = counts.into_iter().max_by_key(|&(_, count)| count)?;
    (count > enough).then_some(holder)
}

#[cfg(test)]
#[path = "acceptor_tests.rs"]
mod tests;
