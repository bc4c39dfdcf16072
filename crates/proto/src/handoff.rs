//! All that passes between the two lanes.
//!
//! The express lane decides that a long message exists and when it no longer matters. The bulk lane reports
//! what became of it, and never decides a call's outcome.

use std::net::{IpAddr, SocketAddr};
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;

use crate::crypto::Secret;
use crate::driver::POLL_FOR;
use crate::flows::Flows;
use crate::memory::Buffer;
use crate::payload::Payload;
use crate::route::{Destination, Route};
use crate::units::Time;
pub(crate) use crate::units::{Leg, MessageId};
use crate::wire::bulk::{BRIEF_BYTES, Layout, partition_of};

/// From the express lane to the bulk lane. Opaque to whoever carries it.
#[derive(Debug)]
pub struct ToBulk(pub(crate) Order);

impl ToBulk {
    /// Whether it brings memory that a caller will wait to have back.
    pub fn lends(&self) -> bool {
        match &self.0 {
            Order::Send(message, payload) => message.id.leg == Leg::Request && payload.is_lent(),
            Order::Receive { into: Some(buffer), .. } => buffer.is_lent(),
            _ => false,
        }
    }

    /// Whether it has the lane let go of a caller's request, or of the room for its response.
    pub fn stops_a_call(&self) -> bool {
        match &self.0 {
            Order::StopSending((_, id)) => id.leg == Leg::Request,
            Order::StopReceiving((_, id)) => id.leg == Leg::Response,
            _ => false,
        }
    }

    /// Whether it is soon enough to carry it out just before the next packet, or after some milliseconds. Nothing is sent
    /// until a grant has come, and no caller waits for a server to let go of a response.
    pub fn can_wait(&self) -> bool {
        matches!(self.0, Order::Send(..) | Order::StopSending((_, MessageId { leg: Leg::Response, .. })))
    }

    /// Whether it is to receive a message that takes little longer than waking a thread does.
    pub fn receives_a_brief_message(&self) -> bool {
        matches!(&self.0, Order::Receive { message, .. } if message.layout.length <= BRIEF_BYTES)
    }

    /// Whether it is to send a message of a call that its caller makes alone.
    pub fn sends_a_lone_message(&self) -> bool {
        matches!(&self.0, Order::Send(message, _) if message.is_lone)
    }

    /// Whether it begins a brief message whose other end can answer before a thread has given up polling.
    pub fn is_worth_polling_for(&self) -> bool {
        let (Order::Send(message, _) | Order::Receive { message, .. }) = &self.0 else { return false };
        message.layout.length <= BRIEF_BYTES && message.round_trip < POLL_FOR
    }

    /// Which of `count` partitions it is for.
    pub fn partition(&self, count: usize) -> usize {
        match &self.0 {
            Order::Send(message, _) | Order::Receive { message, .. } => message.id.partition(count),
            Order::StopSending((_, id))
            | Order::StopReceiving((_, id))
            | Order::Refuse((_, id), _)
            | Order::Relay((_, id), _) => id.partition(count),
            Order::Relayed { packet, .. } => partition_of(packet, count),
            Order::Discard(_) => 0,
        }
    }
}

/// From the bulk lane to the express lane. Whoever carries it sees only whom it concerns.
#[derive(Debug)]
pub struct ToExpress {
    /// The other end of the message that it is about.
    pub peer: SocketAddr,
    pub(crate) id: MessageId,
    pub(crate) report: Report,
}

impl ToExpress {
    /// Whether it brings a whole message, so that a moment's delay holds up nothing but that message's call.
    pub fn can_wait(&self) -> bool {
        matches!(self.report, Report::Received(_))
    }

    /// The caller sends requests and receives responses. The other two cases are the server's.
    pub fn destination(&self) -> Destination {
        let we_sent_it = matches!(self.report, Report::Sent | Report::Withdrawn { .. } | Report::CutShort);
        let side = if we_sent_it == (self.id.leg == Leg::Request) {
            Destination::Caller
        } else {
            Destination::Server
        };
        side(Route::of(self.id.session))
    }
}

/// A message and its other end. Servers name their own sessions, and a bulk lane may serve several express
/// lanes that cannot compare those names. So a [`MessageId`] alone would let one server stop another's
/// messages.
pub(crate) type PeersMessage = (SocketAddr, MessageId);

/// What both ends know of a long message once it has been announced.
#[derive(Clone, Debug)]
pub(crate) struct LongMessage {
    pub id: MessageId,
    /// The other end's name: its IP address and the port at which it listens. Packets go where `flows` says.
    pub peer: SocketAddr,
    /// The address that its packets leave from, if this end is the server.
    pub local: Option<IpAddr>,
    pub flows: Arc<Flows>,
    pub secret: Secret,
    pub layout: Layout,
    pub deadline: Time,
    /// The least that the session has seen. It is older than the message, so no queue of the message's is in
    /// it.
    pub round_trip: Duration,
    /// Whether this end sends it, and its caller has no other call open.
    pub is_lone: bool,
}

#[derive(Debug)]
pub(crate) enum Order {
    Send(Box<LongMessage>, Payload),
    Receive {
        message: Box<LongMessage>,
        head: Bytes,
        into: Option<Box<dyn Buffer>>,
    },
    StopSending(PeersMessage),
    StopReceiving(PeersMessage),
    /// From the scheduler, with a hint of when to try again.
    Refuse(PeersMessage, Duration),
    /// From the scheduler: a grant for the express lane to carry (rule V5).
    Relay(PeersMessage, Bytes),
    /// A packet that the express lane has carried, and when it reached this host.
    Relayed {
        packet: Bytes,
        arrived_at: Time,
    },
    /// Freeing a large buffer takes milliseconds, which the express lane does not have.
    Discard(Payload),
}

#[derive(Debug)]
pub(crate) enum Report {
    Received(Bytes),
    /// Nothing more will be sent: the receiver has it all, or its time is up.
    Sent,
    /// This receiver could not finish it in time.
    Refused {
        retry_after: Duration,
    },
    /// This sender could not finish it in time.
    Withdrawn {
        retry_after: Duration,
    },
    /// This sender was told to stop a request whose last chunk had never left. So no server will ever have all of it.
    CutShort,
    /// This receiver refused it after nothing at all had come in its session's flows. That is no matter of load.
    Blocked,
    /// This receiver could never hold it.
    TooLarge,
    /// This server has no open flow by which to send this packet.
    Relay(Bytes),
}
