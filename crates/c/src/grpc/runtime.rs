//! The thread that moves an endpoint's gRPC calls, from the first until the endpoint closes.

use std::mem;
use std::sync::{Mutex, MutexGuard, PoisonError};

use tokio::runtime::{Builder, Handle};

use crate::error::{self, Result, setup};
use crate::threads::open_aside;

#[derive(Default)]
pub struct Runtime(Mutex<State>);

#[derive(Default)]
enum State {
    #[default]
    Unstarted,
    Running(Box<tokio::runtime::Runtime>),
    Closed,
}

impl Runtime {
    pub fn handle(&self) -> Result<Handle> {
        let mut state = self.state();
        if let State::Unstarted = *state {
            *state = State::Running(open_aside(|| {
                let mut builder = Builder::new_multi_thread();
                builder.worker_threads(1).thread_name("lb-grpc").enable_all().build().map_err(setup)
            })?);
        }
        if let State::Running(runtime) = &*state {
            Ok(runtime.handle().clone())
        } else {
            Err(error::closed())
        }
    }

    /// Drops every task.
    pub fn close(&self) {
        let _dropped_without_the_lock = mem::replace(&mut *self.state(), State::Closed);
    }

    fn state(&self) -> MutexGuard<'_, State> {
        self.0.lock().unwrap_or_else(PoisonError::into_inner)
    }
}
