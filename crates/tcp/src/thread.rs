//! The carrier's thread. An endpoint whose peers all answer, and that does not listen, never has it.

use std::io;
use std::pin::Pin;
use std::sync::{Arc, Mutex};
use std::thread::JoinHandle;

use tokio::sync::mpsc::{UnboundedSender, unbounded_channel};

use crate::{Host, lock};

type Task = Pin<Box<dyn Future<Output = ()> + Send>>;

#[derive(Default)]
pub struct Thread(Mutex<State>);

#[derive(Default)]
enum State {
    #[default]
    Unstarted,
    Running(UnboundedSender<Task>, JoinHandle<()>),
    Stopped,
}

impl Thread {
    /// Runs `task` until it ends or the thread stops. A thread that could not make its runtime, as for want of descriptors, has
    /// dropped its tasks, and is started again.
    pub fn spawn(&self, host: &Arc<dyn Host>, task: Task) -> io::Result<()> {
        let mut state = lock(&self.0);
        match &*state {
            State::Stopped => return Err(io::ErrorKind::NotConnected.into()),
            State::Running(tasks, _) if !tasks.is_closed() => {
                _ = tasks.send(task);
                return Ok(());
            }
            _ => {}
        }
        let ((tasks, mut inbox), host) = (unbounded_channel(), host.clone());
        _ = tasks.send(task);
        let thread = std::thread::Builder::new().name("lb-tcp".into()).spawn(move || {
            host.on_thread_start();
            match tokio::runtime::Builder::new_current_thread().enable_all().build() {
                Ok(runtime) => runtime.block_on(async {
                    while let Some(task) = inbox.recv().await {
                        tokio::spawn(task);
                    }
                }),
                Err(error) => tracing::error!(%error, "the thread for TCP cannot start"),
            }
        })?;
        *state = State::Running(tasks, thread);
        Ok(())
    }

    /// Returns once every task has been dropped.
    pub fn stop(&self) {
        let state = std::mem::replace(&mut *lock(&self.0), State::Stopped);
        if let State::Running(tasks, thread) = state {
            drop(tasks);
            if thread.thread().id() != std::thread::current().id() {
                _ = thread.join();
            }
        }
    }
}
