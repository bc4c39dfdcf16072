//! A channel and a server that hide their endpoints follow the key file all the same. One test, since it sets the
//! process's environment.

#[path = "../../lanebreak/tests/common/address.rs"]
mod address;

use std::time::Duration;

use lanebreak::{Endpoint, Failure, KEY_FILE_VARIABLE, Key, Refusal};
use lanebreak_grpc::{Channel, Server};
use lanebreak_grpc_testbed::talk_client::TalkClient;
use lanebreak_grpc_testbed::{Note, Witness, eventually};
use tokio::time::sleep;

#[tokio::test]
async fn no_call_fails_while_the_keys_rotate() {
    let (file, old, new) = (tempfile::NamedTempFile::new().unwrap(), Key::generate(), Key::generate());
    let write = |keys: &[&Key]| {
        std::fs::write(&file, String::from_iter(keys.iter().map(|key| key.to_hex() + "\n"))).unwrap()
    };
    write(&[&old]);
    #[allow(unsafe_code, reason = "there is no other way to set it")]
    // SAFETY: this test has started no thread yet, and the harness's own only waits for it.
    unsafe {
        std::env::set_var(KEY_FILE_VARIABLE, file.path())
    };
    let address = address::own_address();
    let mut client = TalkClient::new(Channel::to(address).unwrap());
    let mut say = async |call| client.say(Witness::request(call, Note::new(call, 0, 100))).await.unwrap();
    let calling = async {
        for call in 1.. {
            say(call).await;
            sleep(Duration::from_millis(5)).await;
        }
    };
    let rotating = async {
        for keys in [[&old, &new], [&new, &old]] {
            write(&keys);
            sleep(Duration::from_secs(3)).await;
        }
        write(&[&new]);
        eventually("the old key is refused", async || {
            let stale = Endpoint::builder().keys(old.clone()).bind("127.0.0.1:0").unwrap();
            let refused = stale.ping(address, "").await.map_err(|error| error.failure);
            refused == Err(Failure::NotExecuted(Refusal::KeyMismatch))
        })
        .await;
        sleep(Duration::from_millis(100)).await;
    };
    tokio::select! {
        biased;
        served = Server::new(Witness::default().service()).serve(address) => panic!("{served:?}"),
        () = calling => {}
        () = rotating => {}
    }
}
