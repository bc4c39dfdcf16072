//! Each end counts a stream once, by how it ended, and none of its calls as the application's.

use crate::*;

async fn assert_counts(endpoint: &Endpoint, metric: &str, wanted: &[(&str, u64)]) {
    let counts = || {
        let (page, start) = (endpoint.metrics().to_string(), format!("lanebreak_{metric}_total{{outcome=\""));
        let lines = page.lines().filter_map(|line| line.strip_prefix(&start)?.split_once("\"} "));
        Vec::from_iter(
            lines.filter(|line| line.1 != "0").map(|(outcome, count)| format!("{outcome} {count}")),
        )
    };
    let wanted = Vec::from_iter(wanted.iter().map(|(outcome, count)| format!("{outcome} {count}")));
    eventually(|| counts().len() >= wanted.len()).await;
    assert_eq!(counts(), wanted, "{metric}");
}

#[tokio::test]
async fn both_ends_count_each_stream_once_by_how_it_ended() {
    let pair = Pair::new();
    pair.client().call("echo").await.unwrap();
    pair.client().call("fail").await.unwrap_err();
    let mut counting = pair.client().stream("count").await.unwrap();
    expect(&mut counting, 0..20).await;
    drop(counting);
    pair.server.drain().await;
    pair.client().call("echo").await.unwrap_err();

    let wanted = [("ok", 1), ("cancelled", 1), ("not_executed", 1), ("executed", 1)];
    assert_counts(&pair.calling, "streams", &wanted).await;
    assert_counts(&pair.serving, "served_streams", &wanted).await;
    let line = r#"lanebreak_stream_duration_seconds_count{method="obey",outcome="executed"} 1"#;
    assert!(pair.calling.metrics().to_string().contains(line));
}

#[tokio::test]
async fn a_stream_whose_server_has_gone_counts_as_unknown() {
    let pair = Pair::new();
    let mut responses = pair.client().stream("hang").await.unwrap();
    pair.serving.close();
    responses.recv().await.unwrap_err();
    assert_counts(&pair.calling, "streams", &[("unknown", 1)]).await;
}

#[tokio::test]
async fn the_calls_that_move_a_stream_count_apart_from_the_applications() {
    let pair = Pair::new();
    let pages = [&pair.calling, &pair.serving].map(Endpoint::metrics);
    expect(&mut pair.client().stream("count").await.unwrap(), 0..20).await;
    assert_counts(&pair.calling, "calls", &[]).await;
    assert!(pair.calling.stats().counters.inner_calls_ok > 1);
    for page in pages.map(|page| page.to_string()) {
        assert!(
            !page.contains("call_duration_seconds_count") && !page.contains("handler_duration_seconds_count")
        );
    }
}

#[tokio::test]
async fn methods_past_the_limit_share_one_series_and_a_name_stays_text() {
    let endpoint = builder().bind("127.0.0.1:0").unwrap();
    for nth in 0..100 {
        Client::new(&endpoint, endpoint.address(), &*format!("a\"b\n{nth}")).call("").await.unwrap_err();
    }
    let page = endpoint.metrics().to_string();
    assert!(page.contains(r#"_count{method="a\"b\n0",outcome="not_executed"} 1"#), "{page}");
    assert!(page.contains(r#"_count{method="other",outcome="not_executed"} 36"#), "{page}");
}

#[tokio::test]
async fn open_streams_are_counted_at_both_ends_and_a_first_item_as_it_is_read() {
    let pair = Pair::new();
    let shows = |endpoint: &Endpoint, line: &str| endpoint.metrics().to_string().lines().any(|it| it == line);
    let (mut counting, silent) =
        (pair.client().stream("count").await.unwrap(), pair.client().stream("hang").await);
    expect(&mut counting, 0..3).await;
    assert!(
        shows(&pair.calling, "lanebreak_open_streams 2")
            && shows(&pair.serving, "lanebreak_open_served_streams 2")
    );
    assert!(shows(&pair.calling, r#"lanebreak_stream_first_item_seconds_count{method="obey"} 1"#));
    drop((counting, silent));
    assert!(shows(&pair.calling, "lanebreak_open_streams 0"));
    eventually(|| shows(&pair.serving, "lanebreak_open_served_streams 0")).await;
}
