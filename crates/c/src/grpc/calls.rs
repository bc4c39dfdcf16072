//! Makes a unary call.

use std::sync::atomic::Ordering::Acquire;
use std::time::{Duration, Instant};

use futures_util::FutureExt;
use futures_util::future::BoxFuture;
use http::uri::PathAndQuery;
use lanebreak::{Bytes, CallError, Doubt, Endpoint, Failure};
use lanebreak_completion::{Loans, Operation};
use lanebreak_grpc::unary::{self, Answer, Call};
use tokio::task::JoinSet;

use super::lines;
use crate::arguments::{array, required, text};
use crate::calls::{Results, Target, lb_call, lb_result};
use crate::endpoint::{Event, lb_endpoint};
use crate::error::{self, Result, guard, invalid, lb_error};
use crate::runtime::Runtime;

/// For gRPC libraries: like lb_submit, for one unary call to an endpoint that has the setting "grpc". It may take any time, and
/// has no deadline if `timeout_us` is 0.
///
/// The method is "/package.Service/Method". The metadata is the headers, each a line "name:value\n". The request, which is copied,
/// is one message with gRPC's prefix. The response is headers, an empty line, trailers, an empty line, and any message. A
/// failure of the transport is a status in those trailers. The result has an error only after lb_cancel or lb_close.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn lb_grpc_submit(
    endpoint: Option<&lb_endpoint>,
    call: Option<&lb_call>,
    result: *mut lb_result,
    timeout_us: u64,
    token: u64,
) -> Option<Box<lb_error>> {
    guard(|| {
        let deadline =
            Instant::now().checked_add(Duration::from_micros(timeout_us)).filter(|_| timeout_us > 0);
        let (this, call, result) =
            (lb_endpoint::checked(endpoint)?, required(call, "call")?, array(result, 1, "result")?);
        // SAFETY: the caller's pointers are null or valid.
        let (target, call) = unsafe { (call.target()?, copy(call, deadline)?) };
        let is_closed = this.is_closed.clone();
        if is_closed.load(Acquire) {
            return Err(error::closed());
        }
        let (endpoint, method) = (this.endpoint.clone(), call.method.clone());
        let answer = make(call, endpoint, target, &this.runtime)?;
        this.read_replies();
        // SAFETY: the caller lends the result until the operation completes, by when its work has been dropped.
        let mut result = unsafe { Results::new(result) };
        let work = async move {
            let closed = || lb_error::of_call(&CallError::new(None, Failure::Unknown(Doubt::Closed)), method);
            result.push(match answer.await.filter(|_| !is_closed.load(Acquire)) {
                Some(answer) => lb_result::of(join(answer), None),
                None => lb_result::empty(Some(closed())),
            });
            Event::Done
        };
        this.queue.submit(token, Operation::new(Loans::default(), work));
        Ok(())
    })
}

unsafe fn copy(call: &lb_call, deadline: Option<Instant>) -> Result<Call> {
    if !call.into.data.is_null() {
        return Err(invalid("a call of gRPC takes no buffer for its response"));
    }
    // SAFETY: the caller's pointers are null or valid.
    let (method, headers, message) = unsafe {
        (text(call.method, "method")?, call.metadata.slice("metadata")?, call.request.slice("request")?)
    };
    // Parsing drops a fragment.
    let path = method.parse::<PathAndQuery>().ok().filter(|path| path == method);
    let path =
        path.ok_or_else(|| invalid(format!("the method {method:?} is not /package.Service/Method")))?;
    Ok(Call {
        method: path.into(),
        headers: lines::parse(headers)?,
        message: Bytes::copy_from_slice(message),
        deadline,
    })
}

/// The future gives nothing if the runtime has closed. Only a hedge needs that, for its timers.
fn make(
    call: Call,
    endpoint: Endpoint,
    target: Target,
    runtime: &Runtime,
) -> Result<BoxFuture<'static, Option<Answer>>> {
    let hedge = match target {
        Target::Named(peer, backup) => match (peer.to_owned(), backup.map(str::to_owned)) {
            (peer, Some(backup)) => {
                async move { unary::hedge(&call, &endpoint, &peer, &backup).await }.boxed()
            }
            (peer, None) => return Ok(async move { Some(call.make(&endpoint, &peer).await) }.boxed()),
        },
        Target::Member(choice) => return Ok(async move { Some(call.make(&endpoint, &choice).await) }.boxed()),
        Target::Members(service) => {
            async move { unary::hedge_among(&call, &endpoint, &service).await }.boxed()
        }
    };
    // Dropping the set cancels the call.
    let mut task = JoinSet::new();
    task.spawn_on(hedge, &runtime.handle()?);
    Ok(async move { task.join_next().await?.ok() }.boxed())
}

fn join(Answer { headers, message, trailers }: Answer) -> Bytes {
    let (headers, trailers) = (lines::write(&headers), lines::write(&trailers));
    let parts =
        [&headers[..], b"\n", &trailers, b"\n"].into_iter().chain(message.iter().map(|piece| &piece[..]));
    Vec::from_iter(parts).concat().into()
}
