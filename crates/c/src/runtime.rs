//! The thread for what no caller's thread does: timers of hedges and drains, and the ends of streams that are cut short. It lasts
//! from its first use until the endpoint closes.

use std::mem;
use std::sync::Mutex;

use tokio::runtime::{Builder, Handle};

use crate::error::{self, Result, setup};
use crate::lock;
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
        let mut state = lock(&self.0);
        if let State::Unstarted = *state {
            *state = State::Running(open_aside(|| {
                let mut builder = Builder::new_multi_thread();
                builder.worker_threads(1).thread_name("lb-tasks").enable_all().build().map_err(setup)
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
        let _dropped_without_the_lock = mem::replace(&mut *lock(&self.0), State::Closed);
    }
}
