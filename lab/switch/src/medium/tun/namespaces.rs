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

use crate::{AddressPlan, HOST_PORTS, Lane};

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
        let message = format!("TUN ports need root, or a user namespace (`unshare -Ur`): {error}");
        io::Error::new(io::Error::from(error).kind(), message)
    })?;
    thread::scope(|scope| scope.spawn(|| configure(plan, host)).join().expect("configuring does not panic"))?;
    File::open("/proc/thread-self/ns/net")
}

/// Needs a thread of its own, on which no descriptor of the process is used afterwards.
fn configure(plan: &AddressPlan, host: usize) -> io::Result<()> {
    // A child holds a copy of its parent's descriptors until it has started, which would keep the ports of
    // sockets that other threads close meanwhile. So this thread starts its children from an empty table.
    #[allow(unsafe_code)]
    // SAFETY: only this thread's view of the descriptors changes, and it owns none of them.
    unsafe {
        libc::syscall(libc::SYS_close_range, 3, u32::MAX, libc::CLOSE_RANGE_UNSHARE)
    };
    // Where TUN is missing or forbidden, say so plainly before `ip` does obscurely.
    File::options()
        .write(true)
        .open("/dev/net/tun")
        .map_err(|error| io::Error::new(error.kind(), format!("TUN ports need /dev/net/tun: {error}")))?;
    // The hosts speak IPv4, so IPv6 would only send router solicitations. Not every kernel has it.
    let _ = std::fs::write("/proc/sys/net/ipv6/conf/default/disable_ipv6", "1");
    let for_each_device = |command: fn(&str) -> String| Lane::ALL.map(device_name).map(command).join("\n");
    run_batch("ip", &for_each_device(|name| format!("tuntap add dev {name} mode tun multi_queue vnet_hdr")))?;
    // The host's queue is in the model. The default would also allocate one for each of 256 possible threads.
    run_batch("tc", &for_each_device(|name| format!("qdisc add dev {name} root noqueue")))?;
    run_batch("ip", &routing(plan, host))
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

/// Debian keeps `tc` off an ordinary user's path. Giving the child another `PATH` would make `Command` fork,
/// after which every thread of this process faults on each page that it writes.
fn locate(program: &str) -> PathBuf {
    let path = format!("{}:/usr/sbin:/sbin", std::env::var("PATH").as_deref().unwrap_or("/usr/bin:/bin"));
    let mut places = std::env::split_paths(&path).map(|folder| folder.join(program));
    places.find(|place| place.is_file()).unwrap_or_else(|| program.into())
}

fn run_batch(program: &str, commands: &str) -> io::Result<()> {
    let spawned = Command::new(locate(program))
        .args(["-batch", "-"])
        .stdin(Stdio::piped())
        .stderr(Stdio::piped())
        .spawn();
    let mut child = spawned.map_err(|error| {
        io::Error::new(error.kind(), format!("TUN ports need `{program}`, from iproute2: {error}"))
    })?;
    writeln!(child.stdin.take().expect("stdin is piped"), "{commands}")?;
    let output = child.wait_with_output()?;
    if !output.status.success() {
        let reason = String::from_utf8_lossy(&output.stderr);
        return Err(io::Error::other(format!("`{program}` could not set up a TUN port: {}", reason.trim())));
    }
    Ok(())
}
