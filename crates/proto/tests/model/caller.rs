//! The model of `express::caller`.

use crate::world::{Ending, Flaw, Outside, Packet, SessionId};

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub enum Call {
    /// Nothing outside knows of it, so however it might end now, that ending is true.
    #[default]
    Waiting,
    Sent {
        session: SessionId,
        seq: u8,
        cancelled: bool,
    },
    Ended(Ending),
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct Caller {
    pub calls: [Call; 2],
    pub hellos: u8,
    last_nonce: u8,
    /// The open hello's nonce, and the session that it asks after.
    handshake: Option<(u8, Option<SessionId>)>,
    /// With its next number.
    session: Option<(SessionId, u8)>,
    /// No call of that session from this number on will run.
    closed_from: Option<u8>,
}

impl Caller {
    /// Gives up any earlier handshake.
    pub fn start_handshake(&mut self, outside: &mut Outside) {
        self.hellos += 1;
        self.last_nonce += 1;
        let (nonce, previous) = (self.last_nonce, self.session.map(|(session, _)| session));
        self.handshake = Some((nonce, previous));
        outside.send(Packet::Hello { nonce, previous });
    }

    pub fn handle_welcome(&mut self, nonce: u8, session: SessionId, outside: &mut Outside) {
        let Some((_, previous)) = self.handshake.take_if(|(open, _)| *open == nonce) else { return };
        if previous == Some(session) {
            return;
        }
        self.session = Some((session, 0));
        let closed_from = self.closed_from.take();
        for call in &mut self.calls {
            let Call::Sent { seq, .. } = *call else { continue };
            *call = match outside.flaw {
                Some(Flaw::CallMovesToNewSession) => Call::Waiting,
                Some(Flaw::LostSessionMeansNotExecuted) => Call::Ended(Ending::NotExecuted),
                _ => Call::Ended(unless_closed(Ending::Unknown, seq, closed_from)),
            };
        }
    }

    pub fn handle_closed(&mut self, session: SessionId, from: u8, outside: &Outside) {
        if self.session.is_some_and(|(own, _)| own == session || outside.has(Flaw::ClosedSpeaksForAnySession))
        {
            self.closed_from = Some(from);
        }
    }

    pub fn send(&mut self, call: u8, outside: &mut Outside) {
        let index = usize::from(call);
        // The calls are alike, so the first may as well leave first.
        if let (Call::Waiting, Some((session, next))) = (self.calls[index], &mut self.session)
            && !self.calls[..index].contains(&Call::Waiting)
        {
            self.calls[index] = Call::Sent { session: *session, seq: *next, cancelled: false };
            *next += 1;
        }
        if let Call::Sent { session, seq, cancelled: false } = self.calls[index] {
            let floor = (0..seq).find(|&lower| self.find(session, lower).is_some()).unwrap_or(seq);
            outside.send(Packet::Request { session, seq, floor, call });
        }
    }

    pub fn cancel(&mut self, call: u8, outside: &mut Outside) {
        if let Call::Sent { session, seq, cancelled } = &mut self.calls[usize::from(call)] {
            *cancelled = true;
            outside.send(Packet::Cancel { session: *session, seq: *seq });
        }
    }

    pub fn handle_answer(&mut self, session: SessionId, seq: u8, ending: Ending, outside: &mut Outside) {
        if let Some(call) = self.find(session, seq) {
            let misread = ending == Ending::Unknown && outside.has(Flaw::ForgottenMeansNotExecuted);
            self.end(call, if misread { Ending::NotExecuted } else { ending }, outside);
        }
    }

    pub fn end(&mut self, call: u8, ending: Ending, outside: &mut Outside) {
        if let Call::Sent { session, seq, .. } = self.calls[usize::from(call)] {
            self.calls[usize::from(call)] = Call::Ended(unless_closed(ending, seq, self.closed_from));
            outside.send(Packet::Ack { session, seq });
        }
    }

    /// Only a session with no open call is forgotten, but a handshake may be asking after it.
    pub fn forget(&mut self) {
        if !self.calls.iter().any(|call| matches!(call, Call::Sent { .. })) {
            (self.session, self.closed_from) = (None, None);
        }
    }

    /// The calls that had left are nobody's any more, but must still run at most once.
    pub fn restart(&mut self, outside: &Outside) {
        for call in self.calls.iter_mut().filter(|call| matches!(call, Call::Sent { .. })) {
            *call = Call::Ended(Ending::Unknown);
        }
        (self.handshake, self.session, self.closed_from) = (None, None, None);
        if outside.has(Flaw::NonceRepeatsAfterRestart) {
            self.last_nonce = 0;
        }
    }

    /// False for a packet to the caller that can never have an effect, since nonces and numbers do not come back.
    pub fn may_heed(&self, packet: &Packet, flaw: Option<Flaw>) -> bool {
        match *packet {
            Packet::Welcome { nonce, .. } => self.handshake.is_some_and(|(open, _)| open == nonce),
            Packet::Answer { session, seq, .. } => self.find(session, seq).is_some(),
            Packet::Closed { session, .. } if flaw != Some(Flaw::ClosedSpeaksForAnySession) => {
                self.session.is_some_and(|(own, _)| own == session)
                    || self.handshake.is_some_and(|(open, _)| open == session.nonce)
            }
            _ => true,
        }
    }

    fn find(&self, session: SessionId, seq: u8) -> Option<u8> {
        let is_it = |call| matches!(call, Call::Sent { session: own, seq: number, .. } if (own, number) == (session, seq));
        self.calls.into_iter().position(is_it).map(|index| index as u8)
    }
}

fn unless_closed(ending: Ending, seq: u8, closed_from: Option<u8>) -> Ending {
    let will_never_run = closed_from.is_some_and(|from| seq >= from);
    if ending == Ending::Unknown && will_never_run { Ending::NotExecuted } else { ending }
}
