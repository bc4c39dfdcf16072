//! Carries every packet between hosts, and mistreats those of the hosts that it is told to.
//!
//! Each real port has an alias, as behind a NAT that keeps IP addresses. What arrives at B's alias from A leaves A's alias
//! for B. The relay also watches DATA packets go by, which tells how long a message stood still without asking the library.

use std::collections::{BTreeMap, HashMap};
use std::net::{IpAddr, SocketAddr, UdpSocket};
use std::sync::{Mutex, RwLock};
use std::thread;
use std::time::{Duration, Instant};

use fastrand::Rng;
use serde_json::json;

use crate::record::{note, now};
use crate::tuned::is_tuned;
use crate::{PORT, gauge, outsider, real_address, relayed_address, setting};

const HELLO: u8 = 0x01;
/// The top three bits of this byte of a hello are its path.
const HELLO_PATH_AT: usize = 22;
pub const DATA: u8 = 0x12;
pub const BUFFER_BYTES: usize = 4 << 20;

static HOSTS: Mutex<Vec<&'static Host>> = Mutex::new(Vec::new());
/// By real address and lane.
static ALIASES: RwLock<BTreeMap<(SocketAddr, u16), &'static Alias>> = RwLock::new(BTreeMap::new());
/// The host, what is done to its packets, and with what chance.
static WEATHER: RwLock<Vec<(u8, String, f64)>> = RwLock::new(Vec::new());
static DELAYED: Mutex<BTreeMap<Instant, Packet>> = Mutex::new(BTreeMap::new());
static COUNTS: Mutex<BTreeMap<String, u64>> = Mutex::new(BTreeMap::new());

/// Ports with the same IP address belong to one host.
struct Host {
    number: u8,
    ip: IpAddr,
    arriving: Mutex<HashMap<[u8; 8], Message>>,
}

struct Alias {
    host: &'static Host,
    real: SocketAddr,
    lane: u16,
    /// Whether the host listens at the real port. A packet between two such ports is on the first path.
    listens: bool,
    socket: UdpSocket,
}

/// What has been seen of one long message.
struct Message {
    from: u8,
    first: f64,
    last: f64,
    bytes: usize,
}

#[derive(Clone)]
struct Packet {
    from: &'static Alias,
    to: &'static Alias,
    bytes: Vec<u8>,
}

pub fn run() -> anyhow::Result<()> {
    for host in 0..setting("HOSTS") {
        (0..2).for_each(|lane| _ = alias(at_lane(real_address(host), lane), lane));
    }
    thread::spawn(release_delayed);
    if is_tuned() {
        outsider::start_rushes(Rng::with_seed(setting("SEED")));
    }
    note("ready", json!({}));
    for order in std::io::stdin().lines() {
        let order = order?;
        if order == "gauge" {
            note_capacity()?;
            continue;
        }
        let (host, action, chance): (u8, String, f64) = serde_json::from_str(&order)?;
        let mut weather = WEATHER.write().unwrap();
        weather.retain(|old| (old.0, &old.1) != (host, &action));
        weather.extend((chance > 0.0).then_some((host, action, chance)));
    }
    HOSTS.lock().unwrap().iter().for_each(|host| host.note_messages());
    note("relayed", json!({ "counts": *COUNTS.lock().unwrap() }));
    Ok(())
}

/// Between two addresses that no host has.
fn note_capacity() -> std::io::Result<()> {
    let [source, sink] = [0, 1].map(|nth| at_lane(real_address(setting::<u8>("HOSTS") + nth), 1));
    let rate = gauge::packets_per_second(source, alias(sink, 1).socket.local_addr()?, sink)?;
    note("capacity", json!({ "packets_per_s": rate }));
    Ok(())
}

fn at_lane(address: SocketAddr, lane: u16) -> SocketAddr {
    (address.ip(), address.port() + lane).into()
}

fn host(ip: IpAddr) -> &'static Host {
    let mut hosts = HOSTS.lock().unwrap();
    if let Some(known) = hosts.iter().find(|host| host.ip == ip) {
        return known;
    }
    let host = Box::leak(Box::new(Host { number: hosts.len() as u8, ip, arriving: Mutex::default() }));
    hosts.push(host);
    host
}

/// A port that a host listens at has its alias at a fixed port. The kernel chooses the others.
fn alias(real: SocketAddr, lane: u16) -> &'static Alias {
    if let Some(known) = ALIASES.read().unwrap().get(&(real, lane)) {
        return known;
    }
    ALIASES.write().unwrap().entry((real, lane)).or_insert_with(|| {
        let (host, listens) = (host(real.ip()), real.port() == PORT + lane);
        let mut address = at_lane(relayed_address(host.number), lane);
        if !listens {
            count("ports that the kernel chose");
            address.set_port(0);
        }
        let socket = UdpSocket::bind(address).unwrap();
        rustix::net::sockopt::set_socket_recv_buffer_size(&socket, BUFFER_BYTES).unwrap();
        let alias = &*Box::leak(Box::new(Alias { host, real, lane, listens, socket }));
        thread::spawn(move || carry(alias));
        alias
    })
}

fn carry(to: &'static Alias) {
    let port = if to.listens { to.lane } else { to.real.port() };
    let mut rng =
        Rng::with_seed(setting::<u64>("SEED") << 24 | u64::from(to.host.number) << 16 | u64::from(port));
    let mut buffer = vec![0; 65_536];
    let is_overheard = is_tuned();
    loop {
        let (length, source) = to.socket.recv_from(&mut buffer).unwrap();
        let (from, bytes) = (alias(source, to.lane), &buffer[..length]);
        match (to.lane, bytes.first(), bytes.get(HELLO_PATH_AT)) {
            (0, Some(&HELLO), Some(..32)) => count("hellos"),
            (0, Some(&HELLO), _) => count("hellos by another path"),
            (1, Some(&DATA), _) => to.host.watch(from.host.number, bytes),
            _ => {}
        }
        if is_overheard && let Some(bytes) = outsider::overhear(bytes, to.real, &mut rng) {
            Packet { from: to, to: from, bytes }.send();
        }
        Packet { from, to, bytes: bytes.to_vec() }.mistreat(&mut rng);
    }
}

impl Host {
    fn watch(&self, from: u8, data: &[u8]) {
        let (mut arriving, t) = (self.arriving.lock().unwrap(), now());
        let message = arriving.entry(data[2..10].try_into().unwrap()).or_insert_with(|| {
            count("long messages");
            Message { from, first: t, last: t, bytes: 0 }
        });
        if t - message.last > 0.04 && data[2..10] != gauge::TAG {
            note("gap", json!({ "began": message.last, "from": from, "to": self.number }));
        }
        message.last = t;
        message.bytes += data.len();
    }

    fn note_messages(&self) {
        let mut arriving = self.arriving.lock().unwrap();
        arriving.remove(&gauge::TAG);
        for Message { from, first, last, bytes } in arriving.values() {
            note("message", json!({ "host": from, "first": first, "last": last, "bytes": bytes }));
        }
    }
}

impl Packet {
    fn mistreat(mut self, rng: &mut Rng) {
        let weather =
            Vec::from_iter(WEATHER.read().unwrap().iter().filter(|row| self.involves(row.0)).cloned());
        for (_, action, chance) in &weather {
            if rng.f64() >= *chance || self.bytes.is_empty() {
                continue;
            }
            let place = rng.usize(..self.bytes.len());
            if !["cut", "cut first path", "mute", "deafen"].contains(&action.as_str()) {
                count(action);
            }
            match action.as_str() {
                "duplicate" => self.send(),
                "replay" => self.clone().delay(rng.f64() * 5.0),
                "reorder" => return self.delay(rng.f64() * 0.005),
                "hold" => return self.delay(rng.f64() * 3.0),
                "corrupt" => self.bytes[place] ^= 1 << rng.u8(..8),
                "truncate" => self.bytes.truncate(place),
                "lose" => return,
                _cut_mute_or_deafen => {}
            }
        }
        self.send();
    }

    fn delay(self, seconds: f64) {
        DELAYED.lock().unwrap().insert(Instant::now() + Duration::from_secs_f64(seconds), self);
    }

    fn involves(&self, host: u8) -> bool {
        host == self.from.host.number || host == self.to.host.number
    }

    /// A cut stops copies and late packets too.
    fn send(&self) {
        let is_cut = WEATHER.read().unwrap().iter().any(|(host, action, _)| match action.as_str() {
            "cut" => self.involves(*host),
            "cut first path" => self.from.listens && self.to.listens && self.involves(*host),
            "mute" => *host == self.from.host.number,
            "deafen" => *host == self.to.host.number,
            _ => false,
        });
        if is_cut {
            return count("stopped by a cut");
        }
        _ = self.from.socket.send_to(&self.bytes, self.to.real);
    }
}

fn release_delayed() {
    loop {
        let due = DELAYED
            .lock()
            .unwrap()
            .first_entry()
            .filter(|first| *first.key() <= Instant::now())
            .map(|first| first.remove());
        due.map_or_else(|| thread::sleep(Duration::from_micros(500)), |packet| packet.send());
    }
}

pub fn count(what: &str) {
    *COUNTS.lock().unwrap().entry(what.into()).or_default() += 1;
}
