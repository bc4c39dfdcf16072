//! The store in which a push began. It is confirmed in no other: not [under a bare mount point](crate::disk::ground), and not by
//! another server that its peer's name also leads to.

use std::io;
use std::sync::Arc;

use serde::{Deserialize, Serialize};

use crate::common::message::{Header, Ticket, decode};
use crate::disk::baseline::RECORD;
use crate::disk::drafts::{Drafts, hidden_name};
use crate::disk::folder_drafts;
use crate::disk::ground::Ground;
use crate::disk::locality::live_file_system;
use crate::disk::name_cache::refresh_name;
use crate::disk::place::Place;
use crate::disk::push_note::is_a_note;
use crate::disk::root::Root;
use crate::disk::turn::TURN;

/// As the ticket of a request for a [`Home`].
pub(crate) const SEEK_A_DRAFT: Ticket = Ticket(1);

/// What a server tells a pusher of its store.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(crate) struct Home {
    /// Names this run of the server.
    pub server: u64,
    /// A store that is no folder has none.
    pub ground: Option<Ground>,
    pub may_pull: bool,
    /// A hash of the [live file system](live_file_system) and of the names of the object's drafts, if that was [asked](SEEK_A_DRAFT).
    /// The names tell two file servers apart that their clients know by one address, as through a tunnel on loopback.
    pub drafts: Option<u64>,
}

impl Home {
    pub fn here(
        server: u64,
        root: Option<&Arc<Root>>,
        request: &Header<'_>,
        may_pull: bool,
    ) -> io::Result<Self> {
        let Some(root) = root else { return Ok(Self { server, ground: None, may_pull, drafts: None }) };
        let path = root.resolve_folders_of(request.name.as_ref())?;
        let above = path.parent().unwrap_or("".as_ref());
        let seek = || {
            let place = Place::served(root.clone(), &path)?;
            let folder = place.fresh_folder()?;
            refresh_name(&folder, hidden_name(&place.name))?;
            let mut names = Drafts { folder: &folder, place: &place }.list("")?;
            names.extend(folder_drafts::list(&folder, &place));
            names.extend(Drafts { folder: &folder, place: &place }.list(TURN)?);
            // A commit moves the draft into its turn, and adds names with a further part.
            names.retain(|name| {
                name != TURN && name != RECORD && !is_a_note(name) && name.split('.').count() <= 4
            });
            names.sort();
            let system = live_file_system(&folder).filter(|_| !names.is_empty());
            io::Result::Ok(system.map(|it| xxhash_rust::xxh3::xxh3_64((it + &names.concat()).as_bytes())))
        };
        let drafts = if request.ticket == SEEK_A_DRAFT { seek().unwrap_or(None) } else { None };
        Ok(Self { server, ground: Some(Ground::of(root, above, &[])?), may_pull, drafts })
    }

    pub fn parse(answer: &[u8]) -> Option<Self> {
        Some(decode(answer).ok()?.0)
    }
}
