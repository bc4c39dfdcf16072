//! The metrics port has no key, so whoever reaches it must not be able to use the server up.

use std::fs;
use std::io::{Read, Write};
use std::net::TcpStream;
use std::time::Duration;

use rustix::process::{Pid, Resource, Rlimit, prlimit};

use crate::support::*;

fn start(site: &Site) -> (Process, String) {
    let mut server = site.start("serve served --listen 127.0.0.1:0 --metrics 127.0.0.1:0");
    let address = server.wait_for("metrics at http://").trim_end_matches("/metrics").into();
    server.wait_for("listening on ");
    (server, address)
}

fn send(address: &str, request: &str) -> TcpStream {
    let mut connection = TcpStream::connect(address).unwrap();
    connection.set_read_timeout(Some(Duration::from_secs(20))).unwrap();
    connection.write_all(request.as_bytes()).unwrap();
    connection
}

fn response(mut connection: TcpStream) -> String {
    let mut response = String::new();
    connection.read_to_string(&mut response).unwrap();
    response
}

const SCRAPE: &str = "GET /metrics HTTP/1.0\r\n\r\n";

#[test]
fn a_line_without_end_takes_no_memory() {
    let site = Site::new();
    let (server, address) = start(&site);
    let (before, mut stranger) = (server.peak_memory_bytes(), send(&address, ""));
    let _ = (0..128).try_for_each(|_| stranger.write_all(&vec![b'a'; 1 << 20]));
    let grown_mib = (server.peak_memory_bytes() - before) >> 20;
    assert!(grown_mib < 32, "it grew by {grown_mib} MiB");
    assert_says(&response(send(&address, SCRAPE)), "200 OK");
}

#[test]
fn idle_connections_take_few_descriptors_and_keep_no_scraper_out() {
    let site = Site::new();
    let (server, address) = start(&site);
    let descriptors = || fs::read_dir(format!("/proc/{}/fd", server.id())).unwrap().count();
    let before = descriptors();
    let _strangers = Vec::from_iter((0..120).map(|_| send(&address, "GET /met")));
    assert_says(&response(send(&address, SCRAPE)), "# TYPE lanebreak_");
    assert!(descriptors() < before + 64, "from {before} to {}", descriptors());
}

#[test]
fn the_port_outlasts_a_want_of_descriptors() {
    let site = Site::new();
    let (server, address) = start(&site);
    let limit = |limit| prlimit(Pid::from_raw(server.id() as i32), Resource::Nofile, limit).unwrap();
    let maximum = rustix::process::getrlimit(Resource::Nofile).maximum;
    let usual = limit(Rlimit { current: Some(3), maximum });
    let _early = [(); 2].map(|()| send(&address, SCRAPE));
    std::thread::sleep(Duration::from_millis(200));
    limit(usual);
    assert_says(&response(send(&address, SCRAPE)), "200 OK");
}

#[test]
fn only_the_page_is_served_however_its_request_is_cut() {
    let site = Site::new();
    let (_server, address) = start(&site);
    let mut slow = send(&address, "GET /metrics?x=1 HTTP/1.1\r\nConnection: close\r\n\r");
    assert_says(&response(send(&address, "GET / HTTP/1.0\r\n\r\n")), "404 Not Found");
    assert!(response(send(&address, "HEAD /metrics HTTP/1.0\r\n\r\n")).ends_with("\r\n\r\n"));
    slow.write_all(b"\n").unwrap();
    assert_says(&response(slow), "# TYPE lanebreak_");
}

#[test]
fn idle_connections_from_its_own_address_do_not_cut_a_probe_that_is_slow_to_ask() {
    let site = Site::new();
    let (_server, address) = start(&site);
    let _silent = Vec::from_iter((0..300).map(|_| send(&address, "")));
    let mut probe = send(&address, "");
    let _idle = Vec::from_iter((0..40).map(|_| send(&address, "GET /met")));
    // By then all that will be accepted have been.
    assert_says(&response(send(&address, SCRAPE)), "200 OK");
    probe.write_all(SCRAPE.as_bytes()).unwrap();
    assert_says(&response(probe), "200 OK");
}
