//! Slow links, and few descriptors.

use lanebreak_test_support::in_own_process;
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};

use super::*;

fn succeeds_within_a_minute<T>(mut transfer: Transfer<T>) {
    let result = lanebreak::block_for(std::pin::Pin::new(&mut transfer), Duration::from_secs(60));
    result.expect("it is starved").unwrap();
}

/// The link needs nine seconds for it.
#[test]
fn a_folder_gets_through_a_link_that_carries_only_one_piece_in_a_calls_time() {
    for is_a_push in [true, false] {
        let (slow, other) = (Host::server(builder().link_gbps(0.008)), Host::server(builder()));
        write(slow.path("model/weights"), 8 * MIB);
        match is_a_push {
            true => succeeds_within_a_minute(slow.push(&other, "model", "copy")),
            false => succeeds_within_a_minute(other.pull(&slow, "model", "copy")),
        }
        assert!(other.has("copy", &contents(&slow.path("model"))));
    }
}

/// Takes all of this process's descriptors but `free`.
fn leave_descriptors(free: usize) -> Vec<fs::File> {
    setrlimit(Resource::Nofile, Rlimit { current: Some(1_024), ..getrlimit(Resource::Nofile) }).unwrap();
    let mut taken = Vec::from_iter(std::iter::from_fn(|| fs::File::open("/dev/null").ok()));
    taken.split_off(free)
}

#[test]
fn a_server_that_is_short_of_descriptors_for_its_survey_has_the_pull_wait() {
    in_own_process(|| {
        let (client, server) = (Host::client(), Host::server(builder()));
        write(server.path("model/weights"), 10);
        client.endpoint.ping(server.endpoint.address(), "").wait().unwrap();
        let taken = leave_descriptors(2);
        let pull = client.pull(&server, "model", "copy");
        // A survey tries for two seconds.
        std::thread::sleep(Duration::from_secs(3));
        drop(taken);
        finish(pull).unwrap();
    });
}

#[test]
fn a_push_from_shared_memory_leaves_its_program_descriptors() {
    in_own_process(|| {
        let client = Host { root: TempDir::new_in("/dev/shm").unwrap(), ..Host::client() };
        let server = Host::server(builder());
        (0..300).for_each(|number| write(client.path(&format!("model/{number}")), 10));
        let _taken = leave_descriptors(120);
        finish(client.push(&server, "model", "copy")).unwrap();
    });
}

#[test]
fn a_folder_gets_through_a_link_that_carries_no_whole_piece_in_a_calls_time() {
    let (slow, other) = (Host::server(builder().link_gbps(0.003)), Host::server(builder()));
    write(slow.path("model/weights"), MIB + 10);
    succeeds_within_a_minute(slow.push(&other, "model", "pushed/copy"));
    succeeds_within_a_minute(other.pull(&slow, "model", "pulled"));
    let sent = contents(&slow.path("model"));
    assert!(other.has("pushed/copy", &sent) && other.has("pulled", &sent));
}

#[test]
fn an_endpoint_whose_memory_holds_no_whole_piece_takes_and_gives_folders() {
    let (small, other) = (Host::server(builder().memory_bytes(1_000_000)), Host::server(builder()));
    write(other.path("model/weights"), 3 * MIB);
    fs::create_dir(other.path("back")).unwrap();
    succeeds_within_a_minute(other.push(&small, "model", "pushed/copy"));
    succeeds_within_a_minute(small.pull(&other, "model", "pulled"));
    succeeds_within_a_minute(other.pull(&small, "pushed/copy", "back/copy"));
    let sent = contents(&other.path("model"));
    assert!(small.has("pulled", &sent) && other.has("back/copy", &sent));
}

#[test]
fn a_push_goes_on_from_the_slice_that_was_lost() {
    use lanebreak::{Handler, Request, Responder};

    // Its memory takes only a quarter of a piece, and the third of those is lost.
    let (client, server, front) =
        (Host::client(), Host::server(builder()), Host::server(builder().memory_bytes(1_000_000)));
    let (behind, relay, slices) =
        (server.endpoint.address(), Host::client(), std::sync::Mutex::new((0, Vec::new())));
    let (pass, passed) = std::sync::mpsc::channel::<(Request, Responder)>();
    let lose_some = move |request: Request, responder| {
        let (count, lost) = &mut *slices.lock().unwrap();
        let is_a_slice = request.body().len() > 10_000;
        *count += usize::from(is_a_slice);
        if is_a_slice && *count == 3 { lost.push(responder) } else { drop(pass.send((request, responder))) }
    };
    front.endpoint.handle("lanebreak.folder.push", Handler::deferred(lose_some));
    let (note, lengths) = std::sync::mpsc::channel();
    std::thread::spawn(move || {
        for (request, responder) in passed {
            let _ = note.send(request.body().len());
            let answer = relay.endpoint.call(behind, "lanebreak.folder.push", request.into_body()).wait();
            responder.respond(answer.map_err(|_| lanebreak::Status::new(412, "stale").into()));
        }
    });
    write(client.path("model/weights"), MIB);
    succeeds_within_a_minute(client.push(&front, "model", "copy"));
    assert!(server.has("copy", &contents(&client.path("model"))));
    assert!(lengths.try_iter().sum::<usize>() < MIB * 3 / 2, "the first two were sent again");
}

#[test]
fn a_manifest_gets_through_a_link_that_takes_longer_than_a_call_over_it() {
    let (client, server) = (Host::client(), Host::server(builder().link_gbps(0.0008)));
    (0..1_500).for_each(|number| write(client.path(&format!("model/{number:0200}")), 0));
    let limit = Duration::from_secs(100);
    let mut push = client.push(&server, "model", "model");
    lanebreak::block_for(std::pin::Pin::new(&mut push), limit).expect("the push is still running").unwrap();
    let mut pull = client.pull(&server, "model", "copy");
    lanebreak::block_for(std::pin::Pin::new(&mut pull), limit).expect("the pull is still running").unwrap();
    assert!(client.has("copy", &contents(&client.path("model"))));
}
