//! A port's queues and its faults, as commands for `tc`.
//!
//! A port is a chain of HTB classes, each with the link's rate. The first is charged for all packets, the second for
//! those of priority 1 and above, and so on, and each priority's queue may send when its own class has tokens. So a
//! priority gets exactly what the higher ones leave, and never waits for a lower one. Under one parent, a short packet
//! would wait out each 64 KB batch that had just left, where a real port makes it wait for one packet.

use lanebreak_switch::model::PortConfig;

pub const PRIORITIES: usize = 8;
/// The minor number of priority 0's queue. The classes of the chain are numbered from 1.
const FIRST_QUEUE: usize = 0x10;

/// What a port may send at once after a pause, in time at its rate. HTB loses whatever its timer is late by beyond
/// this, and a port with more is less like a wire. `journal/decisions/a-rack-that-the-kernel-runs.md` has the experiment.
const BURST_US: u64 = 100;
/// Of the 38 bytes that Ethernet adds to a packet, the kernel counts these.
const COUNTED_FRAMING_BYTES: u64 = 14;
const FRAMING_BYTES: u64 = 38;
/// HTB wants a rate and a quantum for every class, though these only borrow and no two have the same priority.
const NO_RATE: &str = "rate 8bit burst 1";
const QUANTUM: &str = "quantum 65536";

/// A machine's flows are hashed among so many classes, so two may share a limit. It is prime.
const FLOW_CLASSES: u32 = 61;
const FLOW_BURST_BYTES: u64 = 1_000_000;
const FLOW_QUEUE_BYTES: u64 = 131_072;

/// Where a fault sends the packets that it takes, to be counted.
#[derive(Clone, Copy, Debug)]
pub enum Sink {
    Isolated = 1,
    Lost,
}

impl Sink {
    pub const ALL: [Self; 2] = [Self::Isolated, Self::Lost];

    pub fn device(self) -> &'static str {
        match self {
            Self::Isolated => "isolated",
            Self::Lost => "lost",
        }
    }
}

/// The priority whose queue is the class with this handle, if the class is a queue.
pub fn priority_of(handle: u32) -> Option<usize> {
    usize::from(handle as u16).checked_sub(FIRST_QUEUE)
}

pub fn port(device: &str, config: PortConfig, mtu: u32) -> String {
    // HTB's `overhead` would be added once for a whole batch. This rate is exact for full packets, however batched.
    let mtu = u64::from(mtu);
    let rate = (config.bits_per_second * (mtu + COUNTED_FRAMING_BYTES) / (mtu + FRAMING_BYTES)).max(8);
    let burst = (rate / 8 * BURST_US / 1_000_000).max(mtu);
    let ceiling = format!("ceil {rate}bit cburst {burst} {QUANTUM}");
    let full_rate = format!("rate {rate}bit burst {burst}");
    let class = |parent: usize, minor: usize, rate: &str| {
        format!("class add dev {device} parent 1:{parent:x} classid 1:{minor:x} htb {rate} {ceiling}")
    };

    let top = if config.priorities { PRIORITIES - 1 } else { 0 };
    let mut commands = vec![format!("qdisc add dev {device} root handle 1: htb default {FIRST_QUEUE:x}")];
    commands.extend((0..top).map(|parent| class(parent, parent + 1, &full_rate)));
    for priority in (0..=top).rev() {
        let queue = FIRST_QUEUE + priority;
        // The top queue is the chain's last link.
        commands.push(match priority == top {
            true => class(top, queue, &full_rate),
            false => class(priority + 1, queue, NO_RATE),
        });
        commands
            .push(format!("qdisc add dev {device} parent 1:{queue:x} bfifo limit {}", config.buffer_bytes));
        if priority > 0 {
            let selector = format!("u32 match ip dsfield {:#x} 0xe0", priority << 5);
            commands.push(format!(
                "filter add dev {device} parent 1: protocol ip prio 1 {selector} flowid 1:{queue:x}"
            ));
        }
    }
    commands.join("\n") + "\n"
}

/// A port so fast that it only counts.
pub fn sink(sink: Sink) -> String {
    let config = PortConfig {
        bits_per_second: 10_000_000_000_000,
        buffer_bytes: 1 << 30,
        ecn_threshold_bytes: None,
        priorities: false,
    };
    port(sink.device(), config, 1500)
}

/// Sends `percent` of the batches that pass `device`, either way, to `sink` instead. It replaces the last such order.
///
/// Many kernels are built without `netem`, so the choice is a classic BPF program: take the batch if a random number
/// is below the threshold.
pub fn divert(device: &str, sink: Sink, percent: f64) -> String {
    let threshold = (percent / 100.0 * f64::from(u32::MAX)) as u32;
    let random = (libc::SKF_AD_OFF + libc::SKF_AD_RANDOM) as u32;
    let program = [
        (libc::BPF_LD | libc::BPF_W | libc::BPF_ABS, 0, random),
        (libc::BPF_JMP | libc::BPF_JGE, 1, threshold),
        (libc::BPF_RET, 0, u32::MAX),
        (libc::BPF_RET, 0, 0),
    ];
    let filter = format!(
        "prio {} handle 1 {} action mirred egress redirect dev {}",
        sink as u8,
        bpf(&program),
        sink.device()
    );
    ["ingress", "egress"].map(|way| format!("filter replace dev {device} {way} {filter}\n")).concat()
}

/// Holds each flow that enters the switch by `device` to `gbps`, in the queues of the IFB device `limiter`.
pub fn limit_flows(device: &str, limiter: &str, gbps: f64) -> String {
    use libc::{BPF_A, BPF_ABS, BPF_ADD, BPF_ALU, BPF_LD, BPF_MISC, BPF_MOD, BPF_RET, BPF_W, BPF_X};
    let load = |offset| (BPF_LD | BPF_W | BPF_ABS, 0, (libc::SKF_NET_OFF + offset) as u32);
    let (address, ports, first_class) = (load(16), load(20), 0x1_0001);
    let hash = [
        address,
        (BPF_MISC, 0, 0),
        ports,
        (BPF_ALU | BPF_ADD | BPF_X, 0, 0),
        (BPF_ALU | BPF_MOD, 0, FLOW_CLASSES),
        (BPF_ALU | BPF_ADD, 0, first_class),
        (BPF_RET | BPF_A, 0, 0),
    ];
    let rate =
        format!("rate {:.0}bit burst {FLOW_BURST_BYTES} cburst {FLOW_BURST_BYTES} {QUANTUM}", gbps * 1e9);
    let mut commands = vec![format!("qdisc add dev {limiter} root handle 1: htb")];
    for class in 1..=FLOW_CLASSES {
        commands.push(format!("class add dev {limiter} parent 1: classid 1:{class:x} htb {rate}"));
        commands.push(format!("qdisc add dev {limiter} parent 1:{class:x} bfifo limit {FLOW_QUEUE_BYTES}"));
    }
    commands.push(format!("filter add dev {limiter} parent 1: {}", bpf(&hash)));
    // The detour costs a send about as much again, so the top priority is spared it. It comes after the faults' filters.
    let below_top = [
        (BPF_LD | libc::BPF_B | BPF_ABS, 0, libc::SKF_NET_OFF as u32 + 1),
        (libc::BPF_JMP | libc::BPF_JGE, 1, (PRIORITIES as u32 - 1) << 5),
        (BPF_RET, 0, u32::MAX),
        (BPF_RET, 0, 0),
    ];
    let (place, below_top) = (Sink::ALL.len() + 1, bpf(&below_top));
    commands.push(format!(
        "filter add dev {device} ingress prio {place} {below_top} action mirred egress redirect dev {limiter}"
    ));
    commands.join("\n") + "\n"
}

/// A filter that runs a classic BPF program. Each instruction has its code, how many to skip if true, and its operand.
fn bpf(program: &[(u32, u8, u32)]) -> String {
    let bytecode =
        program.iter().map(|(code, skip_if_true, operand)| format!(",{code} {skip_if_true} 0 {operand}"));
    format!("bpf bytecode '{}{}'", program.len(), String::from_iter(bytecode))
}
