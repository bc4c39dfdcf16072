//! Keeps a push to the [store in which it began](crate::disk::home).

use std::net::SocketAddr;
use std::pin::Pin;

use lanebreak::{Call, block_for};

use crate::client::link::{Link, PAUSE};
use crate::client::ping::PING_TIMEOUT;
use crate::common::error::AttemptError;
use crate::common::message::{Ground, Header, METHOD, Ticket, Verb};
use crate::disk::home::{Home, SEEK_A_DRAFT};
use crate::lock;

impl Home {
    /// Whether `peer` is the same server, or serves the same folder. Its answer is no sign of life of the push's own server.
    pub fn is_at(&self, peer: SocketAddr, link: &Link<'_>) -> bool {
        let mut call =
            link.endpoint.with_timeout(PING_TIMEOUT).call(peer, METHOD, request(link, SEEK_A_DRAFT));
        let waits = std::iter::repeat_with(|| block_for(Pin::new(&mut call), PAUSE));
        let answer = waits.take_while(|_| !link.controls.is_cancelled()).flatten().next();
        answer.and_then(|answer| Self::parse(&answer.ok()?)).is_some_and(|other| {
            other.server == self.server
                || other.drafts.is_some()
                    && other.drafts == self.drafts
                    && other.ground.zip(self.ground).is_some_and(|(other, own)| other.is_the_folder_of(&own))
        })
    }
}

fn request(link: &Link<'_>, ticket: Ticket) -> Vec<u8> {
    let name = link.name.trim_end_matches('/');
    Header { verb: Verb::Home, ticket, range: 0..0, name }.encode()
}

/// Keeps one push to its [`Home`].
#[derive(Default)]
pub(crate) struct Tether {
    ground: Option<Ground>,
    early: Option<Call>,
}

impl Tether {
    /// For each run to call first, since a ticket can take minutes to get. It does not wait.
    pub fn ask_early(&mut self, link: &Link<'_>) {
        if !link.is_inherited {
            self.early =
                Some(link.endpoint.call(link.peer, METHOD, request(link, Ticket::default())).detached());
        }
    }

    /// For each attempt to call once it has a ticket, which a later restart would make stale.
    pub fn check(&mut self, link: &mut Link<'_>) -> Result<Option<Home>, AttemptError> {
        let ticket = if link.addresses.len() > 1 { SEEK_A_DRAFT } else { Ticket::default() };
        let home = Home::parse(&link.ask(&request(link, ticket))?);
        let now = home.and_then(|home| home.ground);
        let earlier = self.early_ground().or(self.ground);
        if now.zip(earlier).is_some_and(|(now, earlier)| now.lacks_a_volume_of(&earlier)) {
            self.ground = earlier;
            return Err(link.unmounted());
        }
        self.ground = now.or(earlier);
        *lock(&link.controls.home) = home.map(|home| (link.peer, home));
        Ok(home)
    }

    fn early_ground(&mut self) -> Option<Ground> {
        Home::parse(&self.early.take()?.try_result()?.ok()?)?.ground
    }
}
