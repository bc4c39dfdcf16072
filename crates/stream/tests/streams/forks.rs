//! Workers that were forked from one process, as a web server's are. One may follow another at the same address.

use std::io::{Read, Write};

use lanebreak_test_support::in_own_process;

use crate::*;

/// Opens a stream to a server that answers with the number that it was given.
fn number_of_a_new_stream() -> Bytes {
    let telling =
        Handler::inline(|call| Ok(forged::frame(0, &[(0, &call.body()[1..9]), forged::FINISHED]).into()));
    let endpoint = builder().handle("tell", telling.for_streams()).bind("127.0.0.1:0").unwrap();
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap();
    runtime.block_on(Client::new(&endpoint, endpoint.address(), "tell").call("")).unwrap()
}

#[test]
#[allow(unsafe_code)]
fn forked_clients_do_not_give_their_streams_the_same_numbers() {
    in_own_process(|| {
        // As any program has, by the time that it forks.
        let _seeded = std::hash::RandomState::new();
        let [first, second] = [(); 2].map(|()| {
            let (mut reader, mut writer) = std::io::pipe().unwrap();
            // SAFETY: the only other thread is the harness's, which waits and holds no lock.
            if unsafe { libc::fork() } == 0 {
                writer.write_all(&number_of_a_new_stream()).unwrap();
                // SAFETY: it only ends the child.
                unsafe { libc::_exit(0) }
            }
            drop(writer);
            let mut number = [0; 8];
            reader.read_exact(&mut number).unwrap();
            number
        });
        assert_ne!(first, second);
    });
}
