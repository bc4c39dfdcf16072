//! What a host has of one version, and which piece of that it gives to whom. The source and every puller are holders.
//!
//! A puller says what it lacks, and the holder chooses the piece that it has given out least often. So the source sends
//! each piece once before any twice, and a new piece spreads before a common one. Nobody tracks what others have.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::SeqCst;
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};

use bytes::Bytes;
use lanebreak::{Handler, Request};

use super::manifest::{Manifest, ManifestId, Part};
use super::patience::Patience;
use super::survey::Tree;
use super::wire::{self, PieceMethods, Wanted};
use crate::buffers::Buffers;
use crate::error::ServerError;
use crate::lock;
use crate::quota::Quota;
use crate::service::{PULL, answering};

/// While several hosts ask, so many pieces are sent at once. More would only make each later, and with it every copy of it.
const MAX_SENDS: usize = 2;
/// A host that is the only one to have asked for so long gets as many at once as it likes.
const ALONE_AFTER: Duration = Duration::from_millis(500);
/// Fetches that are being read, of one peer and of all.
const MAX_READS: (usize, usize) = (32, 128);

pub struct Holder {
    pub manifest: Arc<Manifest>,
    pub tree: Tree,
    /// Its files may have been changed by others, and it must send nothing but the manifest's bytes.
    pub checks_reads: AtomicBool,
    /// A read has failed, so its files are no longer those of the manifest.
    pub is_spoilt: AtomicBool,
    state: Mutex<State>,
}

struct State {
    /// The blocks that each unfinished piece lacks.
    missing: BTreeMap<usize, u64>,
    held_bytes: u64,
    times_given: Vec<u16>,
    given_at: Instant,
    /// Who asked last, and when another last did.
    asker: Option<SocketAddr>,
    contended_at: Option<Instant>,
    patience: Patience,
    sending: Vec<Sending>,
}

struct Sending {
    to: SocketAddr,
    piece: usize,
    since: Instant,
}

impl Holder {
    pub fn of_all(manifest: Arc<Manifest>, tree: Tree) -> Self {
        let (held_bytes, times_given) = (manifest.total_bytes(), vec![0; manifest.pieces.len()]);
        let state = State {
            missing: BTreeMap::new(),
            held_bytes,
            times_given,
            given_at: Instant::now(),
            asker: None,
            contended_at: None,
            patience: Patience::default(),
            sending: Vec::new(),
        }
        .into();
        Self { manifest, tree, checks_reads: false.into(), is_spoilt: false.into(), state }
    }

    pub fn of_nothing(manifest: Arc<Manifest>, tree: Tree) -> Self {
        let missing = (0..manifest.pieces.len()).map(|piece| (piece, manifest.whole(piece).blocks)).collect();
        let holder = Self::of_all(manifest, tree);
        let mut state = lock(&holder.state);
        (state.missing, state.held_bytes) = (missing, 0);
        drop(state);
        holder
    }

    pub fn held_bytes(&self) -> u64 {
        lock(&self.state).held_bytes
    }

    pub fn is_complete(&self) -> bool {
        lock(&self.state).missing.is_empty()
    }

    /// Those blocks of `part` that are not here.
    pub fn missing_of(&self, part: Part) -> Option<Part> {
        let blocks = lock(&self.state).missing.get(&part.piece)? & part.blocks;
        (blocks != 0).then_some(Part { blocks, ..part })
    }

    /// Gives `take` all that is missing, in order.
    pub fn with_missing<T>(&self, take: impl FnOnce(&mut dyn Iterator<Item = Part>) -> T) -> T {
        take(&mut lock(&self.state).missing.iter().map(|(&piece, &blocks)| Part { piece, blocks }))
    }

    /// Notes that `part` has been checked and written.
    pub fn add(&self, part: Part) {
        let state = &mut *lock(&self.state);
        let Some(missing) = state.missing.get_mut(&part.piece) else { return };
        state.held_bytes += self.manifest.bytes_of(Part { blocks: part.blocks & *missing, ..part }) as u64;
        *missing &= !part.blocks;
        if *missing == 0 {
            state.missing.remove(&part.piece);
        }
    }

    /// When a peer was last given a piece.
    pub fn given_at(&self) -> Instant {
        lock(&self.state).given_at
    }

    /// For when all who were given pieces have left.
    pub fn forget_what_was_given(&self) {
        lock(&self.state).times_given.fill(0);
    }

    fn choose(&self, to: SocketAddr, wanted: &Wanted, now: Instant) -> Option<usize> {
        let State { missing, times_given, given_at, sending, asker, contended_at, patience, .. } =
            &mut *lock(&self.state);
        // A receiver that is late with a piece is slow or dead, and no longer keeps others out.
        let limit = patience.limit();
        sending.extract_if(.., |it| now > it.since + limit).for_each(|_| patience.note(limit));
        if asker.replace(to).is_some_and(|last| last != to) {
            *contended_at = Some(now);
        }
        let is_contended = contended_at.is_some_and(|at| now < at + ALONE_AFTER);
        if sending.len() >= if is_contended { MAX_SENDS } else { MAX_READS.0 } {
            return None;
        }
        let useful =
            wanted.pieces().filter(|piece| *piece < times_given.len() && !missing.contains_key(piece));
        // The source reads its files in order, so the last pieces are the newest, and the rarest.
        let is_first_copy =
            |piece: usize| missing.is_empty() && times_given[piece] == 0 && !self.checks_reads.load(SeqCst);
        let piece = useful.min_by_key(|&piece| {
            (times_given[piece], Reverse(if is_first_copy(piece) { 0 } else { piece }))
        })?;
        times_given[piece] = times_given[piece].saturating_add(1);
        *given_at = now;
        sending.push(Sending { to, piece, since: now });
        Some(piece)
    }

    fn fetch(self: Arc<Self>, to: SocketAddr, part: Part, buffers: &Buffers) -> Result<Bytes, ServerError> {
        if self.missing_of(part).is_some() {
            return Err(ServerError::NotFound);
        }
        let read =
            buffers.filled(self.manifest.bytes_of(part), |into| self.tree.read(&self.manifest, part, into));
        match read.map_err(ServerError::from) {
            Ok(data) if !self.checks_reads.load(SeqCst) || self.manifest.is_part(part, &data) => {
                Ok(Bytes::from_owner(Leaving { data, holder: self, to, piece: part.piece }))
            }
            Err(ServerError::Busy) => Err(ServerError::Busy),
            _ => {
                self.is_spoilt.store(true, SeqCst);
                Err(ServerError::Stale)
            }
        }
    }
}

/// A response, which the endpoint drops once it has been sent.
struct Leaving {
    data: Bytes,
    holder: Arc<Holder>,
    to: SocketAddr,
    piece: usize,
}

impl AsRef<[u8]> for Leaving {
    fn as_ref(&self) -> &[u8] {
        &self.data
    }
}

impl Drop for Leaving {
    fn drop(&mut self) {
        let State { sending, patience, .. } = &mut *lock(&self.holder.state);
        let sent = sending.extract_if(.., |it| (it.to, it.piece) == (self.to, self.piece));
        sent.for_each(|it| patience.note(it.since.elapsed()));
    }
}

/// Serves the pieces of whichever holder `find` gives.
pub fn handlers(
    methods: PieceMethods,
    find: impl Fn(ManifestId) -> Option<Arc<Holder>> + Clone + Send + Sync + 'static,
) -> [(&'static str, Handler); 2] {
    let find = move |id| find(id).filter(|holder| !holder.is_spoilt.load(SeqCst)).ok_or(ServerError::Stale);
    let find_to_choose = find.clone();
    let choose = move |request: &Request| {
        let ((id, wanted), _) = wire::decode(request.body())?;
        Ok(wire::encode(&find_to_choose(id)?.choose(request.peer(), &wanted, Instant::now())).into())
    };
    let (buffers, reads) = (Buffers::default(), Quota::new(MAX_READS.0, MAX_READS.1));
    let fetch = move |request: &Request| {
        let ((id, part), _) = wire::decode(request.body())?;
        let _permit = reads.take(request.peer()).ok_or(ServerError::Busy)?;
        find(id)?.fetch(request.peer(), part, &buffers)
    };
    [
        (methods.choose, for_pullers(Handler::inline(answering(choose)))),
        (methods.fetch, for_pullers(Handler::blocking(answering(fetch)))),
    ]
}

pub fn for_pullers(handler: Handler) -> Handler {
    handler.permit_if(|access, _, _| access.allows(PULL))
}
