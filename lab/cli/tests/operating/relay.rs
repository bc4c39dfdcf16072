//! A bad hop between one client and one server.

use std::net::{SocketAddr, UdpSocket};
use std::sync::Arc;
use std::time::Duration;

use crate::address::own_address;

/// It always clears DSCP.
pub struct Relay {
    pub address: SocketAddr,
    sockets: Vec<UdpSocket>,
    running: Arc<()>,
}

impl Relay {
    pub fn bind() -> Self {
        let address = own_address();
        let sockets = [0, 1].map(|lane| UdpSocket::bind((address.ip(), address.port() + lane)).unwrap());
        Self { address, sockets: sockets.into(), running: Arc::new(()) }
    }

    /// Passes IP packets of up to these lengths, between the two express ports and between the two bulk ports.
    pub fn start(&mut self, ends: [SocketAddr; 2], mtus: [usize; 2]) {
        for ((lane, socket), mtu) in (0..).zip(self.sockets.drain(..)).zip(mtus) {
            let (running, mut packet) = (Arc::downgrade(&self.running), [0; 2_000]);
            let ends = ends.map(|end| SocketAddr::new(end.ip(), end.port() + lane));
            socket.set_read_timeout(Some(Duration::from_millis(100))).unwrap();
            std::thread::spawn(move || {
                while running.strong_count() > 0 {
                    if let Ok((length, from)) = socket.recv_from(&mut packet)
                        && let Some(end) = ends.iter().position(|&end| end == from)
                        && length + 28 <= mtu
                    {
                        socket.send_to(&packet[..length], ends[1 - end]).unwrap();
                    }
                }
            });
        }
    }
}
