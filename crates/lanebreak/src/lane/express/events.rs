//! Acts on the protocol's events: results go to those who wait for them, and requests to their handlers.

use lanebreak_proto::{Answer, Event, RequestId, Time};

use super::ExpressLane;
use crate::lane::ExpressShard;
use crate::slot::Ending;

impl ExpressLane {
    pub(super) fn take_events(&mut self, shard: &ExpressShard) {
        loop {
            let mut awaits_answer = false;
            while let Some(event) = self.express.poll_event() {
                awaits_answer |= self.act_on(event);
            }
            // A deferred handler answers through the mailbox, and may have done so already.
            if !(awaits_answer && self.take_commands(shard)) {
                return;
            }
        }
    }

    /// Returns whether the event was a request that has been accepted, but not answered yet.
    fn act_on(&mut self, event: Event<Ending>) -> bool {
        match event {
            Event::Ended(ending, result) => {
                self.handles.remove(&ending.slot().key());
                self.meter.call_ended(&ending, &result);
                ending.end(result);
            }
            Event::Request(request) => {
                let id = request.id;
                self.meter.request_began(&request);
                let Some(answer) = self.dispatcher.dispatch(request) else { return true };
                self.answer(self.lanes.clock.now(), id, answer);
            }
            Event::Announced { id, peer, method, bytes } => {
                let Err(verdict) = self.dispatcher.screen(peer, method, bytes) else { return true };
                self.answer(self.lanes.clock.now(), id, Answer::Verdict(verdict));
            }
            Event::Cancelled(id) => self.dispatcher.cancel(id),
            Event::Stall(stall) => (self.lanes.settings.on_stall)(stall),
        }
        false
    }

    pub(super) fn answer(&mut self, now: Time, id: RequestId, answer: Answer) {
        self.meter.request_answered(now, id, &answer);
        self.express.answer(now, id, answer);
    }
}
