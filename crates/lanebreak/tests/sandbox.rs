//! Endpoints in a sandbox that refuses socket options, as strict seccomp profiles do, or accepts and ignores them, as gVisor does.

use std::io;
use std::sync::{Arc, Mutex};

use lanebreak::{Builder, Bytes, Endpoint, Fallback, Handler, Key};
use lanebreak_test_support::certificates::Authority;
use libc::{IPPROTO_IP, SOL_SOCKET, SOL_UDP, c_int};
use seccompiler::{
    BpfProgram, SeccompAction, SeccompCmpArgLen, SeccompCmpOp, SeccompCondition, SeccompFilter, SeccompRule,
};

fn builder() -> Builder {
    Endpoint::builder()
        .keys(Key::from([7; 32]))
        .handle("echo", Handler::inline(|request| Ok(request.into_body())))
}

/// Binds from a thread in which `setsockopt` fails for `option`, or for all. The endpoint's threads inherit that.
fn bind_without(option: Option<(c_int, c_int)>, address: &'static str) -> Endpoint {
    bind_where(option, libc::EPERM, address)
}

/// The same with any `errno`. With 0, `setsockopt` succeeds and does nothing.
fn bind_where(option: Option<(c_int, c_int)>, errno: c_int, address: &'static str) -> Endpoint {
    let confined = std::thread::spawn(move || {
        confine_this_thread(libc::SYS_setsockopt, option, errno);
        builder().bind(address).unwrap()
    });
    confined.join().unwrap()
}

fn confine_this_thread(syscall: libc::c_long, option: Option<(c_int, c_int)>, errno: c_int) {
    let is = |argument, value| {
        SeccompCondition::new(argument, SeccompCmpArgLen::Dword, SeccompCmpOp::Eq, value as u64).unwrap()
    };
    let rule = option.map(|(level, name)| SeccompRule::new(vec![is(1, level), is(2, name)]).unwrap());
    let (rules, refuse) = ([(syscall, Vec::from_iter(rule))], SeccompAction::Errno(errno as u32));
    let architecture = std::env::consts::ARCH.try_into().unwrap();
    let filter = SeccompFilter::new(rules.into(), SeccompAction::Allow, refuse, architecture).unwrap();
    seccompiler::apply_filter(&BpfProgram::try_from(filter).unwrap()).unwrap();
}

fn echo_short_and_long(client: &Endpoint, server: &Endpoint) {
    let requests =
        [0, 100, 8_000, 300_000].map(|length| Bytes::from_iter((0..length).map(|i: u32| (i % 251) as u8)));
    let responses = client.step(requests.iter().map(|request| (server.address(), "echo", request.clone())));
    assert!(responses.wait().into_iter().map(Result::unwrap).eq(requests));
}

#[derive(Clone, Default)]
struct Log(Arc<Mutex<Vec<u8>>>);

impl io::Write for Log {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        self.0.lock().unwrap().write(bytes)
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

#[test]
fn an_endpoint_finds_out_that_sorting_is_accepted_and_ignored() {
    // The other test counts the warnings of its process.
    lanebreak_test_support::in_own_process(|| {
        let free = builder().bind("127.0.0.1:0").unwrap();
        for name in [libc::SO_REUSEPORT, libc::SO_ATTACH_REUSEPORT_CBPF] {
            let confined = bind_where(Some((SOL_SOCKET, name)), 0, "127.0.0.1:0");
            assert!(confined.fallbacks().contains(&Fallback::NoSorting), "option {name}");
            echo_short_and_long(&confined, &free);
            echo_short_and_long(&free, &confined);
        }
    });
}

#[test]
fn a_server_on_any_address_takes_ipv4_calls_though_only_ipv4s_option_tells_their_address() {
    lanebreak_test_support::in_own_process(|| {
        let server = bind_where(Some((libc::IPPROTO_IPV6, libc::IPV6_RECVPKTINFO)), 0, "0.0.0.0:0");
        let (client, port) = (builder().bind("127.0.0.1:0").unwrap(), server.address().port());
        assert_eq!(client.call(format!("127.0.0.1:{port}").as_str(), "echo", "hi").wait().unwrap(), "hi");
    });
}

#[test]
fn certificates_need_no_option_of_tcp() {
    lanebreak_test_support::in_own_process(|| {
        let files = Authority::new("root").folder_for("spiffe://example.org/worker");
        for name in [libc::TCP_NODELAY, libc::TCP_MAXSEG, libc::TCP_KEEPIDLE, libc::TCP_USER_TIMEOUT] {
            confine_this_thread(libc::SYS_setsockopt, Some((libc::IPPROTO_TCP, name)), libc::EPERM);
        }
        let [client, server] = [(); 2].map(|()| {
            let builder = Endpoint::builder().certificate(files.path("tls.crt")).ca(files.path("ca.crt"));
            builder.private_key(files.path("tls.key")).bind("127.0.0.1:0").unwrap()
        });
        client.ping(server.address(), "").wait().unwrap();
    });
}

#[test]
fn packets_grow_though_the_kernel_does_not_tell_a_routes_mtu() {
    lanebreak_test_support::in_own_process(|| {
        const BYTES: usize = 1_000_000;
        confine_this_thread(libc::SYS_getsockopt, Some((IPPROTO_IP, libc::IP_MTU)), libc::ENOPROTOOPT);
        let [client, server] = [(); 2].map(|()| builder().bind("127.0.0.1:0").unwrap());
        let packets_of_a_call = |_| {
            let earlier = server.stats().counters.packets_received;
            client.call(server.address(), "echo", vec![0; BYTES]).wait().unwrap();
            server.stats().counters.packets_received - earlier
        };
        let fewest = (0..10).map(packets_of_a_call).min().unwrap() as usize;
        lanebreak_test_support::expect_failure("bug-long-calls-are-slow-in-gvisor", "packets", || {
            assert!(fewest < BYTES / 3_000, "{fewest} packets");
        });
    });
}

/// One test, since a warning is given once in a process.
#[test]
fn an_endpoint_does_without_any_option_that_is_refused_and_says_so_once() {
    let log = Log::default();
    let writer = log.clone();
    tracing_subscriber::fmt().with_ansi(false).with_writer(move || writer.clone()).init();
    let free = builder().bind("127.0.0.1:0").unwrap();
    let options = [
        (SOL_SOCKET, libc::SO_RCVBUF, Fallback::SmallBuffers),
        (SOL_SOCKET, libc::SO_SNDBUF, Fallback::SmallBuffers),
        (SOL_UDP, libc::UDP_SEGMENT, Fallback::NoOffloads),
        (SOL_UDP, libc::UDP_GRO, Fallback::NoOffloads),
        (SOL_SOCKET, libc::SO_REUSEPORT, Fallback::NoSorting),
        (SOL_SOCKET, libc::SO_ATTACH_REUSEPORT_CBPF, Fallback::NoSorting),
        (IPPROTO_IP, libc::IP_RECVTOS, Fallback::NoEcn),
        (SOL_SOCKET, libc::SO_TIMESTAMPNS, Fallback::NoArrivalTimes),
        (IPPROTO_IP, libc::IP_MTU_DISCOVER, Fallback::MayFragment),
    ];
    // On a host whose sockets are large unasked, nothing is lost by not asking.
    let is_large = |setting| {
        let bytes = std::fs::read_to_string(format!("/proc/sys/net/core/{setting}_default"));
        bytes.map_or(true, |bytes| bytes.trim().parse::<usize>().unwrap() >= 8 << 20)
    };
    let skipped = if is_large("rmem") || is_large("wmem") { 2 } else { 0 };
    for (level, name, fallback) in options.into_iter().skip(skipped) {
        let confined = bind_without(Some((level, name)), "127.0.0.1:0");
        let mut expected = [free.fallbacks(), vec![fallback]].concat();
        expected.sort();
        expected.dedup();
        assert_eq!(confined.fallbacks(), expected);
        echo_short_and_long(&confined, &free);
        echo_short_and_long(&free, &confined);
    }

    let [client, server] = ["0.0.0.0:0", "127.0.0.1:0"].map(|address| bind_without(None, address));
    echo_short_and_long(&client, &server);
    assert!(client.fallbacks().contains(&Fallback::NoLocalAddresses));
    let log = String::from_utf8(log.0.lock().unwrap().clone()).unwrap();
    for fallback in client.fallbacks() {
        assert_eq!(log.matches(&format!("WARN lanebreak: falling back to {fallback}")).count(), 1, "{log}");
    }
}
