//! A step's results as they arrive, and quorums.

use std::sync::{Arc, Mutex};
use std::time::Instant;

use lanebreak::{Endpoint, Handler, Outcome, Request, Responder, Step};

use super::{bind, builder, echo_builder, eventually, payload};

type Held = Arc<Mutex<Vec<(Request, Responder)>>>;

/// A server whose method "hold" is answered only when a test does it.
fn holding_server() -> (Endpoint, Held) {
    let held = Held::default();
    let hold = {
        let held = held.clone();
        Handler::deferred(move |request, responder| held.lock().unwrap().push((request, responder)))
    };
    (bind(echo_builder().handle("hold", hold)), held)
}

fn step_of(client: &Endpoint, server: &Endpoint, methods: &[&str]) -> Step {
    client.step((1..).zip(methods).map(|(length, &method)| (server.address(), method, payload(length))))
}

#[test]
fn results_arrive_in_the_order_in_which_their_calls_end() {
    let ((server, held), client) = (holding_server(), bind(builder()));
    let mut arrivals = step_of(&client, &server, &["hold", "hold", "echo", "hold"]).arrivals().wait();
    assert_eq!(arrivals.next(), Some((2, Ok(payload(3)))));
    eventually("the others are held", || held.lock().unwrap().len() == 3);
    for index in [1, 3, 0] {
        let is_next = |(request, _): &mut (Request, _)| request.body().len() == index + 1;
        let (request, responder) = held.lock().unwrap().extract_if(.., is_next).next().unwrap();
        responder.respond(Ok(request.into_body()));
        assert_eq!(arrivals.next(), Some((index, Ok(payload(index + 1)))));
    }
    assert_eq!(arrivals.next(), None);
}

#[tokio::test(flavor = "multi_thread")]
async fn each_result_of_a_wide_step_arrives_once_even_from_several_endpoints() {
    let (server, clients) = (bind(echo_builder()), [bind(builder()), bind(builder())]);
    for width in [0, 1, 300].into_iter().cycle().take(30) {
        let calls = (0..width).map(|index| clients[index % 2].call(server.address(), "echo", payload(index)));
        let (mut arrivals, mut indices) = (Step::from_iter(calls).arrivals(), Vec::new());
        while let Some((index, result)) = arrivals.next().await {
            assert_eq!(result, Ok(payload(index)));
            indices.push(index);
        }
        indices.sort_unstable();
        assert!(indices.into_iter().eq(0..width));
    }
}

#[test]
fn a_quorum_ends_without_the_slow_and_cancels_them() {
    let ((server, held), client) = (holding_server(), bind(builder()));
    let step = step_of(&client, &server, &["hold", "echo", "unknown", "echo"]);
    eventually("one is held", || held.lock().unwrap().len() == 1);
    let mut responses = step.quorum(2).wait().unwrap();
    responses.sort();
    assert_eq!(responses, [(1, payload(2)), (3, payload(4))]);
    eventually("it is cancelled", || held.lock().unwrap()[0].0.is_cancelled());
    assert!(Instant::now() < held.lock().unwrap()[0].0.deadline(), "it has only run out of time");
}

#[tokio::test]
async fn a_quorum_fails_as_soon_as_it_is_out_of_reach() {
    let ((server, _held), client) = (holding_server(), bind(builder()));
    let error = step_of(&client, &server, &["hold", "unknown", "unknown"]).quorum(2).await.unwrap_err();
    assert_eq!((error.needed, error.calls, error.errors.len()), (2, 3, 2));
    assert!(error.errors.iter().all(|(index, error)| *index > 0 && error.outcome() == Outcome::NotExecuted));

    assert_eq!(step_of(&client, &server, &["hold"]).quorum(2).await.unwrap_err().errors, []);
    assert_eq!(step_of(&client, &server, &["hold"]).quorum(0).await, Ok(Vec::new()));
}
