//! Lanebreak itself, with keys on, through the public API alone. Behind the lab's switches it is told the link's
//! rate and MTU, which it would otherwise read from the interface. It is told nothing of the trace.

use std::net::SocketAddr;
use std::pin::Pin;
use std::task::{Context, Poll};

use bytes::Bytes;
use lanebreak::{Builder, CallError, Endpoint, Handler, Key, Lane, Method, Polling, Role, Stall, Tuning};
use lanebreak_workload::{Host, Outcome};

use super::{Call, Reply, Request, Transport};
use crate::placement::waiting_of;
use crate::{HostPlan, Seat, Server, Waiting};

/// Lanebreak as it comes.
pub type Lanebreak = Library<false>;
/// The same engine with Homa's default settings: an imitation of Homa.
pub type Classic = Library<true>;

/// See [`Lanebreak`] and [`Classic`].
pub struct Library<const CLASSIC: bool>(Endpoint);

impl<const CLASSIC: bool> Library<CLASSIC> {
    /// A host's endpoint, but for its handlers.
    pub fn builder(plan: &HostPlan, server: &'static Server) -> Builder {
        let (seats, network) = (plan.clone(), plan.network.clone());
        let mut builder =
            plan.network.aliases(Host(plan.host)).into_iter().fold(Endpoint::builder(), Builder::alias);
        if let Some(fabric) = plan.network.fabric() {
            builder = builder.mtu(fabric.mtu as usize).link_gbps(fabric.link_bits_per_second as f64 / 1e9);
        }
        // A killed host's successor does without, since it has to be back on time.
        if plan.incarnation == 0 {
            builder = builder.reserve_bytes(plan.reserve_bytes);
        }
        if waiting_of(&plan.express) != Waiting::Sleeps
            && let Some(run_due) = server.take_over_timer()
        {
            builder = builder.on_poll(run_due);
        }
        let builder = builder
            .keys(Key::from(plan.secret))
            .threads(Lane::Express, plan.express.len())
            .threads(Lane::Bulk, plan.bulk.len())
            .polling(Lane::Express, polling(&plan.express))
            .polling(Lane::Bulk, polling(&plan.bulk))
            .on_thread_start(move |role| match role {
                Role::Express(nth) => seats.express[nth].take(),
                Role::Bulk(nth) => seats.bulk[nth].take(),
                Role::Worker => seats.pool.take(),
            })
            .on_stall(move |Stall { peer, length }| {
                server.note_stall(network.host_at(peer).expect("only hosts have the key"), length);
            });
        if CLASSIC { builder.tuning(Tuning::classic()) } else { builder }
    }
}

impl<const CLASSIC: bool> Transport for Library<CLASSIC> {
    type Call = LibraryCall;

    const REPORTS_STALLS: bool = true;

    fn start(plan: &HostPlan, server: &'static Server) -> anyhow::Result<Self> {
        Ok(Self(Self::builder(plan, server).handle_others(handler(server)).bind(plan.address())?))
    }

    fn connect(&self, peers: &[SocketAddr]) -> anyhow::Result<()> {
        Ok(peers.iter().try_for_each(|&peer| self.0.connect(peer).wait())?)
    }

    fn call(&self, Request { row, address, body, .. }: Request) -> LibraryCall {
        LibraryCall(self.0.call(address, Method(row as u64), body))
    }

    fn step(&self, requests: Vec<Request>) -> Vec<LibraryCall> {
        let calls = requests
            .into_iter()
            .map(|Request { row, address, body, .. }| (address, Method(row as u64), body));
        self.0.step(calls).into_calls().into_iter().map(LibraryCall).collect()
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

fn polling(lane: &[Seat]) -> Polling {
    match waiting_of(lane) {
        Waiting::Polls => Polling::Forever,
        Waiting::Yields => Polling::Yielding,
        Waiting::Sleeps => Polling::Briefly,
    }
}

fn handler(server: &'static Server) -> Handler {
    let row = |request: &lanebreak::Request| request.method().0 as usize;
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
