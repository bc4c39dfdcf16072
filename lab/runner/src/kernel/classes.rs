//! Reads the counters of a port's queues, over netlink: `tc -s class show` in some ten microseconds.

use std::fs::File;
use std::io::{self, Read, Write};

use lanebreak_switch::Namespace;
use rustix::net::{AddressFamily, SocketFlags, SocketType, netdevice, socket_with};
use zerocopy::{FromBytes, Immutable, IntoBytes};

use super::shaping::{PRIORITIES, priority_of};

/// `struct nlmsghdr`.
#[derive(Default, FromBytes, IntoBytes, Immutable)]
#[repr(C)]
struct Header {
    length: u32,
    kind: u16,
    flags: u16,
    _sequence_and_port: [u32; 2],
}

/// `struct tcmsg`.
#[derive(Default, FromBytes, IntoBytes, Immutable)]
#[repr(C)]
struct Class {
    _family: u32,
    device: u32,
    handle: u32,
    _parent_and_info: [u32; 2],
}

/// `struct tc_stats`, of one queue.
#[derive(Clone, Copy, Debug, Default, FromBytes)]
#[repr(C)]
pub struct Queue {
    _sent_bytes: [u32; 2],
    /// Each packet of a batch counts.
    pub sent_packets: u32,
    /// A batch counts once.
    pub dropped_batches: u32,
    _rates_and_length: [u32; 4],
    pub queued_bytes: u32,
}

/// A netlink socket in one namespace.
pub struct Classes {
    socket: File,
    buffer: Vec<u8>,
}

impl Classes {
    pub fn open(namespace: &Namespace) -> io::Result<Self> {
        let open = || Ok(socket_with(AddressFamily::NETLINK, SocketType::RAW, SocketFlags::CLOEXEC, None)?);
        Ok(Self { socket: namespace.within(open)?.into(), buffer: vec![0; 32 << 10] })
    }

    /// The queues of `device`, by priority.
    pub fn read(&mut self, device: &str) -> io::Result<[Queue; PRIORITIES]> {
        let class = Class { device: netdevice::name_to_index(&self.socket, device)?, ..Class::default() };
        let header = Header {
            length: (size_of::<Header>() + size_of::<Class>()) as u32,
            kind: libc::RTM_GETTCLASS,
            flags: (libc::NLM_F_REQUEST | libc::NLM_F_DUMP) as u16,
            ..Header::default()
        };
        self.socket.write_all(&[header.as_bytes(), class.as_bytes()].concat())?;

        let mut queues = [Queue::default(); PRIORITIES];
        loop {
            let length = self.socket.read(&mut self.buffer)?;
            let mut messages = &self.buffer[..length];
            while let Ok((header, _)) = Header::read_from_prefix(messages) {
                let message = take(&mut messages, header.length as usize);
                match i32::from(header.kind) {
                    libc::NLMSG_DONE => return Ok(queues),
                    libc::NLMSG_ERROR => {
                        return Err(io::Error::other(format!("cannot read {device}'s queues")));
                    }
                    _ => {}
                }
                if let Some((priority, queue)) = parse(&message[size_of::<Header>()..]) {
                    queues[priority] = queue;
                }
            }
        }
    }
}

/// The priority and the counters of a class that is a queue.
fn parse(message: &[u8]) -> Option<(usize, Queue)> {
    let (class, mut attributes) = Class::read_from_prefix(message).ok()?;
    let priority = priority_of(class.handle)?;
    loop {
        let ([length, kind], _) = <[u16; 2]>::read_from_prefix(attributes).ok()?;
        let attribute = take(&mut attributes, length.into());
        if kind == libc::TCA_STATS {
            return Some((priority, Queue::read_from_prefix(&attribute[size_of::<[u16; 2]>()..]).ok()?.0));
        }
    }
}

/// Takes a message or an attribute off the front of `bytes`, and its padding.
fn take<'a>(bytes: &mut &'a [u8], length: usize) -> &'a [u8] {
    let taken = &bytes[..length];
    *bytes = bytes.get(length.next_multiple_of(4)..).unwrap_or_default();
    taken
}
