//! The sidecar beside a server: a `tower` service that passes each request on over HTTP/2.
//!
//! It says "not executed" only of a request that was never written, or that the server refused unread. It never
//! resets a stream with `CANCEL`, which a tonic server shows to its handler as the clean end of the requests.

mod c_core;
mod connection;
mod cut;
mod kept;
mod peeked;
mod pool;
mod socket;
mod stage;
mod standby;
mod written;

use std::future::poll_fn;
use std::pin::Pin;
use std::process::Command;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::task::{Context, Poll};
use std::time::{Duration, Instant};

use bytes::Bytes;
use futures_util::FutureExt;
use futures_util::future::BoxFuture;
use h2::{Reason, SendStream};
use http::uri::{InvalidUri, Scheme};
use http::{Request, Response, Uri};
use http_body::{Body as _, Frame};
use tokio::sync::watch;
use tonic::Status;
use tonic::body::Body;
use tower::BoxError;

use self::c_core::Reservation;
use self::peeked::Peeked;
use self::pool::{Lease, Pool};
use self::socket::Tap;
pub use self::standby::stand_by;
use self::standby::{NoStandby, Standby};
use super::data::{self, Received};
use super::frame::StreamId;
use super::whole_messages::{self, WholeMessages};
use crate::budget::Budget;
use crate::status::{self, Attempts};
use crate::{timeout, wire};

/// h2 keeps the buffer in which it wrote a head, so a connection that has carried a longer one is not used again.
const MAX_KEPT_HEAD_BYTES: usize = 64 << 10;
/// Long enough to ride out a pause of the server's.
const DRAIN_WITHIN: Duration = Duration::from_secs(2);

/// A gRPC server that speaks plain HTTP/2, as a service for a [`Server`](crate::Server).
///
/// Each call has a connection to itself, so that none can stall or end another. Calls share connections only when this
/// process or the server has run out of file descriptors. Clones have the same connections.
#[derive(Clone, Debug)]
pub struct Upstream {
    pool: Arc<Pool>,
    long_messages: Budget,
    /// Each upload that may have to be cut has a receiver.
    uploads: watch::Sender<()>,
    standby: Option<Arc<Standby>>,
}

impl Upstream {
    /// The server at `HOST:PORT`. Give one on gRPC's C core [a standby](Self::with_standby), or it can take an upload for whole
    /// that was cut by the death of this process, or by the shutdown of its runtime within a message.
    pub fn new(address: &str) -> Result<Self, InvalidUri> {
        let pool = Arc::new(Pool::new(address.parse()?));
        Ok(Self {
            pool,
            long_messages: whole_messages::budget(),
            uploads: watch::Sender::new(()),
            standby: None,
        })
    }

    /// Has a second process tell a server on gRPC's C core that its uploads were cut short, if this one dies or is paused
    /// past their deadlines. `command` must run [`stand_by`], and is started for the first such upload.
    /// Where it cannot be, or a sandbox forbids what it needs, such uploads are refused as not executed.
    /// It must leave its standard input and output to `stand_by`: uploads wait until that has written to the output.
    #[must_use]
    pub fn with_standby(self, command: Command) -> Self {
        Self { standby: Some(Arc::new(Standby::new(command))), ..self }
    }

    /// Waits, for two seconds at most, until the server has been told of each upload that was cut. It comes after
    /// [`Server::drain`](crate::Server::drain), since the exit of this process could look like the end of an upload.
    pub async fn drain(&self) {
        let _ = tokio::time::timeout(DRAIN_WITHIN, self.uploads.closed()).await;
    }

    async fn forward(self, request: Request<Body>) -> Result<Response<Body>, Status> {
        let (mut head, body) = request.into_parts();
        let deadline = timeout::of(&head.headers).and_then(|timeout| Instant::now().checked_add(timeout));
        let is_long = wire::request_head_bytes(&head.uri, &head.headers) > MAX_KEPT_HEAD_BYTES;
        let attempts = head.extensions.remove::<Attempts>().unwrap_or_default();
        attempts.count_begun();
        let not_reached = |why: BoxError| {
            attempts.count_refused();
            if why.is::<NoStandby>() {
                return status::not_executed(why);
            }
            status::not_executed(format_args!(
                "the gRPC server at {} cannot be reached: {why}",
                self.pool.address
            ))
        };

        let mut body = Peeked::new(body);
        let starting = async {
            head.uri = self.absolute(&head.uri)?;
            let lease = self.pool.lend().await?;
            let is_c_core = c_core::is_server_of(lease.connection());
            let whole = is_c_core.then(|| body.take_whole()).flatten();
            let reservation = if is_c_core && whole.is_none() {
                if let Some(standby) = &self.standby {
                    standby.start().await?;
                }
                c_core::prepare(&mut head, deadline, lease.connection()).await?;
                let reserve = |standby| Reservation::new(standby, &self.pool, lease.connection());
                self.standby.clone().map(reserve).transpose()?
            } else {
                timeout::shorten_to(deadline, &mut head.headers);
                None
            };
            let (response, requests) = lease.connection().start(Request::from_parts(head, ()))?;
            if let Some(reservation) = reservation {
                reservation.hand_over(requests.stream_id().as_u32(), deadline);
            }
            Ok::<_, BoxError>(((response, requests), lease, is_c_core, whole))
        };
        let ((response, requests), lease, is_c_core, whole) = starting.await.map_err(not_reached)?;
        let ((wanted, keeping), probing) = (watch::channel(()), lease.connection().probing.clone());
        let (id, is_answered) = (requests.stream_id().as_u32(), Arc::<AtomicBool>::default());
        let future = if let Some(whole) = whole {
            let (tap, upload) = (lease.connection().tap.clone(), self.uploads.subscribe());
            let sending =
                c_core::send_whole(whole, requests, wanted, is_answered.clone(), tap, probing.clone());
            sending.map(|()| drop(upload)).boxed()
        } else if is_c_core {
            let body = WholeMessages::new(Some(body), &self.long_messages);
            let (tap, upload) = (lease.connection().tap.clone(), self.uploads.subscribe());
            tap.follow_upload(id);
            let sending =
                c_core::send_or_cut(body, requests, wanted, is_answered.clone(), tap, probing.clone());
            sending.map(|()| drop(upload)).boxed()
        } else {
            send_or_reset(body, requests, wanted).boxed()
        };
        let tap = Some(lease.connection().tap.clone());
        tokio::spawn(Sending { future, tap, is_answered: is_answered.clone() }.run());
        match probing.or_give_up(response).await {
            Ok(response) => Ok(response.map(|stream| {
                let (received, filler) = data::receive(stream);
                if !received.is_complete() {
                    tokio::spawn(async move { probing.or_give_up(filler.map(Ok)).await });
                }
                Body::new(Responses { id, received, lease, is_long, is_answered, _keeping: keeping })
            })),
            // Only a reset speaks of this stream. The same code in a `GOAWAY` does not.
            Err(error) if error.is_reset() && error.reason() == Some(Reason::REFUSED_STREAM) => {
                Err(not_reached(error.into()))
            }
            Err(error) => Err(broke_off(&lease, id, error)),
        }
    }

    /// The server sees the authority that the client gave, if it gave one.
    fn absolute(&self, uri: &Uri) -> Result<Uri, http::uri::InvalidUriParts> {
        let mut parts = uri.clone().into_parts();
        parts.scheme = Some(Scheme::HTTP);
        parts.authority.get_or_insert_with(|| self.pool.address.clone());
        Uri::from_parts(parts)
    }
}

impl tower::Service<Request<Body>> for Upstream {
    type Response = Response<Body>;
    type Error = Status;
    type Future = BoxFuture<'static, Result<Self::Response, Status>>;

    fn poll_ready(&mut self, _: &mut Context) -> Poll<Result<(), Status>> {
        Poll::Ready(Ok(()))
    }

    fn call(&mut self, request: Request<Body>) -> Self::Future {
        Box::pin(self.clone().forward(request))
    }
}

/// The task that holds a request's stream. If its runtime shuts down, h2 could still send `CANCEL` from another thread. So the
/// connection first falls silent, as at the death of this process. A standby cuts the upload, or else the socket as it is dropped.
struct Sending {
    future: BoxFuture<'static, ()>,
    /// Until `future` has ended.
    tap: Option<Arc<Tap>>,
    is_answered: Arc<AtomicBool>,
}

impl Sending {
    async fn run(mut self) {
        (&mut self.future).await;
        self.tap = None;
    }
}

impl Drop for Sending {
    fn drop(&mut self) {
        // The connection of a call that was answered may have gone to another.
        if let Some(tap) = self.tap.take_if(|_| !self.is_answered.load(Relaxed)) {
            tap.abandon();
        }
    }
}

/// Holds `stream` for as long as its response is wanted, since h2 sends `CANCEL` for a stream that nobody holds.
async fn send_or_reset(body: Peeked, mut stream: SendStream<Bytes>, wanted: watch::Sender<()>) {
    tokio::select! {
        Err(_) = send(body, &mut stream) => {}
        () = wanted.closed() => {}
    }
    // This sends nothing if both directions have ended.
    stream.send_reset(Reason::INTERNAL_ERROR);
}

/// Fails only if `body` does. If the server stops reading, its response says why.
async fn send(mut body: Peeked, stream: &mut SendStream<Bytes>) -> Result<(), Status> {
    while let Some(frame) = poll_fn(|context| Pin::new(&mut body).poll_frame(context)).await {
        if let Ok(data) = frame?.into_data()
            && data::send(data, stream).await.is_none()
        {
            return Ok(());
        }
    }
    let _ = stream.send_data(Bytes::new(), true);
    Ok(())
}

struct Responses {
    id: StreamId,
    received: Received,
    lease: Lease,
    is_long: bool,
    /// Whether the server had ended the call when this was dropped.
    is_answered: Arc<AtomicBool>,
    _keeping: watch::Receiver<()>,
}

impl http_body::Body for Responses {
    type Data = Bytes;
    type Error = Status;

    fn poll_frame(
        mut self: Pin<&mut Self>,
        context: &mut Context,
    ) -> Poll<Option<Result<Frame<Bytes>, Status>>> {
        Pin::new(&mut self.received)
            .poll_frame(context)
            .map_err(|error| broke_off(&self.lease, self.id, error))
    }

    fn is_end_stream(&self) -> bool {
        self.received.is_end_stream()
    }
}

/// A connection whose call was cut short is closed. Servers take many resets on one connection for an attack.
/// So is one that the standby may still close.
impl Drop for Responses {
    fn drop(&mut self) {
        if self.received.is_complete() {
            self.is_answered.store(true, Relaxed);
            let tap = &self.lease.connection().tap;
            tap.take_back(self.id);
            self.lease.is_reusable = !self.is_long && !tap.is_handed_over();
        }
    }
}

fn broke_off(lease: &Lease, stream: StreamId, error: h2::Error) -> Status {
    if lease.connection().tap.had_no_copy(stream) {
        return status::unanswered(
            "no room to copy a message for the proxy's standby; send shorter ones, or give --no-standby",
        );
    }
    if lease.connection().probing.is_given_up() {
        return status::unanswered("the gRPC server behind the proxy has stopped answering");
    }
    status::unanswered(format_args!("the gRPC server behind the proxy broke off the call: {error}"))
}
