//! One unary call to one peer.

use std::time::{Duration, Instant};

use bytes::Bytes;
use http::response::Parts;
use http::{HeaderMap, Response, Uri};
use http_body_util::BodyExt;
use lanebreak::{Endpoint, MAX_MESSAGE_BYTES, ToPeer};
use tonic::Status;

use super::legs::Leg;
use super::{METHOD, PREFIX_BYTES};
use crate::client::request_head;
use crate::{Channel, ResponseBody, timeout, wire};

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
    pub fn make(&self, endpoint: &Endpoint, peer: &dyn ToPeer) -> impl Future<Output = Answer> + use<> {
        self.make_as(None, endpoint, peer)
    }

    /// With a `leg`, it is a part of a hedged call.
    pub(super) fn make_as(
        &self,
        leg: Option<Leg>,
        endpoint: &Endpoint,
        peer: &dyn ToPeer,
    ) -> impl Future<Output = Answer> + use<> {
        let mut headers = self.headers.clone();
        Leg::label(leg, &mut headers);
        self.time_left().inspect(|&left| timeout::set(&mut headers, left));
        let (channel, deadline) = (Channel::patient(endpoint, peer, METHOD), self.deadline.map(Into::into));
        let (head, message) = (request_head(&self.method, &headers), self.message.clone());
        async move {
            let mut answer = Answer::default();
            let filling =
                async { answer.fill(channel.exchange_whole(head?, message, deadline).await?).await };
            if let Err(status) = filling.await {
                answer.trailers = wire::trailers_of(&status);
            }
            answer
        }
    }

    pub(super) fn time_left(&self) -> Option<Duration> {
        Some(self.deadline?.saturating_duration_since(Instant::now()))
    }
}

impl Answer {
    async fn fill(&mut self, response: Response<ResponseBody>) -> Result<(), Status> {
        let (Parts { headers, .. }, mut body) = response.into_parts();
        self.headers = headers;
        let mut room = PREFIX_BYTES + MAX_MESSAGE_BYTES;
        while let Some(frame) = body.frame().await {
            match frame?.into_data() {
                Ok(piece) => {
                    room = room.checked_sub(piece.len()).ok_or_else(too_large)?;
                    self.message.push(piece);
                }
                Err(frame) => self.trailers = frame.into_trailers().unwrap_or_default(),
            }
        }
        Ok(())
    }
}

fn too_large() -> Status {
    Status::resource_exhausted(format!("the response is longer than {MAX_MESSAGE_BYTES} bytes"))
}
