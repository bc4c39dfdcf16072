//! Notes when bulk reaches each host that the trace sends any to, as the process switch does.
//!
//! A packet socket on the host's device has the kernel copy the IP header of each such batch into a ring. Nothing is
//! woken for it, and a short call's packet only passes the filter.
#![allow(unsafe_code)]

use std::collections::BTreeSet;
use std::net::Ipv4Addr;
use std::os::fd::AsRawFd;
use std::sync::atomic::AtomicU32;
use std::sync::atomic::Ordering::{Acquire, Relaxed, Release};
use std::sync::mpsc::{self, RecvTimeoutError, Sender};
use std::thread::{self, JoinHandle};
use std::time::{Duration, SystemTime};
use std::{io, mem};

use lanebreak_switch::{Delivery, DeliverySampler, Namespace};
use lanebreak_workload::{Row, SECOND, Workload};
use libc::{
    BPF_ABS, BPF_ALU, BPF_AND, BPF_H, BPF_JEQ, BPF_JGE, BPF_JMP, BPF_LD, BPF_LEN, BPF_RET, BPF_SUB,
    SOL_PACKET,
};
use memmap2::{MmapOptions, MmapRaw};
use socket2::{Domain, Socket, Type};
use zerocopy::FromBytes;

use super::{HOST_PORT, wiring};
use crate::clock::monotonic_ns;

const DRAIN_EVERY: Duration = Duration::from_millis(5);
/// Room for 0.4 s of full batches at 10 Gbit/s, and 10 ms of single packets.
const FRAMES: usize = 8192;
const BLOCK_BYTES: usize = 64 << 10;
const IP_HEADER_BYTES: u32 = 20;

/// Watches until it is finished or dropped.
pub struct Taps {
    running: Sender<()>,
    thread: JoinHandle<Vec<Delivery>>,
}

impl Taps {
    pub fn start(workload: &Workload, hosts: &[Namespace]) -> io::Result<Self> {
        let messages = workload
            .trace
            .iter()
            .flat_map(|row| [(row.dst, row.request_bytes), (row.src, row.response_bytes)]);
        let receivers = messages.filter(|&(_, bytes)| bytes > Row::SHORT_BYTES);
        let receivers = receivers.map(|(host, _)| workload.topology.machine_of(host).start as usize);
        let receivers = Vec::from_iter(BTreeSet::from_iter(receivers));
        let mut taps = Namespace::build_each(receivers.len(), |nth| hosts[receivers[nth]].within(Tap::open))?;
        let (running, ended) = mpsc::channel();
        let thread = thread::Builder::new().name("taps".into()).spawn(move || {
            let (mut sampler, mut deliveries, mut is_running) =
                (DeliverySampler::default(), Vec::new(), true);
            while is_running {
                is_running = ended.recv_timeout(DRAIN_EVERY) == Err(RecvTimeoutError::Timeout);
                let arrived = taps.iter_mut().flat_map(Tap::drain);
                deliveries.extend(arrived.filter(|&delivery| sampler.keeps(delivery)));
            }
            // Closing a packet socket waits some tens of milliseconds for the kernel.
            thread::scope(|scope| taps.into_iter().for_each(|tap| _ = scope.spawn(|| drop(tap))));
            deliveries
        })?;
        Ok(Self { running, thread })
    }

    pub fn finish(self) -> Vec<Delivery> {
        drop(self.running);
        self.thread.join().expect("watching does not panic")
    }
}

/// One slot of a ring: `tpacket2_hdr`, the link's address, and the IP header.
#[derive(FromBytes)]
#[repr(C)]
struct Frame {
    status: AtomicU32,
    _lengths_and_offsets: [AtomicU32; 3],
    seconds: AtomicU32,
    nanoseconds: AtomicU32,
    _until_the_source: [AtomicU32; 17],
    /// The kernel puts a datagram socket's IP header at byte 80.
    source_ip: AtomicU32,
    destination_ip: AtomicU32,
    _rest: [AtomicU32; 7],
}

struct Tap {
    ring: MmapRaw,
    next: usize,
    _socket: Socket,
}

impl Tap {
    /// In the machine's namespace.
    fn open() -> io::Result<Self> {
        let socket = Socket::new(Domain::PACKET, Type::DGRAM, None)?;
        let (mut filter, ring_bytes) = (bulk_filter(), FRAMES * size_of::<Frame>());
        let program = libc::sock_fprog { len: filter.len() as u16, filter: filter.as_mut_ptr() };
        let ring = libc::tpacket_req {
            tp_block_size: BLOCK_BYTES as u32,
            tp_block_nr: (ring_bytes / BLOCK_BYTES) as u32,
            tp_frame_size: size_of::<Frame>() as u32,
            tp_frame_nr: FRAMES as u32,
        };
        set_option(&socket, libc::SOL_SOCKET, libc::SO_ATTACH_FILTER, &program)?;
        set_option(&socket, SOL_PACKET, libc::PACKET_IGNORE_OUTGOING, &1_i32)?;
        set_option(&socket, SOL_PACKET, libc::PACKET_VERSION, &(libc::tpacket_versions::TPACKET_V2 as i32))?;
        set_option(&socket, SOL_PACKET, libc::PACKET_RX_RING, &ring)?;
        let ring = MmapOptions::new().len(ring_bytes).map_raw(socket.as_raw_fd())?;

        // SAFETY: the type is all integers.
        let mut device: libc::sockaddr_ll = unsafe { mem::zeroed() };
        device.sll_family = libc::AF_PACKET as u16;
        device.sll_protocol = (libc::ETH_P_ALL as u16).to_be();
        device.sll_ifindex = rustix::net::netdevice::name_to_index(&socket, wiring::NIC)? as i32;
        // SAFETY: `device` is as long as is said, and outlives the call.
        check(unsafe {
            libc::bind(socket.as_raw_fd(), (&raw const device).cast(), size_of_val(&device) as u32)
        })?;
        Ok(Self { ring, next: 0, _socket: socket })
    }

    fn drain(&mut self) -> impl Iterator<Item = Delivery> {
        // SAFETY: the mapping holds so many frames and lives as long as `self`. Any bytes make a frame, and the kernel
        // leaves one alone while its status says that it is ours.
        let frames = unsafe { std::slice::from_raw_parts(self.ring.as_ptr().cast::<Frame>(), FRAMES) };
        let wall_clock = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default();
        let ahead_ns = (wall_clock.as_nanos() as u64).wrapping_sub(monotonic_ns());
        std::iter::from_fn(move || {
            let frame = Some(&frames[self.next])
                .filter(|frame| frame.status.load(Acquire) & libc::TP_STATUS_USER != 0)?;
            let wall_ns =
                u64::from(frame.seconds.load(Relaxed)) * SECOND + u64::from(frame.nanoseconds.load(Relaxed));
            let [source, destination] = [&frame.source_ip, &frame.destination_ip]
                .map(|ip| wiring::host_at(Ipv4Addr::from(ip.load(Relaxed).to_ne_bytes()).into()));
            frame.status.store(libc::TP_STATUS_KERNEL, Release);
            self.next = (self.next + 1) % FRAMES;
            Some(source.zip(destination).map(|(source, destination)| Delivery {
                source,
                destination,
                at_ns: wall_ns.wrapping_sub(ahead_ns),
            }))
        })
        .take(FRAMES)
        .flatten()
    }
}

/// Passes the IP header of a packet that is long enough, and has a bulk port at either end: one at an odd distance
/// from the hosts' first, under 16.
fn bulk_filter() -> Vec<libc::sock_filter> {
    let jump = |code: u32, k, jt, jf| libc::sock_filter { code: code as u16, jt, jf, k };
    let step = |code, k| jump(code, k, 0, 0);
    let is_bulk = |offset, if_so, if_not| {
        [
            step(BPF_LD | BPF_H | BPF_ABS, IP_HEADER_BYTES + offset),
            step(BPF_ALU | BPF_SUB, HOST_PORT.into()),
            step(BPF_ALU | BPF_AND, !0b1110),
            jump(BPF_JMP | BPF_JEQ, 1, if_so, if_not),
        ]
    };
    let least_bytes = IP_HEADER_BYTES + 8 + Delivery::LEAST_PAYLOAD_BYTES as u32;
    let is_long = [step(BPF_LD | BPF_LEN, 0), jump(BPF_JMP | BPF_JGE, least_bytes, 0, 9)];
    [&is_long[..], &is_bulk(0, 4, 0), &is_bulk(2, 0, 1), &[step(BPF_RET, IP_HEADER_BYTES), step(BPF_RET, 0)]]
        .concat()
}

fn set_option<T>(socket: &Socket, level: i32, name: i32, value: &T) -> io::Result<()> {
    // SAFETY: `value` is as long as is said, and outlives the call, as does the program that a filter points at.
    check(unsafe {
        libc::setsockopt(socket.as_raw_fd(), level, name, (&raw const *value).cast(), size_of::<T>() as u32)
    })
}

fn check(result: i32) -> io::Result<()> {
    if result == 0 { Ok(()) } else { Err(io::Error::last_os_error()) }
}
