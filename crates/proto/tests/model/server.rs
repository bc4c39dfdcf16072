//! The model of `express::server`, and of the application behind it.

use std::collections::{BTreeMap, BTreeSet};

use crate::world::{Ending, Flaw, Outside, Packet, SessionId};

/// A request that the application holds. It may still run after the session has let go of it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Job {
    session: SessionId,
    seq: u8,
    pub call: u8,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
enum Stage {
    /// In either lane.
    Arriving {
        call: u8,
    },
    Running,
    Answered(Ending),
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
struct Session {
    confirmed: bool,
    seen: BTreeSet<u8>,
    entries: BTreeMap<u8, Stage>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct Server {
    pub jobs: BTreeSet<Job>,
    /// In all incarnations.
    pub opened: u8,
    incarnation: u8,
    count: u8,
    has_closed: bool,
    sessions: BTreeMap<SessionId, Session>,
}

impl Server {
    pub fn sessions(&self) -> impl Iterator<Item = SessionId> {
        self.sessions.keys().copied()
    }

    pub fn entries(&self) -> impl Iterator<Item = (SessionId, u8)> {
        self.sessions.iter().flat_map(|(&id, session)| session.entries.keys().map(move |&seq| (id, seq)))
    }

    pub fn handle_hello(&mut self, nonce: u8, previous: Option<SessionId>, outside: &mut Outside) {
        let live = previous.filter(|id| self.sessions.contains_key(id));
        let unconfirmed = self.sessions().find(|id| id.nonce == nonce && !self.sessions[id].confirmed);
        let session = live.or(unconfirmed).unwrap_or_else(|| {
            self.opened += 1;
            self.count += u8::from(!outside.has(Flaw::ReplayedHelloRevivesSession));
            let id = SessionId { incarnation: self.incarnation, count: self.count, nonce };
            self.sessions.entry(id).or_default();
            id
        });
        outside.send(Packet::Welcome { nonce, session });
    }

    pub fn handle_frame(&mut self, frame: Packet, outside: &mut Outside) {
        let (Packet::Request { session: id, seq, .. }
        | Packet::Cancel { session: id, seq }
        | Packet::Ack { session: id, seq }) = frame
        else {
            return;
        };
        if outside.has(Flaw::RequestOpensSession) {
            self.sessions.entry(id).or_default();
        }
        let Some(session) = self.sessions.get_mut(&id) else { return };
        session.confirmed = true;
        let refuses = self.has_closed && !outside.has(Flaw::ClosedServerStartsCalls);
        match frame {
            Packet::Request { floor, call, .. } => session.request(seq, floor, call, refuses, outside),
            Packet::Cancel { .. } => session.cancel(seq, outside),
            _ => session.release(seq),
        }
        self.tell(id, seq, outside);
        if outside.has(Flaw::EarlyCancelLeavesNoRecord) {
            self.sessions.entry(id).and_modify(Session::drop_unrecorded);
        }
    }

    pub fn dispatch(&mut self, session: SessionId, seq: u8) {
        if let Some(stage @ &mut Stage::Arriving { call }) = self.stage(session, seq) {
            *stage = Stage::Running;
            self.jobs.insert(Job { session, seq, call });
        }
    }

    pub fn refuse(&mut self, id: SessionId, seq: u8, outside: &mut Outside) {
        if let Some(stage @ Stage::Arriving { .. }) = self.stage(id, seq) {
            *stage = Stage::Answered(Ending::NotExecuted);
            self.tell(id, seq, outside);
            if outside.has(Flaw::RefusalLeavesNoRecord) {
                self.unrecord(id, seq);
            }
        }
    }

    pub fn answer(&mut self, job: Job, ending: Ending, outside: &mut Outside) {
        self.jobs.remove(&job);
        if let Some(stage @ Stage::Running) = self.stage(job.session, job.seq) {
            *stage = Stage::Answered(ending);
            self.tell(job.session, job.seq, outside);
        }
    }

    pub fn sweep(&mut self, id: SessionId, seq: u8, outside: &mut Outside) {
        self.sessions.entry(id).and_modify(|session| session.release(seq));
        self.tell(id, seq, outside);
        if outside.has(Flaw::RecordGoesWithEntry) {
            self.unrecord(id, seq);
        }
    }

    pub fn close(&mut self, outside: &mut Outside) {
        if std::mem::replace(&mut self.has_closed, true) {
            return;
        }
        for (&session, Session { seen, .. }) in &self.sessions {
            let from = match outside.has(Flaw::ClosedNamesTheFirstGap) {
                true => (0..).zip(seen).take_while(|&(nth, &seq)| nth == seq).count() as u8,
                false => seen.last().map_or(0, |last| last + 1),
            };
            outside.send(Packet::Closed { session, from });
        }
    }

    pub fn forget(&mut self, id: SessionId) {
        self.sessions.remove(&id);
    }

    pub fn restart(&mut self, outside: &Outside) {
        let incarnation = self.incarnation + u8::from(!outside.has(Flaw::NameRepeatsAfterRestart));
        *self = Self { incarnation, opened: self.opened, ..Self::default() };
    }

    /// Says at every change what a probe would be told. Only what can end a call is modelled.
    fn tell(&mut self, session: SessionId, seq: u8, outside: &mut Outside) {
        let ending = match self.stage(session, seq).copied() {
            Some(Stage::Answered(ending)) => ending,
            None if self.sessions[&session].seen.contains(&seq) => Ending::Unknown,
            _ => return,
        };
        outside.send(Packet::Answer { session, seq, ending });
    }

    fn stage(&mut self, id: SessionId, seq: u8) -> Option<&mut Stage> {
        self.sessions.get_mut(&id)?.entries.get_mut(&seq)
    }

    fn unrecord(&mut self, id: SessionId, seq: u8) {
        self.sessions.entry(id).and_modify(|session| {
            session.seen.remove(&seq);
            session.drop_unrecorded();
        });
    }
}

impl Session {
    fn request(&mut self, seq: u8, floor: u8, call: u8, refuses: bool, outside: &Outside) {
        (0..floor).for_each(|ended| self.release(ended));
        if outside.has(Flaw::FloorIsNoRecord) {
            self.seen.retain(|&recorded| recorded >= floor);
        }
        if self.seen.insert(seq) {
            let stage = if refuses { Stage::Answered(Ending::NotExecuted) } else { Stage::Arriving { call } };
            self.entries.insert(seq, stage);
        }
    }

    fn cancel(&mut self, seq: u8, outside: &Outside) {
        let stops_it = match self.entries.get(&seq) {
            None if outside.has(Flaw::EarlyCancelLeavesNoRecord) => !self.seen.contains(&seq),
            None => self.seen.insert(seq),
            Some(Stage::Arriving { .. }) => true,
            Some(Stage::Running) => outside.has(Flaw::CancelDoesNotAskHandler),
            Some(Stage::Answered(_)) => false,
        };
        if stops_it {
            self.entries.insert(seq, Stage::Answered(Ending::NotExecuted));
        }
    }

    fn release(&mut self, seq: u8) {
        self.seen.insert(seq);
        self.entries.remove(&seq);
    }

    fn drop_unrecorded(&mut self) {
        self.entries.retain(|seq, _| self.seen.contains(seq));
    }
}
