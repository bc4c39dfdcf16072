//! Lanebreak itself, with keys on, through the public API alone.
//!
//! A plain host is the README's program, and sets nothing. A tuned one gets the link's rate and
//! threads that poll.

use std::net::SocketAddr;
use std::pin::Pin;
use std::task::{Context, Poll};

use bytes::Bytes;
use futures_util::FutureExt;
use lanebreak::internal::{BuilderExt, Tuning};
use lanebreak::{Builder, CallError, Endpoint, Handler, Hedged, Key, Lane, Method, Polling, Role};
use lanebreak_workload::{Host, Outcome, Row};

use super::{Call, Reply, Request, Transport};
use crate::placement::waiting_of;
use crate::{HostPlan, Network, Seat, Server, Tuned, Waiting};

const ETHERNET_MTU: u32 = 1_500;

/// Lanebreak as it comes.
pub type Lanebreak = Library<false>;
/// The same engine with Homa's default settings: an imitation of Homa.
pub type Classic = Library<true>;

/// See [`Lanebreak`] and [`Classic`].
pub struct Library<const CLASSIC: bool>(Endpoint);

impl<const CLASSIC: bool> Library<CLASSIC> {
    /// A host's endpoint, but for its handlers.
    pub fn builder(plan: &HostPlan) -> Builder {
        let aliases = plan.network.aliases(Host(plan.host));
        let mut builder =
            aliases.into_iter().fold(Endpoint::builder(), Builder::alias).keys(Key::from(plan.secret));
        // The library asks the interface, but loopback does not know the rack behind it.
        let is_on_loopback = matches!(plan.network, Network::Racks(_));
        if let Some(fabric) =
            plan.network.fabric().filter(|fabric| fabric.mtu < ETHERNET_MTU || is_on_loopback)
        {
            builder = builder.mtu(fabric.mtu as usize);
        }
        if let Some(fabric) = plan.network.fabric().filter(|_| plan.link_rate_known || plan.tuned.is_some()) {
            builder = builder.link_gbps(fabric.link_bits_per_second as f64 / 1e9);
        }
        if let Some(tuned) = &plan.tuned {
            builder = tune(builder, plan, tuned.clone());
        }
        if CLASSIC { builder.tuning(Tuning::classic()) } else { builder }
    }
}

impl<const CLASSIC: bool> Transport for Library<CLASSIC> {
    type Call = LibraryCall;

    fn start(plan: &HostPlan, server: &'static Server) -> anyhow::Result<Self> {
        let endpoint = Self::builder(plan).handle_others(handler(plan, server)).bind(plan.address())?;
        Ok(Self(if plan.fail_fast { endpoint.fail_fast() } else { endpoint }))
    }

    fn connect(&self, peers: &[SocketAddr]) -> anyhow::Result<()> {
        Ok(peers.iter().try_for_each(|&peer| self.0.connect(peer).wait())?)
    }

    fn call(&self, request: Request) -> LibraryCall {
        let (target, method, body) = addressed(request);
        LibraryCall(self.0.call(target, method, body))
    }

    fn step(&self, requests: Vec<Request>) -> Vec<LibraryCall> {
        self.0.step(requests.into_iter().map(addressed)).into_calls().into_iter().map(LibraryCall).collect()
    }

    async fn whole_step(&self, requests: Vec<Request>) -> Vec<Reply> {
        let step = self.0.step(requests.into_iter().map(addressed));
        step.await.into_iter().map(reply).collect()
    }

    fn kernel_drops(&self) -> u64 {
        self.0.stats().kernel_drops
    }

    fn counts(&self) -> Vec<(&'static str, u64)> {
        let stats = self.0.stats();
        let protocol = stats.counters.iter().map(|(name, _, count)| (name, count));
        protocol.chain([("failed_sends", stats.failed_sends)]).collect()
    }
}

fn addressed(Request { row, address, backup, body, short }: Request) -> (Hedged<SocketAddr>, Method, Bytes) {
    (Hedged { peer: address, backup }, Method(Row::method(row, short)), body)
}

fn tune(mut builder: Builder, plan: &HostPlan, tuned: Tuned) -> Builder {
    if let Some(fabric) = plan.network.fabric() {
        builder = builder.mtu(fabric.mtu as usize);
    }
    let pool = plan.pool.clone();
    builder
        .threads(Lane::Express, tuned.express.len())
        .threads(Lane::Bulk, tuned.bulk.len())
        .polling(Lane::Express, polling(&tuned.express))
        .polling(Lane::Bulk, polling(&tuned.bulk))
        .on_thread_start(move |role| match role {
            Role::Express(nth) => seat_of(&tuned.express, nth).take(),
            Role::Bulk(nth) => seat_of(&tuned.bulk, nth).take(),
            Role::Worker => pool.take(),
        })
}

/// An express lane that sleeps adds threads under load, beyond those that have been given seats.
fn seat_of(lane: &[Seat], nth: usize) -> &Seat {
    &lane[nth % lane.len()]
}

fn polling(lane: &[Seat]) -> Polling {
    match waiting_of(lane) {
        Waiting::Polls => Polling::Forever,
        Waiting::Yields => Polling::Yielding,
        Waiting::Sleeps => Polling::Briefly,
    }
}

fn handler(plan: &HostPlan, server: &'static Server) -> Handler {
    let row = |request: &lanebreak::Request| Row::called_by(request.method().0);
    if plan.tuned.is_none() {
        return Handler::tokio(move |request| {
            server.answer_in_task(row(&request), request.into_body()).map(Ok)
        });
    }
    if server.answers_at_once() {
        return Handler::inline(move |request| Ok(server.answer(row(&request), request.into_body())));
    }
    Handler::deferred(move |request, responder| {
        server.answer_in_time(row(&request), request.into_body(), |response| responder.respond(Ok(response)));
    })
}

/// A call of [`Library`].
pub struct LibraryCall(lanebreak::Call);

impl Call for LibraryCall {
    fn try_reply(&mut self) -> Option<Reply> {
        self.0.try_result().map(reply)
    }
}

impl Future for LibraryCall {
    type Output = Reply;

    fn poll(mut self: Pin<&mut Self>, context: &mut Context) -> Poll<Reply> {
        Pin::new(&mut self.0).poll(context).map(reply)
    }
}

fn reply(result: Result<Bytes, CallError>) -> Reply {
    result.map_err(|error| match error.outcome() {
        lanebreak::Outcome::NotExecuted => Outcome::NotExecuted,
        lanebreak::Outcome::Executed => Outcome::Executed,
        lanebreak::Outcome::Unknown => Outcome::Unknown,
    })
}

#[cfg(test)]
#[path = "library_tests.rs"]
mod tests;
