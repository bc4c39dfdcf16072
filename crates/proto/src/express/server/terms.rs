//! Answers the tests by which a caller finds the size and the marks that its path carries (rule T3).

use std::net::SocketAddr;
use std::time::Duration;

use super::Server;
use crate::express::server::addresses::answer_test;
use crate::units::{SessionId, Time};
use crate::wire::Dropped;
use crate::wire::terms::Test;

impl Server {
    pub(super) fn handle_test(
        &mut self,
        (now, waited): (Time, Duration),
        (from, to): (SocketAddr, SocketAddr),
        packet: &[u8],
    ) -> Result<(), Dropped> {
        let (test, unopened) = (Test::parse(packet)?, &mut None);
        let name = SessionId(test.session.get());
        self.wake(now, name);
        // The path may have dropped every packet that would have opened the channel.
        let channel = match self.channels.get(&name) {
            Some(inbound) => &inbound.channel,
            None => &unopened.insert(self.acceptor.prepare(name).ok_or(Dropped::Stray)?).1,
        };
        let send = |reply, answer: &[u8]| self.outbox.send_handshake(reply, &[answer]);
        answer_test((channel, self.acceptor.config()), (from, to, waited), (test, packet), send)
    }
}
