use std::sync::OnceLock;

use lanebreak_test_support::{forked_child_finishes, in_own_process};

use super::*;
use crate::{Endpoint, Handler};

#[test]
fn a_child_that_was_forked_during_a_close_may_close_an_endpoint_from_an_inline_handler() {
    static SERVER: OnceLock<Endpoint> = OnceLock::new();
    let close_from_a_handler = || {
        let (builder, (tell, told)) = (|| Endpoint::builder().without_keys(), std::sync::mpsc::channel());
        let close = Handler::inline(move |request| {
            SERVER.wait().close();
            (tell.send(()), Ok(request.into_body())).1
        });
        let server = SERVER.get_or_init(|| builder().handle("close", close).bind("127.0.0.1:0").unwrap());
        let client = builder().bind("127.0.0.1:0").unwrap();
        while told.try_recv().is_err() {
            let _ = client.call(server.address(), "close", "").wait();
        }
    };
    in_own_process(|| {
        let _held = waits();
        assert!(forked_child_finishes(close_from_a_handler), "the child hung");
    });
}
