//! The native processes of the audit. `lab/audit/run` starts them, and gives them orders on standard input.

mod callee;
mod gauge;
mod host;
mod outsider;
mod plan;
mod record;
mod relay;
mod scenes;
mod transfers;
mod tuned;
mod watch;

use std::net::{Ipv4Addr, SocketAddr};
use std::str::FromStr;

/// A host listens on this port and the next, and is reached through the relay at two others.
const PORT: u16 = 17_400;
const RELAYED_PORT: u16 = 17_420;

fn main() -> anyhow::Result<()> {
    match std::env::args().nth(1).as_deref() {
        Some("host") => host::run(),
        Some("relay") => relay::run(),
        Some("scenes") => scenes::run(),
        _ => anyhow::bail!("start this with lab/audit/run"),
    }
}

fn setting<T: FromStr>(name: &str) -> T {
    let value = std::env::var(format!("AUDIT_{name}")).ok().and_then(|text| text.parse().ok());
    value.unwrap_or_else(|| panic!("AUDIT_{name} is not set"))
}

fn real_address(host: u8) -> SocketAddr {
    let [a, b, c, _] = setting::<Ipv4Addr>("NETWORK").octets();
    ([a, b, c, host + 1], PORT).into()
}

fn relayed_address(host: u8) -> SocketAddr {
    (real_address(host).ip(), RELAYED_PORT).into()
}
