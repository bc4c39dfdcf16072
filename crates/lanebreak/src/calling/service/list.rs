//! Checks the names of a service's members.

use std::net::SocketAddr;

use super::ServiceError;

/// The table of [`Placement`](super::Placement) numbers members in 16 bits.
pub(super) const MAX_MEMBERS: usize = u16::MAX as usize;
/// With its last dot (RFC 1035).
const MAX_HOST_BYTES: usize = 254;

/// The names sorted, and each once.
pub(super) fn checked(names: impl Iterator<Item = String>) -> Result<Vec<String>, ServiceError> {
    let mut names = Vec::from_iter(names.take(MAX_MEMBERS + 1));
    if names.len() > MAX_MEMBERS {
        return Err(ServiceError::TooMany);
    }
    names.iter().try_for_each(|name| host_and_port(name).map(drop))?;
    names.sort_unstable();
    names.dedup();
    Ok(names)
}

pub(super) fn host_and_port(name: &str) -> Result<(String, u16), ServiceError> {
    // The C library would take a mistyped address, such as 10.0.1, for another one.
    let is_host_name = |host: &str| {
        host.len() <= MAX_HOST_BYTES
            && host.bytes().all(|byte| byte.is_ascii_alphanumeric() || b".-_".contains(&byte))
            && host.bytes().any(|byte| byte.is_ascii_alphabetic())
    };
    let parts = match name.parse::<SocketAddr>() {
        Ok(address) => Some((address.ip().to_string(), address.port())),
        Err(_) => (name.split_once(':').filter(|(host, _)| is_host_name(host)))
            .and_then(|(host, port)| Some((host.into(), port.parse().ok()?))),
    };
    let usable = parts.filter(|(_, port)| (1..u16::MAX).contains(port));
    usable.ok_or_else(|| ServiceError::Address(name.chars().take(MAX_HOST_BYTES).collect()))
}
