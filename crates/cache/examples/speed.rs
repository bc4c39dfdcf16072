//! The cache's speed on loopback, with four servers in this process. Every answer is checked.
//!
//! `cargo run --release -p lanebreak-cache --example speed`

use std::time::Instant;

use lanebreak::{Bytes, Endpoint, Key};
use lanebreak_cache::{Client, Options, Server};

#[tokio::main(flavor = "current_thread")]
async fn main() {
    let builder = || Endpoint::builder().keys(Key::from([7; 32]));
    let servers =
        [(); 4].map(|()| Server::new(512 << 20).serve(builder(), Some(1)).bind("127.0.0.1:0").unwrap());
    let names = servers.each_ref().map(|it| it.address().to_string());
    let options = Options { timeout: std::time::Duration::from_millis(1_900), streams: None };
    let client = Client::new(&names, options, builder).unwrap();
    let key = |number: usize| format!("model/layer/{number:032}");
    let value = |number: usize| Bytes::from(format!("{number:0100}"));

    let (count, began) = (20_000, Instant::now());
    for number in 0..count {
        assert_eq!(client.set([(key(number), value(number))]).await, [Ok(())]);
    }
    let (store, began) = (began.elapsed() / count as u32, Instant::now());
    for number in 0..count {
        assert_eq!(client.exists([key(number)]).await, [Ok(true)]);
    }
    let (lookup, began) = (began.elapsed() / count as u32, Instant::now());
    for number in 0..count {
        assert_eq!(client.load([key(number)]).await, [Ok(Some(value(number)))]);
    }
    println!("one key: lookup {lookup:.1?}, load {:.1?}, store {store:.1?}", began.elapsed() / count as u32);

    let (large, began) = (Bytes::from(vec![7; 8 << 20]), Instant::now());
    for _ in 0..20 {
        assert!(
            client
                .set((0..8).map(|it| (format!("large{it}"), large.clone())))
                .await
                .iter()
                .all(Result::is_ok)
        );
        assert!(
            client
                .load((0..8).map(|it| format!("large{it}")))
                .await
                .iter()
                .all(|it| *it == Ok(Some(large.clone())))
        );
    }
    println!("8 MiB values: {:.2} GB/s", (40 * 8 * large.len()) as f64 / began.elapsed().as_secs_f64() / 1e9);

    // Each batch stores 100 new keys, and looks up 1,000, most of them among a busy few.
    let (mut random, mut stored, began) = (fastrand::Rng::with_seed(1), count, Instant::now());
    for _ in 0..3_000 {
        assert!(
            client.set((stored..stored + 100).map(|it| (key(it), value(it)))).await.iter().all(Result::is_ok)
        );
        stored += 100;
        let wanted = Vec::from_iter((0..1_000).map(|_| key((random.f64().powi(4) * stored as f64) as usize)));
        assert!(client.exists(wanted).await.iter().all(|it| *it == Ok(true)));
    }
    println!("batches: {:.0} keys/s", 3_000.0 * 1_100.0 / began.elapsed().as_secs_f64());
}
