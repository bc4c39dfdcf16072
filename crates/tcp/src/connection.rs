//! A connection whose ends have proved a key. A lane's own threads write and read it, and never wait for it.
//!
//! What must stay true: a frame is written whole or not at all, and what waits for room is bounded. A frame that finds no room is
//! lost, as at a switch.

use std::collections::VecDeque;
use std::io::{self, IoSlice};
use std::net::Shutdown;
use std::os::fd::{AsFd, BorrowedFd};
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicUsize};
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};

use lanebreak_proto::Addresses;
use lanebreak_udp::Unshared;
use socket2::{SockRef, Socket, TcpKeepalive};
use tokio::net::TcpStream;
use tokio::sync::Notify;

use crate::acceptor::Member;
use crate::frames::{self, Frames};
use crate::{Inlet, Slot, echo, lock};

/// Either end closes a connection by which it has sent nothing for so long.
pub const CLOSE_IDLE_AFTER: Duration = Duration::from_secs(600);
/// More than a receiver grants to one sender at once.
const MAX_BACKLOG_BYTES: usize = 8 << 20;
/// Of all of an endpoint's connections together.
const MAX_BACKLOGS_BYTES: usize = 128 << 20;
/// A reader that has sent nothing for so long leaves a connection to those that have.
const READS_FOR: Duration = Duration::from_millis(100);
/// It keeps a router's entry for an idle connection, and finds a peer whose host has gone.
const KEEPALIVE: Duration = Duration::from_secs(30);
/// A caller that only receives by a further slot's connection has no other way to learn that the server has given it up.
const FURTHER_KEEPALIVE: Duration = Duration::from_secs(6);
/// A connection ends so long after its first retransmission, as when a firewall has forgotten it. That is quicker than TCP's second.
/// The caller then replaces it, and meanwhile a further slot's packets go by the first's.
const PATIENCE: Duration = Duration::from_millis(250);
/// A server has nothing in place of the first slot's connection, so it bears that one's silence for this long.
const SERVERS_PATIENCE: Duration = Duration::from_secs(60);

pub enum End {
    Caller,
    Server(Member),
}

pub struct Connection {
    socket: Unshared<Socket>,
    /// What its packets seem to come from, and to arrive at.
    pub addresses: Addresses,
    /// Only at a server.
    member: Option<Mutex<Member>>,
    /// What waits for room in the socket. Whoever holds it may write.
    backlog: Mutex<VecDeque<u8>>,
    /// Who reads it, and when each last sent. Nobody does once it has ended.
    readers: Mutex<Vec<(Arc<Inlet>, Instant)>>,
    unfinished: Mutex<Vec<u8>>,
    is_used: AtomicBool,
    has_brought: AtomicBool,
    has_ended: AtomicBool,
    /// It has a backlog, or has ended.
    needs_keeper: Notify,
    all_backlogs: Arc<AtomicUsize>,
}

/// Keeps a connection open.
pub struct Open(Arc<Connection>);

impl Connection {
    pub fn open(
        stream: &TcpStream,
        (end, slot): (End, Slot),
        addresses: Addresses,
        inlet: Arc<Inlet>,
        all_backlogs: &Arc<AtomicUsize>,
    ) -> io::Result<Open> {
        let socket = Unshared::new(SockRef::from(stream).try_clone()?);
        let (keepalive, patience) = match (&end, slot) {
            (End::Server(_), 0) => (KEEPALIVE, SERVERS_PATIENCE),
            (End::Caller, 1..) => (FURTHER_KEEPALIVE, PATIENCE),
            _ => (KEEPALIVE, PATIENCE),
        };
        // A sandbox may refuse any of these.
        _ = socket.set_tcp_nodelay(true);
        _ = lanebreak_udp::stamp_segments(&socket);
        _ = socket.set_tcp_keepalive(&TcpKeepalive::new().with_time(keepalive).with_interval(keepalive / 6));
        _ = socket.set_tcp_user_timeout(Some(patience));
        let open = Open(Arc::new(Self {
            socket,
            addresses,
            member: if let End::Server(member) = end { Some(member.into()) } else { None },
            backlog: Mutex::default(),
            readers: vec![(inlet.clone(), Instant::now())].into(),
            unfinished: Mutex::default(),
            is_used: true.into(),
            has_brought: false.into(),
            has_ended: false.into(),
            needs_keeper: Notify::new(),
            all_backlogs: all_backlogs.clone(),
        }));
        inlet.add(&open.0).map(|()| open)
    }

    /// Who is at its far end, by the key that was proved last. `None` at a caller.
    pub fn member(&self) -> Option<Member> {
        self.member.as_ref().map(|member| *lock(member))
    }

    pub fn renew(&self, proved: Member) {
        self.member.iter().for_each(|member| *lock(member) = proved);
    }

    pub fn send(&self, segment_bytes: usize, bytes: &[u8]) {
        self.note_use();
        self.send_frames(segment_bytes, bytes);
    }

    /// Neither the question nor its answer counts as use.
    pub fn ask_for_echo(&self) {
        self.send_frames(echo::BYTES, &echo::request(0));
    }

    fn send_frames(&self, segment_bytes: usize, bytes: &[u8]) {
        let backlog = &mut *lock(&self.backlog);
        let sent = self.flush(backlog).and_then(|_| {
            frames::of_batch(segment_bytes, bytes)
                .try_for_each(|(header, packets)| self.write(backlog, &header, packets))
        });
        if sent.is_err() {
            self.shut();
        }
    }

    fn write(&self, backlog: &mut VecDeque<u8>, header: &[u8], packets: &[u8]) -> io::Result<()> {
        let sent = match backlog.len() {
            0 => self.write_some([header, packets])?,
            bytes if bytes >= MAX_BACKLOG_BYTES || self.all_backlogs.load(Relaxed) >= MAX_BACKLOGS_BYTES => {
                return Ok(());
            }
            _ => 0,
        };
        let left = header.len() + packets.len() - sent;
        if left > 0 {
            backlog.extend(&header[sent.min(header.len())..]);
            backlog.extend(&packets[sent.saturating_sub(header.len())..]);
            self.all_backlogs.fetch_add(left, Relaxed);
            self.needs_keeper.notify_one();
        }
        Ok(())
    }

    /// Returns whether the backlog is empty.
    fn flush(&self, backlog: &mut VecDeque<u8>) -> io::Result<bool> {
        if !backlog.is_empty() {
            let sent = self.write_some(backlog.as_slices().into())?;
            self.all_backlogs.fetch_sub(sent, Relaxed);
            backlog.drain(..sent);
            if backlog.is_empty() {
                backlog.shrink_to_fit();
            }
        }
        Ok(backlog.is_empty())
    }

    fn write_some(&self, parts: [&[u8]; 2]) -> io::Result<usize> {
        // A C program may not have turned SIGPIPE off.
        let flags = rustix::net::SendFlags::NOSIGNAL.bits() as i32;
        match self.socket.send_vectored_with_flags(&parts.map(IoSlice::new), flags) {
            Err(error) if error.kind() == io::ErrorKind::WouldBlock => Ok(0),
            result => result,
        }
    }

    /// A partition that awaits no answer may leave its sockets unread for long. So each that sends reads the connection itself.
    pub fn follow(self: &Arc<Self>, sender: &Arc<Inlet>) {
        let mut readers = lock(&self.readers);
        let now = Instant::now();
        match readers.iter().position(|(inlet, _)| Arc::ptr_eq(inlet, sender)) {
            Some(known) => readers[known].1 = now,
            None if readers.is_empty() => {}
            None if sender.add(self).is_ok() => readers.push((sender.clone(), now)),
            None => return,
        }
        readers
            .extract_if(.., |(_, sent_at)| now > *sent_at + READS_FOR)
            .for_each(|(inlet, _)| inlet.remove(self));
    }

    /// Reads once, and returns whether there may be more.
    pub fn read(&self, frames: &mut Frames) -> bool {
        let read = |room: &mut [u8]| {
            let arrival = lanebreak_udp::read_stamped(&self.socket, room)?;
            self.has_brought.fetch_or(arrival.is_some(), Relaxed);
            Ok(arrival)
        };
        let earlier_frames = frames.iter().len();
        let result = frames.read(read, &mut lock(&self.unfinished), self.addresses);
        for reply in frames.take_echoes(earlier_frames).filter_map(|packet| echo::handle(packet, |_| ())) {
            self.send_frames(echo::BYTES, &reply);
        }
        result.inspect_err(|_| self.end()).unwrap_or(false)
    }

    pub fn forget_arrivals(&self) {
        self.has_brought.store(false, Relaxed);
    }

    /// Whether it is open, and has brought nothing since [`Self::forget_arrivals`]. What its readers have yet to read counts too.
    pub fn is_quiet(&self) -> bool {
        let has_unread = rustix::io::ioctl_fionread(self).is_ok_and(|bytes| bytes > 0);
        !(has_unread || self.has_brought.load(Relaxed) || self.has_ended())
    }

    pub fn has_ended(&self) -> bool {
        self.has_ended.load(Relaxed)
    }

    pub fn note_use(&self) {
        self.is_used.store(true, Relaxed);
    }

    /// Whether anything has been sent since this was last asked.
    pub fn take_use(&self) -> bool {
        self.is_used.swap(false, Relaxed)
    }

    /// Leaves it to the reader to end the connection, once that has read what has come, such as a goodbye.
    fn shut(&self) {
        _ = self.socket.shutdown(Shutdown::Both);
    }

    /// What the kernel has taken still leaves.
    pub fn end(&self) {
        lock(&self.readers).drain(..).for_each(|(inlet, _)| inlet.remove(self));
        // In this order, so that no later write can add to the backlog.
        self.shut();
        self.all_backlogs.fetch_sub(std::mem::take(&mut *lock(&self.backlog)).len(), Relaxed);
        self.has_ended.store(true, Relaxed);
        self.needs_keeper.notify_one();
    }

    /// Writes the backlog whenever there is room, and returns when the connection has ended.
    pub async fn keep(&self) {
        while !self.has_ended() {
            self.needs_keeper.notified().await;
            if self.work_off_backlog().await.is_err() {
                self.shut();
            }
        }
    }

    async fn work_off_backlog(&self) -> io::Result<()> {
        if lock(&self.backlog).is_empty() {
            return Ok(());
        }
        let room = lanebreak_udp::watch_with_tokio(self.socket.as_fd(), tokio::io::Interest::WRITABLE)?;
        loop {
            room.writable().await?.clear_ready();
            if self.flush(&mut lock(&self.backlog))? {
                return Ok(());
            }
        }
    }
}

impl AsFd for Connection {
    fn as_fd(&self) -> BorrowedFd<'_> {
        self.socket.as_fd()
    }
}

impl std::ops::Deref for Open {
    type Target = Arc<Connection>;

    fn deref(&self) -> &Arc<Connection> {
        &self.0
    }
}

impl Drop for Open {
    fn drop(&mut self) {
        self.0.end();
    }
}

#[cfg(test)]
#[path = "connection_tests.rs"]
pub mod tests;
