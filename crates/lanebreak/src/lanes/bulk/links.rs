//! The files in which this host's endpoints count what each link brings them (rule B7).
//!
//! A link's file is named after its interface. It lies in [`SHARED_FOLDER`] if that exists, which is how pods share
//! their node's link. Otherwise it lies in [`OWN_FOLDER`], for one user and one network namespace. An endpoint that
//! can open neither works alone.
//!
//! An endpoint owns the counter whose bytes it has locked, and the kernel frees that when the process dies. The file
//! is never mapped, so truncating it raises no signal. Each exchange writes the whole counter, which mends any damage.
//!
//! Namespaces come and go, so an endpoint that opens a file in [`OWN_FOLDER`] removes those that nobody uses.

use std::fs::{File, OpenOptions, Permissions};
use std::io;
use std::net::IpAddr;
use std::os::unix::fs::{FileExt, MetadataExt, OpenOptionsExt, PermissionsExt};
use std::path::Path;

use lanebreak_proto::{HostLinks, LINK_SLOTS, LinkCounts, LinkId};
use rustc_hash::FxHashMap;
use rustix::fs::OFlags;
use rustix::process::{Resource, geteuid, getrlimit};

const SHARED_FOLDER: &str = "/run/lanebreak/links";
const OWN_FOLDER: &str = "/dev/shm";
const COUNTER_BYTES: usize = size_of::<u64>();
const FILE_BYTES: u64 = size_of::<LinkCounts>() as u64;
/// A file may be removed as unused between its opening and its locking. It is then opened again.
const OPEN_TRIES: usize = 3;
/// All routes are forgotten when there are so many.
const MAX_ROUTES: usize = 16_384;

/// An endpoint's links. Each is opened when a long message first comes by it from another host.
pub(super) struct Links {
    bound: IpAddr,
    /// By the peer's address and the local one.
    routes: FxHashMap<(IpAddr, Option<IpAddr>), Option<LinkId>>,
    /// The name of each local address's interface.
    interfaces: FxHashMap<IpAddr, Option<String>>,
    counters: Vec<(String, Option<Counter>)>,
}

struct Counter {
    file: lanebreak_udp::Unshared,
    slot: usize,
}

impl Links {
    pub fn new(bound: IpAddr) -> Self {
        let (routes, interfaces, counters) = Default::default();
        Self { bound, routes, interfaces, counters }
    }

    fn open(&mut self, peer: IpAddr, local: Option<IpAddr>) -> Option<LinkId> {
        // A caller on a wildcard does not know where a response will arrive.
        let local = local.or(Some(self.bound)).filter(|local| !local.is_unspecified());
        let local = local.or_else(|| lanebreak_udp::source_toward(peer))?.to_canonical();
        if peer == local || peer.is_loopback() || local.is_loopback() {
            return None;
        }
        let name =
            self.interfaces.entry(local).or_insert_with(|| lanebreak_udp::interface_of(local)).as_ref()?;
        let index = self.counters.iter().position(|(known, _)| known == name).unwrap_or_else(|| {
            let counter = Counter::open(name).inspect_err(|error| {
                tracing::info!(interface = name, %error, "cannot share the link's counters with other endpoints");
            });
            self.counters.push((name.clone(), counter.ok()));
            self.counters.len() - 1
        });
        self.counters[index].1.is_some().then_some(LinkId(index))
    }
}

impl HostLinks for Links {
    fn find(&mut self, peer: IpAddr, local: Option<IpAddr>) -> Option<LinkId> {
        if let Some(&link) = self.routes.get(&(peer, local)) {
            return link;
        }
        if self.routes.len() == MAX_ROUTES {
            (self.routes, self.interfaces) = Default::default();
        }
        let link = self.open(peer.to_canonical(), local);
        self.routes.insert((peer, local), link);
        link
    }

    fn exchange(&mut self, LinkId(index): LinkId, count: u64) -> LinkCounts {
        let counter = self.counters[index].1.as_ref();
        counter.and_then(|counter| counter.exchange(count).ok()).unwrap_or([0; LINK_SLOTS])
    }
}

impl Counter {
    fn open(interface: &str) -> io::Result<Self> {
        // A write beyond that limit would raise `SIGXFSZ`.
        if getrlimit(Resource::Fsize).current.is_some_and(|bytes| bytes < FILE_BYTES) {
            return Err(io::ErrorKind::FileTooLarge.into());
        }
        Self::claim(match Path::new(SHARED_FOLDER).is_dir() {
            true => open_for_everyone(&Path::new(SHARED_FOLDER).join(interface))?,
            false => open_for_this_user(interface)?,
        })
    }

    fn claim(file: File) -> io::Result<Self> {
        let slot = (0..LINK_SLOTS).find(|slot| lanebreak_udp::try_lock_byte(&file, slot * COUNTER_BYTES));
        Ok(Self { slot: slot.ok_or(io::ErrorKind::ResourceBusy)?, file: lanebreak_udp::Unshared::new(file) })
    }

    fn exchange(&self, count: u64) -> io::Result<LinkCounts> {
        self.file.write_at(&count.to_ne_bytes(), (self.slot * COUNTER_BYTES) as u64)?;
        let mut counters = [[0; COUNTER_BYTES]; LINK_SLOTS];
        self.file.read_at(counters.as_flattened_mut(), 0)?;
        counters[self.slot] = [0; COUNTER_BYTES];
        Ok(counters.map(u64::from_ne_bytes))
    }
}

/// The folder's own permissions say who may take part.
fn open_for_everyone(path: &Path) -> io::Result<File> {
    match options().create_new(true).open(path) {
        Ok(file) => file.set_permissions(Permissions::from_mode(0o666)).map(|()| file),
        Err(_) => open_plain_file(&options(), path),
    }
}

/// The file has a shared lock, which shows that it is in use.
fn open_for_this_user(interface: &str) -> io::Result<File> {
    let (user, namespace) = (geteuid().as_raw(), std::fs::metadata("/proc/thread-self/ns/net")?.ino());
    let path = Path::new(OWN_FOLDER).join(format!("lanebreak-{user}-{namespace}-{interface}"));
    for _ in 0..OPEN_TRIES {
        let file = open_own_file(options().create(true), &path)?;
        if file.try_lock_shared().is_ok() && file.metadata()?.nlink() > 0 {
            remove_unused(&format!("lanebreak-{user}-"));
            return Ok(file);
        }
        std::thread::yield_now();
    }
    Err(io::ErrorKind::ResourceBusy.into())
}

/// Removes the counters whose names have this `prefix`, unless an endpoint has locked them.
fn remove_unused(prefix: &str) {
    for entry in std::fs::read_dir(OWN_FOLDER).into_iter().flatten().flatten() {
        if let Some((namespace, _)) =
            entry.file_name().to_str().and_then(|it| it.strip_prefix(prefix)?.split_once('-'))
            && namespace.parse::<u64>().is_ok()
            && let Ok(file) = open_own_file(&options(), &entry.path())
            && file.try_lock().is_ok()
            && file.metadata().is_ok_and(|it| it.nlink() > 0)
        {
            let _ = std::fs::remove_file(entry.path());
        }
    }
}

/// Anyone may write to the folder, so a file that another user has put there is refused.
fn open_own_file(options: &OpenOptions, path: &Path) -> io::Result<File> {
    let file = open_plain_file(options, path)?;
    if file.metadata()?.uid() == geteuid().as_raw() {
        Ok(file)
    } else {
        Err(io::ErrorKind::PermissionDenied.into())
    }
}

/// A link, or anything longer than the counters, may be somebody's data, and must not be written to.
fn open_plain_file(options: &OpenOptions, path: &Path) -> io::Result<File> {
    let file = options.open(path)?;
    let metadata = file.metadata()?;
    let has_counters = metadata.is_file() && metadata.nlink() == 1 && metadata.len() <= FILE_BYTES;
    if has_counters { Ok(file) } else { Err(io::ErrorKind::InvalidData.into()) }
}

fn options() -> OpenOptions {
    let flags = (OFlags::NOFOLLOW | OFlags::NONBLOCK).bits() as i32;
    File::options().read(true).write(true).mode(0o600).custom_flags(flags).clone()
}

#[cfg(test)]
#[path = "links_tests.rs"]
mod tests;
