//! A store that can be stopped in the middle of a transfer.

use std::io;
use std::sync::{Arc, Condvar, Mutex};

use lanebreak_transfer::{Draft, Source, Store, Version};

/// Lets a number of reads, writes and commits through, and holds the rest until it is opened.
#[derive(Clone)]
pub struct Gate(Arc<(Mutex<State>, Condvar)>);

#[derive(Default)]
struct State {
    passes: usize,
    waiting: bool,
    broken: bool,
    shuts_after_commit: bool,
    commits_under_way: usize,
}

impl Gate {
    /// Several megabytes get through, and fewer than twenty.
    pub fn new() -> Self {
        Self::after(14)
    }

    pub fn after(passes: usize) -> Self {
        Self(Arc::new((Mutex::new(State { passes, ..State::default() }), Condvar::new())))
    }

    pub fn shut() -> Self {
        Self(Arc::default())
    }

    pub fn opened() -> Self {
        Self::after(usize::MAX)
    }

    /// From now on it is like a new one.
    pub fn shut_part_way(&self) {
        self.shut_after(14);
    }

    pub fn shut_after(&self, passes: usize) {
        let mut state = self.0.0.lock().unwrap();
        *state = State { passes, commits_under_way: state.commits_under_way, ..State::default() };
    }

    /// Holds the next commit once its object is in place.
    pub fn shut_after_commit(&self) {
        self.0.0.lock().unwrap().shuts_after_commit = true;
    }

    pub fn before<S: Store>(&self, store: S) -> impl Store + use<S> {
        Gated(self.clone(), store)
    }

    pub fn wait_until_reached(&self) {
        crate::eventually("the transfer reaches the gate", || self.0.0.lock().unwrap().waiting);
    }

    pub fn wait_for_commits_under_way(&self, count: usize) {
        crate::eventually("the commits begin or end", || self.0.0.lock().unwrap().commits_under_way == count);
    }

    pub fn open(&self) {
        self.0.0.lock().unwrap().passes = usize::MAX;
        self.0.1.notify_all();
    }

    /// Fails whatever waits, as the death of its process would.
    pub fn demolish(&self) {
        self.0.0.lock().unwrap().broken = true;
        self.open();
    }

    fn pass(&self) -> io::Result<()> {
        let mut state = self.0.0.lock().unwrap();
        state.waiting |= state.passes == 0;
        state = self.0.1.wait_while(state, |state| state.passes == 0).unwrap();
        state.passes -= 1;
        if state.broken { Err(io::ErrorKind::BrokenPipe.into()) } else { Ok(()) }
    }
}

struct Gated<T>(Gate, T);

impl<S: Store> Store for Gated<S> {
    fn source(&self, name: &str) -> io::Result<Source> {
        self.0.pass()?;
        self.1.source(name)
    }

    fn version(&self, name: &str) -> io::Result<Option<Version>> {
        self.1.version(name)
    }

    fn draft(&self, name: &str, length: u64) -> io::Result<Box<dyn Draft>> {
        Ok(Box::new(Gated(self.0.clone(), self.1.draft(name, length)?)))
    }
}

impl Draft for Gated<Box<dyn Draft>> {
    fn held(&self) -> u64 {
        self.1.held()
    }

    fn read_at(&mut self, offset: u64, into: &mut [u8]) -> io::Result<()> {
        self.1.read_at(offset, into)
    }

    fn write_at(&mut self, offset: u64, piece: &[u8]) -> io::Result<()> {
        self.0.pass()?;
        self.1.write_at(offset, piece)
    }

    fn seal(&mut self) -> io::Result<Option<Version>> {
        self.1.seal()
    }

    fn commit(self: Box<Self>) -> io::Result<()> {
        let Self(gate, draft) = *self;
        gate.0.0.lock().unwrap().commits_under_way += 1;
        let result = gate.pass().and_then(|()| draft.commit());
        gate.0.0.lock().unwrap().commits_under_way -= 1;
        result?;
        if gate.0.0.lock().unwrap().shuts_after_commit {
            gate.0.0.lock().unwrap().passes = 0;
            gate.pass()?;
        }
        Ok(())
    }
}
