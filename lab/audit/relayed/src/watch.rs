//! Looks twice at memory that the library has given up, to see that it stays as it was.

use std::time::Duration;

use serde_json::json;

use crate::record::{digest, note};

/// Long enough for the memory to be wanted for other messages.
const WATCH: Duration = Duration::from_millis(300);

pub fn watch(id: u64, what: &'static str, memory: impl AsRef<[u8]> + Send + 'static) {
    std::thread::spawn(move || {
        let before = digest(memory.as_ref());
        std::thread::sleep(WATCH);
        note("watched", json!({ "id": id, "what": what, "changed": digest(memory.as_ref()) != before }));
    });
}

/// A buffer for the library to fill, which is watched from the moment that it is dropped.
pub struct Lent(u64, pub Vec<u8>);

impl Lent {
    pub fn new(id: u64, length: usize) -> Self {
        note("lent", json!({ "id": id }));
        Self(id, vec![0; length])
    }
}

impl AsMut<[u8]> for Lent {
    fn as_mut(&mut self) -> &mut [u8] {
        &mut self.1
    }
}

impl Drop for Lent {
    fn drop(&mut self) {
        note("dropped", json!({ "id": self.0 }));
        watch(self.0, "lent", std::mem::take(&mut self.1));
    }
}
