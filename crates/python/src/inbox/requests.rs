//! Where an endpoint's requests go. Whatever takes them can go away while the endpoint lives, as an event loop does when it
//! closes. Then they are refused as "not executed" and readiness fails, until somebody asks for a new [`Inbox`].

use std::sync::{Arc, Mutex, Weak};

use lanebreak::{Endpoint, Reader};
use pyo3::prelude::*;
use tokio::sync::watch;

use super::{Inbox, Queue, Waiting};
use crate::fork::ThisProcess;
use crate::lock;

#[derive(Default)]
pub struct Requests(Mutex<State>);

#[derive(Default)]
struct State {
    phase: Phase,
    endpoint: Weak<Endpoint>,
    /// The application has said that it is not ready.
    is_withheld: bool,
}

#[derive(Default)]
enum Phase {
    #[default]
    NoHandlers,
    /// Requests may arrive before there is an inbox.
    Expecting(Arc<Intake>),
    Serving(Arc<Intake>),
    Abandoned {
        has_warned: bool,
    },
    Closed,
}

/// The queue of one inbox.
pub struct Intake {
    pub(super) queue: Arc<Queue>,
    is_abandoned: watch::Sender<bool>,
}

impl Intake {
    fn new() -> PyResult<Arc<Self>> {
        Ok(Arc::new(Self { queue: Queue::new()?, is_abandoned: watch::Sender::default() }))
    }

    /// Ends once nothing will run the handlers that were started from this queue. It does not keep the queue open.
    pub fn abandoned(self: Arc<Self>) -> impl Future<Output = ()> {
        let mut is_abandoned = self.is_abandoned.subscribe();
        async move {
            // The endpoint has closed, which ends its streams in another way.
            if is_abandoned.wait_for(|&it| it).await.is_err() {
                std::future::pending().await
            }
        }
    }

    fn abandon(&self) {
        self.queue.close();
        self.is_abandoned.send_replace(true);
    }
}

impl Requests {
    pub fn belong_to(&self, endpoint: &Arc<Endpoint>) {
        lock(&self.0).endpoint = Arc::downgrade(endpoint);
    }

    /// Keeps requests from now on, for the first inbox.
    pub fn expect(&self) -> PyResult<()> {
        let phase = &mut lock(&self.0).phase;
        if matches!(phase, Phase::NoHandlers) {
            *phase = Phase::Expecting(Intake::new()?);
        }
        Ok(())
    }

    /// Queues a request for the handler of this number. If there is no queue it is dropped, which refuses it.
    pub fn post(&self, number: u64, request: Waiting) -> Option<Arc<Intake>> {
        let intake = match &mut lock(&self.0).phase {
            Phase::Expecting(intake) | Phase::Serving(intake) => intake.clone(),
            Phase::Abandoned { has_warned: has_warned @ false } => {
                *has_warned = true;
                tracing::warn!(
                    target: "lanebreak",
                    "requests are being refused, because the event loop that ran the handlers has closed: \
                     enter `async with endpoint` on a running loop to serve there"
                );
                return None;
            }
            _ => return None,
        };
        intake.queue.post(number, request);
        Some(intake)
    }

    /// It takes the place of any earlier inbox. Whoever takes from it reads with `reader` too.
    pub fn inbox(self: &Arc<Self>, reader: Reader) -> PyResult<Inbox> {
        let mut state = lock(&self.0);
        let intake = match &state.phase {
            Phase::Expecting(intake) => intake.clone(),
            _ => Intake::new()?,
        };
        intake.queue.read_with(reader)?;
        if matches!(state.phase, Phase::Closed) {
            intake.queue.close();
        } else if let Phase::Serving(earlier) = state.enter(Phase::Serving(intake.clone())) {
            drop(state);
            earlier.abandon();
        }
        Ok(Inbox(ThisProcess::new(Taker { intake, requests: self.clone() })))
    }

    pub fn set_ready(&self, is_ready: bool) {
        let mut state = lock(&self.0);
        state.is_withheld = !is_ready;
        state.publish_readiness();
    }

    pub fn close(&self) {
        let earlier = std::mem::replace(&mut lock(&self.0).phase, Phase::Closed);
        if let Phase::Expecting(intake) | Phase::Serving(intake) = earlier {
            intake.queue.close();
        }
    }
}

impl State {
    /// Returns the phase that it leaves.
    fn enter(&mut self, phase: Phase) -> Phase {
        let earlier = std::mem::replace(&mut self.phase, phase);
        self.publish_readiness();
        earlier
    }

    fn publish_readiness(&self) {
        let is_ready = !self.is_withheld && !matches!(self.phase, Phase::Abandoned { .. });
        self.endpoint.upgrade().inspect(|endpoint| endpoint.set_ready(is_ready));
    }
}

/// An inbox's hold on its queue. Only those who take from an inbox keep it, so its drop means that they have gone.
pub(super) struct Taker {
    pub intake: Arc<Intake>,
    requests: Arc<Requests>,
}

impl Drop for Taker {
    fn drop(&mut self) {
        let mut state = lock(&self.requests.0);
        if matches!(&state.phase, Phase::Serving(intake) if Arc::ptr_eq(intake, &self.intake)) {
            state.enter(Phase::Abandoned { has_warned: false });
            drop(state);
            self.intake.abandon();
        }
    }
}
