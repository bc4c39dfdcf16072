//! A server restarts under more callers than it can shake hands with.

use std::process::Command;

use lanebreak_test_support::{expect_failure, in_own_network};

use super::*;

const SERVER: &str = "127.0.0.2:7400";
/// It stands for a server whose processor can finish only so many handshakes.
const ONE_CONNECTION_A_SECOND: &str = "table inet t { chain c { type filter hook input priority 0; \
    tcp dport 7400 tcp flags syn limit rate over 1/second burst 1 packets drop; }; }";

/// P28.
#[test]
fn a_restart_costs_no_call_that_begins_a_second_later_however_few_handshakes_the_server_can_do() {
    in_own_network(|| {
        let ca = Authority::new("root");
        let [servers_files, callers_files] = [TRAINER, WORKER].map(|name| ca.folder_for(name));
        let server = builder(&servers_files).bind(SERVER).unwrap();
        let callers = Vec::from_iter((0..24).map(|_| endpoint(&callers_files)));
        callers.iter().for_each(|caller| eventually(|| who(caller, &server).is_ok()));
        server.close();
        drop(server);
        assert!(Command::new("nft").arg(ONE_CONNECTION_A_SECOND).status().unwrap().success());
        let _successor = builder(&servers_files).bind(SERVER).unwrap();
        thread::sleep(Duration::from_secs(1));
        let calls = Vec::from_iter(callers.iter().map(|caller| caller.call(SERVER, "who", "")));
        let failures = Vec::from_iter(calls.into_iter().filter_map(|call| Some(call.wait().err()?.failure)));
        expect_failure(
            "bug-a-restart-under-many-certified-callers-fails-calls-for-seconds",
            "NotExecuted",
            || {
                assert_eq!(failures, []);
            },
        );
    });
}
