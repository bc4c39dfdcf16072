//! The response to one call, on its way to the client.

use std::future::poll_fn;

use bytes::Bytes;
use h2::server::SendResponse;
use http::{HeaderMap, Response};
use http_body::Body;
use tonic::Status;

use crate::ResponseBody;
use crate::budget::Budget;
use crate::proxy::data;
use crate::proxy::whole_messages::WholeMessages;

/// HTTP/2 forbids these in a response, and h2 would reset the stream rather than send one.
const HOP_BY_HOP: [&str; 6] =
    ["connection", "keep-alive", "proxy-connection", "te", "transfer-encoding", "upgrade"];

/// `None` if the client has gone first. `response` is then dropped, which cancels the call.
pub async fn answer(
    response: impl Future<Output = Result<Response<ResponseBody>, Status>>,
    mut reply: SendResponse<Bytes>,
    long_messages: Budget,
) -> Option<()> {
    let response = tokio::select! {
        biased;
        _ = poll_fn(|context| reply.poll_reset(context)) => return None,
        response = response => response.map_or_else(Status::into_http, |response| response.map(Some)),
    };
    let (mut head, body) = response.into_parts();
    let mut body = WholeMessages::new(body, &long_messages);
    head.headers = end_to_end(head.headers);
    let mut stream = reply.send_response(Response::from_parts(head, ()), body.is_end_stream()).ok()?;
    if body.is_end_stream() {
        return Some(());
    }
    loop {
        let frame = tokio::select! {
            biased;
            _ = poll_fn(|context| stream.poll_reset(context)) => return None,
            frame = poll_fn(|context| std::pin::Pin::new(&mut body).poll_frame(context)) => frame,
        };
        let Some(Ok(frame)) = frame else { return stream.send_data(Bytes::new(), true).ok() };
        match frame.into_data() {
            Ok(bytes) => data::send(bytes, &mut stream).await?,
            Err(frame) => return stream.send_trailers(end_to_end(frame.into_trailers().ok()?)).ok(),
        }
    }
}

fn end_to_end(mut headers: HeaderMap) -> HeaderMap {
    HOP_BY_HOP.into_iter().for_each(|name| drop(headers.remove(name)));
    headers
}
