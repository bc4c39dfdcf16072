//! The lane's methods for its callers' requests.

use std::net::IpAddr;
use std::time::Duration;

use smallvec::SmallVec;

use super::{Lane, Reply};
use crate::express::bundles::{Announced, BundleId};
use crate::express::{Answer, Event, Read, RequestId, Response, Sink};
use crate::units::{Method, Time};

impl<T> Lane<T> {
    pub fn ask_for_tenures(&mut self, tenure_of: impl Fn(IpAddr) -> Duration + Send + Sync + 'static) {
        self.server.acceptor().ask_for_tenures(tenure_of);
    }

    pub fn deal_among(&mut self, shards: usize) {
        self.server.deal_among(shards);
    }

    pub fn answer(&mut self, now: Time, id: RequestId, answer: Answer) {
        self.answer_after(now, id, Duration::ZERO, answer);
    }

    pub fn answer_after(&mut self, now: Time, id: RequestId, queued: Duration, answer: Answer) {
        self.now = now;
        self.answers.push((id, queued, reply(answer)));
    }

    pub fn respond(&mut self, now: Time, responses: &mut [Response]) {
        self.now = now;
        let mut lent = SmallVec::<[_; 8]>::new();
        for run in responses.chunk_by_mut(|one, next| BundleId::of(one.id) == BundleId::of(next.id)) {
            let lend = |it: &mut Response| {
                (it.id.index.into(), Reply::Response(std::mem::take(&mut it.body).into()))
            };
            lent.extend(run.iter_mut().map(lend));
            self.server.answer(now, BundleId::of(run[0].id), run[0].queued, &mut lent);
            for (response, (_, answer)) in run.iter_mut().zip(lent.drain(..)) {
                if let Reply::Response(body) = answer {
                    response.body = body.joined();
                }
            }
        }
    }

    pub fn drain(&mut self) {
        self.drain_except(Vec::new());
    }

    pub fn drain_except(&mut self, methods: Vec<Method>) {
        self.server.drain_except(methods);
    }

    pub fn lingers_until(&self) -> Option<Time> {
        self.server.lingers_until()
    }

    pub fn unfinished_requests(&self) -> usize {
        self.server.unfinished_requests()
    }

    pub fn held_bytes(&self) -> usize {
        self.server.holds()
    }

    pub(super) fn settle_requests(&mut self, read: Read, sink: &mut impl Sink<T>) {
        self.give_answers();
        self.server.settle(self.now, read, &mut self.work);
        let mut known = |id, answer| self.answers.push((id, Duration::ZERO, reply(answer)));
        for Announced { id, peer, key, method, head, bytes } in self.work.announced.drain(..) {
            let answer = sink.event(Event::Announced { id: id.request(0), peer, key, method, head, bytes });
            answer.into_iter().for_each(|(id, answer)| known(id, answer));
        }
        self.work.accepted.drain(..).for_each(|accepted| sink.accept(accepted, &mut known));
        for (bundle, calls) in self.work.stopped.drain(..) {
            let answers =
                calls.indexes().filter_map(|index| sink.event(Event::Cancelled(bundle.request(index))));
            answers.for_each(|(id, answer)| known(id, answer));
        }
        self.give_answers();
    }

    /// Gives the server each bundle's answers together, so that they share a block.
    /// They tell the wait of the first that started.
    #[inline]
    pub(super) fn give_answers(&mut self) {
        if self.answers.is_empty() {
            return;
        }
        self.answers.sort_by_key(|&(id, ..)| id);
        let (mut answers, mut of_bundle) = (self.answers.drain(..).peekable(), SmallVec::<[_; 8]>::new());
        let mut least_queued = Duration::MAX;
        while let Some((id, queued, answer)) = answers.next() {
            of_bundle.push((id.index.into(), answer));
            least_queued = least_queued.min(queued);
            if answers.peek().is_none_or(|&(next, ..)| BundleId::of(next) != BundleId::of(id)) {
                let queued = std::mem::replace(&mut least_queued, Duration::MAX);
                self.server.answer(self.now, BundleId::of(id), queued, &mut of_bundle);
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
