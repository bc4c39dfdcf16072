//! A store in memory. Whatever peers push, it takes no more than its limit and [`FREE_BOOKKEEPING_BYTES`].

use std::collections::HashMap;
use std::io;
use std::ops::DerefMut;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::SeqCst;
use std::sync::{Arc, Mutex};

use bytes::Bytes;

use crate::common::fence::Version;
use crate::common::pages::allocate;
use crate::disk::commit::publish;
use crate::disk::commit::start_again;
use crate::disk::fingerprint::Fingerprint;
use crate::disk::source::Source;
use crate::disk::store::Draft;
use crate::disk::store::Store;
use crate::lock;

/// What the table and the allocator spend on an object, beside its name and its bytes. An upper bound.
const BOOKKEEPING_BYTES: u64 = 768;
/// So that a few objects can fill the limit exactly.
const FREE_BOOKKEEPING_BYTES: u64 = 1 << 20;
/// An object of this length gets a mapping of its own, of which a process may have only some 65,000.
const MAPPED_FROM_BYTES: u64 = 2 << 20;

/// Objects in memory, by name. Clones share them: serve one and keep another.
#[derive(Clone, Debug)]
pub struct MemoryStore(Arc<Shared>);

#[derive(Debug, Default)]
struct Shared {
    limit_bytes: u64,
    objects: Mutex<HashMap<String, Stored>>,
    /// The bytes of the objects and drafts.
    stored: Account,
    /// The same, and those of objects that have left the store but are still being sent.
    resident: Account,
    bookkeeping: Account,
}

#[derive(Debug)]
struct Stored {
    object: Bytes,
    source: Source,
    _charges: [Charge; 2],
}

impl Stored {
    fn new(
        Reservation { stored, resident, bookkeeping }: Reservation,
        object: Bytes,
        original: Option<Arc<Fingerprint>>,
    ) -> Self {
        let bytes = Bytes::from_owner(Resident { object: object.clone(), _charge: resident });
        let source = match original {
            Some(original) => Source::memory_as_it_was(bytes, original),
            None => bytes.into(),
        };
        Self { object, source, _charges: [stored, bookkeeping] }
    }

    fn version(&self) -> Version {
        Version(self.source.version.0)
    }
}

/// What an object or a draft has taken from each account.
struct Reservation {
    stored: Charge,
    resident: Charge,
    bookkeeping: Charge,
}

impl MemoryStore {
    /// An empty store. A push that would take it over `limit_bytes` is refused.
    ///
    /// Each object also costs its name and 768 bytes. The first MiB of those does not count against the limit.
    pub fn new(limit_bytes: u64) -> Self {
        Self(Arc::new(Shared { limit_bytes, ..Shared::default() }))
    }

    /// Adds or replaces an object, whatever the limit.
    pub fn insert(&self, name: &str, object: impl Into<Bytes>) {
        self.insert_memory(name, object.into(), None);
    }

    /// For bindings: like [`insert`](Self::insert), for memory that may change. A pull delivers the `original`, or fails.
    #[doc(hidden)]
    pub fn insert_memory(&self, name: &str, object: Bytes, original: Option<Arc<Fingerprint>>) {
        let new = Stored::new(self.reserve(name, object.len() as u64), object, original);
        // It is dropped outside the lock, since freeing a large one takes a while.
        let _old = lock(&self.0.objects).insert(name.into(), new);
    }

    /// An object, if all of it is here.
    pub fn get(&self, name: &str) -> Option<Bytes> {
        lock(&self.0.objects).get(name).map(|stored| stored.object.clone())
    }

    /// Takes an object away, and so makes room for others.
    pub fn remove(&self, name: &str) -> Option<Bytes> {
        let mut objects = lock(&self.0.objects);
        let removed = objects.remove(name);
        // Only objects pay for the table.
        if objects.len() < objects.capacity() / 4 {
            objects.shrink_to_fit();
        }
        drop(objects);
        removed.map(|stored| stored.object)
    }

    /// Exchanges `new` for the old object, if that is the version that it `replaces`, or there is none.
    fn swap(&self, name: &str, new: &mut Option<Stored>, replaces: Option<Version>) -> io::Result<()> {
        let mut objects = lock(&self.0.objects);
        if objects.get(name).is_some_and(|old| Some(old.version()) != replaces) {
            return Err(start_again());
        }
        *new = new.take().and_then(|new| objects.insert(name.into(), new));
        Ok(())
    }

    fn reserve(&self, name: &str, length: u64) -> Reservation {
        Reservation {
            stored: self.0.stored.charge(length),
            resident: self.0.resident.charge(length),
            bookkeeping: self.0.bookkeeping.charge(bookkeeping_bytes(name)),
        }
    }

    fn reserve_if_free(&self, name: &str, length: u64) -> io::Result<Reservation> {
        let _one_at_a_time = lock(&self.0.objects);
        let bookkeeping = self.0.bookkeeping.bytes() + bookkeeping_bytes(name);
        let free = |account: &Account| {
            let taken = account.bytes().saturating_add(bookkeeping.saturating_sub(FREE_BOOKKEEPING_BYTES));
            self.0.limit_bytes.checked_sub(taken)
        };
        let reason = match free(&self.0.stored) {
            None => "it is full; remove some objects".into(),
            Some(free) if free < length => {
                format!("it needs {length} bytes and {free} are free; remove some objects")
            }
            _ if free(&self.0.resident) < Some(length) => return Err(io::ErrorKind::WouldBlock.into()),
            _ => return Ok(self.reserve(name, length)),
        };
        Err(io::Error::new(io::ErrorKind::StorageFull, reason))
    }
}

fn bookkeeping_bytes(name: &str) -> u64 {
    name.len() as u64 + BOOKKEEPING_BYTES
}

impl Store for MemoryStore {
    fn source(&self, name: &str) -> io::Result<Source> {
        Ok(lock(&self.0.objects).get(name).ok_or(io::ErrorKind::NotFound)?.source.clone())
    }

    fn draft(&self, name: &str, length: u64) -> io::Result<Box<dyn Draft>> {
        let replaces = self.version(name)?;
        let (reservation, store, name) = (self.reserve_if_free(name, length)?, self.clone(), name.into());
        Ok(if length < MAPPED_FROM_BYTES {
            let memory = vec![0; length as usize];
            Box::new(MemoryDraft { store, name, replaces, reservation, held: 0, memory })
        } else {
            Box::new(MemoryDraft { store, name, replaces, reservation, held: 0, memory: allocate(length)? })
        })
    }
}

/// A sum of bytes.
#[derive(Debug, Default)]
struct Account(Arc<AtomicU64>);

/// Bytes that count in an account until this is dropped.
#[derive(Debug)]
struct Charge {
    account: Arc<AtomicU64>,
    bytes: u64,
}

impl Account {
    fn bytes(&self) -> u64 {
        self.0.load(SeqCst)
    }

    fn charge(&self, bytes: u64) -> Charge {
        self.0.fetch_add(bytes, SeqCst);
        Charge { account: self.0.clone(), bytes }
    }
}

impl Drop for Charge {
    fn drop(&mut self) {
        self.account.fetch_sub(self.bytes, SeqCst);
    }
}

/// An object that is charged for until the last piece of it has been sent.
struct Resident {
    object: Bytes,
    _charge: Charge,
}

impl AsRef<[u8]> for Resident {
    fn as_ref(&self) -> &[u8] {
        &self.object
    }
}

struct MemoryDraft<M> {
    store: MemoryStore,
    name: String,
    /// What had the name as this was opened. It replaces nothing else, since the fence has seen nothing newer.
    replaces: Option<Version>,
    reservation: Reservation,
    held: u64,
    memory: M,
}

impl<M: DerefMut<Target = [u8]> + AsRef<[u8]> + Send + 'static> Draft for MemoryDraft<M> {
    fn held(&self) -> u64 {
        self.held
    }

    fn read_at(&mut self, offset: u64, into: &mut [u8]) -> io::Result<()> {
        into.copy_from_slice(&self.memory[offset as usize..][..into.len()]);
        Ok(())
    }

    fn write_at(&mut self, offset: u64, piece: &[u8]) -> io::Result<()> {
        self.memory[offset as usize..][..piece.len()].copy_from_slice(piece);
        self.held = self.held.max(offset + piece.len() as u64);
        Ok(())
    }

    fn commit(self: Box<Self>) -> io::Result<()> {
        let new = Stored::new(self.reservation, Bytes::from_owner(self.memory), None);
        // Whichever object is left over is dropped outside every lock.
        let (version, mut object) = (new.version(), Some(new));
        publish(|| self.store.swap(&self.name, &mut object, self.replaces).map(|()| version))
    }
}

#[cfg(test)]
#[path = "memory_store_tests.rs"]
mod tests;
