//! The metrics of work that takes many calls: streams and transfers. Each is counted once, when it is over.
//!
//! Whether such work succeeded does not show in its [inner calls](crate::Endpoint::for_inner_calls), so its layer says so here.

use std::collections::BTreeMap;
use std::fmt;
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::time::Instant;

use prometheus_client::encoding::{DescriptorEncoder, EncodeMetric, NoLabelSet};
use prometheus_client::metrics::MetricType;
use prometheus_client::metrics::histogram::{Histogram, exponential_buckets};

use crate::meter::{MAX_METHODS, has_own_label};
use crate::metrics::label_of;
use crate::{Method, Outcome};

/// The buckets' limits double from 125 microseconds to 17 minutes.
const FIRST_LIMIT_SECONDS: f64 = 125e-6;
const BUCKETS: u16 = 24;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Kind {
    Stream,
    ServedStream,
    Transfer,
}

/// How an [`Operation`] ended.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Conclusion {
    /// It succeeded.
    Ok,
    /// It was given up before it had a result.
    Cancelled,
    /// A stream failed as [`Outcome::NotExecuted`].
    NotExecuted,
    /// A stream failed as [`Outcome::Executed`].
    Executed,
    /// A stream failed as [`Outcome::Unknown`].
    Unknown,
    /// A transfer failed.
    Failed,
}

impl From<Outcome> for Conclusion {
    fn from(outcome: Outcome) -> Self {
        match outcome {
            Outcome::NotExecuted => Self::NotExecuted,
            Outcome::Executed => Self::Executed,
            Outcome::Unknown => Self::Unknown,
        }
    }
}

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

/// One stream or transfer, for an endpoint's metrics. It is counted when its last clone is dropped, and as cancelled if nothing
/// has [concluded](Self::conclude) it. The default is counted nowhere.
#[derive(Clone, Debug, Default)]
pub struct Operation(Option<Arc<Running>>);

#[derive(Debug)]
struct Running {
    operations: Arc<Operations>,
    kind: Kind,
    method: Option<Method>,
    began_at: Instant,
    conclusion: Mutex<Option<Conclusion>>,
}

impl Operation {
    /// Says how it ended. A success replaces no failure, since a stream that ends well may carry a gRPC call that does not.
    pub fn conclude(&self, conclusion: impl Into<Conclusion>) {
        let (Some(running), conclusion) = (&self.0, conclusion.into()) else { return };
        let mut known = lock(&running.conclusion);
        if known.is_none() || conclusion != Conclusion::Ok {
            *known = Some(conclusion);
        }
    }
}

impl Drop for Running {
    fn drop(&mut self) {
        let conclusion = lock(&self.conclusion).unwrap_or(Conclusion::Cancelled);
        let mut all = lock(&self.operations.0);
        let by_method = all.entry(self.kind).or_default();
        let has_room = |method: &u64| by_method.len() < MAX_METHODS || by_method.contains_key(&Some(*method));
        let method = self.method.filter(|&it| has_own_label(it)).map(|it| it.0).filter(has_room);
        let new = || (0, Histogram::new(exponential_buckets(FIRST_LIMIT_SECONDS, 2.0, BUCKETS)));
        let (count, durations) = by_method.entry(method).or_default().entry(conclusion).or_insert_with(new);
        *count += 1;
        durations.observe(self.began_at.elapsed().as_secs_f64());
    }
}

/// The count and the durations, by the method's number. `None` stands for all other methods.
type ByMethod = BTreeMap<Option<u64>, BTreeMap<Conclusion, (u64, Histogram)>>;

/// Those of one endpoint that are over.
#[derive(Debug, Default)]
pub(crate) struct Operations(Mutex<BTreeMap<Kind, ByMethod>>);

impl Operations {
    pub fn begin(self: &Arc<Self>, kind: Kind, method: Option<Method>) -> Operation {
        let (operations, began_at, conclusion) = (self.clone(), Instant::now(), Mutex::default());
        Operation(Some(Arc::new(Running { operations, kind, method, began_at, conclusion })))
    }

    pub fn encode(&self, encoder: &mut DescriptorEncoder<'_>) -> fmt::Result {
        use Conclusion::{Cancelled, Executed, Failed, NotExecuted, Ok, Unknown};
        let of_streams = &[Ok, Cancelled, NotExecuted, Executed, Unknown][..];
        let mut all = lock(&self.0).clone();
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
                let count: u64 = by_method.values().filter_map(|it| it.get(conclusion)).map(|it| it.0).sum();
                let labels = [("outcome", conclusion.label())];
                metric.encode_family(&labels)?.encode_counter::<NoLabelSet, _, u64>(&count, None)?;
            }

            let (name, help) =
                (format!("lanebreak_{name}_duration_seconds"), format!("How long the {subject} lasted."));
            let mut metric = encoder.encode_descriptor(&name, &help, None, MetricType::Histogram)?;
            for (method, by_conclusion) in by_method {
                let method = label_of(method.map(Method));
                for (conclusion, (_, durations)) in by_conclusion {
                    let mut labels = vec![("method", method.as_str()), ("outcome", conclusion.label())];
                    labels.retain(|(label, _)| kind != Kind::Transfer || *label != "method");
                    durations.encode(metric.encode_family(&labels)?)?;
                }
            }
        }
        fmt::Result::Ok(())
    }
}

fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().unwrap_or_else(PoisonError::into_inner)
}
