//! A store in memory. Its objects and drafts together never take more than its limit from peers.

use std::collections::HashMap;
use std::io;
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};

use bytes::Bytes;
use memmap2::MmapMut;

use crate::pages::allocate;
use crate::{Draft, Source, Store};

/// Objects in memory, by name. Clones share them: serve one and keep another.
#[derive(Clone, Debug)]
pub struct Shelf {
    limit_bytes: u64,
    contents: Arc<Mutex<Contents>>,
}

#[derive(Debug, Default)]
struct Contents {
    objects: HashMap<String, (Bytes, Source)>,
    /// Of objects and drafts.
    bytes: u64,
}

impl Shelf {
    /// An empty shelf. A push that would take it over `limit_bytes` is refused.
    pub fn new(limit_bytes: u64) -> Self {
        Self { limit_bytes, contents: Arc::default() }
    }

    /// Adds or replaces an object, whatever the limit.
    pub fn insert(&self, name: &str, object: impl Into<Bytes>) {
        let object = object.into();
        let mut contents = self.contents();
        contents.bytes += object.len() as u64;
        let old = contents.objects.insert(name.into(), (object.clone(), object.into()));
        contents.bytes -= old.as_ref().map_or(0, |(_, source)| source.length);
        // Freeing a large object takes a while.
        drop(contents);
    }

    /// An object, if all of it is here.
    pub fn get(&self, name: &str) -> Option<Bytes> {
        self.contents().objects.get(name).map(|(object, _)| object.clone())
    }

    /// Takes an object away, and so makes room for others.
    pub fn remove(&self, name: &str) -> Option<Bytes> {
        let mut contents = self.contents();
        let (object, source) = contents.objects.remove(name)?;
        contents.bytes -= source.length;
        Some(object)
    }

    fn reserve(&self, bytes: u64) -> io::Result<Reservation> {
        let mut contents = self.contents();
        let free = self.limit_bytes.saturating_sub(contents.bytes);
        if bytes > free {
            let reason = format!("it needs {bytes} bytes and {free} are free; remove some objects");
            return Err(io::Error::new(io::ErrorKind::StorageFull, reason));
        }
        contents.bytes += bytes;
        Ok(Reservation { shelf: self.clone(), bytes })
    }

    fn contents(&self) -> MutexGuard<'_, Contents> {
        self.contents.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

impl Store for Shelf {
    fn source(&self, name: &str) -> io::Result<Source> {
        Ok(self.contents().objects.get(name).ok_or(io::ErrorKind::NotFound)?.1.clone())
    }

    fn draft(&self, name: &str, length: u64) -> io::Result<Box<dyn Draft>> {
        Ok(Box::new(ShelfDraft {
            room: self.reserve(length)?,
            memory: allocate(length)?,
            held: 0,
            name: name.into(),
        }))
    }
}

struct Reservation {
    shelf: Shelf,
    bytes: u64,
}

impl Drop for Reservation {
    fn drop(&mut self) {
        self.shelf.contents().bytes -= self.bytes;
    }
}

struct ShelfDraft {
    room: Reservation,
    memory: MmapMut,
    held: u64,
    name: String,
}

impl Draft for ShelfDraft {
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
        self.room.shelf.insert(&self.name, Bytes::from_owner(self.memory));
        Ok(())
    }
}
