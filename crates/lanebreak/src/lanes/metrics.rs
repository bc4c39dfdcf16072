//! An endpoint's numbers in the form that Prometheus reads. All the work is done by whoever scrapes them.

use std::collections::BTreeMap;
use std::fmt;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use prometheus_client::collector::Collector;
use prometheus_client::encoding::{DescriptorEncoder, NoLabelSet, prometheus_text};
use prometheus_client::metrics::MetricType;
use prometheus_client::registry::Registry;

use crate::lanes::express::Lanes;
use crate::lanes::meter::{BUCKETS, Durations, Histogram, Latencies, SIZES, bucket_limit};
use crate::{Method, Stats};

/// Counters whose names begin alike become one metric: the beginning, then the metric's name, label and help.
const FAMILIES: [(&str, &str, &str, &str); 3] = [
    ("calls_", "calls", "outcome", "Calls that have ended, by what is known of them."),
    ("inner_calls_", "inner_calls", "outcome", "The same for the calls that move streams and transfers."),
    ("dropped_", "dropped_packets", "cause", "Packets that this host threw away, by cause."),
];

/// An endpoint's metrics, always up to date.
///
/// Displayed, it is a page in Prometheus's text format. It is also a collector for a `prometheus_client`
/// registry.
#[derive(Clone)]
pub struct Metrics(Arc<Lanes>);

impl Metrics {
    pub(crate) fn start(lanes: Arc<Lanes>) -> Self {
        lanes.express.latencies().for_each(|latencies| latencies.wanted.store(true, Relaxed));
        Self(lanes)
    }

    /// One metric by size, and one by method. With both labels, there would be too many series.
    fn encode_latencies(
        &self,
        encoder: &mut DescriptorEncoder<'_>,
        (subject, help): (&str, &str),
        durations: fn(&Latencies) -> &Durations,
    ) -> fmt::Result {
        let all = self.0.express.latencies().map(durations);
        let by_size =
            all.clone().flat_map(|it| SIZES.iter().map(|(_, size)| size.to_string()).zip(&it.by_size));
        encode_by(encoder, (&format!("lanebreak_{subject}_duration_seconds"), help), "size", by_size)?;
        let by_method = all.flat_map(|it| it.by_method.iter()).map(|(method, pair)| (label_of(method), pair));
        encode_by(
            encoder,
            (&format!("lanebreak_method_{subject}_duration_seconds"), help),
            "method",
            by_method,
        )
    }

    fn encode_steps(&self, encoder: &mut DescriptorEncoder<'_>) -> fmt::Result {
        let help = "From the start of a step's first call to the end of its last.";
        let (buckets, seconds) = add_up(&Vec::from_iter(self.0.express.latencies().map(|it| &it.steps)));
        encoder
            .encode_descriptor("lanebreak_step_duration_seconds", help, None, MetricType::Histogram)?
            .encode_histogram::<NoLabelSet>(seconds, buckets.iter().map(|it| it.1).sum(), &buckets, None)?;
        let help = "Slow steps, by the peer of their slowest call. Only the latest peers are listed.";
        let mut metric =
            encoder.encode_descriptor("lanebreak_slow_steps", help, None, MetricType::Counter)?;
        for (peer, count) in self.0.slow_steps.by_peer() {
            let labels = [("peer", peer.map(|peer| peer.to_string()).unwrap_or_default())];
            metric.encode_family(&labels)?.encode_counter::<NoLabelSet, _, u64>(&count, None)?;
        }
        Ok(())
    }
}

/// Adds up the `parts` that have the same value of `label`. Each has a histogram of errors and one of responses.
fn encode_by<'a>(
    encoder: &mut DescriptorEncoder<'_>,
    (name, help): (&str, &str),
    label: &str,
    parts: impl Iterator<Item = (String, &'a [Histogram; 2])>,
) -> fmt::Result {
    let mut series = BTreeMap::<_, Vec<_>>::new();
    for (value, pair) in parts {
        for (result, histogram) in ["error", "ok"].into_iter().zip(pair) {
            series.entry((value.clone(), result)).or_default().push(histogram);
        }
    }
    let mut metric = encoder.encode_descriptor(name, help, None, MetricType::Histogram)?;
    for ((value, result), parts) in series {
        let (buckets, seconds) = add_up(&parts);
        let count = buckets.iter().map(|(_, count)| count).sum();
        if count > 0 {
            let labels = [(label, value.as_str()), ("result", result)];
            metric.encode_family(&labels)?.encode_histogram::<NoLabelSet>(seconds, count, &buckets, None)?;
        }
    }
    Ok(())
}

pub(crate) fn label_of(method: Option<Method>) -> String {
    let Some(method) = method else { return "other".into() };
    method.name().map_or_else(|| method.to_string(), String::from)
}

/// Each bucket's limit and count, and the sum in seconds.
fn add_up(parts: &[&Histogram]) -> ([(f64, u64); BUCKETS], f64) {
    let buckets = std::array::from_fn(|bucket| {
        let limit = bucket_limit(bucket).map_or(f64::INFINITY, |limit| limit.as_nanos() as f64 / 1e9);
        (limit, parts.iter().map(|part| part.counts[bucket].load(Relaxed)).sum())
    });
    (buckets, parts.iter().map(|part| part.sum_ns.load(Relaxed) as f64 / 1e9).sum())
}

fn encode_counters(encoder: &mut DescriptorEncoder<'_>, stats: &Stats) -> fmt::Result {
    let in_the_kernel =
        [("dropped_socket_full", "", stats.kernel_drops), ("dropped_send_failed", "", stats.failed_sends)];
    let counters = || stats.counters.iter().chain(in_the_kernel);
    for (prefix, name, label, help) in FAMILIES {
        let name = format!("lanebreak_{name}");
        let mut metric = encoder.encode_descriptor(&name, help, None, MetricType::Counter)?;
        for (member, value) in
            counters().filter_map(|(name, _, value)| Some((name.strip_prefix(prefix)?, value)))
        {
            metric.encode_family(&[(label, member)])?.encode_counter::<NoLabelSet, _, u64>(&value, None)?;
        }
    }
    for (name, help, value) in
        counters().filter(|(name, ..)| !FAMILIES.iter().any(|family| name.starts_with(family.0)))
    {
        encoder
            .encode_descriptor(&format!("lanebreak_{name}"), help, None, MetricType::Counter)?
            .encode_counter::<NoLabelSet, _, u64>(&value, None)?;
    }
    Ok(())
}

fn encode_gauges(encoder: &mut DescriptorEncoder<'_>, stats: &Stats, lanes: &Lanes) -> fmt::Result {
    let (waiting_requests, waiting_bytes) = lanes.accounting.waiting();
    for (name, help, value) in [
        ("sessions", "Open channels of sessions, as caller and as server.", stats.sessions),
        ("unfinished_calls", "Calls under way, as caller and as server.", stats.unfinished_calls),
        ("waiting_requests", "Requests whose handlers have not started.", waiting_requests),
        ("waiting_bytes", "Memory held for requests whose handlers have not started.", waiting_bytes),
        (
            "served_bytes",
            "Memory held for requests being served and long responses being sent.",
            lanes.accounting.held_bytes(),
        ),
        ("held_bytes", "Memory held for arriving messages and saved responses.", stats.held_bytes),
        (
            "memory_limit_bytes",
            "The most that arriving messages may hold, and that calls being served may.",
            lanes.settings.config.memory_bytes,
        ),
        ("credit_cap_bytes", "How much may be granted at once, as learned so far.", stats.credit_cap_bytes),
    ] {
        encoder
            .encode_descriptor(&format!("lanebreak_{name}"), help, None, MetricType::Gauge)?
            .encode_gauge(&(value as i64))?;
    }
    Ok(())
}

const SIDES: [&str; 2] = ["caller", "server"];

fn encode_fallbacks(encoder: &mut DescriptorEncoder<'_>, lanes: &Lanes) -> fmt::Result {
    let help = "The peers' lanes that go by TCP, since UDP is blocked. A peer has two lanes.";
    let mut metric = encoder.encode_descriptor("lanebreak_tcp_fallbacks", help, None, MetricType::Gauge)?;
    for (side, count) in SIDES.into_iter().zip(lanes.settings.carrier.fallbacks()) {
        metric.encode_family(&[("side", side)])?.encode_gauge(&(count as i64))?;
    }
    Ok(())
}

fn encode_keys(encoder: &mut DescriptorEncoder<'_>, lanes: &Lanes) -> fmt::Result {
    let help = "The keys that this endpoint holds. Calls use the first, unless they are given a role.";
    let mut metric = encoder.encode_descriptor("lanebreak_key_info", help, None, MetricType::Gauge)?;
    let keys = lanes.keyring.keys();
    for (role, id) in keys.fingerprints() {
        let (fingerprint, first) = (id.to_string(), keys.is_first(id).to_string());
        // A role has no character that needs escaping.
        let labels = [("role", role.unwrap_or_default()), ("fingerprint", &fingerprint), ("first", &first)];
        metric.encode_family(&labels)?.encode_gauge(&1_i64)?;
    }
    Ok(())
}

#[cfg(feature = "tls")]
fn encode_certificate(encoder: &mut DescriptorEncoder<'_>, summary: &lanebreak_tls::Summary) -> fmt::Result {
    let (name, help) =
        ("lanebreak_certificate_expiry_timestamp_seconds", "When the certificate in use expires.");
    let seconds = summary.expires_at.duration_since(std::time::UNIX_EPOCH).unwrap_or_default().as_secs();
    // An identity has no character that needs escaping.
    let labels = [("identity", summary.identity.as_deref().unwrap_or_default())];
    encoder
        .encode_descriptor(name, help, None, MetricType::Gauge)?
        .encode_family(&labels)?
        .encode_gauge(&(seconds as i64))?;

    let help = "1 while a certificate file cannot be used, or this endpoint would refuse its own certificate. The log says why.";
    let mut metric =
        encoder.encode_descriptor("lanebreak_certificate_trouble", help, None, MetricType::Gauge)?;
    metric.encode_gauge(&i64::from(summary.complaint.is_some()))?;

    let help = "The keys that TLS has agreed and that are still held.";
    let mut metric = encoder.encode_descriptor("lanebreak_pair_keys", help, None, MetricType::Gauge)?;
    for (side, keys) in SIDES.into_iter().zip(summary.pair_keys) {
        metric.encode_family(&[("side", side)])?.encode_gauge(&(keys as i64))?;
    }

    let help = "TLS connections that have ended.";
    let mut metric =
        encoder.encode_descriptor("lanebreak_tls_handshakes", help, None, MetricType::Counter)?;
    for (side, counts) in SIDES.into_iter().zip(summary.handshakes) {
        for (result, count) in ["agreed", "failed"].into_iter().zip(counts) {
            metric
                .encode_family(&[("side", side), ("result", result)])?
                .encode_counter::<prometheus_client::encoding::NoLabelSet, _, u64>(&count, None)?;
        }
    }
    Ok(())
}

impl Collector for Metrics {
    fn encode(&self, mut encoder: DescriptorEncoder<'_>) -> fmt::Result {
        let calls = ("call", "From a call's start to its end. Its size is that of its longer message.");
        let handlers = ("handler", "From a whole request to its answer, waiting included.");
        self.encode_latencies(&mut encoder, calls, |latencies| &latencies.calls)?;
        self.encode_latencies(&mut encoder, handlers, |latencies| &latencies.handlers)?;
        self.encode_steps(&mut encoder)?;
        self.0.operations.encode(&mut encoder)?;
        let stats = self.0.stats();
        encode_counters(&mut encoder, &stats)?;
        encode_keys(&mut encoder, &self.0)?;
        #[cfg(feature = "tls")]
        self.0
            .keyring
            .certified
            .get()
            .map(|it| encode_certificate(&mut encoder, &it.tls.summary()))
            .transpose()?;
        encode_fallbacks(&mut encoder, &self.0)?;
        encode_gauges(&mut encoder, &stats, &self.0)
    }
}

impl fmt::Display for Metrics {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let mut registry = Registry::default();
        registry.register_collector(Box::new(self.clone()));
        prometheus_text::encode(f, &registry)
    }
}

impl fmt::Debug for Metrics {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.debug_tuple("Metrics").field(&self.0.address).finish()
    }
}
