//! What clients and servers tell each other about views. Every time in them is by the server's clock.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use serde::{Deserialize, Serialize};

use super::listing::{Attestation, Spell};
use super::{MAX_SERVERS, Run, Stamp, View};

/// A server that has missed more views than this forgets everything.
pub const MAX_VIEWS: usize = 16;

/// How many views a server has entered.
pub type Term = u64;

/// The default only asks.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Query {
    /// The client found this server through a service or a host name, which may also lead to another.
    pub is_replaceable: bool,
    /// What the client last saw of this server. The rest counts only if the run and the term are still those.
    pub seen: Option<Version>,
    /// By the client's members, the server still has all the keys that its view gives it.
    pub renews: bool,
    pub attestation: Option<Attestation>,
    pub testimony: Option<Testimony>,
}

impl Query {
    pub fn is_within_limits(&self) -> bool {
        self.testimony.iter().flat_map(|it| &it.update).all(|Update { news, enter, .. }| {
            news.views.len() <= MAX_VIEWS
                && news
                    .views
                    .iter()
                    .chain(enter)
                    .all(|view| view.seats.len().max(view.spared.len()) <= MAX_SERVERS)
        })
    }
}

/// What a client has found at the other servers.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Testimony {
    /// None of it is older. After a lease it counts for nothing.
    pub as_of: Duration,
    /// They answered, and have entered no view that this server will not have heard of after the `update`.
    pub present: BTreeSet<Run>,
    /// It counts only from a client that may change values.
    pub update: Option<Update>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Update {
    pub news: News,
    /// The terms up to which the news is complete.
    pub heard: BTreeMap<Run, Term>,
    pub enter: Option<View>,
}

/// The views that others have entered.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct News {
    pub views: Vec<View>,
    /// There may have been more, which nobody can tell of.
    pub has_gaps: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Version {
    pub run: Run,
    pub term: Term,
    /// Of its [`Record`].
    pub revision: u64,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Reply {
    pub status: Status,
    /// Unless the client has seen this version.
    pub record: Option<Record>,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Status {
    pub version: Version,
    pub stamp: Stamp,
    pub now: Duration,
    /// Its lease has run out, so it needs testimony.
    pub has_lapsed: bool,
    pub spell: Spell,
    /// The client's role may store, delete or clear.
    pub may_change: bool,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Record {
    /// The last views that it entered, and when. It is in the last.
    pub views: Vec<(View, Duration)>,
    /// Up to which term it has heard of each other server's views.
    pub heard: BTreeMap<Run, Term>,
    /// Those that were silent when it entered a view, and so may have gone on taking changes in the one that it last heard of.
    pub left_behind: BTreeSet<Run>,
    /// The witnesses for want of which it hides values.
    pub awaited: BTreeSet<Run>,
}

impl Record {
    pub fn view(&self) -> Option<&View> {
        self.views.last().map(|(view, _)| view)
    }
}

/// Goes with each use of a key, and says what the client has checked. No server takes the default.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Permit {
    pub run: Run,
    /// A key that the server has forgotten since may not be changed.
    pub checked_at: Stamp,
    /// The client wants no older value. It has news that it may not deliver.
    pub floor: Stamp,
}
