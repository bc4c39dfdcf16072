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

#[test]
#[allow(unsafe_code)]
fn no_thread_keeps_the_priority_of_the_first_that_opens_a_stream() {
    lanebreak_test_support::in_own_process(|| {
        let servers = Runtime::new().unwrap();
        let (_serving, client) = servers.block_on(async { serve(repeat) });
        // SAFETY: the parameters outlive the call.
        assert_eq!(unsafe { libc::sched_setscheduler(0, libc::SCHED_IDLE, &std::mem::zeroed()) }, 0);
        resting_runtime().block_on(client.call("")).unwrap();
        let idle = std::fs::read_dir("/proc/self/task").unwrap().flatten().filter(|thread| {
            let id = thread.file_name().to_str().unwrap().parse().unwrap();
            // SAFETY: it takes no pointer.
            unsafe { libc::sched_getscheduler(id) == libc::SCHED_IDLE }
        });
        assert_eq!(idle.count(), 1);
    });
}
