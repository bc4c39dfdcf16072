//! Services: sets of servers that are called as one.
//!
//! `list`, `file`, `dns` and `srv` say who the members are, the last by asking `name_servers`, and `changes` tells the application. `members` knows their addresses and which to avoid, `placement`
//! orders them for a key, and `choice` picks one for a call. `attempt` sends the call, and decides whether it may be
//! sent again. `keeper` is the thread that does so. `resolving` looks up members' names, `lookup` keeps what came of
//! that, and `checks` tells by it whether a member's address may have passed to a stranger.
//!
//! What must stay true: a call is sent again only after it has ended "not executed", unless it is idempotent. No call is started or ended while
//! the members are locked.

mod attempt;
mod changes;
mod checks;
mod choice;
#[cfg(feature = "dns")]
mod dns;
mod error;
mod file;
mod keeper;
mod list;
mod lookup;
mod members;
#[cfg(feature = "dns")]
mod name_servers;
mod placement;
mod resolving;
mod roles;
#[cfg(feature = "dns")]
mod srv;

use std::path::Path;
use std::str::FromStr;
use std::sync::{Arc, Mutex, MutexGuard, OnceLock, PoisonError, RwLock, RwLockReadGuard, RwLockWriteGuard};
use std::thread::{self, Thread};
use std::time::{Duration, Instant};
use std::{fmt, io};

use lanebreak_proto::{Failure, MAX_TIMEOUT};
use lanebreak_udp::Process;

pub(crate) use self::attempt::Attempt;
pub use self::changes::Changes;
use self::choice::Rule;
pub use self::choice::{Choice, WithBackup};
pub use self::error::ServiceError;
use self::keeper::Keeper;
use self::members::Members;
use self::placement::Placement;
use self::roles::Roles;
use crate::base::error::unresolved;
use crate::lanes::express::Lanes;
use crate::lanes::roles::Addressee;
use crate::{BindError, RoleGuard};

/// A set of servers, its *members*, that are called as one.
///
/// [`by_key`](Self::by_key), [`any`](Self::any) and [`member`](Self::member) each give a [`Choice`], which goes wherever a
/// peer does. Clones are cheap and share everything. A child of `fork` must make its own.
///
/// ```
/// use lanebreak::{Endpoint, Handler, Key, Service};
///
/// # fn main() -> Result<(), Box<dyn std::error::Error>> {
/// let echo = Handler::inline(|request| Ok(request.into_body()));
/// let endpoint = Endpoint::builder().keys(Key::generate()).handle("get", echo).bind("127.0.0.1:0")?;
/// let kv = Service::new([endpoint.address()])?;
///
/// let results = endpoint.step(["a", "b"].map(|key| (kv.by_key(key), "get", key))).wait();
/// assert_eq!(results, [Ok("a".into()), Ok("b".into())]);
/// # Ok(()) }
/// ```
#[derive(Clone)]
pub struct Service(Arc<Shared>);

struct Shared {
    /// `dns:HOST:PORT`, `srv:NAME` or `file:PATH`. `None` if the application gives the members.
    source: Option<String>,
    members: RwLock<Members>,
    /// Held while a new list is prepared, which takes too long to do with the members locked.
    changing: Mutex<()>,
    /// Held from before a member gets an address until it has that.
    roles: Mutex<Roles>,
    /// The one that has the threads.
    process: Process,
    /// For its draws, since children of `fork` have the same generator.
    salt: u64,
    keeper: Keeper,
    /// The thread that follows the source, if waking it makes it ask sooner.
    follower: OnceLock<Thread>,
    watchers: changes::Watchers,
}

impl Service {
    /// A service of these members, each `HOST:PORT`. [`set_members`](Self::set_members) changes them.
    ///
    /// Keys are placed by how a member is spelled, so a member that has a host name keeps its keys when its address
    /// changes. A name must stand for one host. This blocks while names are looked up, for at most two seconds.
    pub fn new(members: impl IntoIterator<Item: ToString>) -> Result<Self, ServiceError> {
        let service = Self::start(None)?;
        service.set_members(members)?;
        service.once_resolved()
    }

    /// A service with a member at each address of `HOST:PORT`, such as a Kubernetes headless service. The name is looked
    /// up again as its TTL runs out, and the last known members stay while it gives none.
    ///
    /// This blocks for the first answer, for at most two seconds. It does not fail if there is none yet: calls do.
    #[cfg(feature = "dns")]
    pub fn dns(name: &str) -> Result<Self, ServiceError> {
        let (host, port) = list::host_and_port(name)?;
        let service = Self::start(Some(format!("dns:{name}")))?;
        dns::follow(&service, host, port).map_err(ServiceError::Threads)?;
        Ok(service)
    }

    /// A service of the hosts and ports in the SRV records of `names`, which has commas between them if there are several. Of each
    /// name's records, those with the lowest priority count, and all alike. Otherwise it is as [`dns`](Self::dns).
    #[cfg(feature = "dns")]
    pub fn srv(names: &str) -> Result<Self, ServiceError> {
        let service = Self::start(Some(format!("srv:{names}")))?;
        srv::follow(&service, names)?;
        service.once_resolved()
    }

    /// A service of the members that a file lists, one on a line, as for [`new`](Self::new). `#` begins a comment.
    ///
    /// A change counts within 0.5 s. The last known members stay while the file is missing, empty or unusable.
    pub fn file(path: impl AsRef<Path>) -> Result<Self, ServiceError> {
        let service = Self::start(Some(format!("file:{}", path.as_ref().display())))?;
        file::follow(&service, path.as_ref())?;
        service.once_resolved()
    }

    /// Replaces the members of a service that [`new`](Self::new) made. Only the keys of those that come or go move.
    pub fn set_members(&self, members: impl IntoIterator<Item: ToString>) -> Result<(), ServiceError> {
        if let Some(source) = &self.0.source {
            return Err(ServiceError::HasSource(source.clone()));
        }
        self.replace(list::checked(members.into_iter().map(|member| member.to_string()))?);
        Ok(())
    }

    /// The member that owns `key`. While that one drains or restarts, a call waits for it or its successor, since no other
    /// may have the data. See [`Choice::or_next`] and [`Choice::with_backup`].
    pub fn by_key(&self, key: impl AsRef<[u8]>) -> Choice {
        let slot = placement::slot_of(key.as_ref());
        // A step makes all of its choices before it uses the first, so their cache misses overlap.
        // In a child of `fork` the members may be locked for good, so this does not wait for them.
        let _ = self.0.members.try_read().map(|members| members.placement.prefetch(slot));
        Choice::new(self, Rule::Owner(slot))
    }

    /// A lightly loaded member: of two drawn at random, the one with fewer such calls and streams open. A call that is
    /// not executed there moves to another.
    pub fn any(&self) -> Choice {
        Choice::new(self, Rule::Any)
    }

    /// The member of this name, and no other. While it drains or restarts, a call waits for it.
    pub fn member(&self, name: &str) -> Choice {
        Choice::new(self, Rule::Named(name.into()))
    }

    pub(crate) fn give_role(&self, lanes: &Arc<Lanes>, role: &str) -> Result<(), BindError> {
        let mut roles = self.roles();
        let callers = roles.add(RoleGuard::new(lanes, role, &self.addressees(), true)?);
        self.write().roles = callers;
        Ok(())
    }

    /// The members' names, sorted.
    pub fn members(&self) -> Arc<[String]> {
        self.read().names.clone()
    }

    /// The first `count` members in `key`'s order: its owner, then its backup, and so on. Store its replicas on these.
    pub fn members_for(&self, key: impl AsRef<[u8]>, count: usize) -> Vec<String> {
        let members = self.read();
        let order = members.placement.order(placement::slot_of(key.as_ref()));
        order.take(count).map(|index| members.names[index].clone()).collect()
    }

    fn start(source: Option<String>) -> Result<Self, ServiceError> {
        let (members, changing, roles, keeper, follower, watchers) = Default::default();
        let service = Self(Arc::new(Shared {
            source,
            process: Process::current(),
            salt: getrandom::u64().expect("the system has a random generator"),
            members,
            changing,
            roles,
            keeper,
            follower,
            watchers,
        }));
        Keeper::start(&service).map_err(ServiceError::Threads)?;
        Ok(service)
    }

    /// Starts a thread that repeats `work` until the service is dropped. `work` says how long to rest unless woken.
    fn repeat(
        &self,
        title: &str,
        mut work: impl FnMut(&Self) -> Duration + Send + 'static,
    ) -> io::Result<Thread> {
        let shared = Arc::downgrade(&self.0);
        let spawned = thread::Builder::new().name(title.into()).spawn(move || {
            while let Some(rest) = shared.upgrade().map(|shared| work(&Self(shared))) {
                thread::park_timeout(rest);
            }
        });
        Ok(spawned?.thread().clone())
    }

    /// Waits for the first lookup of each member's name, and refuses a name that stands for several hosts.
    fn once_resolved(self) -> Result<Self, ServiceError> {
        let began = Instant::now();
        while self.read().awaits_first_lookups() && began.elapsed() < MAX_TIMEOUT {
            thread::sleep(Duration::from_millis(1));
        }
        let ambiguity = self.read().ambiguity();
        ambiguity.map_or(Ok(self), Err)
    }

    /// `names` are sorted, and each comes once.
    fn replace(&self, names: Vec<String>) {
        let changing = self.0.changing.lock();
        if *self.read().names == names {
            return;
        }
        let (count, placement) = (names.len(), Placement::new(&names));
        let roles = self.roles();
        roles.admit(names.iter().map(String::as_str));
        self.write().replace(names, placement);
        drop((roles, changing));
        tracing::info!(service = %self, members = count, "the members have changed");
        self.0.keeper.wake();
        self.0.watchers.wake();
    }

    /// Takes what the source says. A source that is being rewritten or has half failed lists nobody, so that changes nothing.
    fn hear(&self, answer: Result<Vec<String>, String>) {
        let complaint = match answer {
            Ok(names) if names.is_empty() => {
                self.roles().unlist();
                Some("it lists no members".into())
            }
            Ok(names) => {
                self.replace(names);
                self.roles().relist(|| self.addressees());
                None
            }
            Err(why) => Some(why),
        };
        let earlier = std::mem::replace(&mut self.write().complaint, complaint.clone());
        if let Some(why) = complaint.filter(|why| earlier.as_ref() != Some(why)) {
            let members = self.members().len();
            tracing::warn!(service = %self, members, "keeping the last known members: {why}");
        }
    }

    /// A child of `fork` has none of the threads, so it would call members that have left or moved.
    fn check_process(&self) -> Result<(), Failure> {
        (!self.0.process.is_an_ancestor())
            .then_some(())
            .ok_or_else(|| unresolved("the service", "it was made before a fork; make one in this process"))
    }

    /// The members' addresses and names, and the name that lists them.
    fn addressees(&self) -> Vec<Addressee> {
        let members = self.read();
        let names = members.names.iter().map(String::as_str).chain(self.listing_name());
        names.map(Addressee::from).chain(members.addresses().into_iter().map(Addressee::from)).collect()
    }

    fn listing_name(&self) -> Option<&str> {
        self.0.source.as_ref()?.strip_prefix("dns:")
    }

    fn wake_follower(&self) {
        self.0.follower.get().into_iter().for_each(Thread::unpark);
    }

    fn roles(&self) -> MutexGuard<'_, Roles> {
        self.0.roles.lock().unwrap_or_else(PoisonError::into_inner)
    }

    fn read(&self) -> RwLockReadGuard<'_, Members> {
        self.0.members.read().unwrap_or_else(PoisonError::into_inner)
    }

    fn write(&self) -> RwLockWriteGuard<'_, Members> {
        self.0.members.write().unwrap_or_else(PoisonError::into_inner)
    }
}

impl Drop for Shared {
    fn drop(&mut self) {
        self.keeper.wake();
        self.follower.get().into_iter().for_each(Thread::unpark);
    }
}

/// For a setting or a command line: `dns:HOST:PORT`, `srv:NAME`, `file:PATH`, or members with commas between them.
impl FromStr for Service {
    type Err = ServiceError;

    fn from_str(text: &str) -> Result<Self, ServiceError> {
        // `dns:7400` is a member whose host is called `dns`.
        match text.split_once(':').filter(|(_, rest)| rest.parse::<u16>().is_err()) {
            #[cfg(feature = "dns")]
            Some(("dns", name)) => Self::dns(name.strip_prefix("///").unwrap_or(name)),
            #[cfg(feature = "dns")]
            Some(("srv", names)) => Self::srv(names),
            Some(("file", path)) => Self::file(path),
            _ => Self::new(text.split(',').map(str::trim)),
        }
    }
}

impl fmt::Display for Service {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match (&self.0.source, &self.members()[..]) {
            (Some(source), _) | (None, [source]) => f.write_str(source),
            (None, []) => f.write_str("an empty list"),
            (None, [first, others @ ..]) => write!(f, "{first} and {} more", others.len()),
        }
    }
}

impl fmt::Debug for Service {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "Service({self})")
    }
}
