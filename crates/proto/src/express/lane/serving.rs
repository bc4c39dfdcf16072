//! The lane's methods for its callers' requests.

use std::net::IpAddr;
use std::time::Duration;

use smallvec::SmallVec;

use super::{Express, Reply};
use crate::express::server::{Announced, BundleId};
use crate::express::{Answer, Event, Read, RequestId, Response, Sink, take_each};
use crate::units::{Method, Time};

impl<T> Express<T> {
    /// Has `address_age_of` asked for how long the host has had the address at which a hello arrives (rule S10).
    pub fn ask_for_address_ages(
        &mut self,
        address_age_of: impl Fn(IpAddr) -> Duration + Send + Sync + 'static,
    ) {
        self.server.acceptor().ask_for_address_ages(address_age_of);
    }

    /// Has the whole endpoint deal new sessions among only its first so many serving `shards`.
    pub fn deal_among(&mut self, shards: usize) {
        self.server.deal_among(shards);
    }

    /// Answers a request. Ignored if the request has been answered or given up.
    pub fn answer(&mut self, now: Time, id: RequestId, answer: Answer) {
        self.answer_after(now, id, Duration::ZERO, answer);
    }

    /// The same, for a request that waited so long for its handler to start. Its caller is told that.
    pub fn answer_after(&mut self, now: Time, id: RequestId, queued: Duration, answer: Answer) {
        self.now = now;
        self.answers.push((id, queued, reply(answer)));
    }

    /// Answers requests with short `responses`. It drops no body that may have a destructor: the driver does that without its lock.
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

    /// From now on, new requests are refused. Those that have begun go on.
    pub fn drain(&mut self) {
        self.drain_except(Vec::new());
    }

    /// The same, but until a [`drain`](Self::drain) or a close it takes short requests for `methods`. A server that is
    /// draining already is left as it is.
    pub fn drain_except(&mut self, methods: Vec<Method>) {
        self.server.drain_except(methods);
    }

    /// After a close, until when packets should still be handed in: a caller that has just been welcomed gets its goodbye
    /// only in answer to one.
    pub fn lingers_until(&self) -> Option<Time> {
        self.server.lingers_until()
    }

    /// How many calls have begun and not ended, as server alone. In a drain, one whose answer is not acknowledged has not ended.
    pub fn unfinished_requests(&self) -> usize {
        self.server.unfinished_requests()
    }

    /// The memory that the server holds for requests and saved answers.
    pub fn held_bytes(&self) -> usize {
        self.server.holds()
    }

    pub(super) fn settle_requests(&mut self, read: Read, sink: &mut impl Sink<T>) {
        self.give_answers();
        self.server.settle(self.now, read, &mut self.work);
        let mut known = |id, answer| self.answers.push((id, Duration::ZERO, reply(answer)));
        take_each(&mut self.work.announced, |Announced { id, peer, key, method, head, bytes }| {
            let answer = sink.event(Event::Announced { id: id.request(0), peer, key, method, head, bytes });
            answer.into_iter().for_each(|(id, answer)| known(id, answer));
        });
        take_each(&mut self.work.accepted, |accepted| sink.accept(accepted, &mut known));
        take_each(&mut self.work.stopped, |(bundle, calls)| {
            let answers =
                calls.indexes().filter_map(|index| sink.event(Event::Cancelled(bundle.request(index))));
            answers.for_each(|(id, answer)| known(id, answer));
        });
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
