//! A proxy lies between the caller and the server. It acknowledges all that it takes, whatever becomes of that.

use std::io::{Read, Write};
use std::net::{Shutdown, TcpListener, TcpStream};
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;

use super::*;

const BEHIND_THE_PROXY: &str = "127.0.0.4:7400";
/// The first bytes of connections (rule C2).
const FOR_EXPRESS: u8 = 0x21;
const FOR_PAGES: u8 = 0x22;
const FOR_BULK: u8 = 0x30;

/// Listens at [`SERVER`], and closes each connection for which it finds no server.
#[derive(Clone, Default)]
struct Proxy(Arc<Mutex<Vec<Arc<Relayed>>>>);

struct Relayed {
    purpose: u8,
    began: Instant,
    /// It passes nothing on, not even a close.
    is_broken: AtomicBool,
}

impl Proxy {
    fn start() -> Self {
        let (proxy, listener) = (Self::default(), TcpListener::bind(SERVER).unwrap());
        let all = proxy.0.clone();
        thread::spawn(move || {
            for near in listener.incoming().flatten() {
                let (mut purpose, began) = ([0], Instant::now());
                _ = near.peek(&mut purpose);
                let relayed = Arc::new(Relayed { purpose: purpose[0], began, is_broken: false.into() });
                all.lock().unwrap().push(relayed.clone());
                let Ok(far) = TcpStream::connect(BEHIND_THE_PROXY) else { continue };
                relayed.clone().pump(near.try_clone().unwrap(), far.try_clone().unwrap());
                relayed.pump(far, near);
            }
        });
        proxy
    }

    /// Those that it has taken so far.
    fn connections(&self, is_wanted: impl Fn(u8) -> bool) -> Vec<Arc<Relayed>> {
        self.0.lock().unwrap().iter().filter(|it| is_wanted(it.purpose)).cloned().collect()
    }

    fn break_those(&self, is_wanted: impl Fn(u8) -> bool) {
        self.connections(is_wanted).iter().for_each(|it| it.is_broken.store(true, Relaxed));
    }
}

impl Relayed {
    fn pump(self: Arc<Self>, mut from: TcpStream, mut to: TcpStream) {
        to.set_nodelay(true).unwrap();
        thread::spawn(move || {
            let mut bytes = vec![0; 1 << 16];
            while let Ok(count @ 1..) = from.read(&mut bytes) {
                if !self.is_broken.load(Relaxed) {
                    _ = to.write_all(&bytes[..count]);
                }
            }
            if !self.is_broken.load(Relaxed) {
                _ = to.shutdown(Shutdown::Both);
            }
        });
    }
}

fn server_behind_the_proxy() -> Endpoint {
    serving(builder()).tcp(true).alias(SERVER.parse().unwrap()).bind(BEHIND_THE_PROXY).unwrap()
}

fn scene() -> (Proxy, Endpoint, Endpoint) {
    block(&[ALL_UDP]);
    let scene = (Proxy::start(), server_behind_the_proxy(), builder().bind(CALLER).unwrap());
    assert_served(&scene.2);
    scene
}

#[test]
fn connections_that_break_in_silence_beyond_a_proxy_are_replaced_in_time_for_a_call() {
    in_own_network(|| {
        let (proxy, _server, caller) = scene();
        for bytes in SIZES {
            proxy.break_those(|_| true);
            let stopwatch = Stopwatch::start();
            let result = call(&caller, bytes);
            stopwatch.unless_stalled(Duration::from_millis(300), || result.unwrap());
            assert_served(&caller);
        }
    });
}

#[test]
fn the_further_connections_of_long_messages_are_replaced_together() {
    in_own_network(|| {
        let ((proxy, _server, caller), is_further) = (scene(), |purpose| purpose > FOR_BULK);
        eventually(|| call(&caller, 20_000_000).is_ok() && !proxy.connections(is_further).is_empty());
        proxy.break_those(is_further);
        let stopwatch = Stopwatch::start();
        let result = call(&caller, 20_000_000);
        stopwatch.unless_stalled(Duration::from_millis(300), || result.unwrap());
    });
}

#[test]
fn a_connection_for_pages_that_breaks_beyond_a_proxy_is_replaced() {
    in_own_network(|| {
        let (proxy, _server, caller) = scene();
        let pages = || caller.stats().counters.pages_received;
        eventually(|| caller.call(SERVER, "page", "").wait().is_ok() && pages() > 0);
        proxy.break_those(|purpose| purpose == FOR_PAGES);
        let before = pages();
        eventually(|| caller.call(SERVER, "page", "").wait().is_ok() && pages() > before);
    });
}

#[test]
fn connections_that_are_only_quiet_are_kept() {
    in_own_network(|| {
        let (proxy, _server, caller) = scene();
        let firsts = || proxy.connections(|purpose| [FOR_EXPRESS, FOR_BULK].contains(&purpose)).len();
        let (before, stopwatch) = (firsts(), Stopwatch::start());
        for bytes in SIZES.repeat(3) {
            _ = call(&caller, bytes);
            thread::sleep(Duration::from_millis(250));
        }
        stopwatch.unless_stalled(Duration::from_millis(100), || assert_eq!(firsts(), before));
    });
}

/// Any two attempts that are close together will do, so a stall of the machine only costs another look.
#[test]
fn a_proxy_whose_server_is_down_is_still_tried_more_than_once_a_second() {
    in_own_network(|| {
        block(&[ALL_UDP]);
        let (proxy, caller) = (Proxy::start(), builder().bind(CALLER).unwrap());
        eventually(|| {
            call(&caller, 100).unwrap_err();
            let attempts = proxy.connections(|_| true);
            attempts.windows(2).skip(4).any(|pair| pair[1].began - pair[0].began < Duration::from_secs(1))
        });
        let _server = server_behind_the_proxy();
        eventually(|| call(&caller, 100).is_ok());
    });
}
