//! Carries every packet between hosts, and mistreats those of the hosts that it is told to.
//!
//! Each endpoint gets an alias with as many ports as it has itself. What arrives at B's alias from A leaves A's alias
//! for B, by the same path. The relay also watches DATA packets go by, which tells how long a message stood still
//! without asking the library.

use std::collections::{BTreeMap, HashMap};
use std::net::{SocketAddr, UdpSocket};
use std::sync::{Mutex, RwLock};
use std::thread;
use std::time::{Duration, Instant};

use fastrand::Rng;
use serde_json::json;

use crate::record::{note, now};
use crate::tuned::is_tuned;
use crate::{gauge, outsider, real_address, relayed_address, setting};

const HELLO: u8 = 0x01;
/// The top three bits of this byte of a hello are its path.
const HELLO_PATH_AT: usize = 22;
const PATHS: u16 = 8;
pub const DATA: u8 = 0x12;
pub const BUFFER_BYTES: usize = 4 << 20;

static ALIASES: Mutex<Vec<&'static Alias>> = Mutex::new(Vec::new());
/// The host, what is done to its packets, and with what chance.
static WEATHER: RwLock<Vec<(u8, String, f64)>> = RwLock::new(Vec::new());
static DELAYED: Mutex<BTreeMap<Instant, Packet>> = Mutex::new(BTreeMap::new());
static COUNTS: Mutex<BTreeMap<String, u64>> = Mutex::new(BTreeMap::new());

struct Alias {
    host: u8,
    real: SocketAddr,
    /// The two lanes' ports, and then those that they send from on each other path.
    ports: Vec<UdpSocket>,
    arriving: Mutex<HashMap<[u8; 8], Message>>,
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
    lane: u16,
    path: u16,
    bytes: Vec<u8>,
}

pub fn run() -> anyhow::Result<()> {
    (0..setting("HOSTS")).for_each(|host| _ = alias(real_address(host)));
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
    ALIASES.lock().unwrap().iter().for_each(|alias| alias.note_messages());
    note("relayed", json!({ "counts": *COUNTS.lock().unwrap() }));
    Ok(())
}

/// Between two addresses that no host has.
fn note_capacity() -> std::io::Result<()> {
    let [source, sink] = [0, 1].map(|nth| alias(real_address(setting::<u8>("HOSTS") + nth)));
    let (from, to) = (at_lane(source.real, 1), at_lane(sink.real, 1));
    let rate = gauge::packets_per_second(from, sink.ports[1].local_addr()?, to)?;
    note("capacity", json!({ "packets_per_s": rate }));
    Ok(())
}

fn at_lane(address: SocketAddr, lane: u16) -> SocketAddr {
    (address.ip(), address.port() + lane).into()
}

/// Endpoints with the same IP address belong to one host.
fn alias(real: SocketAddr) -> &'static Alias {
    let mut aliases = ALIASES.lock().unwrap();
    if let Some(known) = aliases.iter().find(|alias| alias.real == real) {
        return known;
    }
    let number = aliases.len() as u8;
    let host = aliases.iter().find(|alias| alias.real.ip() == real.ip()).map_or(number, |alias| alias.host);
    let ports = Vec::from_iter((0..2 * PATHS).map(|offset| {
        let socket = UdpSocket::bind(at_lane(relayed_address(number), offset)).unwrap();
        rustix::net::sockopt::set_socket_recv_buffer_size(&socket, BUFFER_BYTES).unwrap();
        socket
    }));
    let alias = &*Box::leak(Box::new(Alias { host, real, ports, arriving: Mutex::default() }));
    aliases.push(alias);
    (0..2).for_each(|lane| _ = thread::spawn(move || carry(alias, lane)));
    alias
}

/// The endpoint that sent `packet`, and by which path. The first that the relay sees of an endpoint is a hello.
fn sender(source: SocketAddr, packet: &[u8]) -> Option<(&'static Alias, u16)> {
    let listener = |path: u16| Some(SocketAddr::new(source.ip(), source.port().checked_sub(2 * path)?));
    if packet.first() == Some(&HELLO) {
        let path = u16::from(packet.get(HELLO_PATH_AT)? >> 5);
        count(if path == 0 { "hellos" } else { "hellos by another path" });
        return Some((alias(listener(path)?), path));
    }
    let known = (0..PATHS).find_map(|path| {
        let real = listener(path)?;
        Some((*ALIASES.lock().unwrap().iter().find(|alias| alias.real == real)?, path))
    });
    Some(known.unwrap_or_else(|| (alias(source), 0)))
}

fn carry(to: &'static Alias, lane: u16) {
    let mut rng = Rng::with_seed(setting::<u64>("SEED") << 16 | u64::from(to.host) << 1 | u64::from(lane));
    let mut buffer = [0; 65_536];
    let is_overheard = is_tuned();
    loop {
        let (length, source) = to.ports[usize::from(lane)].recv_from(&mut buffer).unwrap();
        let Some((from, path)) = sender((source.ip(), source.port() - lane).into(), &buffer[..length]) else {
            continue;
        };
        if lane == 1 && buffer[0] == DATA {
            to.watch(from.host, &buffer[..length]);
        }
        if is_overheard && let Some(bytes) = outsider::overhear(&buffer[..length], to.real, &mut rng) {
            Packet { from: to, to: from, lane, path, bytes }.send();
        }
        Packet { from, to, lane, path, bytes: buffer[..length].to_vec() }.mistreat(&mut rng);
    }
}

impl Alias {
    fn watch(&self, from: u8, data: &[u8]) {
        let (mut arriving, t) = (self.arriving.lock().unwrap(), now());
        let message = arriving.entry(data[2..10].try_into().unwrap()).or_insert_with(|| {
            count("long messages");
            Message { from, first: t, last: t, bytes: 0 }
        });
        if t - message.last > 0.04 && data[2..10] != gauge::TAG {
            note("gap", json!({ "began": message.last, "from": from, "to": self.host }));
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
        host == self.from.host || host == self.to.host
    }

    /// A cut stops copies and late packets too.
    fn send(&self) {
        let is_cut = WEATHER.read().unwrap().iter().any(|(host, action, _)| match action.as_str() {
            "cut" => self.involves(*host),
            "cut first path" => self.path == 0 && self.involves(*host),
            "mute" => *host == self.from.host,
            "deafen" => *host == self.to.host,
            _ => false,
        });
        if is_cut {
            return count("stopped by a cut");
        }
        let port = &self.from.ports[usize::from(2 * self.path + self.lane)];
        _ = port.send_to(&self.bytes, at_lane(self.to.real, self.lane));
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
