//! A network namespace for each host, with a TUN device for each lane.
//!
//! The devices belong to the namespace and not to the switch, so hosts and switches can both be killed and
//! started again.

use std::fs::File;
use std::io;

use crate::{AddressPlan, HOST_PORTS, Lane, Namespace};

/// The batches that a device holds until the switch reads them. What overflows is lost outside the model.
const DEVICE_QUEUE: usize = 4096;

pub(super) fn device_name(lane: Lane) -> &'static str {
    match lane {
        Lane::Express => "express",
        Lane::Bulk => "bulk",
    }
}

/// Makes every host's namespace.
pub(crate) fn create(plan: &AddressPlan) -> io::Result<Vec<Namespace>> {
    Namespace::build_each(plan.fabric().hosts(), |host| create_one(plan, host))
        .map_err(|error| io::Error::new(error.kind(), format!("cannot make a TUN port: {error}")))
}

fn create_one(plan: &AddressPlan, host: usize) -> io::Result<Namespace> {
    let namespace = Namespace::new()?;
    // Where TUN is missing or forbidden, say so plainly before `ip` does obscurely.
    File::options()
        .write(true)
        .open("/dev/net/tun")
        .map_err(|error| io::Error::new(error.kind(), format!("/dev/net/tun is needed: {error}")))?;
    let for_each_device = |command: fn(&str) -> String| Lane::ALL.map(device_name).map(command).join("\n");
    namespace
        .run("ip", &for_each_device(|name| format!("tuntap add dev {name} mode tun multi_queue vnet_hdr")))?;
    // The host's queue is in the model. The default would also allocate one for each of 256 possible threads.
    namespace.run("tc", &for_each_device(|name| format!("qdisc add dev {name} root noqueue")))?;
    namespace.run("ip", &routing(plan, host))?;
    Ok(namespace)
}

/// Traffic to a bulk port takes the bulk device, and all else the express one. But so does traffic from the first
/// bulk port, where bulk TCP listens, so that a connection is never split between two lanes.
fn routing(plan: &AddressPlan, host: usize) -> String {
    let (ip, mtu) = (plan.bind_address(host).ip(), plan.fabric().mtu);
    let bulk_port = plan.host_port() + Lane::Bulk.first_port();
    let to_bulk_ports = (0..HOST_PORTS)
        .filter(|&port| Lane::of_port(port) == Lane::Bulk)
        .map(|port| format!("rule add dport {} table 1", plan.host_port() + port));
    let to_bulk_ports = Vec::from_iter(to_bulk_ports).join("\n");
    let device = |lane, table| {
        let name = device_name(lane);
        format!(
            "link set {name} mtu {mtu} txqueuelen {DEVICE_QUEUE} up
             address add {ip}/32 dev {name}
             route add default dev {name} src {ip} table {table}"
        )
    };
    let (express, bulk) = (device(Lane::Express, "main"), device(Lane::Bulk, "1"));
    format!(
        "link set lo up
         {express}
         {bulk}
         rule add sport {bulk_port} table 1
         {to_bulk_ports}"
    )
}
