//! What every endpoint answers about itself, to callers that hold its key. `lanebreak doctor` is built on it.

use std::net::SocketAddr;
use std::sync::Arc;

use bytes::{Buf, Bytes};
use lanebreak_proto::Path;

pub use crate::base::watch::SocketView;
use crate::lanes::serve::Routes;
use crate::lanes::settings::Settings;
use crate::{Builder, CallError, Endpoint, Failure, Fault, Handler, Method};

const WATCH: Method = Method::named("lanebreak.watch");
const REPORT: Method = Method::named("lanebreak.report");

/// One end's settings, and what it saw of the other's packets.
#[derive(Clone, Copy, Debug)]
#[non_exhaustive]
pub struct View {
    /// The largest IP packet that it begins a session with.
    pub mtu: u64,
    /// The rate that it paces to, if it knows one.
    pub link_mbps: Option<u64>,
    /// The DSCP that it sends for each priority.
    pub dscp: [u8; 8],
    /// At its express socket.
    pub express: SocketView,
    /// At its bulk socket.
    pub bulk: SocketView,
}

/// What both ends saw of some traffic.
#[derive(Clone, Copy, Debug)]
pub struct Inspection {
    /// This end.
    pub ours: View,
    /// The peer.
    pub theirs: View,
}

/// Has `endpoint` and `peer` watch each other's packets while `traffic` runs. It blocks.
/// An endpoint watches 64 peers at a time. With more inspections at once, the earliest fails.
pub fn inspect(
    endpoint: &Endpoint,
    peer: SocketAddr,
    traffic: impl FnOnce() -> Result<(), CallError>,
) -> Result<Inspection, CallError> {
    let settings = &endpoint.lanes().settings;
    endpoint.call(peer, WATCH, "").wait()?;
    settings.watch.begin(peer);
    let theirs = traffic().and_then(|()| endpoint.call(peer, REPORT, "").wait());
    let ours = settings.watch.end(peer).map(|sockets| View::blind(settings).with(sockets));
    let both = ours.zip(View::parse(&theirs?)).map(|(ours, theirs)| Inspection { ours, theirs });
    let failure = Failure::Executed(Fault::Handler("another inspection took over; try again".into()));
    both.ok_or(CallError::new(Some(peer), failure))
}

/// One change of settings for each source port, with which an endpoint keeps to that port, and so to one path of the network.
pub fn paths() -> impl Iterator<Item = impl FnOnce(Builder) -> Builder> {
    Path::all().map(|path| {
        move |mut builder: Builder| {
            builder.settings.config.tuning.fixed_path = Some(path);
            builder
        }
    })
}

pub(crate) fn add_routes(routes: &mut Routes, settings: &Settings) {
    let (to_begin, to_end, view) =
        (Arc::clone(&settings.watch), Arc::clone(&settings.watch), View::blind(settings));
    let watch = Handler::blocking(move |request| {
        to_begin.begin(request.peer());
        Ok(Bytes::new())
    });
    let report = Handler::blocking(move |request| {
        Ok(to_end.end(request.peer()).map(|sockets| view.with(sockets).encode()).unwrap_or_default())
    });
    // A ping shows only that the endpoint lives, as a refusal would.
    let ping = Handler::inline(|request| Ok(request.into_body())).permit_caller_if(|_, _| true);
    let for_doctors =
        |handler: Handler| handler.permit_caller_if(|access, _| access.allows("lanebreak.doctor"));
    routes.insert(Some(Method::PING), ping);
    routes.insert(Some(WATCH), for_doctors(watch));
    routes.insert(Some(REPORT), for_doctors(report));
}

impl View {
    fn blind(settings: &Settings) -> Self {
        Self {
            mtu: settings.config.mtu as u64,
            link_mbps: settings.config.link.map(|rate| (rate.gbps() * 1e3).ceil() as u64),
            dscp: settings.dscp,
            express: SocketView::default(),
            bulk: SocketView::default(),
        }
    }

    fn with(self, [express, bulk]: [SocketView; 2]) -> Self {
        Self { express, bulk, ..self }
    }

    fn encode(self) -> Bytes {
        let words = |seen: SocketView| {
            [
                seen.dscps,
                seen.ecns,
                seen.largest_batch,
                seen.largest_payload,
                seen.sends_batches.into(),
                seen.receive_buffer_bytes,
                seen.kernel_drops,
            ]
        };
        let settings = [self.mtu, self.link_mbps.unwrap_or(0), u64::from_be_bytes(self.dscp)];
        settings
            .into_iter()
            .chain(words(self.express))
            .chain(words(self.bulk))
            .flat_map(u64::to_be_bytes)
            .collect()
    }

    fn parse(mut bytes: &[u8]) -> Option<Self> {
        let mut word = || bytes.try_get_u64().ok();
        let (mtu, link_mbps, dscp) = (word()?, Some(word()?).filter(|&mbps| mbps > 0), word()?.to_be_bytes());
        let mut socket_view = || {
            Some(SocketView {
                dscps: word()?,
                ecns: word()?,
                largest_batch: word()?,
                largest_payload: word()?,
                sends_batches: word()? != 0,
                receive_buffer_bytes: word()?,
                kernel_drops: word()?,
            })
        };
        Some(Self { mtu, link_mbps, dscp, express: socket_view()?, bulk: socket_view()? })
    }
}
