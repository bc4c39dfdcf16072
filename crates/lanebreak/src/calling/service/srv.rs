//! Members from SRV records, each of which names a host and a port. The hosts are then looked up as those of any list are.

use std::sync::{Once, mpsc};
use std::time::{Duration, Instant};

use hickory_resolver::proto::rr::rdata::SRV;
use hickory_resolver::proto::rr::{Name, RData};
use lanebreak_proto::MAX_TIMEOUT;

use super::dns::{MIN_INTERVAL, TTL_BOUNDS};
use super::name_servers::NameServers;
use super::{Service, ServiceError, list};
use crate::calling::names::Search;

/// Returns after the first answer, or [`MAX_TIMEOUT`].
pub(super) fn follow(service: &Service, names: &str) -> Result<(), ServiceError> {
    let parse = |name: &str| {
        // A port is a common slip, and the resolver's own parser would take it for part of a label.
        let is_plain = name.bytes().all(|byte| byte.is_ascii_alphanumeric() || b".-_".contains(&byte));
        let parsed = Name::from_ascii(name).ok().filter(|parsed| is_plain && parsed.num_labels() > 0);
        parsed
            .map(|_| (name.to_owned(), Search::default()))
            .ok_or_else(|| ServiceError::SrvName(name.chars().take(Name::MAX_LENGTH).collect()))
    };
    let mut names = names.split(',').map(str::trim).map(parse).collect::<Result<Vec<_>, _>>()?;
    service.write().complaint = Some("the name server has not answered yet".into());
    let ((answered, first_answer), mut not_before) = (mpsc::channel(), Instant::now());
    let refresh = move |service: &Service| {
        if let Some(wait) = not_before.checked_duration_since(Instant::now()) {
            return wait;
        }
        let found = look_up(&mut names);
        not_before = Instant::now() + MIN_INTERVAL;
        let rest = found.as_ref().map_or(Duration::ZERO, |(_, expires_at)| *expires_at - Instant::now());
        service.hear(
            found.and_then(|(members, _)| list::checked(members.into_iter()).map_err(|it| it.to_string())),
        );
        let _ = answered.send(());
        rest.clamp(TTL_BOUNDS.0, TTL_BOUNDS.1)
    };
    let follower = service.repeat("lb-service-srv", refresh).map_err(ServiceError::Threads)?;
    let _ = service.0.follower.set(follower);
    let _ = first_answer.recv_timeout(MAX_TIMEOUT);
    Ok(())
}

/// The members, and until when that holds. A name without records adds none, but a failure leaves the whole list unknown.
fn look_up(names: &mut [(String, Search)]) -> Result<(Vec<String>, Instant), String> {
    let failed = |error: &dyn std::fmt::Display| {
        format!("the lookup failed ({error}); check the name servers in /etc/resolv.conf")
    };
    let runtime =
        tokio::runtime::Builder::new_current_thread().enable_all().build().map_err(|it| failed(&it))?;
    runtime.block_on(async {
        let name_servers = NameServers::of_the_system().map_err(|it| failed(&it))?;
        let (mut members, mut expires_at) = (Vec::new(), Instant::now() + TTL_BOUNDS.1);
        for (name, search) in names {
            // The resolver's own search would pass over a domain that fails, and then report that there are no records.
            let mut found = None;
            for full_name in search.candidates(name) {
                match name_servers.ask(Name::from_ascii(&full_name).map_err(|it| failed(&it))?).await {
                    Err(error) if error.is_no_records_found() => continue,
                    answer => found = Some(answer.map_err(|it| failed(&it))?),
                }
                search.found_as = Some(full_name);
                break;
            }
            let Some(found) = found else {
                expires_at = Instant::now();
                continue;
            };
            expires_at = expires_at.min(found.valid_until());
            let records = found.answers().iter().filter_map(|record| match &record.data {
                RData::SRV(record) => Some((record.priority, member_of(record)?)),
                _ => None,
            });
            let records = Vec::from_iter(records);
            let best = records.iter().map(|(priority, _)| *priority).min();
            let preferred = records.into_iter().filter(|(priority, _)| Some(*priority) == best);
            members.extend(preferred.map(|(_, member)| member));
        }
        Ok((members, expires_at))
    })
}

/// A record that nobody can call gives no member, and does not hide the others.
fn member_of(record: &SRV) -> Option<String> {
    // The root as a target says that there is no such service (RFC 2782).
    if record.target.is_root() {
        return None;
    }
    let member = format!("{}:{}", record.target.to_lowercase().to_ascii(), record.port);
    if let Err(error) = list::host_and_port(&member) {
        static LOGGED: Once = Once::new();
        LOGGED.call_once(|| tracing::warn!("an SRV record is left out: {error}"));
        return None;
    }
    Some(member)
}
