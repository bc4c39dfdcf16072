//! Unary calls of gRPC, for a language that has its own gRPC library to write and read their headers and messages.
//!
//! They travel as `lanebreak-grpc` has them, so they reach tonic and the proxies, and may take any time. Tokio moves them.

use std::convert::Infallible;
use std::future::{Ready, ready};
use std::net::SocketAddr;
use std::sync::{Arc, Mutex, PoisonError, Weak};

use http::{HeaderMap, HeaderName, HeaderValue};
use http_body_util::combinators::WithTrailers;
use http_body_util::{BodyExt, Full, Limited};
use lanebreak::{Bytes, CallError, Doubt, Failure, Handler, MAX_MESSAGE_BYTES};
use lanebreak_completion::{Loans, Operation};
use lanebreak_grpc::{Channel, Server};
use tokio::runtime::{Handle, Runtime};
use tokio::sync::{OwnedSemaphorePermit, Semaphore, oneshot};
use tokio::task::AbortHandle;
use tonic::Status;
use tonic::transport::server::TcpConnectInfo;
use tower::ServiceExt;

use crate::arguments::{array, required, text};
use crate::calls::{Results, lb_call, lb_result};
use crate::endpoint::{Event, Queue, lb_endpoint};
use crate::error::{Result, guard, invalid, lb_error, setup};

/// A flag, and the message's length.
const PREFIX_BYTES: usize = 5;
/// What the requests that are arriving or being served may hold together. Others wait.
const REQUESTS_BYTES: usize = 2 << 30;
/// A request this short never waits for that. Its stream could buffer as much.
const ALLOWANCE_BYTES: usize = 64 << 10;
const MAX_THREADS: usize = 4;

/// cbindgen:ignore
type Response =
    http::Response<WithTrailers<Full<Bytes>, Ready<Option<std::result::Result<HeaderMap, Infallible>>>>>;

#[derive(Default)]
pub struct Grpc {
    /// From the first use until the close.
    runtime: Mutex<Option<Runtime>>,
    pub server: Option<Server>,
}

/// A request that waits for C.
pub struct Request {
    pub path: String,
    pub peer: SocketAddr,
    pub headers: Vec<u8>,
    pub body: Vec<u8>,
    /// It closes when the caller gives up.
    pub answer: oneshot::Sender<Response>,
    _room: OwnedSemaphorePermit,
}

impl Grpc {
    pub fn handler(&mut self, queue: Weak<Queue>) -> Result<Handler> {
        let (runtime, room) = (self.runtime()?, Arc::new(Semaphore::new(REQUESTS_BYTES)));
        let _in_runtime = runtime.enter();
        let service = tower::service_fn(move |request| hand_over(request, queue.clone(), room.clone()));
        Ok(self.server.insert(Server::new(service)).handler())
    }

    pub fn close(&self) {
        self.runtime.lock().unwrap_or_else(PoisonError::into_inner).take();
    }

    fn runtime(&self) -> Result<Handle> {
        let mut runtime = self.runtime.lock().unwrap_or_else(PoisonError::into_inner);
        if let Some(runtime) = &*runtime {
            return Ok(runtime.handle().clone());
        }
        let threads = std::thread::available_parallelism().map_or(1, usize::from).min(MAX_THREADS);
        let mut builder = tokio::runtime::Builder::new_multi_thread();
        let started = builder.worker_threads(threads).thread_name("lb-grpc").enable_all().build();
        Ok(runtime.insert(started.map_err(setup)?).handle().clone())
    }
}

/// Passes a request on as soon as its first message is whole, so that a method whose requests stream can be refused.
async fn hand_over(
    request: http::Request<tonic::body::Body>,
    queue: Weak<Queue>,
    room: Arc<Semaphore>,
) -> std::result::Result<Response, Status> {
    let ((head, mut frames), mut body) = (request.into_parts(), Vec::new());
    read(&mut frames, &mut body, PREFIX_BYTES).await?;
    let length = body.get(1..).and_then(<[u8]>::first_chunk).map_or(0, |&it| u32::from_be_bytes(it) as usize);
    if length > MAX_MESSAGE_BYTES {
        return Err(too_large());
    }
    let charge = length.saturating_sub(ALLOWANCE_BYTES) as u32;
    let _room = room.acquire_many_owned(charge).await.expect("it is never closed");
    read(&mut frames, &mut body, PREFIX_BYTES + length).await?;

    let peer = head.extensions.get().and_then(TcpConnectInfo::remote_addr).expect("the server adds it");
    let ((answer, answered), headers) = (oneshot::channel(), lines(&head.headers));
    let request = Request { path: head.uri.path().into(), peer, headers, body, answer, _room };
    if let Some(queue) = queue.upgrade() {
        queue.post(0, Event::Grpc(request));
    }
    answered.await.map_err(|_| Status::internal("the handler gave no usable answer"))
}

/// Until `body` has so many `bytes`, or there are no more.
async fn read(
    frames: &mut tonic::body::Body,
    body: &mut Vec<u8>,
    bytes: usize,
) -> std::result::Result<(), Status> {
    body.reserve(bytes.saturating_sub(body.len()));
    while body.len() < bytes
        && let Some(frame) = frames.frame().await
    {
        body.extend_from_slice(&frame?.into_data().unwrap_or_default());
    }
    Ok(())
}

fn too_large() -> Status {
    Status::resource_exhausted(format!("a message may have {MAX_MESSAGE_BYTES} bytes at most"))
}

/// Returns the response, and its headers and trailers.
async fn exchange(channel: Channel, request: http::Request<Full<Bytes>>) -> (Bytes, Bytes) {
    let mut headers = HeaderMap::new();
    let whole = async {
        let (head, body) = channel.oneshot(request).await?.into_parts();
        headers = head.headers;
        let whole = Limited::new(body, PREFIX_BYTES + MAX_MESSAGE_BYTES).collect().await;
        whole.map_err(|error| error.downcast().map_or_else(|_| too_large(), |status| *status))
    };
    let (trailers, body) = match whole.await {
        Ok(whole) => (whole.trailers().map(lines).unwrap_or_default(), whole.to_bytes()),
        Err::<_, Status>(status) => (lines(status.into_http::<()>().headers()), Bytes::new()),
    };
    (body, [lines(&headers), trailers].join(&b'\n').into())
}

fn lines(headers: &HeaderMap) -> Vec<u8> {
    Vec::from_iter(
        headers.iter().flat_map(|(name, value)| [name.as_ref(), &b":"[..], value.as_bytes(), b"\n"]),
    )
    .concat()
}

/// Reads up to an empty line, or the end.
fn parse_lines<'a>(lines: impl Iterator<Item = &'a [u8]>) -> Result<HeaderMap> {
    let mut headers = HeaderMap::new();
    for line in lines.take_while(|line| !line.is_empty()) {
        let mut parts = line.splitn(2, |&byte| byte == b':');
        let name = HeaderName::from_bytes(parts.next().unwrap_or_default()).map_err(invalid)?;
        let value = parts.next().ok_or_else(|| invalid(format!("the header {name} has no colon")))?;
        headers.try_append(name, HeaderValue::from_bytes(value).map_err(invalid)?).map_err(invalid)?;
    }
    Ok(headers)
}

pub fn response(headers: &[u8], body: &[u8]) -> Result<Response> {
    let mut lines = headers.split(|&byte| byte == b'\n');
    let (headers, trailers) = (parse_lines(&mut lines)?, parse_lines(&mut lines)?);
    let mut response =
        Response::new(Full::new(Bytes::copy_from_slice(body)).with_trailers(ready(Some(Ok(trailers)))));
    *response.headers_mut() = headers;
    Ok(response)
}

/// For gRPC libraries: like lb_submit, for one unary call that any of Lanebreak's gRPC servers and proxies takes.
///
/// The method is "/package.Service/Method". The metadata is the headers, each a line "name:value\n", and their grpc-timeout is
/// the only limit on time. The request, which is copied, and the response each have gRPC's prefix of five bytes. The result's
/// headers are followed by an empty line and the trailers. A failure of the transport is a status there, as docs/grpc.md lists.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn lb_submit_grpc(
    endpoint: Option<&lb_endpoint>,
    call: Option<&lb_call>,
    result: *mut lb_result,
    token: u64,
) -> Option<Box<lb_error>> {
    guard(|| {
        let (this, call, result) =
            (lb_endpoint::checked(endpoint)?, required(call, "call")?, array(result, 1, "result")?);
        // SAFETY: the caller's pointers are null or valid.
        let (target, path, headers, body) = unsafe {
            (
                call.target()?,
                text(call.method, "method")?,
                call.metadata.slice("metadata")?,
                call.request.slice("request")?,
            )
        };
        if !call.into.data.is_null() {
            return Err(invalid("a call of gRPC takes no buffer for its response"));
        }
        let mut request = http::Request::new(Full::new(Bytes::copy_from_slice(body)));
        let uri: http::Uri = path.parse().map_err(invalid)?;
        (*request.uri_mut(), *request.headers_mut()) =
            (uri.clone(), parse_lines(headers.split(|&byte| byte == b'\n'))?);
        let channel = Channel::new(&this.endpoint, target.only_peer()?);
        let task = this.grpc.runtime()?.spawn(exchange(channel, request));
        let abort = AbortOnDrop(task.abort_handle());
        // SAFETY: the caller lends the result until the operation completes.
        let mut result = unsafe { Results::new(result) };
        let work = async move {
            let (_abort, closed) = (abort, CallError::new(None, Failure::Unknown(Doubt::Closed)));
            match task.await {
                Ok((response, headers)) => result.push(lb_result::of(response, headers)),
                _ => result.push(lb_result::empty(Some(lb_error::of_call(&closed, uri)))),
            }
            Event::Done
        };
        this.queue.submit(token, Operation::new(Loans::default(), work));
        Ok(())
    })
}

struct AbortOnDrop(AbortHandle);

impl Drop for AbortOnDrop {
    fn drop(&mut self) {
        self.0.abort();
    }
}
