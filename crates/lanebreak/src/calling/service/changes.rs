//! Tells the application of each new list of members.

use std::future::poll_fn;
use std::sync::{Arc, Mutex, PoisonError, Weak};
use std::task::{Context, Poll};

use atomic_waker::AtomicWaker;

use super::Service;

/// A service's [lists of members](Service::changes), one after another. It keeps its service alive.
#[derive(Debug)]
pub struct Changes {
    service: Service,
    last: Option<Arc<[String]>>,
    waker: Arc<AtomicWaker>,
}

#[derive(Default)]
pub(super) struct Watchers(Mutex<Vec<Weak<AtomicWaker>>>);

impl Watchers {
    pub fn wake(&self) {
        let all = self.0.lock().unwrap_or_else(PoisonError::into_inner).clone();
        all.iter().filter_map(|waker| waker.upgrade()?.take()).for_each(crate::base::callbacks::wake);
    }
}

impl Service {
    /// Gives the [members](Self::members) as they are now, and then again whenever they have changed. A reader that is late gets
    /// only the latest list.
    pub fn changes(&self) -> Changes {
        let (waker, mut all) =
            (Arc::default(), self.0.watchers.0.lock().unwrap_or_else(PoisonError::into_inner));
        all.retain(|known| known.strong_count() > 0);
        all.push(Arc::downgrade(&waker));
        Changes { service: self.clone(), last: None, waker }
    }
}

impl Changes {
    /// The members, once they differ from the last list that this gave. Dropping the future loses nothing.
    pub async fn next(&mut self) -> Arc<[String]> {
        poll_fn(|context| self.poll_next(context)).await
    }

    /// [`next`](Self::next), for a future of your own.
    pub fn poll_next(&mut self, context: &mut Context<'_>) -> Poll<Arc<[String]>> {
        self.waker.register(context.waker());
        let members = self.service.members();
        if self.last.as_ref() == Some(&members) {
            Poll::Pending
        } else {
            Poll::Ready(self.last.insert(members).clone())
        }
    }
}
