//! Calls by name end like any other, whatever the name server and the endpoint's own handlers do.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::thread::sleep;
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use lanebreak::{Bytes, Call, CallError, Endpoint, Handler, Outcome};
use lanebreak_transfer::EndpointExt;

use super::name_server::new_name;
use super::{bind, echoing};

const LIMIT: Duration = Duration::from_secs(2);
const SLACK: Duration = Duration::from_millis(50);
const CROWD: usize = 700;
/// Lookups that end after their call has.
const TOO_SLOW: Option<u64> = Some(2_500);

/// An endpoint whose method `hold` blocks for three seconds, and how many of those have begun.
fn holder() -> Result<(Endpoint, Arc<AtomicUsize>)> {
    let runs = Arc::new(AtomicUsize::new(0));
    let counted = runs.clone();
    let hold = Handler::blocking(move |_| {
        counted.fetch_add(1, Relaxed);
        sleep(Duration::from_secs(3));
        Ok(Bytes::new())
    });
    Ok((bind(echoing().handle("hold", hold))?, runs))
}

/// An endpoint with more blocking handlers to run than it has workers.
fn blocked_caller() -> Result<Endpoint> {
    let (caller, runs) = holder()?;
    (0..CROWD).for_each(|_| _ = caller.call(caller.address(), "hold", "").detached());
    sleep(Duration::from_millis(500));
    ensure!((1..CROWD).contains(&runs.load(Relaxed)), "the handlers do not hold every worker");
    Ok(caller)
}

/// The results, and the longest that any call took from its own beginning. It does not wait for one that hangs.
fn results<T>(
    calls: impl Iterator<Item = Call<T>>,
    limit: Duration,
) -> Result<(Vec<Result<T, CallError>>, Duration)> {
    let (mut open, mut began) = (Vec::new(), Instant::now());
    for call in calls {
        open.push((std::mem::replace(&mut began, Instant::now()), call));
    }
    let (mut results, mut longest) = (Vec::new(), Duration::ZERO);
    while !open.is_empty() {
        open.retain_mut(|(began, call)| {
            longest = longest.max(began.elapsed());
            call.try_result().map(|result| results.push(result)).is_none()
        });
        ensure!(longest <= limit, "a call took {longest:?}, and {} are still open", open.len());
        sleep(Duration::from_millis(1));
    }
    Ok((results, longest))
}

fn none_ran<T>(results: &[Result<T, CallError>]) -> bool {
    results.iter().all(|result| result.as_ref().is_err_and(|error| error.outcome() == Outcome::NotExecuted))
}

pub fn new_names_pass_blocked_handlers(spoilt: bool) -> Result<String> {
    let (server, caller) = (bind(echoing())?, blocked_caller()?);
    let delay = if spoilt { TOO_SLOW } else { Some(1) };
    let calls = (0..CROWD).map(|_| caller.call(new_name(&server, delay), "echo", "hello"));
    let (results, longest) = results(calls, LIMIT)?;
    let failed = results.iter().filter(|result| !result.as_ref().is_ok_and(|echo| echo == "hello")).count();
    ensure!(failed == 0, "{failed} of {CROWD} failed");
    Ok(format!("{CROWD} answered within {longest:.3?}"))
}

/// Holds a share of an `Arc`, which counts the buffers that have not been dropped.
struct Counted {
    _share: Arc<()>,
    bytes: Vec<u8>,
}

impl AsMut<[u8]> for Counted {
    fn as_mut(&mut self) -> &mut [u8] {
        &mut self.bytes
    }
}

/// Some names do not exist, some resolve too late, and some never. Their calls' buffers must be dropped too.
pub fn bad_names_end_and_never_run(spoilt: bool) -> Result<String> {
    let ((server, runs), caller, lent) = (holder()?, blocked_caller()?, Arc::new(()));
    let delays = [None, if spoilt { Some(1) } else { TOO_SLOW }, Some(60_000)];
    let calls = delays.iter().cycle().take(CROWD).map(|&delay| {
        caller.call_into(
            new_name(&server, delay),
            "hold",
            "",
            Counted { _share: lent.clone(), bytes: vec![0; 10_000] },
        )
    });
    let (results, longest) = results(calls, LIMIT)?;
    ensure!(none_ran(&results), "one did not end \"not executed\"");
    sleep(LIMIT);
    ensure!(runs.load(Relaxed) == 0, "one ran after all");
    ensure!(Arc::strong_count(&lent) == 1, "a buffer is still held");
    Ok(format!("{CROWD} refused within {longest:.3?}"))
}

/// Lookups of every length up to beyond the limit, and then a handler that does not answer.
pub fn a_lookup_counts_against_the_limit(spoilt: bool) -> Result<String> {
    let ((server, runs), caller) = (holder()?, bind(echoing())?);
    let calls = (0..42).map(|n| {
        let name = new_name(&server, Some(n * 50));
        if spoilt && n == 10 {
            caller.call(caller.resolve(&name).unwrap()[0], "hold", "")
        } else {
            caller.call(name, "hold", "")
        }
    });
    let (results, longest) = results(calls, LIMIT)?;
    let refused = results.chunks(1).filter(|one| none_ran(one)).count();
    sleep(LIMIT);
    let ran = runs.load(Relaxed);
    ensure!(ran > 0 && ran + refused <= results.len(), "{ran} ran, and {refused} were said not to");
    Ok(format!("{ran} ran, {refused} did not, and all ended within {longest:.3?}"))
}

/// By a timeout, by cancelling, and by closing the endpoint.
pub fn a_lookup_can_be_given_up(spoilt: bool) -> Result<String> {
    let ((server, runs), caller, closed) = (holder()?, bind(echoing())?, bind(echoing())?);
    let timeout = Duration::from_millis(100);
    let call = |caller: &Endpoint| caller.call(new_name(&server, Some(600)), "hold", "");
    let cancel = |call: &Call| _ = (!spoilt).then(|| call.cancel());
    let ends = [
        results((0..50).map(|_| call(&caller.with_timeout(timeout))), timeout + SLACK)?,
        results((0..50).map(|_| call(&caller)).inspect(cancel), SLACK)?,
        results(std::iter::once_with(|| call(&closed)).inspect(|_| closed.close()), LIMIT)?,
    ];
    ensure!(ends.iter().all(|(results, _)| none_ran(results)), "one did not end \"not executed\"");
    sleep(LIMIT);
    ensure!(runs.load(Relaxed) == 0, "one ran after all");
    Ok(format!("ended within {:.0?}", ends.map(|(_, longest)| longest)))
}

pub fn a_close_ends_a_lookup(spoilt: bool) -> Result<String> {
    let (server, caller) = (bind(echoing())?, bind(echoing())?);
    let call = caller.call(new_name(&server, Some(600)), "echo", "");
    if !spoilt {
        caller.close();
    }
    Ok(format!("ended within {:.0?}", results([call].into_iter(), SLACK)?.1))
}

pub fn a_transfer_gives_up_its_lookup(spoilt: bool) -> Result<String> {
    let (server, caller, began) = (bind(echoing())?, bind(echoing())?, Instant::now());
    let name = new_name(&server, Some(4_000));
    if spoilt {
        _ = std::net::ToSocketAddrs::to_socket_addrs(&name);
    }
    let (result, took) = (caller.pull(name, "object").wait(), began.elapsed());
    ensure!(result.is_err() && took <= LIMIT, "it took {took:?}");
    Ok(format!("failed after {took:.3?}"))
}
