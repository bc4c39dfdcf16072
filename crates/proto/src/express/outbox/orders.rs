//! What a shard has for the bulk lane, which moves all of a long message but its head (rule M2).
//!
//! What must stay true: a shard neither copies a large message nor drops the last reference to one.

use crate::MAX_BATCH_BYTES;
use crate::config::Config;
use crate::express::block::Extent;
use crate::express::channel::Channel;
use crate::handoff::{Leg, LongMessage, Order, ToBulk};
use crate::memory::Buffer;
use crate::payload::Payload;
use crate::units::{Seq, Time};
use crate::wire::bulk::{Layout, chunk_bytes_in};
use crate::wire::{Dropped, MIN_PACKET_BYTES};

/// The bulk lane must get these in their sequence, and before the packets of the same pass leave.
#[derive(Debug, Default)]
pub struct Orders(Vec<ToBulk>);

impl Orders {
    pub fn push(&mut self, order: Order) {
        self.0.push(ToBulk(order));
    }

    pub fn drain(&mut self) -> std::vec::Drain<'_, ToBulk> {
        self.0.drain(..)
    }

    /// Drops a message. A large one goes to the bulk lane for that, since freeing it can take milliseconds.
    pub fn discard(&mut self, message: impl Into<Payload>) {
        let message = message.into();
        if message.len() > MAX_BATCH_BYTES && !message.is_lent() {
            self.push(Order::Discard(message));
        }
    }

    /// Has the bulk lane send a message that has been [announced](announce) with this `extent`.
    pub fn send(
        &mut self,
        channel: &Channel,
        (seq, leg): (Seq, Leg),
        (deadline, is_lone): (Time, bool),
        (message, Extent { length, chunk_bytes }): (Payload, Extent),
    ) {
        let layout = Layout { length, head_bytes: channel.theirs.head_bytes(length), chunk_bytes };
        let described = LongMessage { is_lone, ..channel.describe(seq, leg, layout, deadline) };
        self.push(Order::Send(described.into(), message));
    }

    /// Has the bulk lane fetch the rest of a message.
    pub fn receive(&mut self, message: LongMessage, head: &[u8], into: Option<Box<dyn Buffer>>) {
        // A copy, since a slice would keep a pool's whole block alive for as long as the message waits.
        self.push(Order::Receive { message: message.into(), head: head.to_vec().into(), into });
    }
}

/// The head of a `message` that is too long for the peer to take whole, and what announces the rest.
pub fn announce(channel: &Channel, config: &Config, message: &Payload) -> (Vec<u8>, Extent) {
    let (length, mut head) = (message.len(), vec![0; channel.theirs.head_bytes(message.len())]);
    message.read(0, &mut head);
    channel.prepare_for(length, config);
    (head, Extent { length, chunk_bytes: chunk_bytes_in(channel.packet_bytes()) })
}

/// How a message that begins with `head` will arrive in `channel`.
pub fn layout(
    channel: &Channel,
    head: &[u8],
    Extent { length, chunk_bytes }: Extent,
) -> Result<Layout, Dropped> {
    let chunk_sizes =
        chunk_bytes_in(MIN_PACKET_BYTES)..=chunk_bytes_in(channel.ours.max_packet_bytes.get().into());
    let is_sound = chunk_sizes.contains(&chunk_bytes)
        && head.len() == channel.ours.head_bytes(length)
        && (head.len() + 1..=crate::MAX_MESSAGE_BYTES).contains(&length);
    is_sound.then_some(Layout { length, head_bytes: head.len(), chunk_bytes }).ok_or(Dropped::Malformed)
}
