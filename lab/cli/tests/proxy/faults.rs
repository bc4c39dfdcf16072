//! Each proxy is killed, restarted and paused under load, and so is the server behind them.

use std::net::SocketAddr;
use std::time::{Duration, Instant};

use lanebreak_grpc_testbed::Witness;
use rustix::process::Signal;
use tokio::time::sleep;
use tonic::Code;

use crate::history::{History, outcome};
use crate::load::Load;
use crate::support::{Proxies, Side, Upstream, own_address};

/// Longer than anything may take to end, so that the end of an outage cannot be what ends it.
const OUTAGE: Duration = Duration::from_millis(3_500);
const HICCUP: Duration = Duration::from_millis(500);

struct Rig {
    witness: Witness,
    address: SocketAddr,
    upstream: Upstream,
    proxies: Proxies,
    load: Load,
}

#[derive(Clone, Copy)]
enum Fault {
    Kill,
    Pause,
}

impl Rig {
    async fn under_load(inlet_flags: &[&str]) -> Self {
        let (witness, address) = (Witness::default(), own_address());
        let upstream = Upstream::start(&witness, address);
        let proxies = Proxies::start_with(address, |side, command| {
            if side == Side::In {
                command.args(inlet_flags);
            }
        });
        let load = Load::start(&proxies.client());
        load.flows().await;
        Self { witness, address, upstream, proxies, load }
    }
}

/// What happened, and when the fault began.
async fn inflict(fault: Fault, side: Side, length: Duration) -> (History, Instant) {
    let (mut rig, began) = (Rig::under_load(&[]).await, Instant::now());
    match fault {
        Fault::Kill => rig.proxies.process(side).kill(),
        Fault::Pause => rig.proxies.process(side).signal(Signal::STOP),
    }
    sleep(length).await;
    match fault {
        Fault::Kill => rig.proxies.start_again(side),
        Fault::Pause => rig.proxies.process(side).signal(Signal::CONT),
    }
    (History::conclude(rig.load, &rig.witness).await, began)
}

async fn the_servers_side_fails(fault: Fault, length: Duration) {
    let (history, began) = inflict(fault, Side::Out, length).await;
    history.assert_calls_ended_soon_after(began);
    history.assert_no_retry_could_run_twice();
}

#[tokio::test]
async fn when_the_servers_side_dies_its_calls_end_unknown() {
    the_servers_side_fails(Fault::Kill, OUTAGE).await;
}

#[tokio::test]
async fn when_the_servers_side_restarts_its_calls_end_unknown() {
    the_servers_side_fails(Fault::Kill, Duration::ZERO).await;
}

#[tokio::test]
async fn when_the_servers_side_is_paused_for_long_its_calls_end_unknown() {
    the_servers_side_fails(Fault::Pause, OUTAGE).await;
}

#[tokio::test]
async fn when_the_clients_side_dies_its_handlers_end() {
    let (history, began) = inflict(Fault::Kill, Side::In, OUTAGE).await;
    history.assert_handlers_ended_soon_after(began);
}

#[tokio::test]
async fn when_the_clients_side_restarts_its_handlers_end() {
    let (history, began) = inflict(Fault::Kill, Side::In, Duration::ZERO).await;
    history.assert_handlers_ended_soon_after(began);
}

#[tokio::test]
async fn when_the_clients_side_is_paused_for_long_its_handlers_end_and_then_its_calls() {
    let (mut history, began) = inflict(Fault::Pause, Side::In, OUTAGE).await;
    history.assert_handlers_ended_soon_after(began);
    history.set_aside_refused_responses(began);
    history.assert_no_retry_could_run_twice();
}

#[tokio::test]
async fn a_short_pause_of_either_side_fails_no_call() {
    for side in [Side::In, Side::Out] {
        let (history, _) = inflict(Fault::Pause, side, HICCUP).await;
        assert!(history.failures().next().is_none(), "{side:?}: {:?}", history.failures().next());
    }
}

/// Returns whether any client was told that its call was not executed.
async fn the_server_crashes(inlet_flags: &[&str]) -> bool {
    let (Rig { witness, address, upstream, proxies: _proxies, load }, began) =
        (Rig::under_load(inlet_flags).await, Instant::now());
    drop(upstream);
    sleep(HICCUP).await;
    let _upstream = Upstream::start(&witness, address);
    let history = History::conclude(load, &witness).await;
    history.assert_calls_ended_soon_after(began);
    history.assert_no_retry_could_run_twice();
    let mut verdicts = history.failures().map(|(_, status)| (status.code(), outcome(status)));
    verdicts.any(|verdict| verdict == (Code::Unavailable, Some("not-executed")))
}

#[tokio::test]
async fn when_the_server_crashes_begun_calls_end_unknown_and_later_ones_may_be_retried() {
    assert!(the_server_crashes(&["--wait=0"]).await);
}

#[tokio::test]
async fn when_the_server_crashes_begun_calls_end_unknown_and_later_ones_wait_for_it() {
    assert!(!the_server_crashes(&["--wait=20"]).await);
}
