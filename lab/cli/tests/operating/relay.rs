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

    /// Passes IP packets of up to these lengths, on the express port and on the bulk port.
    pub fn start(&mut self, server: SocketAddr, mtus: [usize; 2]) {
        let client = Arc::new(std::sync::Mutex::new(server));
        for ((lane, socket), mtu) in (0..).zip(self.sockets.drain(..)).zip(mtus) {
            let (running, client, mut packet) = (Arc::downgrade(&self.running), client.clone(), [0; 2_000]);
            let on_lane = move |address: SocketAddr| SocketAddr::new(address.ip(), address.port() + lane);
            socket.set_read_timeout(Some(Duration::from_millis(100))).unwrap();
            std::thread::spawn(move || {
                while running.strong_count() > 0 {
                    let Ok((length, from)) = socket.recv_from(&mut packet) else { continue };
                    if lane == 0 && from != server {
                        *client.lock().unwrap() = from;
                    }
                    let to = if from == on_lane(server) { *client.lock().unwrap() } else { server };
                    if length + 28 <= mtu {
                        socket.send_to(&packet[..length], on_lane(to)).unwrap();
                    }
                }
            });
        }
    }
}
