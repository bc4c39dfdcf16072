//! The lane's methods for its callers' requests.

use std::net::IpAddr;
use std::time::Duration;

use smallvec::SmallVec;

use super::{Lane, Reply};
use crate::express::bundles::{Announced, BundleId};
use crate::express::{Answer, Event, Read, Request, RequestId, Sink};
use crate::units::{Method, Time};

impl<T> Lane<T> {
    pub fn ask_for_tenures(&mut self, _tenure_of: impl Fn(IpAddr) -> Duration + Send + 'static) {}

    pub fn answer(&mut self, now: Time, id: RequestId, answer: Answer) {
        self.now = now;
        self.answers.push((id, reply(answer)));
    }

    pub fn drain(&mut self) {}

    pub fn drain_except(&mut self, _methods: Vec<Method>) {}

    pub fn lingers_until(&self) -> Option<Time> {
        None
    }

    pub fn unfinished_requests(&self) -> usize {
        0
    }

    pub fn held_bytes(&self) -> usize {
        self.server.holds()
    }

    pub(super) fn settle_requests(&mut self, read: Read, sink: &mut impl Sink<T>) {
        self.give_answers();
        self.server.settle(self.now, read, &mut self.work);
        let mut tell = |event| self.answers.extend(sink.event(event).map(|(id, answer)| (id, reply(answer))));
        for Announced { id, peer, key, method, head, bytes } in self.work.announced.drain(..) {
            tell(Event::Announced { id: id.request(0), peer, key, method, head, bytes });
        }
        for accepted in self.work.accepted.drain(..) {
            for request in accepted.requests() {
                tell(Event::Request(Request {
                    id: accepted.id.request(request.index),
                    peer: accepted.peer,
                    caller: accepted.caller,
                    key: accepted.key,
                    method: request.method,
                    body: request.body,
                    deadline: accepted.deadline,
                    start_by: accepted.start_by,
                    one_way: request.one_way,
                }));
            }
        }
        for (bundle, calls) in self.work.stopped.drain(..) {
            calls.indexes().for_each(|index| tell(Event::Cancelled(bundle.request(index))));
        }
        self.give_answers();
    }

    /// Gives the server each bundle's answers together, so that they share a block.
    pub(super) fn give_answers(&mut self) {
        self.answers.sort_by_key(|&(id, _)| id);
        let (mut answers, mut of_bundle) = (self.answers.drain(..).peekable(), SmallVec::<[_; 8]>::new());
        while let Some((id, answer)) = answers.next() {
            of_bundle.push((id.index.into(), answer));
            if answers.peek().is_none_or(|&(next, _)| BundleId::of(next) != BundleId::of(id)) {
                self.server.answer(self.now, BundleId::of(id), Duration::ZERO, &mut of_bundle);
                of_bundle.clear();
            }
        }
    }
}

fn reply(answer: Answer) -> Reply {
    match answer {
        Answer::Response(body) => Reply::Response(body),
        Answer::Error(status) => Reply::Error(status.to_bytes().into()),
        Answer::Verdict(verdict) => Reply::Verdict(verdict),
    }
}
