//! Bulk threads give way to others, except while a message is short of time (rule B5).

use std::cell::RefCell;
use std::fs;
use std::path::Path;

use lanebreak::Lane;
use lanebreak_test_support::{in_own_process, skip};

use super::*;

/// The time slice of the thread with this folder in `/proc`, in nanoseconds.
fn slice_of(thread: &Path) -> Option<u64> {
    let facts = fs::read_to_string(thread.join("sched")).ok()?;
    facts.lines().find(|line| line.starts_with("se.slice"))?.rsplit(' ').next()?.parse().ok()
}

/// Whether each bulk thread has the `usual` slice, and not the short one with which it takes other threads' cores.
fn giving_way(usual: u64) -> Vec<bool> {
    let threads = fs::read_dir("/proc/self/task").unwrap().flatten().map(|entry| entry.path());
    let bulk =
        threads.filter(|path| fs::read_to_string(path.join("comm")).is_ok_and(|name| name == "lb-bulk\n"));
    bulk.map(|path| slice_of(&path) == Some(usual)).collect()
}

#[test]
fn a_bulk_thread_stops_giving_way_only_while_its_message_is_short_of_time() {
    in_own_process(|| {
        let slices = std::thread::spawn(|| {
            [lanebreak_udp::shorten_time_slice, lanebreak_udp::restore_time_slice].map(|choose| {
                choose();
                slice_of(Path::new("/proc/thread-self"))
            })
        });
        let usual = match slices.join().unwrap() {
            [Some(short), Some(usual)] if short < usual => usual,
            _ => return skip("a thread cannot choose its time slice, or see it"),
        };
        let server = bind(echo_builder().threads(Lane::Bulk, 1));
        let caller = bind(builder().threads(Lane::Bulk, 1).link_gbps(0.02));
        let all_give_way = || {
            _ = caller.call(server.address(), "echo", payload(30_000)).wait();
            giving_way(usual) == [true, true]
        };
        eventually("giving way at first", all_give_way);

        // The link needs three quarters of the call's time.
        let shard = payload(3_400_000);
        let start = || caller.call(server.address(), "echo", shard.clone());
        let call = RefCell::new(start());
        eventually("not giving way", || {
            if call.borrow_mut().try_result().is_some() {
                call.replace(start());
            }
            giving_way(usual).contains(&false)
        });
        call.borrow().cancel();
        eventually("giving way again", all_give_way);
    });
}
