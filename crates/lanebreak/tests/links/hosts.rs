//! Hosts that are threads, each in a network namespace of its own. It needs root and iproute2.

use std::io::{Read, Write};
use std::net::{SocketAddr, TcpListener, TcpStream};
use std::process::Command;
use std::sync::{LazyLock, mpsc};
use std::time::{Duration, Instant};

use lanebreak::{Builder, Bytes, Endpoint, Handler, Key};

pub const MB: usize = 1_000_000;

/// Every response is the start of this.
pub static SHARD: LazyLock<Bytes> =
    LazyLock::new(|| (0..64 * MB).map(|at| (at.wrapping_mul(0x9e37_79b9) >> 13) as u8).collect());

/// Whether hosts can be made here. If not, it says that the test is skipped.
pub fn has_hosts() -> bool {
    let probe =
        Command::new("unshare").args(["--net", "tc", "qdisc", "add", "dev", "lo", "root", "htb"]).output();
    let has_hosts = probe.is_ok_and(|output| output.status.success());
    if !has_hosts {
        lanebreak_test_support::skip("it needs root and iproute2, to make links of its own");
    }
    has_hosts
}

type Job = Box<dyn FnOnce() + Send>;

pub struct Host {
    jobs: mpsc::Sender<Job>,
    pub thread: i32,
}

impl Host {
    pub fn new() -> Self {
        let ((jobs, queue), (tell, told)) = (mpsc::channel::<Job>(), mpsc::channel());
        std::thread::spawn(move || {
            // SAFETY: neither takes a pointer.
            let (result, thread) = unsafe { (libc::unshare(libc::CLONE_NEWNET), libc::gettid()) };
            assert_eq!(result, 0, "SETUP: no network namespace: {}", std::io::Error::last_os_error());
            tell.send(thread).unwrap();
            queue.into_iter().for_each(|job| job());
        });
        let host = Self { jobs, thread: told.recv().unwrap() };
        host.sh("ip link set lo up");
        host
    }

    /// Starts `job` on the host. Threads that it starts are on the host too.
    pub fn start<T: Send + 'static>(&self, job: impl FnOnce() -> T + Send + 'static) -> mpsc::Receiver<T> {
        let (tell, told) = mpsc::channel();
        self.jobs.send(Box::new(move || _ = tell.send(job()))).unwrap();
        told
    }

    pub fn run<T: Send + 'static>(&self, job: impl FnOnce() -> T + Send + 'static) -> T {
        self.start(job).recv().unwrap()
    }

    pub fn sh(&self, line: impl Into<String>) {
        let line = line.into();
        let command = line.clone();
        let output = self.run(move || Command::new("sh").args(["-ec", &command]).output().unwrap());
        assert!(output.status.success(), "SETUP: `{line}`: {}", String::from_utf8_lossy(&output.stderr));
    }

    /// Has `device` send at most `mbps`, from one queue of so many `bytes`.
    pub fn shape(&self, device: &str, mbps: usize, bytes: usize) {
        let burst = (mbps * 100 / 8).max(1_514);
        self.sh(format!(
            "tc qdisc add dev {device} root handle 1: htb default 1
             tc class add dev {device} parent 1: classid 1:1 htb rate {mbps}mbit quantum 65536 burst {burst} cburst {burst}
             tc qdisc add dev {device} parent 1:1 bfifo limit {bytes}"
        ));
    }

    pub fn bind(&self, builder: Builder, address: &str) -> Endpoint {
        let address = address.to_owned();
        self.run(move || builder.bind(address).unwrap())
    }

    /// Answers each 8 bytes, a length, with so much of the shard.
    pub fn serve_tcp(&self, address: &str) -> SocketAddr {
        let address = address.to_owned();
        self.run(move || {
            let listener = TcpListener::bind(address).unwrap();
            let address = listener.local_addr().unwrap();
            let serve = |mut stream: TcpStream| {
                let mut length = [0; 8];
                stream.set_nodelay(true).unwrap();
                while stream.read_exact(&mut length).is_ok() {
                    _ = stream.write_all(&SHARD[..usize::from_le_bytes(length)]);
                }
            };
            let accept = move || {
                listener.incoming().flatten().for_each(|stream| _ = std::thread::spawn(move || serve(stream)))
            };
            std::thread::spawn(accept);
            address
        })
    }
}

/// Two hosts on one cable, 10.99.0.1 and 10.99.0.2. The first sends at most `mbps`, through a queue as of a NIC.
pub fn pair(mbps: usize, mtu: usize) -> [Host; 2] {
    LazyLock::force(&SHARD);
    let hosts = [Host::new(), Host::new()];
    hosts[0].sh(format!("ip link add wire type veth peer name wire netns {}", hosts[1].thread));
    for (host, number) in hosts.iter().zip(1..) {
        host.sh(format!("ip addr add 10.99.0.{number}/16 dev wire; ip link set wire mtu {mtu} up"));
    }
    hosts[0].shape("wire", mbps, 16 * MB);
    hosts
}

pub fn builder() -> Builder {
    Endpoint::builder().keys(Key::from([7; 32]))
}

/// Answers `get`, whose request is a length, with so much of the shard.
pub fn server() -> Builder {
    let get = |request: lanebreak::Request| {
        Ok(SHARD.slice(..usize::from_le_bytes(request.body()[..].try_into().unwrap())))
    };
    builder().handle("get", Handler::inline(get))
}

pub fn ask(bytes: usize) -> Vec<u8> {
    bytes.to_le_bytes().to_vec()
}

pub fn pull_by_tcp(stream: &mut TcpStream, bytes: usize) -> Duration {
    let (mut buffer, began) = (vec![0; bytes], Instant::now());
    stream.write_all(&ask(bytes)).and_then(|()| stream.read_exact(&mut buffer)).unwrap();
    began.elapsed()
}

/// A host that owns a bridge, and a host on it for each of `addresses`, which end 10.99.
pub fn rack(addresses: &[&str]) -> (Host, Vec<Host>) {
    LazyLock::force(&SHARD);
    let switch = Host::new();
    switch.sh("ip link add rack type bridge; ip link set rack up");
    let plug = |(port, address): (usize, &&str)| {
        let host = Host::new();
        switch.sh(format!(
            "ip link add port{port} type veth peer name wire netns {}; ip link set port{port} master rack up",
            host.thread
        ));
        host.sh(format!("ip addr add 10.99.{address}/16 dev wire; ip link set wire up"));
        host
    };
    let hosts = addresses.iter().enumerate().map(plug).collect();
    (switch, hosts)
}

/// Gives this process's sockets the send buffer that they get where `net.core.wmem_max` has Linux's default.
pub fn shrink_send_buffers() {
    let bytes: libc::c_int = 212_992;
    for fd in 0..512 {
        let (mut doubled, mut length): (libc::c_int, libc::socklen_t) = (0, 4);
        // SAFETY: each pointer is to one `int`. The calls fail for what is no socket.
        unsafe {
            libc::getsockopt(fd, libc::SOL_SOCKET, libc::SO_SNDBUF, (&raw mut doubled).cast(), &mut length);
            if doubled > 2 * bytes {
                libc::setsockopt(fd, libc::SOL_SOCKET, libc::SO_SNDBUF, (&raw const bytes).cast(), 4);
            }
        }
    }
}
