//! The store in which a push began. It is confirmed in no other: not [under a bare mount point](crate::ground), and not by
//! another server that its peer's name also leads to.

use std::net::SocketAddr;
use std::pin::Pin;

use lanebreak::{Call, block_for};
use serde::{Deserialize, Serialize};

use crate::error::AttemptError;
use crate::fence::Claim;
use crate::ground::Ground;
use crate::link::{Link, PAUSE};
use crate::lock;
use crate::message::{Header, IN_FULL, METHOD, Ticket, Verb, decode};
use crate::ping::PING_TIMEOUT;

/// What a server tells a pusher of its store.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(crate) struct Home {
    /// Names this run of the server.
    pub server: u64,
    /// A store that is no folder has none.
    pub ground: Option<Ground>,
    pub may_pull: bool,
}

impl Home {
    /// Whether `peer` is the same server, or serves the same folder. Its answer is no sign of life of the push's own server.
    pub fn is_at(&self, peer: SocketAddr, link: &Link<'_>) -> bool {
        let mut call = link.endpoint.with_timeout(PING_TIMEOUT).call(peer, METHOD, request(link));
        let waits = std::iter::repeat_with(|| block_for(Pin::new(&mut call), PAUSE));
        let answer = waits.take_while(|_| !link.controls.is_cancelled()).flatten().next();
        answer.and_then(|answer| Self::parse(&answer.ok()?)).is_some_and(|other| {
            other.server == self.server
                || other.ground.zip(self.ground).is_some_and(|(other, own)| other.is_the_folder_of(&own))
        })
    }

    fn parse(answer: &[u8]) -> Option<Self> {
        Some(decode(answer.get(Claim::BYTES..)?).ok()?.0)
    }
}

fn request(link: &Link<'_>) -> Vec<u8> {
    let name = link.name.trim_end_matches('/');
    Header { verb: Verb::Claim, ticket: Ticket::default(), range: IN_FULL, name }.encode()
}

/// Keeps one push to its [`Home`].
#[derive(Default)]
pub(crate) struct Tether {
    ground: Option<Ground>,
    early: Option<(SocketAddr, Call)>,
}

impl Tether {
    /// For each run to call first, since a ticket can take minutes to get. It does not wait.
    pub fn ask_early(&mut self, link: &Link<'_>) {
        if !link.is_inherited {
            self.early = Some((link.peer, link.endpoint.call(link.peer, METHOD, request(link)).detached()));
        }
    }

    /// For each attempt to call once it has a ticket, which a later restart would make stale.
    pub fn check(&mut self, link: &mut Link<'_>) -> Result<Option<Home>, AttemptError> {
        let home = Home::parse(&link.ask(&request(link))?);
        let (now, earlier) = (home.and_then(|home| home.ground), self.early_ground(link).or(self.ground));
        if now.zip(earlier).is_some_and(|(now, earlier)| now.lacks_a_volume_of(&earlier)) {
            self.ground = earlier;
            return Err(link.unmounted());
        }
        self.ground = now.or(earlier);
        *lock(&link.controls.home) = home.map(|home| (link.peer, home));
        Ok(home)
    }

    /// Until it has a draft, a push may move on to any other server of its peer's name.
    fn early_ground(&mut self, link: &Link<'_>) -> Option<Ground> {
        let (_, mut call) =
            self.early.take().filter(|(at, _)| *at == link.peer || !link.addresses.contains(at))?;
        Home::parse(&call.try_result()?.ok()?)?.ground
    }
}
