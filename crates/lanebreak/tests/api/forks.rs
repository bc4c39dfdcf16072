//! A child of `fork` has none of its parent's endpoint: neither its ports nor its sessions.

use std::io::{Read, Write};

use lanebreak::{Failure, Outcome, Refusal};
use lanebreak_test_support::{forked_child_finishes, in_own_process};

use super::*;

#[test]
fn a_worker_that_was_forked_does_not_keep_its_parents_ports() {
    in_own_process(|| {
        let runtime = tokio::runtime::Runtime::new().unwrap();
        let start = |address: SocketAddr, admin: SocketAddr| {
            let _entered = runtime.enter();
            let echo = Handler::tokio(async |request| Ok(request.into_body()));
            builder().handle("echo", echo).admin(admin).bind(address)
        };
        let anywhere = SocketAddr::from(([127, 0, 0, 1], 0));
        let server = start(anywhere, anywhere).unwrap();
        bind(builder()).call(server.address(), "echo", payload(100_000)).wait().unwrap();
        let ((mut begun, mut begin), (mut ended, mut end)) =
            (std::io::pipe().unwrap(), std::io::pipe().unwrap());
        let worker = std::thread::spawn(move || {
            forked_child_finishes(|| begin.write_all(&[0]).and_then(|()| ended.read_exact(&mut [0])).unwrap())
        });
        begun.read_exact(&mut [0]).unwrap();
        server.close();
        let successor = start(server.address(), server.admin_address().unwrap());
        end.write_all(&[0]).unwrap();
        assert!(worker.join().unwrap());
        successor.unwrap();
    });
}

#[test]
fn an_inherited_endpoint_is_closed_in_the_child_and_whole_in_the_parent() {
    in_own_process(|| {
        let (server, mut client) =
            (bind(echo_builder()), Some(bind(builder().admin(([127, 0, 0, 1], 0).into()))));
        let echo = |client: &Option<Endpoint>, text| {
            client.as_ref().unwrap().call(server.address(), "echo", text).wait()
        };
        assert_eq!(echo(&client, "before").unwrap(), "before");
        let is_refused = forked_child_finishes(|| {
            assert_eq!(echo(&client, "child's").unwrap_err().failure, Failure::NotExecuted(Refusal::Closed));
            let by_name = client.take().unwrap().call("localhost:7400", "echo", "");
            assert_eq!(by_name.wait().unwrap_err().outcome(), Outcome::NotExecuted);
        });
        assert_eq!(echo(&client, "parent's").unwrap(), "parent's");
        std::net::TcpStream::connect(client.unwrap().admin_address().unwrap()).unwrap();
        assert!(is_refused);
    });
}
