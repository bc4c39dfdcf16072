//! The token with which a program waits for a stream.
//!
//! What must stay true: lb_poll gives a token once at most, and only while it is awaited. So the queue holds the waiter, and takes
//! the token from that at the last moment. A waker that an earlier try has left behind can then do no harm.

use std::sync::{Arc, Mutex, Weak};
use std::task::{Context, Poll, Wake, Waker};

use crate::endpoint::{Event, Queue};
use crate::lock;

pub struct Waiter {
    queue: Weak<Queue>,
    state: Mutex<State>,
}

#[derive(Default)]
struct State {
    /// That of the latest try, if it has to wait.
    token: Option<u64>,
    /// Since the latest try began.
    is_woken: bool,
}

impl Waiter {
    pub fn new(queue: &Arc<Queue>) -> Arc<Self> {
        Arc::new(Self { queue: Arc::downgrade(queue), state: Mutex::default() })
    }

    /// Polls once. If that is pending, lb_poll gives `token` when it is worth trying again.
    pub fn attempt<T>(self: &Arc<Self>, token: u64, poll: impl FnOnce(&mut Context) -> Poll<T>) -> Poll<T> {
        self.withdraw();
        let polled = poll(&mut Context::from_waker(&Waker::from(self.clone())));
        if polled.is_pending() {
            self.change(|state| state.token = Some(token));
        }
        polled
    }

    pub fn withdraw(&self) {
        *lock(&self.state) = State::default();
    }

    /// For lb_poll.
    pub fn take_token(&self) -> Option<u64> {
        let State { token, is_woken } = &mut *lock(&self.state);
        token.take_if(|_| *is_woken)
    }

    /// Joins the queue if `change` makes the token due.
    fn change(self: &Arc<Self>, change: impl FnOnce(&mut State)) {
        let (mut state, is_due) =
            (lock(&self.state), |state: &State| state.token.is_some() && state.is_woken);
        let was_due = is_due(&state);
        change(&mut state);
        let has_become_due = is_due(&state) && !was_due;
        drop(state);
        if has_become_due && let Some(queue) = self.queue.upgrade() {
            queue.post(0, Event::Stream(self.clone()));
        }
    }
}

impl Wake for Waiter {
    fn wake(self: Arc<Self>) {
        self.change(|state| state.is_woken = true);
    }
}
