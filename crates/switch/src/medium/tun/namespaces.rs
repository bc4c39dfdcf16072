//! A network namespace for each host, with a TUN device for each lane.
//!
//! The namespaces have no names. They last while the process that made them, or any process inside, lives,
//! and so nothing is left to clean up after a crash. The devices belong to the namespace and not to the switch,
//! so hosts and switches can both be killed and started again.

use std::fs::File;
use std::io::{self, Write};
use std::os::fd::AsRawFd;
use std::path::{Path, PathBuf};
use std::process::{Command, Stdio};
use std::thread;

use nix::sched::{CloneFlags, setns, unshare};

use crate::{AddressPlan, Lane};

/// The batches that a device holds until the switch reads them. What overflows is lost outside the model.
const DEVICE_QUEUE: usize = 4096;

/// How many namespaces are set up at a time.
const BUILDERS: usize = 8;

pub(super) fn device_name(lane: Lane) -> &'static str {
    match lane {
        Lane::Express => "express",
        Lane::Bulk => "bulk",
    }
}

/// Makes every host's namespace. Each lasts at least as long as its file is open.
pub(crate) fn create(plan: &AddressPlan) -> io::Result<Vec<File>> {
    let hosts = Vec::from_iter(0..plan.fabric().hosts());
    let build = |hosts: &[usize]| hosts.iter().map(|&host| create_one(plan, host)).collect::<Vec<_>>();
    thread::scope(|scope| {
        let shares = hosts.chunks(hosts.len().div_ceil(BUILDERS).max(1));
        let builders: Vec<_> = shares.map(|hosts| scope.spawn(move || build(hosts))).collect();
        builders.into_iter().flat_map(|builder| builder.join().expect("setting up does not panic")).collect()
    })
}

/// Where other processes find a namespace that this one holds open.
pub(crate) fn path_of(namespace: &File) -> PathBuf {
    format!("/proc/{}/fd/{}", std::process::id(), namespace.as_raw_fd()).into()
}

/// Moves the calling thread into a namespace.
pub(crate) fn enter(namespace: &Path) -> io::Result<()> {
    Ok(setns(File::open(namespace)?, CloneFlags::CLONE_NEWNET)?)
}

/// Leaves the calling thread in the new namespace.
fn create_one(plan: &AddressPlan, host: usize) -> io::Result<File> {
    unshare(CloneFlags::CLONE_NEWNET).map_err(|error| {
        let message = format!("TUN ports need root, or a user namespace (`unshare -Urn`): {error}");
        io::Error::new(io::Error::from(error).kind(), message)
    })?;
    configure(&script(plan, host))?;
    File::open("/proc/thread-self/ns/net")
}

/// Traffic with the bulk port at either end takes the bulk device, and all else the express one. Going by port
/// treats TCP and UDP alike, and never splits a connection between two threads.
fn script(plan: &AddressPlan, host: usize) -> String {
    let (ip, mtu) = (plan.bind_address(host).ip(), plan.fabric().mtu);
    let bulk_port = Lane::Bulk.port(plan.host_port());
    let device = |lane, table| {
        let name = device_name(lane);
        format!(
            "tuntap add dev {name} mode tun multi_queue vnet_hdr
             link set {name} mtu {mtu} txqueuelen {DEVICE_QUEUE} up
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
         rule add dport {bulk_port} table 1\n"
    )
}

fn configure(script: &str) -> io::Result<()> {
    // The hosts speak IPv4, so IPv6 would only send router solicitations. Not every kernel has it.
    let _ = std::fs::write("/proc/sys/net/ipv6/conf/default/disable_ipv6", "1");
    let mut ip = Command::new("ip")
        .args(["-batch", "-"])
        .stdin(Stdio::piped())
        .stderr(Stdio::piped())
        .spawn()
        .map_err(|error| {
            io::Error::new(error.kind(), format!("TUN ports need `ip`, from iproute2: {error}"))
        })?;
    ip.stdin.take().expect("stdin is piped").write_all(script.as_bytes())?;
    let output = ip.wait_with_output()?;
    if !output.status.success() {
        let reason = String::from_utf8_lossy(&output.stderr);
        return Err(io::Error::other(format!("`ip` could not set up a TUN port: {}", reason.trim())));
    }
    Ok(())
}
