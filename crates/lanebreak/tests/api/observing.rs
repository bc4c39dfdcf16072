use lanebreak::Metrics;
use lanebreak::diagnosis::inspect;

use crate::*;

fn value(metrics: &Metrics, series: &str) -> Option<f64> {
    metrics.to_string().lines().find_map(|line| line.strip_prefix(series)?.strip_prefix(' ')?.parse().ok())
}

#[test]
fn metrics_count_calls_by_size_and_outcome_and_drops_by_cause() {
    let slow = Handler::blocking(|_| {
        std::thread::sleep(Duration::from_millis(40));
        Ok(payload(3_000_000))
    });
    let (server, client) = (bind(echo_builder().handle("slow", slow).lane_threads(2)), bind(builder()));
    let (served, called) = (server.metrics(), client.metrics());
    for length in [1, 2_048, 2_049] {
        client.call(server.address(), "echo", payload(length)).wait().unwrap();
    }
    client.call(server.address(), "slow", "").wait().unwrap();
    client.call(server.address(), "no such method", "").wait().unwrap_err();
    std::net::UdpSocket::bind("127.0.0.1:0").unwrap().send_to(b"junk", server.address()).unwrap();

    for (metrics, name) in
        [(&called, "lanebreak_call_duration_seconds"), (&served, "lanebreak_handler_duration_seconds")]
    {
        let value = |series: &str| value(metrics, &format!("{name}_{series}"));
        assert_eq!(value(r#"count{size="2KiB",result="ok"}"#), Some(2.0), "{metrics}");
        assert_eq!(value(r#"count{size="2KiB",result="error"}"#), Some(1.0));
        assert_eq!(value(r#"count{size="64KiB",result="ok"}"#), Some(1.0));
        assert_eq!(value(r#"bucket{size="16MiB",result="ok",le="0.032768"}"#), Some(0.0), "{metrics}");
        assert_eq!(value(r#"bucket{size="16MiB",result="ok",le="2.097152"}"#), Some(1.0));
        assert!((0.04..2.0).contains(&value(r#"sum{size="16MiB",result="ok"}"#).unwrap()));
    }
    eventually("the counters are published", || {
        value(&called, r#"lanebreak_calls_total{outcome="ok"}"#) == Some(4.0)
            && value(&called, r#"lanebreak_calls_total{outcome="not_executed"}"#) == Some(1.0)
            && value(&called, "lanebreak_grants_sent_total") > Some(0.0)
            && value(&served, r#"lanebreak_dropped_packets_total{cause="malformed"}"#) == Some(1.0)
            && value(&served, "lanebreak_sessions") == Some(1.0)
    });
}

#[test]
fn an_inspection_shows_how_each_end_sees_the_other() {
    let (server, client) = (bind(builder().mtu(1_200).without_offloads()), bind(builder().dscp([46; 8])));
    let peer = server.address();
    let seen = inspect(&client, peer, || client.ping(peer, payload(100_000)).wait().map(drop)).unwrap();
    assert_eq!((seen.theirs.express.dscps, seen.theirs.bulk.dscps), (1 << 46, 1 << 46));
    assert_eq!(
        (seen.theirs.mtu, seen.theirs.bulk.largest_batch, seen.theirs.bulk.sends_batches),
        (1_200, 1, false)
    );
    assert!(seen.ours.express.dscps & 1 << 56 != 0 && seen.theirs.bulk.receive_buffer_bytes > 0);

    fn at_once(inspectors: &[Endpoint], peer: SocketAddr) -> Result<(), lanebreak::CallError> {
        let Some((first, others)) = inspectors.split_first() else { return Ok(()) };
        inspect(first, peer, || at_once(others, peer)).map(drop)
    }
    let rivals = Vec::from_iter((0..65).map(|_| bind(builder().lane_threads(1))));
    at_once(&rivals[..64], peer).unwrap();
    at_once(&rivals, peer).unwrap_err();
}
