//! A file lock that ends when it is dropped, or with its process.

use std::fs::File;
use std::io;
use std::ops::Deref;

use lanebreak::fork::Unshared;

pub(crate) struct Locked(Unshared);

impl Locked {
    /// Fails with `WouldBlock` if another has the lock.
    pub fn new(file: File) -> io::Result<Self> {
        let file = Unshared::new(file);
        file.try_lock()?;
        Ok(Self(file))
    }

    /// The same for a lock that only keeps a writer out. On NFS the other kind needs a file that is open to write.
    pub fn shared(file: File) -> io::Result<Self> {
        let file = Unshared::new(file);
        file.try_lock_shared()?;
        Ok(Self(file))
    }
}

impl Deref for Locked {
    type Target = File;

    fn deref(&self) -> &File {
        &self.0
    }
}

impl Drop for Locked {
    fn drop(&mut self) {
        // A child that has kept its copy must not unlock what its parent still writes to, and the parent cannot unlock by closing.
        if self.0.is_this_process() {
            let _ = self.0.unlock();
        }
    }
}
