//! The bulk traffic: a thread that sends for each rack, and one that receives at host 0.

use std::io::{Read, Write};
use std::net::{SocketAddr, TcpListener, TcpStream};
use std::ops::Range;
use std::sync::atomic::Ordering::Relaxed;
use std::thread::Scope;

use lanebreak_udp::Inbox;

use crate::{Bench, SEGMENT_BYTES, receive_bytes, send};

fn bulk_lane(address: SocketAddr) -> SocketAddr {
    (address.ip(), address.port() + 1).into()
}

impl Bench {
    /// Senders take turns to spend the credit that the receiver gives back.
    pub fn flood_with_udp<'a>(&'a self, scope: &'a Scope<'a, '_>, racks: [Range<usize>; 2]) {
        let bind = |host| self.bind(host, bulk_lane(self.plan.bind_address(host)));
        for hosts in racks {
            let to = bulk_lane(self.plan.peer_address(hosts.start, 0));
            let sockets: Vec<_> = hosts.map(bind).collect();
            let (batch, mut turn) = (vec![1; self.arguments.batch * SEGMENT_BYTES], 0);
            self.spawn_polling(scope, move || {
                let spend = |credit: i64| Some(credit - batch.len() as i64).filter(|&left| left >= 0);
                if self.credit.fetch_update(Relaxed, Relaxed, spend).is_ok() {
                    turn = (turn + 1) % sockets.len();
                    send(&sockets[turn], to, 1, &batch);
                }
            });
        }
        let (socket, mut inbox) = (bind(0), Inbox::new(4));
        self.spawn_polling(scope, move || {
            if let bytes @ 1.. = receive_bytes(&socket, &mut inbox) as i64 {
                self.credit.fetch_add(bytes, Relaxed);
                self.delivered.fetch_add(bytes, Relaxed);
            }
        });
    }

    /// Senders write all that they can, from when there is credit.
    pub fn flood_with_tcp<'a>(&'a self, scope: &'a Scope<'a, '_>, racks: [Range<usize>; 2]) {
        let address = bulk_lane(self.plan.bind_address(0));
        let listener =
            self.plan.enter(0).and_then(|()| TcpListener::bind(address)).expect("the port is free");
        let connect = |host| {
            self.plan.enter(host)?;
            let (sending, receiving) = (TcpStream::connect(address)?, listener.accept()?.0);
            sending.set_nonblocking(true).and(receiving.set_nonblocking(true)).map(|()| (sending, receiving))
        };
        let (mut receivers, mut buffer) = (Vec::new(), vec![1; 1 << 17]);
        for hosts in racks {
            let (senders, accepted): (Vec<_>, Vec<_>) =
                hosts.map(|host| connect(host).expect("it connects")).unzip();
            receivers.extend(accepted);
            let bytes = buffer.clone();
            self.spawn_polling(scope, move || {
                if self.credit.load(Relaxed) > 0 {
                    senders.iter().for_each(|mut sender| drop(sender.write(&bytes)));
                }
            });
        }
        self.spawn_polling(scope, move || {
            let bytes: usize =
                receivers.iter().filter_map(|mut receiver| receiver.read(&mut buffer).ok()).sum();
            self.delivered.fetch_add(bytes as i64, Relaxed);
        });
    }

    fn spawn_polling<'a>(&'a self, scope: &'a Scope<'a, '_>, turn: impl FnMut() + Send + 'a) {
        scope.spawn(|| self.poll(turn));
    }
}
