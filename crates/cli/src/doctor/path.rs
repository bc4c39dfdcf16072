//! Whether calls get through at all: the key, both ports, full packets, and the other source ports.

use std::time::Duration;

use lanebreak::internal::{BuilderExt, Inspection, Path, Tuning};
use lanebreak::{CallError, Failure, Refusal};

use super::Finding::{self, Broken, Good, Poor, Unclear};
use super::{Patient, TIMEOUT};

/// The least that Lanebreak allows, and that every path carries.
const MIN_MTU: usize = 576;
/// Enough to need the bulk port, and to fill packets of any size.
pub const LONG_BYTES: usize = 50_000;
/// The timeout for one of several paths.
const PATH_TIMEOUT: Duration = Duration::from_millis(400);

pub fn key(first_contact: &Result<Inspection, CallError>, has_keys: bool) -> Finding {
    match first_contact {
        Ok(_) if has_keys => Good("The peer holds our key, and speaks our wire version.".into()),
        Ok(_) => Poor("Neither end uses a key, so anyone can call. Make one with `lanebreak keygen`.".into()),
        Err(CallError { failure: Failure::NotExecuted(Refusal::KeyMismatch), .. }) => Broken(
            "The peer does not hold our key. Put the first line of our LANEBREAK_KEY_FILE in its file too, \
             and send it SIGHUP."
                .into(),
        ),
        Err(CallError { failure: Failure::NotExecuted(Refusal::Unreachable), .. }) => Broken(
            "Nothing answers. Check that the peer runs, that UDP reaches its port, and that the network does not \
             drop marked packets: try --dscp 0,0,0,0,0,0,0,0."
                .into(),
        ),
        Err(error) => Broken(format!("The first {error}.")),
    }
}

pub fn ports(patient: &Patient<'_>) -> anyhow::Result<Finding> {
    let (express, bulk) = (patient.peer.port(), patient.peer.port() + 1);
    Ok(if carries(patient, MIN_MTU)? {
        Good(format!("UDP passes both ways on {express} and {bulk}."))
    } else {
        Broken(format!(
            "Short calls work and long ones do not. Open UDP port {bulk} as well as {express}, from any source port, and \
             admit the replies."
        ))
    })
}

/// With the largest packet that gets through.
pub fn mtu(patient: &Patient<'_>, settings: &Inspection) -> anyhow::Result<(Finding, usize)> {
    let (ours, theirs) = (settings.ours.mtu as usize, settings.theirs.mtu as usize);
    let used = ours.min(theirs);
    if carries(patient, used)? {
        let text = format!("Packets of {used} bytes pass both ways.");
        let differ =
            format!("{text} This host allows {ours} and the peer {theirs}; larger ones were not tried.");
        return Ok((if ours == theirs { Good(text) } else { Unclear(differ) }, used));
    }
    let (mut passes, mut fails) = (MIN_MTU, used);
    while fails > passes + 1 {
        let middle = passes.midpoint(fails);
        *(if carries(patient, middle)? { &mut passes } else { &mut fails }) = middle;
    }
    let text = format!(
        "Packets of {used} bytes are lost, and the largest that pass have {passes}. Use --mtu {passes}, or raise the \
         MTU of the hop between."
    );
    Ok((Broken(text), passes))
}

/// Keeps to each path in turn, and sees whether a call gets through in both lanes.
pub fn source_ports(patient: &Patient<'_>) -> anyhow::Result<Finding> {
    let mut working = 1;
    for path in Path::all().skip(1) {
        let tuning = Tuning { fixed_path: Some(path), ..Tuning::default() };
        let endpoint = patient.endpoint(|builder| builder.tuning(tuning))?.with_timeout(PATH_TIMEOUT);
        working += usize::from(endpoint.ping(patient.peer, vec![0; LONG_BYTES]).wait().is_ok());
    }
    let count = Path::COUNT;
    Ok(if working == count {
        Good(format!("All {count} work: the peer answers each source port that was tried."))
    } else {
        Poor(format!(
            "Only {working} of {count} work, which leaves fewer ways round a dead path. Have firewalls admit any source \
             port, and the replies to it. Otherwise a path of the network is dead now."
        ))
    })
}

fn carries(patient: &Patient<'_>, mtu: usize) -> anyhow::Result<bool> {
    let endpoint = patient.endpoint(|builder| builder.mtu(mtu))?;
    endpoint.connect(patient.peer).wait()?;
    Ok(endpoint.with_timeout(TIMEOUT).ping(patient.peer, vec![0; LONG_BYTES]).wait().is_ok())
}
