//! One unary call to one peer.

use std::time::{Duration, Instant};

use bytes::Bytes;
use http::{HeaderMap, Uri};
use http_body_util::{BodyExt, Full};
use lanebreak::{Endpoint, MAX_MESSAGE_BYTES, ToPeer};
use tonic::Status;
use tower::ServiceExt;

use super::legs::Leg;
use super::{METHOD, PREFIX_BYTES};
use crate::{Channel, timeout, wire};

/// Whom a call is for.
pub type Peer = dyn ToPeer + Send + Sync;

/// What an endpoint's tables know a peer by.
pub(super) fn key_of(peer: &Peer) -> String {
    match peer.to_peer() {
        lanebreak::Peer::Address(address) => address.to_string(),
        lanebreak::Peer::Name(name) => name.into(),
        lanebreak::Peer::Service(member) => format!("{:?}", member.address()),
    }
}

/// A call that has yet to be made.
pub struct Call {
    /// `/package.Service/Method`.
    pub method: Uri,
    /// Its metadata, as gRPC writes it.
    pub headers: HeaderMap,
    /// With gRPC's prefix.
    pub message: Bytes,
    /// Without one, it lasts while both ends live.
    pub deadline: Option<Instant>,
}

/// All that a call has brought, even if it then failed.
#[derive(Default)]
pub struct Answer {
    /// The response's metadata.
    pub headers: HeaderMap,
    /// The pieces of its message, with gRPC's prefix.
    pub message: Vec<Bytes>,
    /// They have the status, be it the handler's or the transport's.
    pub trailers: HeaderMap,
}

impl Call {
    /// Makes the call, on any executor. Dropping the future cancels it.
    pub async fn make(&self, endpoint: &Endpoint, peer: &Peer) -> Answer {
        self.make_as(None, endpoint, peer).await
    }

    /// With a `leg`, it is a part of a hedged call.
    pub(super) async fn make_as(&self, leg: Option<Leg>, endpoint: &Endpoint, peer: &Peer) -> Answer {
        let (channel, mut answer) =
            (Channel::new(endpoint, peer).with_method(METHOD).patient(), Answer::default());
        if let Err(status) = self.fill(leg, channel, &mut answer).await {
            answer.trailers = wire::trailers_of(&status);
        }
        answer
    }

    pub(super) fn time_left(&self) -> Option<Duration> {
        Some(self.deadline?.saturating_duration_since(Instant::now()))
    }

    async fn fill(&self, leg: Option<Leg>, channel: Channel, answer: &mut Answer) -> Result<(), Status> {
        let mut request = http::Request::new(Full::new(self.message.clone()));
        (*request.uri_mut(), *request.headers_mut()) = (self.method.clone(), self.headers.clone());
        Leg::label(leg, request.headers_mut());
        if let Some(left) = self.time_left() {
            timeout::set(request.headers_mut(), left);
        }
        let (head, mut body) = channel.oneshot(request).await?.into_parts();
        answer.headers = head.headers;
        let mut room = PREFIX_BYTES + MAX_MESSAGE_BYTES;
        while let Some(frame) = body.frame().await {
            match frame?.into_data() {
                Ok(piece) => {
                    room = room.checked_sub(piece.len()).ok_or_else(too_large)?;
                    answer.message.push(piece);
                }
                Err(frame) => answer.trailers = frame.into_trailers().unwrap_or_default(),
            }
        }
        Ok(())
    }
}

fn too_large() -> Status {
    Status::resource_exhausted(format!("the response is longer than {MAX_MESSAGE_BYTES} bytes"))
}
