//! What clients and servers tell each other about views. A `Duration` that is a moment is by the server's monotonic clock.

use std::sync::Arc;
use std::time::Duration;

use serde::{Deserialize, Serialize};

use super::coverage::Coverage;
use super::view::{Changes, Digest, Lineage, View};
use super::{Member, Run, Seat, Stamp};

/// The most silent members that an attestation names, so that it stays a short message.
pub const MAX_SILENT: usize = 512;

/// The default only asks.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Query {
    /// By the client's clock.
    pub date: Stamp,
    pub wants_view: bool,
    /// What the client last saw of this server. The rest counts only if that still holds.
    pub seen: Option<(Run, Digest)>,
    pub claim: Option<Claim>,
    /// The client has the list of the server's view.
    pub is_active: bool,
    pub attestation: Option<Attestation>,
}

/// Has a server take another view. It counts only from a client that may change values.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Claim {
    pub lineage: Lineage,
    pub changes: Arc<Changes>,
    /// Those of this server.
    pub seats: Vec<Seat>,
    /// The server's [`Status::active_at`] that the facts reckon with.
    pub active_at: Stamp,
    pub kinship: Kinship,
}

/// How a new view is related to the server's last.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum Kinship {
    Continues,
    /// The client has found no view of its cache.
    Founds,
    /// The server comes from another cache.
    Adopts,
}

/// A client's word that the server has missed no fact.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Attestation {
    /// When the client last looked.
    pub as_of: Duration,
    /// From when its list has given the server all the keys that it has now.
    pub since: Duration,
    /// The same, or earlier if the other members remember.
    pub witnessed_since: Duration,
    /// From when it has seen no list but the view's, at any server.
    pub unanimous_since: Option<Duration>,
    /// The same, or earlier if the members remember.
    pub undisputed_since: Option<Duration>,
    /// Its list has not changed for a handover.
    pub is_settled: bool,
    /// The members that it has not heard for some time, in order.
    pub silent: Arc<Vec<Member>>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Reply {
    pub status: Status,
    pub view: Option<Arc<View>>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Status {
    pub run: Run,
    pub digest: Digest,
    /// Empty until a client has claimed it, even if it has inherited a view.
    pub seats: Vec<Seat>,
    /// Those under which it may have taken values before.
    pub former_seats: Vec<Seat>,
    /// The client's role may store, delete or clear.
    pub may_change: bool,
    pub date: Stamp,
    pub now: Duration,
    /// See [`Source`](super::merge::Source).
    pub active_at: Stamp,
    pub removed_at: Stamp,
    /// When its view's seats last changed.
    pub changed_at: Stamp,
    /// When it took its view's list.
    pub listed_at: Stamp,
    /// How far its clock has jumped since it took its view.
    pub skipped: Duration,
    /// It knows every list that its address has served in this long.
    pub remembers_for: Duration,
    /// It was there when its lineage began.
    pub is_founder: bool,
    /// The seats that have changed of late, each with the end of its handover.
    pub handovers: Vec<(Seat, Duration)>,
    pub attested: Attested,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Attested {
    /// By [`Attestation::since`]. A service's clients go by this, since a service may pass to servers that know nothing of these.
    pub watched: Coverage,
    /// By [`Attestation::witnessed_since`], for the clients of a fixed list.
    pub witnessed: Coverage,
    /// When a member last left. An earlier gap has lost a witness.
    pub witness_left_at: Duration,
    /// By [`Attestation::unanimous_since`]. It lets a new client speak for its predecessors, to a server that they could not reach.
    pub unanimous: Coverage,
    /// By [`Attestation::undisputed_since`], for the clients of a fixed list.
    pub undisputed: Coverage,
    /// Since the last gap in `watched`, a client has had the same list for a handover.
    pub is_settled: bool,
}

/// Goes with each use of a key, and says what the client has checked. No server takes the default.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Permit {
    pub run: Run,
    /// A key that has been elsewhere since may not be changed.
    pub checked_at: Stamp,
    /// The client wants no older value.
    pub floor: Stamp,
}
