//! A file of its own, because the subscriber is the whole process's.

use std::io::{Read, Seek};
use std::sync::Arc;

use lanebreak::{Endpoint, Handler, Key, Method, Request};
use tracing::Level;
use tracing_subscriber::fmt::format::FmtSpan;

#[tokio::test(flavor = "multi_thread")]
async fn calls_and_handlers_have_spans() {
    let log = Arc::new(tempfile::tempfile().unwrap());
    let subscriber = tracing_subscriber::fmt()
        .with_ansi(false)
        .with_max_level(Level::DEBUG)
        .with_span_events(FmtSpan::CLOSE);
    subscriber.with_writer(log.clone()).init();
    let echo = |request: Request| {
        tracing::info!("handling");
        Ok(request.into_body())
    };
    let builder = || Endpoint::builder().keys(Key::from([7; 32]));
    let server = builder()
        .handle(Method(1), Handler::inline(echo))
        .handle(Method(2), Handler::blocking(echo))
        .handle(Method(3), Handler::tokio(move |request| async move { echo(request) }))
        .bind("127.0.0.1:0")
        .unwrap();
    let (client, to) = (builder().bind("127.0.0.1:0").unwrap(), server.address());
    for method in 1..=4 {
        let _ = tracing::info_span!("outer").in_scope(|| client.call(to, Method(method), "abc")).await;
    }

    let (mut log, mut text, from) = (&*log, String::new(), client.address());
    log.rewind().and_then(|()| log.read_to_string(&mut text)).unwrap();
    for method in 1..=3 {
        assert!(text.contains(&format!("outer:call{{peer={to} method={method} bytes=3}}")), "{text}");
        assert!(
            text.contains(&format!("handler{{peer={from} method={method} bytes=3}}: spans: handling")),
            "{text}"
        );
    }
    assert!(text.contains("method=4 bytes=3 error=not executed: the peer has no handler"), "{text}");
}
