//! What is told of slow steps, and the metrics by method.

use std::sync::mpsc;
use std::time::Duration;

use lanebreak::{Bytes, Endpoint, Handler, Method, Service, SlowStep, ToPeer};

use crate::{bind, builder, echo_builder, eventually, silent_peer};

const DELAY: Duration = Duration::from_millis(300);

fn slow_server() -> Endpoint {
    let sleep = Handler::blocking(|request| {
        std::thread::sleep(DELAY);
        Ok(request.into_body())
    });
    bind(builder().handle("echo", sleep))
}

fn reporting(threshold: Duration) -> (Endpoint, mpsc::Receiver<SlowStep>) {
    let (caller, (reports, reported)) = (bind(builder()), mpsc::channel());
    caller.on_slow_step(threshold, move |step| _ = reports.send(step.clone()));
    (caller, reported)
}

#[test]
fn a_slow_handler_is_named_with_its_peer_and_true_method_however_the_step_is_awaited() {
    let ((caller, reported), servers) = (reporting(DELAY), [bind(echo_builder()), slow_server()]);
    let (metrics, slow) = (caller.metrics(), servers[1].address());
    let step = || caller.step(servers.iter().map(|server| (server.address(), "echo", "", "metadata")));
    step().wait();
    step().arrivals().wait().for_each(drop);
    step().quorum(2).wait().unwrap();
    let steps = Vec::from_iter(reported.try_iter());
    assert_eq!(steps.len(), 3);
    for step in steps {
        let call = step.calls[1];
        assert!(call.handler > DELAY / 2 && call.total() == step.duration, "{step}");
        assert!(step.to_string().contains(&format!("slowest: \"echo\" at {slow} (")), "{step}");
        assert_eq!(step.calls[0].peer, Some(servers[0].address()));
    }
    let page = metrics.to_string();
    assert!(page.contains(&format!("lanebreak_slow_steps_total{{peer=\"{slow}\"}} 3")), "{page}");
    assert!(page.contains("lanebreak_step_duration_seconds_count 3"), "{page}");
}

#[test]
fn a_quick_step_is_not_slow_because_its_results_are_taken_late_and_a_drain_is_no_step() {
    let ((caller, reported), server) = (reporting(Duration::ZERO), bind(echo_builder()));
    let mut step = caller.step([(server.address(), "echo", "")]).arrivals().wait();
    assert!(step.next().is_some());
    std::thread::sleep(Duration::from_secs(2));
    drop(step);
    caller.drain().wait();
    let [step] = &Vec::from_iter(reported.try_iter())[..] else { panic!("there was not one report") };
    assert!(step.duration < lanebreak::MAX_TIMEOUT, "{step}");
}

#[test]
fn a_call_that_moved_or_was_hedged_names_whom_it_waited_for() {
    let ((_socket, dead), live) = (silent_peer(), bind(echo_builder()));
    let (service, (caller, reported)) =
        (Service::new([dead, live.address()]).unwrap(), reporting(Duration::ZERO));
    let key = (0..=u8::MAX).find(|&key| service.members_for([key], 1) == [dead.to_string()]).unwrap();
    caller.step([(service.by_key([key]).or_next(), "echo", "")]).wait();
    caller.step([(dead.or(live.address()), "echo", "")]).wait();
    let calls =
        Vec::from_iter(reported.try_iter().map(|step| (step.calls[0].peer, step.calls[0].waited_for)));
    assert_eq!(calls, [(Some(live.address()), Some(dead)); 2]);
}

#[test]
fn a_report_that_panics_costs_no_result() {
    let caller = bind(echo_builder());
    caller.on_slow_step(Duration::ZERO, |_| std::panic::resume_unwind(Box::new("as the test intends")));
    assert_eq!(caller.step([(caller.address(), "echo", "whole")]).wait(), [Ok("whole".into())]);
}

#[test]
fn each_call_of_a_step_may_have_its_own_metadata() {
    let tell = Handler::inline(|request| Ok(Bytes::copy_from_slice(request.metadata())));
    let endpoint = bind(builder().handle("tell", tell)).with_metadata("the endpoint's");
    let results = endpoint.step(["one", "", "three"].map(|own| (endpoint.address(), "tell", "", own))).wait();
    assert_eq!(results, ["one", "", "three"].map(|own| Ok(own.into())));
}

#[test]
fn methods_label_the_metrics_as_text_and_only_so_many_of_them() {
    let server = bind(builder().handle_others(Handler::inline(|_| Ok(Bytes::new()))));
    let caller = bind(builder());
    let pages = [("call", caller.metrics()), ("handler", server.metrics())];
    caller.with_metadata("trace").call(server.address(), "a\"} 1\nb\\", "").wait().unwrap();
    caller.call(server.address(), Method(7), "").wait().unwrap();
    caller.call(server.address(), Method(1 << 40), "").wait().unwrap();
    let names = Vec::from_iter((0..100).map(|nth| format!("method {nth}")));
    caller.step(names.iter().map(|name| (server.address(), name.as_str(), ""))).wait();
    for (subject, metrics) in pages {
        let start = format!("lanebreak_method_{subject}_duration_seconds_count{{method=");
        for rest in [r#""a\"} 1\nb\\",result="ok"} 1"#, r#""7",result="ok"} 1"#, r#""other",result="ok"} 39"#]
        {
            eventually(rest, || metrics.to_string().lines().any(|line| line == format!("{start}{rest}")));
        }
        assert_eq!(metrics.to_string().matches(&start).count(), 65);
    }
}

#[tokio::test]
async fn the_time_for_which_a_runtime_was_blocked_is_the_callers_however_the_step_is_awaited() {
    let (caller, reported) = reporting(Duration::ZERO);
    let (requests, requested) = mpsc::channel();
    let server = bind(builder().handle("held", Handler::deferred(move |_, it| _ = requests.send(it))));
    let step = || caller.step([(server.address(), "held", "")]);
    // It answers, and holds the runtime for `DELAY` after the call has ended.
    let block = || async {
        requested.recv().unwrap().respond(Ok(Bytes::new()));
        eventually("the call ends", || caller.stats().unfinished_calls == 0);
        std::thread::sleep(DELAY);
    };
    tokio::join!(biased; step(), block());
    tokio::join!(biased; lanebreak::Step::from_iter(step().into_calls()), block());
    let _ = tokio::join!(biased; step().quorum(1), block());
    let mut arrivals = step().arrivals();
    tokio::join!(biased; arrivals.next(), block());
    drop(arrivals);
    let steps = Vec::from_iter(reported.try_iter());
    assert_eq!(steps.len(), 4);
    for step in steps {
        assert!(step.calls[0].caller > DELAY / 2 && step.calls[0].total() == step.duration, "{step}");
    }
}
