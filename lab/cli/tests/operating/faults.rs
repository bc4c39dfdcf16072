//! Copies through a switch that mistreats packets, to a server that keeps being killed.

use std::fs;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::SeqCst;
use std::time::{Duration, Instant};

use lanebreak_switch::model::{Fabric, Fault};

use crate::rack::Racks;
use crate::support::*;

const CLIENTS: usize = 4;
const KILLS: usize = 6;

#[test]
fn whatever_fails_a_file_is_always_one_whole_version() {
    let site = Site::new();
    let fabric = Fabric {
        racks: 1,
        hosts_per_rack: CLIENTS + 1,
        link_bits_per_second: 300_000_000,
        ..Fabric::default()
    };
    let racks = Racks::start(fabric);
    for fault in [Fault::Loss, Fault::Duplicate, Fault::Reorder, Fault::Corrupt] {
        racks.panels[0].set_fault(0, fault, 1.0);
    }
    // Versions of one length, and one that differs.
    let versions = [(0, 4_000_000), (1, 4_000_000), (2, 3_000_000)]
        .map(|(nth, length)| site.write_random(&format!("v{nth}"), length));
    let version_at = |path: &str| {
        let bytes = fs::read(site.path(path)).ok()?;
        Some(versions.iter().position(|version| *version == bytes).expect("a file is no version"))
    };
    let (plan, kills, began) = (&racks.plan, AtomicUsize::new(0), Instant::now());
    let copy_until_done = |host: usize, words: String| {
        while !site
            .command(&format!("cp {words} --bind {}", plan.bind_address(host)))
            .output()
            .unwrap()
            .status
            .success()
        {
            assert!(began.elapsed() < Duration::from_secs(60), "never finished: {words}");
        }
    };
    let serve =
        || site.serve(&plan.bind_address(0).to_string(), &format!("--alias {}", plan.peer_address(1, 0))).0;
    fs::copy(site.path("v0"), site.path("served/1")).unwrap();
    let mut server = serve();

    std::thread::scope(|scope| {
        // Two hosts each keep replacing a file of their own. The other two keep fetching the first of those.
        let client = |host: usize| {
            let peer = plan.peer_address(host, 0);
            for round in (1..).take_while(|_| kills.load(SeqCst) < KILLS) {
                if host <= 2 {
                    copy_until_done(host, format!("v{} {peer}/{host}", round % 3));
                    assert_eq!(version_at(&format!("served/{host}")), Some(round % 3));
                } else {
                    copy_until_done(host, format!("{peer}/1 fetched-{host}"));
                    assert!(version_at(&format!("fetched-{host}")).is_some());
                }
            }
        };
        let clients: Vec<_> = (1..=CLIENTS).map(|host| scope.spawn(move || client(host))).collect();
        let mut kill_at = Instant::now() + Duration::from_millis(450);
        while !clients.iter().all(|client| client.is_finished()) {
            ["served/1", "served/2", "fetched-3", "fetched-4"]
                .into_iter()
                .for_each(|path| _ = version_at(path));
            if Instant::now() >= kill_at && kills.fetch_add(1, SeqCst) < KILLS {
                server.signal(rustix::process::Signal::KILL);
                server.wait();
                (server, kill_at) = (serve(), Instant::now() + Duration::from_millis(450));
            }
            std::thread::sleep(Duration::from_millis(10));
        }
    });
}
