//! What peers cost an endpoint: among thousands as among a dozen, at ten times the load, and when all of them greet it at once.
//!
//! Both ends are in this process, on loopback.

pub mod fleet;
mod greeting;
mod load;
mod tcp_fleet;
mod town;

use std::net::SocketAddr;
use std::time::Duration;

use lanebreak::{Endpoint, Handler, Keys};

pub use self::load::run_hot;
use crate::cores::Seat;
use crate::subject::{ECHO, Style};

/// The hosts of the cluster that Lanebreak is designed for.
const PEERS: usize = 2_400;
const ANY_PORT: SocketAddr = SocketAddr::new(std::net::IpAddr::V4(std::net::Ipv4Addr::LOCALHOST), 0);

pub fn run(keys: &Keys, span: Duration, print: &mut dyn FnMut(String)) -> anyhow::Result<()> {
    load::run(keys, span, print)?;
    greeting::run(keys, span, print)
}

/// An echo whose express lane polls on this seat.
fn endpoint(keys: &Keys, seat: Seat, address: SocketAddr) -> anyhow::Result<Endpoint> {
    let echo = Handler::inline(|request| Ok(request.into_body()));
    Ok(Style::PollingExpress.builder(keys.clone(), move |_| seat).handle(ECHO, echo).bind(address)?)
}
