//! Handlers that take tens of milliseconds, on a network with no loss and no queue.

use std::collections::VecDeque;
use std::time::Duration;

use super::network::*;
use crate::*;

/// The requests that are with their handlers: when each is to be answered, and by which host.
#[derive(Default)]
struct Handlers(VecDeque<(Time, usize, RequestId)>);

impl Handlers {
    /// Runs the network for `span`, and then answers the requests that have been held for `handler_time`.
    fn run(&mut self, network: &mut Network, span: Duration, handler_time: Duration) {
        network.run(span);
        network.sent.clear();
        let now = network.now;
        self.0
            .extend(network.executed.drain(..).map(|(host, request)| (now + handler_time, host, request.id)));
        while let Some((_, host, id)) = self.0.pop_front_if(|(due, ..)| *due <= now) {
            network.hosts[host].express.answer(now, id, Answer::Response(payload(4).into()));
        }
    }
}

/// Rule R6. Steps of 40 calls to four servers, 45,000 calls a second for six seconds.
#[test]
fn a_steady_rate_of_calls_is_not_shed_because_their_handlers_are_slow() {
    for handler_time in [30 * MS, 100 * MS] {
        let (mut network, mut handlers, mut calls) = (Network::new(5), Handlers::default(), Vec::new());
        for tick in 0..9_000 {
            if tick < 6_750 {
                let step = (0..40).map(|nth| network.new_call(1 + nth % 4, HOLD, payload(100))).collect();
                calls.extend(network.start_step(0, step));
            }
            handlers.run(&mut network, 889 * US, handler_time);
        }
        let counters = network.hosts[0].express.counters();
        assert_eq!(counters.calls_ok, calls.len() as u64, "with handlers of {handler_time:?}");
    }
}

/// Rules F4 and F6. The calls of a step are probed in the same instant, which does not show that their server is away.
#[test]
fn servers_that_answer_slowly_but_surely_are_hedged_only_within_the_budget() {
    for (one_way, handler_time) in [(100 * US, 100 * MS), (2 * MS, 60 * MS)] {
        let (mut network, mut handlers) = (Network::new(3), Handlers::default());
        let mut dice = fastrand::Rng::with_seed(1);
        network.script = Box::new(move |_| vec![one_way]);
        for _ in 0..5_000 {
            let hedged = |nth: usize| NewCall {
                backup: Some(address(2 - nth % 2)),
                ..network.new_call(1 + nth % 2, HOLD, payload(100))
            };
            network.start_step(0, (0..8).map(hedged).collect());
            handlers.run(&mut network, US * dice.u32(..1_600), handler_time);
        }
        let hedges = network.hosts[0].express.counters().hedges_sent;
        assert!(hedges <= 40_000 / 25 + 40, "{hedges} of 40,000 calls were sent to their backups too");
    }
}
