//! Whether each end's certificate is accepted, whom it names, and when it ends.

use std::net::SocketAddr;
use std::time::SystemTime;

use lanebreak::diagnosis::Inspection;
use lanebreak::{CallError, Endpoint, Failure, Refusal};

use super::Finding::{self, Broken, Good, Poor, Unclear};

/// `None` if the endpoint has no certificate.
pub fn ours(endpoint: &Endpoint) -> Option<Finding> {
    let summary = endpoint.certificate_summary()?;
    Some(match summary.complaint {
        Some(complaint) => Poor(format!("By our files, {complaint}.")),
        None => {
            Good(format!("We are {}, {}.", summary.identity.unwrap_or_default(), left(summary.expires_at)))
        }
    })
}

/// `None` if the first contact did not come to TLS.
pub fn theirs(
    endpoint: &Endpoint,
    peer: SocketAddr,
    first_contact: &Result<Inspection, CallError>,
) -> Option<Finding> {
    let accepted = || {
        let (names, expires_at) = endpoint.certificate_of(peer)?;
        Some(format!("The peer accepts us, and is {}, {}.", names.join(" and "), left(expires_at)))
    };
    match first_contact.as_ref().map_err(|error| &error.failure) {
        Ok(_) => accepted().map(Good),
        Err(Failure::NotExecuted(Refusal::Forbidden)) => accepted().map(|text| {
            Unclear(text + " For the checks that need its report, have its policy allow our identity lanebreak.doctor.")
        }),
        Err(Failure::NotExecuted(Refusal::Untrusted(why))) => Some(Broken(format!("UDP passes, but {why}."))),
        Err(Failure::NotExecuted(Refusal::TlsUnfinished)) => Some(Broken(format!(
            "UDP passes, but TLS does not finish. Open TCP port {} too, and check the peer's load.",
            peer.port()
        ))),
        Err(_) => None,
    }
}

fn left(until: SystemTime) -> String {
    match until.duration_since(SystemTime::now()).unwrap_or_default().as_secs() / 60 {
        minutes @ ..120 => format!("for {minutes} more minutes"),
        minutes @ ..2_880 => format!("for {} more hours", minutes / 60),
        minutes => format!("for {} more days", minutes / 1_440),
    }
}
