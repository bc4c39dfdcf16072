//! Whether calls get through at all: the key, both ports, full packets, and the other source ports.

use std::time::{Duration, Instant};

use lanebreak::diagnosis::{Inspection, inspect, paths};
use lanebreak::{CallError, Failure, Lane, Refusal};

use super::Finding::{self, Broken, Good, Poor, Unclear};
use super::Patient;

/// The least that Lanebreak allows, and that every path carries.
const MIN_MTU: usize = 576;
/// A message of this length needs the bulk port, and fills packets of any size.
pub const LONG_BYTES: usize = 50_000;
/// A search for the packet size takes some twenty round trips.
const SETTLE_TIME: Duration = Duration::from_millis(50);
const MAX_PINGS_TO_SETTLE: usize = 10;
/// The least timeout for one of several paths.
const PATH_TIMEOUT: Duration = Duration::from_millis(400);

pub fn key(first_contact: &Result<Inspection, CallError>, has_keys: bool) -> Finding {
    match first_contact {
        Ok(_) if has_keys => Good("The peer holds our key, and speaks our wire version.".into()),
        Ok(_) => Poor("Neither end uses a key, so anyone can call. Make one with `lanebreak keygen`.".into()),
        Err(CallError { failure: Failure::NotExecuted(Refusal::Forbidden), .. }) => Unclear(
            "The peer holds our key. For the checks that need its report, have its policy allow our role lanebreak.doctor.".into(),
        ),
        Err(CallError { failure: Failure::NotExecuted(Refusal::KeyMismatch), .. }) if !has_keys => Broken(
            "The peer needs a key. Leave out --no-key, and name the key's file in LANEBREAK_KEY_FILE.".into(),
        ),
        Err(CallError { failure: Failure::NotExecuted(Refusal::KeyMismatch), .. }) => Broken(
            "The peer does not hold our key. Put the first line of our LANEBREAK_KEY_FILE in its file too, \
             and send it SIGHUP. If it takes only certificates, give --certificate, --private-key and --ca."
                .into(),
        ),
        Err(CallError { failure: Failure::NotExecuted(Refusal::Unreachable), .. }) => Broken(
            "Nothing answers. Check that the peer runs, and that UDP reaches its port and comes back. Where UDP \
             must stay blocked, run the peer with --tcp, and let TCP reach its port."
                .into(),
        ),
        Err(error) => Broken(format!("The first {error}.")),
    }
}

pub fn ports(patient: &mut Patient<'_>) -> anyhow::Result<Finding> {
    let (express, bulk) = (patient.peer.port(), patient.peer.port() + 1);
    let endpoint = patient.endpoint(|builder| builder.mtu(MIN_MTU))?;
    endpoint.connect(patient.peer).wait()?;
    let began = Instant::now();
    Ok(if endpoint.ping(patient.peer, vec![0; LONG_BYTES]).wait().is_ok() {
        patient.ping_time = began.elapsed();
        let blocked =
            match [Lane::Express, Lane::Bulk].map(|lane| endpoint.has_fallen_back(patient.peer, lane)) {
                [false, false] => return Ok(Good(format!("UDP passes both ways on {express} and {bulk}."))),
                [true, false] => format!("{express}, so short calls"),
                [false, true] => format!("{bulk}, so long messages"),
                [true, true] => format!("{express} or {bulk}, so all calls"),
            };
        Poor(format!(
            "UDP does not pass both ways on {blocked} go by TCP, which is slower under load. Open UDP ports {express} and \
             {bulk} from any source port, and admit the replies."
        ))
    } else {
        Broken(format!(
            "Short calls work and long ones do not. Open UDP port {bulk} as well as {express}, from any source port, and \
             admit the replies. Or else run the peer with --tcp."
        ))
    })
}

/// The size that a session settles on, in IP bytes.
pub fn mtu(patient: &Patient<'_>) -> anyhow::Result<(Finding, usize)> {
    let (endpoint, peer) = (patient.endpoint(|builder| builder)?, patient.peer);
    let ping = || endpoint.ping(peer, vec![0; LONG_BYTES]).wait().map(drop);
    let changes = || [endpoint.stats().counters].map(|it| (it.mtu_lowered, it.mtu_raised))[0];
    for _ in 0..MAX_PINGS_TO_SETTLE {
        let before = changes();
        ping()?;
        std::thread::sleep(SETTLE_TIME);
        if changes() == before {
            break;
        }
    }
    let Inspection { ours, theirs } = inspect(&endpoint, peer, ping)?;
    let headers = if peer.ip().to_canonical().is_ipv4() { 28 } else { 48 };
    let used = MIN_MTU.max(ours.bulk.largest_payload.min(theirs.bulk.largest_payload) as usize + headers);
    let text = format!("Packets of {used} bytes pass both ways.");
    let lowered = format!(
        "{text} A hop drops larger ones in silence, which costs each new session some milliseconds. Use --mtu {used}, or \
         give the route that MTU."
    );
    Ok((if changes().0 == 0 { Good(text) } else { Poor(lowered) }, used))
}

/// Keeps to each path in turn, and sees whether a call gets through in both lanes.
pub fn source_ports(patient: &Patient<'_>) -> anyhow::Result<Finding> {
    let mut working = 1;
    for on_path in paths().skip(1) {
        let endpoint = patient.endpoint(on_path)?.with_timeout(PATH_TIMEOUT.max(3 * patient.ping_time));
        working += usize::from(endpoint.ping(patient.peer, vec![0; LONG_BYTES]).wait().is_ok());
    }
    let count = paths().count();
    Ok(if working == count {
        Good(format!("All {count} work: the peer answers each source port that was tried."))
    } else {
        Poor(format!(
            "Only {working} of {count} work, which leaves fewer ways round a dead path. Have firewalls admit any source \
             port, and the replies to it. Otherwise a path of the network is dead now."
        ))
    })
}
