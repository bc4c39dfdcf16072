//! The kernel's latest reasons for refusing to send, by destination, so that a call's error can quote them.
//!
//! Routes and firewalls are the host's, so one small table serves the process. It only words errors: nobody waits for
//! it, and an entry may be lost to another peer's.

use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher};
use std::net::IpAddr;
use std::sync::Mutex;
use std::time::{Duration, Instant};
use std::{fmt, io};

const ENTRIES: usize = 256;

static LATEST: [Mutex<Option<(IpAddr, SendError, Instant)>>; ENTRIES] = [const { Mutex::new(None) }; ENTRIES];

/// Why this host's kernel refused to send a packet.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct SendError {
    /// As in `errno`.
    pub code: i32,
}

impl SendError {
    /// The latest refusal of a packet for `peer`, unless it is older than `age`.
    pub fn toward(peer: IpAddr, age: Duration) -> Option<Self> {
        let (ip, error, at) = (*entry(peer).try_lock().ok()?)?;
        (ip == peer && at.elapsed() <= age).then_some(error)
    }

    /// A full socket and a packet that is too large are no fault of the path: their senders adapt.
    pub(crate) fn note(peer: IpAddr, error: &io::Error) {
        if let Some(code) = error.raw_os_error().filter(|code| ![libc::EAGAIN, libc::EMSGSIZE].contains(code))
            && let Ok(mut entry) = entry(peer).try_lock()
        {
            *entry = Some((peer, Self { code }, Instant::now()));
        }
    }
}

fn entry(peer: IpAddr) -> &'static Mutex<Option<(IpAddr, SendError, Instant)>> {
    &LATEST[BuildHasherDefault::<DefaultHasher>::new().hash_one(peer) as usize % ENTRIES]
}

impl fmt::Display for SendError {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let meaning = match self.code {
            libc::EPERM | libc::EACCES => "this host's firewall or routes block UDP to the peer",
            libc::ENETUNREACH | libc::EHOSTUNREACH | libc::ENETDOWN => "this host has no route to the peer",
            _ => "this host's kernel refused to send to the peer",
        };
        write!(f, "{meaning}: {}", io::Error::from_raw_os_error(self.code))
    }
}
