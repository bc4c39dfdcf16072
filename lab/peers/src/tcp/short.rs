//! The short calls of [`Tcp`](super::Tcp) alone, for a program that is not one of the lab's hosts.

use std::io;
use std::net::{IpAddr, SocketAddr};
use std::sync::Arc;
use std::sync::atomic::AtomicU32;
use std::sync::atomic::Ordering::Relaxed;

use bytes::Bytes;
use tokio::runtime::Handle;
use tokio::sync::oneshot;

use super::frames::Outbox;
use super::{Connection, serve};
use crate::call::TIMEOUT;
use crate::lanes::keep_an_earlier_timer;
use crate::sockets::TcpSettings;

/// A pipelined connection to each peer, and a server with a task for each call. Use it within a Tokio runtime.
pub struct ShortTcp {
    own_ip: IpAddr,
    peers: Vec<Arc<Connection>>,
    next_row: AtomicU32,
    send: fn(&Outbox),
}

impl ShortTcp {
    /// Answers the requests that come to `address`, for as long as the runtime lasts.
    pub fn bind(
        address: SocketAddr,
        answer: impl Fn(Bytes) -> Bytes + Copy + Send + 'static,
    ) -> io::Result<Self> {
        let listener = TcpSettings::USUAL.listen(address)?;
        let handler = move |_, request| async move { answer(request) };
        tokio::spawn(keep_an_earlier_timer());
        tokio::spawn(async move {
            while let Ok((stream, _)) = listener.accept().await {
                tokio::spawn(async move {
                    let connection = &Arc::new(serve::Connection::default());
                    connection
                        .outbox
                        .carry(stream, None, move |requests| connection.spawn_handlers(handler, requests))
                        .await
                });
            }
        });
        let send =
            if Handle::current().metrics().num_workers() > 1 { Outbox::hand_over } else { Outbox::flush };
        Ok(Self { own_ip: address.ip(), peers: Vec::new(), next_row: AtomicU32::new(0), send })
    }

    /// Connects to one more peer. Peers are numbered from 0, in this order.
    pub async fn connect(&mut self, peer: SocketAddr) -> io::Result<()> {
        let (stream, connection) = (TcpSettings::USUAL.connect(self.own_ip, peer).await?, Connection::new());
        self.peers.push(Arc::clone(&connection));
        tokio::spawn(async move {
            connection.outbox.carry(stream, None, |responses| connection.end_calls(responses)).await
        });
        Ok(())
    }

    /// Sends each request to the peer with that number. A call that has no response within two seconds gives `None`.
    pub async fn step(&self, calls: impl ExactSizeIterator<Item = (usize, Bytes)>) -> Vec<Option<Bytes>> {
        let first_row = self.next_row.fetch_add(calls.len() as u32, Relaxed);
        let mut open = Vec::from_iter((0..).zip(calls).map(|(place, (peer, request))| {
            let (connection, row) = (&self.peers[peer], first_row.wrapping_add(place) as usize);
            let (respond, response) = oneshot::channel();
            connection.with_waiting(|waiting| waiting.insert(row, respond));
            connection.outbox.push(row, request);
            (connection, response, None)
        }));
        lanebreak_udp::probe::mark("2built");
        open.iter().for_each(|(connection, ..)| (self.send)(&connection.outbox));
        lanebreak_udp::probe::mark("7returned"); lanebreak_udp::probe::T0.set(0);
        let wait_for_all = async {
            // The last call made is likely the last to end, and waiting for it first saves waking for the others.
            for (_, response, received) in open.iter_mut().rev() {
                *received = response.await.ok();
            }
        };
        let _ = tokio::time::timeout(TIMEOUT, wait_for_all).await;
        open.into_iter()
            .map(|(_, mut response, received)| received.or_else(|| response.try_recv().ok()))
            .collect()
    }
}
