//! An endpoint's trunks to its servers, and the streams that it is opening.
//!
//! It has one trunk for each server, role and [`Terms`], for as long as that has streams. Each is a task of the [helper's](crate::helper).

use std::collections::HashMap;
use std::net::SocketAddr;
use std::sync::{Arc, Mutex, OnceLock};
use std::task::{Context, Poll, Wake, Waker};

use futures_util::FutureExt;
use futures_util::future::{BoxFuture, Shared, WeakShared};
use lanebreak::layers::{Host, RoleId};
use lanebreak::{CallError, Endpoint};
use tokio::runtime::Handle;
use tokio::task::coop::unconstrained;
use tokio::time::sleep;

use super::trunk::{Joining, Trunk};
use crate::pipe::Pipe;
use crate::timing::{SWEEP, Terms};
use crate::wire::{CHORES_IN_A_TELL, Header, Numbers, StreamId, TRUNK_METHOD};
use crate::{helper, lock};

type Route = (SocketAddr, Option<RoleId>, Terms);
type Opening = BoxFuture<'static, Result<Option<SocketAddr>, CallError>>;

pub struct Trunks {
    pub numbers: Numbers,
    helper: Handle,
    by_route: Mutex<HashMap<Route, Arc<Mailbox>>>,
    /// Where each `Open` has gone whose stream is not yet on a trunk.
    pub opens: Mutex<HashMap<StreamId, (Endpoint, SocketAddr)>>,
    /// `None` while no task sweeps them.
    openings: Mutex<Option<Vec<Watched>>>,
}

/// An opening, and its stream's requests.
type Watched = (WeakShared<Opening>, Pipe);

/// What a trunk's task is told.
pub enum News {
    Opened(Box<Joining>),
    /// The answer to its `Open` was its last, and the server keeps that until it is told. There is no hurry.
    Received(StreamId),
    /// The application has written, read or let go.
    Changed(StreamId),
}

/// A trunk, as others see it.
pub struct Mailbox {
    /// It does not keep the endpoint open.
    pub endpoint: Endpoint,
    pub server: SocketAddr,
    pub terms: Terms,
    inbox: Mutex<Inbox>,
}

#[derive(Default)]
struct Inbox {
    news: Vec<News>,
    task: Option<Waker>,
    /// The task will wake soon by itself.
    is_expected: bool,
}

impl Trunks {
    pub fn of(host: &Host) -> Arc<Self> {
        let make = || {
            let (numbers, by_route, opens, openings) = Default::default();
            let trunks =
                Arc::new(Self { numbers, helper: helper::runtime_of(host), by_route, opens, openings });
            let closing = trunks.clone();
            host.on_close(move || closing.say_goodbye());
            trunks
        };
        host.extension::<OnceLock<_>>().get_or_init(make).clone()
    }

    /// Gives `opening` back. If it takes long the helper polls it too, so its stream lives whether or not the result is polled.
    pub fn see_through(
        self: &Arc<Self>,
        opening: impl Future<Output = <Opening as Future>::Output> + Send + 'static,
        requests: Pipe,
    ) -> Shared<Opening> {
        let (opening, mut openings) = (opening.boxed().shared(), lock(&self.openings));
        let is_first = openings.is_none();
        openings.get_or_insert_default().extend(opening.downgrade().zip(Some(requests)));
        drop(openings);
        is_first.then(|| self.helper.spawn(Sweeper { trunks: Some(self.clone()), older: Vec::new() }.run()));
        opening
    }

    /// Gives `news` to the trunk with `server`, and starts one if there is none. `endpoint` has the role.
    pub fn post(self: &Arc<Self>, endpoint: &Endpoint, server: SocketAddr, terms: Terms, news: News) {
        let (route, mut by_route) = ((server, endpoint.kept_role(), terms), lock(&self.by_route));
        if let Some(mailbox) = by_route.get(&route) {
            let task = mailbox.put(news);
            drop(by_route);
            return task.into_iter().for_each(Waker::wake);
        }
        let endpoint = endpoint.with_metadata("").with_timeout(lanebreak::MAX_TIMEOUT);
        let inbox = Inbox { news: vec![news], ..Inbox::default() }.into();
        let mailbox = Arc::new(Mailbox { endpoint, server, terms, inbox });
        by_route.insert(route, mailbox.clone());
        drop(by_route);
        self.helper.spawn(Registered { trunks: self.clone(), route, mailbox }.run());
    }

    /// So that the servers drop their handlers now, and not after a silence.
    fn say_goodbye(&self) {
        // A stream joins its trunk before it leaves `opens`, so this order misses none.
        let mut servers = Vec::from_iter(lock(&self.opens).values().cloned());
        servers.extend(lock(&self.by_route).values().map(|it| (it.endpoint.clone(), it.server)));
        let by_route = servers.iter().map(|(endpoint, server)| ((server, endpoint.kept_role()), endpoint));
        for ((server, _), endpoint) in HashMap::<_, _>::from_iter(by_route) {
            endpoint
                .with_metadata("")
                .urgent()
                .call(server, TRUNK_METHOD, Header::default().goodbye().finish())
                .detached();
        }
    }
}

/// The task that polls slow openings. A close drops it, and then their senders stop, since nobody may poll those openings again.
struct Sweeper {
    /// `None` once no opening is left.
    trunks: Option<Arc<Trunks>>,
    older: Vec<Watched>,
}

impl Sweeper {
    async fn run(mut self) {
        while let Some(trunks) = self.trunks.clone() {
            sleep(SWEEP).await;
            self.older.retain(|(opening, _)| {
                opening.upgrade().is_some_and(|opening| unconstrained(opening).now_or_never().is_none())
            });
            let mut openings = lock(&trunks.openings);
            self.older.append(openings.get_or_insert_default());
            if self.older.is_empty() {
                (*openings, self.trunks) = (None, None);
            }
        }
    }
}

impl Drop for Sweeper {
    fn drop(&mut self) {
        let newer = self.trunks.as_ref().and_then(|trunks| lock(&trunks.openings).take());
        self.older.iter().chain(newer.iter().flatten()).for_each(|(_, requests)| requests.abandon());
    }
}

/// A trunk's entry among its endpoint's. If the helper drops its task, the streams in its mailbox end too.
struct Registered {
    trunks: Arc<Trunks>,
    route: Route,
    mailbox: Arc<Mailbox>,
}

impl Registered {
    async fn run(self) {
        loop {
            Trunk::new(self.mailbox.clone(), self.trunks.numbers.next()).run().await;
            let mut by_route = lock(&self.trunks.by_route);
            if lock(&self.mailbox.inbox).news.iter().all(|news| matches!(news, News::Changed(_))) {
                return drop(by_route.remove(&self.route));
            }
        }
    }
}

impl Drop for Registered {
    fn drop(&mut self) {
        let mut by_route = lock(&self.trunks.by_route);
        if by_route.get(&self.route).is_some_and(|known| Arc::ptr_eq(known, &self.mailbox)) {
            by_route.remove(&self.route);
        }
        drop(by_route);
        let _news = std::mem::take(&mut lock(&self.mailbox.inbox).news);
    }
}

impl Mailbox {
    /// Gives the task, if that has to be woken.
    pub fn put(&self, news: News) -> Option<Waker> {
        let mut inbox = lock(&self.inbox);
        let can_wait =
            inbox.is_expected && matches!(news, News::Received(_)) && inbox.news.len() < CHORES_IN_A_TELL;
        inbox.news.push(news);
        inbox.task.take_if(|_| !can_wait)
    }

    /// For the task, which says whether it `wakes_soon` in any case.
    pub fn poll_news(&self, context: &Context<'_>, wakes_soon: bool) -> Poll<()> {
        let mut inbox = lock(&self.inbox);
        (inbox.task, inbox.is_expected) = (Some(context.waker().clone()), wakes_soon);
        if inbox.news.is_empty() { Poll::Pending } else { Poll::Ready(()) }
    }

    pub fn take_news(&self) -> Vec<News> {
        std::mem::take(&mut lock(&self.inbox).news)
    }

    /// What tells the task that a stream has changed.
    pub fn watcher(self: &Arc<Self>, id: StreamId) -> Waker {
        struct Watcher(std::sync::Weak<Mailbox>, StreamId);

        impl Wake for Watcher {
            fn wake(self: Arc<Self>) {
                self.0
                    .upgrade()
                    .and_then(|it| it.put(News::Changed(self.1)))
                    .into_iter()
                    .for_each(Waker::wake);
            }
        }

        Arc::new(Watcher(Arc::downgrade(self), id)).into()
    }
}
