//! The express lane as a driver sees it: either of its two implementations, chosen by [`Config::uses_bundles`].

use std::net::{IpAddr, SocketAddr};
use std::sync::Arc;
use std::time::Duration;

use super::bundles::{Half, Hub, Lane};
use super::{
    Answer, CallHandle, Event, NewCall, PerCall, Read, RequestId, Reserve, Response, Sends, Sink, Watermarks,
};
use crate::config::Config;
use crate::counters::Counters;
use crate::crypto::{Key, Keys, RoleId};
use crate::failure::Refusal;
use crate::handoff::{ToBulk, ToExpress};
use crate::units::Time;
use crate::wire::Transmit;
use crate::{MAX_BATCH_BYTES, Method};

/// One partition of an endpoint's express lane. [`PerCall`] documents the methods.
pub struct Express<T>(Kind<T>);

enum Kind<T> {
    PerCall(PerCall<T>),
    Bundles(Lane<T>),
}

/// Defines methods that both kinds have, or with `[only]` those that do nothing for bundles.
macro_rules! methods {
    ($($([$only:ident])? fn $name:ident(&mut self $(, $argument:ident: $type:ty)*) $(-> $output:ty)?;)*) => {$(
        #[doc = concat!("See [`PerCall::", stringify!($name), "`].")]
        #[inline]
        pub fn $name(&mut self $(, $argument: $type)*) $(-> $output)? {
            match &mut self.0 {
                Kind::PerCall(lane) => lane.$name($($argument),*),
                Kind::Bundles(_lane) => methods!(@bundles $($only)? { _lane.$name($($argument),*) }),
            }
        }
    )*};
    ($(fn $name:ident(&self $(, $argument:ident: $type:ty)*) -> $output:ty;)*) => {$(
        #[doc = concat!("See [`PerCall::", stringify!($name), "`].")]
        #[inline]
        pub fn $name(&self $(, $argument: $type)*) -> $output {
            match &self.0 {
                Kind::PerCall(lane) => lane.$name($($argument),*),
                Kind::Bundles(lane) => lane.$name($($argument),*),
            }
        }
    )*};
    (@bundles only $call:block) => { () };
    (@bundles $call:block) => { $call };
}

impl<T> Express<T> {
    /// A new incarnation. `seed` must be random, secret and never used again: all of at-most-once rests on that.
    /// `config` must be [valid](Config::validate).
    pub fn new(config: Config, keys: Keys, seed: [u8; 32]) -> Self {
        Self(match config.uses_bundles {
            true => Kind::Bundles(Lane::new(config, keys, seed)),
            false => Kind::PerCall(PerCall::new(config, keys, seed)),
        })
    }

    /// The same, as one of the partitions that share `hub`.
    pub fn within(hub: &Hub, config: Config, keys: Keys, seed: [u8; 32]) -> Self {
        match config.uses_bundles {
            true => Self(Kind::Bundles(Lane::within((config, keys, seed), hub))),
            false => Self::new(config, keys, seed),
        }
    }

    /// Says that the driver has refused steps for lack of [room](Self::room_for_calls) since its last pass.
    pub fn on_refused_steps(&mut self, now: Time) {
        if let Kind::Bundles(lane) = &mut self.0 {
            lane.on_refused_steps(now);
        }
    }

    methods! {
        [only] fn share_reserve(&mut self, reserve: &Reserve);
        [only] fn share_identity(&mut self, secret: &Key);
        [only] fn inherit_watermarks(&mut self, watermarks: &Arc<Watermarks>);
        [only] fn adopt_suspect(&mut self, now: Time, peer: SocketAddr);
        [only] fn repeat_suspects(&mut self);
        fn on_pair_key(&mut self, now: Time, peer: SocketAddr);
        fn keep_watermarks(&mut self, watermarks: &Arc<Watermarks>);
        fn ask_before_sending(&mut self, may_leave: fn(&T) -> bool);
        fn hold_for_lookups(&mut self, looked_up_at: fn(&T, bool) -> Time);
        fn ask_for_roles(&mut self, role_of: fn(&T, bool) -> Option<RoleId>);
        fn ask_for_tenures(&mut self, tenure_of: impl Fn(IpAddr) -> Duration + Send + Sync + 'static);
        fn step(&mut self, now: Time, calls: impl IntoIterator<Item = (NewCall, T)>, started: impl FnMut(&T, CallHandle));
        fn split_step(&mut self, now: Time, call: CallHandle);
        fn connect_until(&mut self, now: Time, peer: SocketAddr, deadline: Time, token: T) -> CallHandle;
        fn cancel(&mut self, now: Time, call: CallHandle);
        fn release(&mut self, now: Time, call: CallHandle, address: Result<SocketAddr, Refusal>);
        fn answer(&mut self, now: Time, id: RequestId, answer: Answer);
        fn answer_after(&mut self, now: Time, id: RequestId, queued: Duration, answer: Answer);
        fn respond(&mut self, now: Time, responses: &mut [Response]);
        fn set_keys(&mut self, keys: Keys);
        fn drain(&mut self);
        fn drain_except(&mut self, methods: Vec<Method>);
        fn close(&mut self, now: Time);
        fn handle_packet(&mut self, now: Time, from: SocketAddr, to: SocketAddr, packet: &[u8]);
        fn handle_stale_packet(&mut self, now: Time, waited: Duration, from: SocketAddr, to: SocketAddr, packet: &[u8]);
        fn handle_arrival(&mut self, now: Time, arrived_at: Time, from: SocketAddr, to: SocketAddr, packet: &[u8]);
        fn handle_handoff(&mut self, now: Time, handoff: ToExpress);
        fn handle_timeout(&mut self, now: Time);
        fn finish_pass(&mut self, now: Time, read: Read, sink: &mut impl Sink<T>, sends: &mut Sends) -> bool;
        fn poll_timeout(&mut self) -> Option<Time>;
        fn poll_event(&mut self) -> Option<Event<T>>;
        fn poll_handoff(&mut self) -> Option<ToBulk>;
        fn poll_transmit(&mut self, now: Time, buffer: &mut [u8; MAX_BATCH_BYTES]) -> Option<Transmit>;
    }

    methods! {
        fn room_for_calls(&self, now: Time) -> Option<(usize, Time)>;
        fn held_token(&self, call: CallHandle) -> Option<(&T, bool)>;
        fn hedged_token(&self, call: CallHandle) -> Option<&T>;
        fn other_paths_seem_closed(&self) -> bool;
        fn lingers_until(&self) -> Option<Time>;
        fn suspect_changes(&self) -> u64;
        fn is_suspect(&self, peer: SocketAddr) -> bool;
        fn sessions(&self) -> usize;
        fn unfinished_calls(&self) -> usize;
        fn unfinished_requests(&self) -> usize;
        fn held_bytes(&self) -> usize;
        fn is_empty(&self) -> bool;
    }

    /// From now on it is given the work of only this `half`, so a pass need not look at the other.
    pub fn keep_to(&mut self, half: Half) {
        if let Kind::Bundles(lane) = &mut self.0 {
            lane.only = Some(half);
        }
    }

    /// Has the whole endpoint deal new sessions among only its first so many serving `partitions`. Only bundles heed this.
    pub fn deal_among(&mut self, partitions: usize) {
        if let Kind::Bundles(lane) = &mut self.0 {
            lane.deal_among(partitions);
        }
    }

    /// Starts a step of one call.
    pub fn call(&mut self, now: Time, call: NewCall, token: T) -> CallHandle {
        let mut handle = CallHandle::default();
        self.step(now, [(call, token)], |_, started| handle = started);
        handle
    }

    /// Opens or checks the session with `peer` ahead of need. It ends like a call with an empty response.
    pub fn connect(&mut self, now: Time, peer: SocketAddr, token: T) -> CallHandle {
        self.connect_until(now, peer, Time::NEVER, token)
    }

    /// The peers that have left our tries unanswered for two seconds, in no order.
    pub fn suspects(&self) -> impl Iterator<Item = SocketAddr> + use<T> {
        match &self.0 {
            Kind::PerCall(lane) => Vec::from_iter(lane.suspects()),
            Kind::Bundles(lane) => lane.suspects(),
        }
        .into_iter()
    }

    /// Totals so far.
    #[inline]
    pub fn counters(&self) -> Counters {
        match &self.0 {
            Kind::PerCall(lane) => lane.counters().clone(),
            Kind::Bundles(lane) => lane.counters(),
        }
    }
}
