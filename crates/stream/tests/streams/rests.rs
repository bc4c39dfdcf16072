//! A program without Tokio of its own, whose runtime runs only while it waits.

use tokio::runtime::Runtime;

use crate::*;

fn resting_runtime() -> Runtime {
    tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap()
}

#[test]
fn a_call_that_is_dropped_loses_its_handler_though_its_runtime_runs_no_more() {
    for wait in [Duration::ZERO, LONG] {
        let (servers, clients) = (Runtime::new().unwrap(), resting_runtime());
        let pair = servers.block_on(async { Pair::new() });
        let client = pair.client();
        let mut call = Box::pin(client.call("hang"));
        assert!(clients.block_on(async { futures_util::FutureExt::now_or_never(&mut call) }).is_none());
        servers.block_on(eventually(|| pair.counts.begun.load(SeqCst) == 1));
        std::thread::sleep(wait);
        drop(call);
        servers.block_on(pair.keeps_nothing());
    }
}

#[test]
fn a_sender_that_is_dropped_ends_its_handler_though_its_runtime_runs_no_more() {
    let (servers, clients) = (Runtime::new().unwrap(), resting_runtime());
    let (pair, (mut sender, requests)) = (servers.block_on(async { Pair::new() }), channel());
    clients.block_on(sender.send("hang")).unwrap();
    let _responses = clients.block_on(pair.client().open(requests)).unwrap();
    servers.block_on(eventually(|| pair.counts.begun.load(SeqCst) == 1));
    drop(sender);
    servers.block_on(pair.keeps_nothing());
}

#[test]
fn a_port_is_free_once_its_runtime_and_its_endpoint_are_dropped() {
    let (servers, address) = (Runtime::new().unwrap(), address::own_address());
    let (serving, _) = servers.block_on(async { serve(repeat) });
    for _ in 0..200 {
        let (clients, calling) = (resting_runtime(), builder().bind(address).expect("its port was free"));
        clients.block_on(async {
            let (mut sender, requests) = channel();
            let mut responses =
                Client::new(&calling, serving.address(), "talk").open(requests).await.unwrap();
            sender.send(item(0)).await.unwrap();
            expect(&mut responses, 0..1).await;
        });
        drop((clients, calling));
    }
}
