//! Runs the lookups of names, and holds the calls that wait for them to their deadlines.
//!
//! The system's resolver cannot be given a deadline. So each lookup takes a worker for as long as it needs,
//! and one more worker watches the clock for all of them. These workers are not the endpoint's usual ones,
//! which blocking handlers may all be holding, perhaps because they wait for a call by name.

use std::io;
use std::net::SocketAddr;
use std::sync::{Arc, Mutex, MutexGuard, PoisonError, mpsc};
use std::time::Duration;

use lanebreak_proto::{Failure, MAX_TIMEOUT};

use super::{Name, look_up, too_slow, unresolved};
use crate::lanes::Lanes;
use crate::workers::Workers;

/// How often calls that wait for a lookup are checked for their deadlines.
const CHECK_EVERY: Duration = Duration::from_millis(5);

pub(super) struct Lookups {
    lanes: Arc<Lanes>,
    state: Mutex<State>,
}

#[derive(Default)]
struct State {
    /// Started for the first lookup, so an endpoint that calls only by address has none.
    workers: Option<Workers>,
    /// The names being looked up. Only the watcher removes them, and it runs for as long as there are any.
    names: Vec<Arc<Name>>,
}

impl Lookups {
    pub fn new(lanes: Arc<Lanes>) -> Arc<Self> {
        Arc::new(Self { lanes, state: Mutex::default() })
    }

    /// Looks `name` up in the background, and settles it. Its lock must not be held.
    pub fn start(self: &Arc<Self>, name: &Arc<Name>) {
        if let Err(error) = self.try_start(name.clone()) {
            name.settle(Err(no_worker(&name.text, &error)), &self.lanes);
        }
    }

    fn try_start(self: &Arc<Self>, name: Arc<Name>) -> io::Result<()> {
        let State { workers, names } = &mut *self.state();
        let workers = self.started(workers)?;
        if names.is_empty() {
            // Jobs start in order, so the watcher has its worker before the lookups can take them all.
            let lookups = self.clone();
            workers.run(move || lookups.watch());
        }
        names.push(name.clone());
        let lanes = self.lanes.clone();
        workers.run(move || name.settle(look_up(&name.text, &lanes), &lanes));
        Ok(())
    }

    /// Looks a name up, and waits for that no longer than a call would.
    pub fn wait_for(&self, text: &str) -> Result<Vec<SocketAddr>, Failure> {
        let (found, result) = mpsc::channel();
        let (owned, lanes) = (text.to_owned(), self.lanes.clone());
        self.started(&mut self.state().workers)
            .map_err(|error| no_worker(text, &error))?
            .run(move || _ = found.send(look_up(&owned, &lanes)));
        result.recv_timeout(MAX_TIMEOUT).unwrap_or_else(|_| Err(too_slow(text)))
    }

    fn started<'a>(&self, workers: &'a mut Option<Workers>) -> io::Result<&'a Workers> {
        Ok(match workers {
            Some(workers) => workers,
            None => workers.insert(Workers::start(self.lanes.settings.on_thread_start.clone())?),
        })
    }

    fn watch(&self) {
        loop {
            std::thread::sleep(CHECK_EVERY);
            let mut state = self.state();
            state.names.retain(|name| name.state().looking);
            if state.names.is_empty() {
                return;
            }
            // Ending a call wakes the application, which must be free to start another lookup.
            let names = state.names.clone();
            drop(state);
            names.iter().for_each(|name| name.expire(&self.lanes));
        }
    }

    fn state(&self) -> MutexGuard<'_, State> {
        self.state.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

fn no_worker(text: &str, error: &io::Error) -> Failure {
    unresolved(text, &format!("no thread could be started for the lookup: {error}"))
}
