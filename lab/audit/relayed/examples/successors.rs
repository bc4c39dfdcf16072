//! Callers wait for a closed server's successor, so that their hellos arrive while it starts. All should succeed.

use std::collections::BTreeMap;
use std::thread::sleep;
use std::time::Duration;

use lanebreak::{Endpoint, Key, Lane};

const CALLERS: usize = 64;
const RESTARTS: usize = 100;
const PAUSE: Duration = Duration::from_millis(50);

fn main() -> anyhow::Result<()> {
    let mut kept = true;
    for threads in [1, 2, 6] {
        kept &= trial(threads)?;
    }
    anyhow::ensure!(kept, "a promise was broken");
    Ok(())
}

fn trial(threads: usize) -> anyhow::Result<bool> {
    let key = Key::generate();
    let builder = || Endpoint::builder().keys(key.clone());
    let callers = (0..CALLERS).map(|_| builder().bind("127.0.0.1:0")).collect::<Result<Vec<_>, _>>()?;
    let mut server = builder().threads(Lane::Express, threads).bind("127.0.0.1:0")?;
    let address = server.address();

    let (mut errors, mut spoilt) = (BTreeMap::<_, usize>::new(), 0);
    for _ in 0..RESTARTS {
        server.drain().wait();
        server.close();
        drop(server);
        sleep(PAUSE);
        let calls = Vec::from_iter(callers.iter().map(|caller| caller.ping(address, "hello")));
        sleep(PAUSE);
        server = builder().threads(Lane::Express, threads).bind(address)?;

        let failed = Vec::from_iter(calls.into_iter().filter_map(|call| call.wait().err()));
        spoilt += usize::from(!failed.is_empty());
        failed.iter().for_each(|error| *errors.entry(format!("{error:?}")).or_default() += 1);
    }
    println!("{threads} express threads: {spoilt} of {RESTARTS} restarts cost a call, {errors:?}");
    Ok(spoilt == 0)
}
