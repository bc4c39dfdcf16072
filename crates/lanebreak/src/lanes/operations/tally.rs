//! Counts each operation as it ends, and encodes the counts for Prometheus. Without the feature `metrics`, nothing is counted.

use std::collections::BTreeMap;
use std::fmt;
use std::sync::atomic::Ordering::Relaxed;

use prometheus_client::encoding::{DescriptorEncoder, EncodeMetric, NoLabelSet};
use prometheus_client::metrics::MetricType;
use prometheus_client::metrics::histogram::{Histogram, exponential_buckets};

use super::{Conclusion, Kind, Operations, Running, lock};
use crate::Method;
use crate::lanes::meter::{MAX_METHODS, has_own_label};
use crate::lanes::metrics::label_of;

/// The buckets' limits double from 125 microseconds to 17 minutes.
const FIRST_LIMIT_SECONDS: f64 = 125e-6;
const BUCKETS: u16 = 24;

impl Conclusion {
    fn label(self) -> &'static str {
        match self {
            Self::Ok => "ok",
            Self::Cancelled => "cancelled",
            Self::NotExecuted => "not_executed",
            Self::Executed => "executed",
            Self::Unknown => "unknown",
            Self::Failed => "failed",
        }
    }
}

impl Running {
    /// Gives `observe` its method's series, and the seconds since it began.
    fn count(&self, observe: impl FnOnce(&mut Series, f64)) {
        let mut all = lock(&self.operations.tally);
        let by_method = all.entry(self.kind).or_default();
        let has_room = |method: &u64| by_method.len() < MAX_METHODS || by_method.contains_key(&Some(*method));
        let method = self.method.filter(|&it| has_own_label(it)).map(|it| it.0).filter(has_room);
        observe(by_method.entry(method).or_default(), self.began_at.elapsed().as_secs_f64());
    }

    pub(super) fn count_first_item(&self) {
        self.count(|series, seconds| series.first_items.get_or_insert_with(histogram).observe(seconds));
    }
}

impl Drop for Running {
    fn drop(&mut self) {
        let conclusion = lock(&self.conclusion).unwrap_or(Conclusion::Cancelled);
        self.operations.open[self.kind as usize].fetch_sub(1, Relaxed);
        self.count(|series, seconds| {
            let (count, durations) = series.ended.entry(conclusion).or_insert_with(|| (0, histogram()));
            *count += 1;
            durations.observe(seconds);
        });
    }
}

fn histogram() -> Histogram {
    Histogram::new(exponential_buckets(FIRST_LIMIT_SECONDS, 2.0, BUCKETS))
}

/// Those of one method.
#[derive(Clone, Debug, Default)]
pub(super) struct Series {
    /// The count and the durations.
    ended: BTreeMap<Conclusion, (u64, Histogram)>,
    first_items: Option<Histogram>,
}

/// By the method's number. `None` stands for all other methods.
type ByMethod = BTreeMap<Option<u64>, Series>;

pub(super) type ByKind = BTreeMap<Kind, ByMethod>;

impl Operations {
    pub fn encode(&self, encoder: &mut DescriptorEncoder<'_>) -> fmt::Result {
        use Conclusion::{Cancelled, Executed, Failed, NotExecuted, Ok, Unknown};
        let of_streams = &[Ok, Cancelled, NotExecuted, Executed, Unknown][..];
        let mut all = lock(&self.tally).clone();
        for (kind, name, subject, conclusions) in [
            (
                Kind::Stream,
                "stream",
                "streams, long calls and gRPC calls that this endpoint made",
                of_streams,
            ),
            (
                Kind::ServedStream,
                "served_stream",
                "streams, long calls and gRPC calls that it served",
                of_streams,
            ),
            (
                Kind::Transfer,
                "transfer",
                "pushes and pulls that this endpoint made",
                &[Ok, Cancelled, Failed],
            ),
        ] {
            let by_method = all.remove(&kind).unwrap_or_default();
            let (total, help) = (format!("lanebreak_{name}s"), format!("The {subject}, by how they ended."));
            let mut metric = encoder.encode_descriptor(&total, &help, None, MetricType::Counter)?;
            for conclusion in conclusions {
                let count: u64 =
                    by_method.values().filter_map(|it| it.ended.get(conclusion)).map(|it| it.0).sum();
                let labels = [("outcome", conclusion.label())];
                metric.encode_family(&labels)?.encode_counter::<NoLabelSet, _, u64>(&count, None)?;
            }

            let (open, help) =
                (format!("lanebreak_open_{name}s"), format!("The {subject}, which have not ended."));
            let mut metric = encoder.encode_descriptor(&open, &help, None, MetricType::Gauge)?;
            metric.encode_gauge(&self.open[kind as usize].load(Relaxed))?;

            if kind == Kind::Stream {
                let (name, help) = (
                    "lanebreak_stream_first_item_seconds",
                    "From a stream's start until its first item was read.",
                );
                let mut metric = encoder.encode_descriptor(name, help, None, MetricType::Histogram)?;
                for (method, times) in
                    by_method.iter().filter_map(|(it, series)| Some((it, series.first_items.as_ref()?)))
                {
                    times.encode(
                        metric.encode_family(&[("method", label_of(method.map(Method)).as_str())])?,
                    )?;
                }
            }

            let (name, help) =
                (format!("lanebreak_{name}_duration_seconds"), format!("How long the {subject} lasted."));
            let mut metric = encoder.encode_descriptor(&name, &help, None, MetricType::Histogram)?;
            for (method, Series { ended, .. }) in by_method {
                let method = label_of(method.map(Method));
                for (conclusion, (_, durations)) in ended {
                    let mut labels = vec![("method", method.as_str()), ("outcome", conclusion.label())];
                    labels.retain(|(label, _)| kind != Kind::Transfer || *label != "method");
                    durations.encode(metric.encode_family(&labels)?)?;
                }
            }
        }
        fmt::Result::Ok(())
    }
}
