//! The handlers by which a server sends and takes folders.

use std::sync::Arc;

use lanebreak::{Handler, Request};

use super::catalog::Catalog;
use super::exclusions::Exclusions;
use super::holder::{self, for_pullers};
use super::intake::Intake;
use super::wire::{self, JOIN, LIST, MANIFEST, OF_THE_SOURCE, OfferId, WORD};
use crate::client::link::MAX_PART_BYTES;
use crate::common::error::ServerError;
use crate::common::error::answering;
use crate::common::message::PUSH;
use crate::common::quota::Quota;

/// Requests that hold a worker thread, of one peer and of all.
const MAX_REQUESTS: (usize, usize) = (32, 256);

/// For a store that is no folder they only refuse, and so replace those of any folder that was served before.
pub(crate) fn handlers(intake: Option<Arc<Intake>>) -> Vec<(&'static str, Handler)> {
    let Some(intake) = intake else {
        let refuse = Handler::inline(answering(|_| {
            Err(ServerError::Other("it serves no folder, only single objects".into()))
        }));
        let methods = [LIST, MANIFEST, JOIN, WORD, wire::PUSH, OF_THE_SOURCE.choose, OF_THE_SOURCE.fetch];
        return methods.map(|method| (method, for_pullers(refuse.clone()))).into();
    };
    let (catalog, requests) = (
        Arc::new(Catalog::new(intake.folder.root.clone(), intake.workload.clone())),
        Arc::new(Quota::new(MAX_REQUESTS.0, MAX_REQUESTS.1)),
    );
    let workload = intake.workload.clone();
    let (listed, listings) = (catalog.clone(), requests.clone());
    let list = move |request: &Request| {
        let _permit = listings.take(request.peer()).ok_or(ServerError::Busy)?;
        let (list, rest) = wire::decode(request.body())?;
        let (exclusions, rest) = Exclusions::decode(rest)?;
        let (arrived, _) = wire::decode(rest)?;
        let (listing, details) = listed.list(&list, &exclusions, arrived, request)?;
        Ok(wire::encode(&(listing, details)))
    };
    let described = catalog.clone();
    let manifest = move |request: &Request| {
        let ((id, offset, bytes), _) = wire::decode(request.body())?;
        let encoded = described.find(id).ok_or(ServerError::Stale)?.holder.manifest.encoded.clone();
        let start = encoded.len().min(offset);
        Ok(encoded.slice(start..encoded.len().min(start + MAX_PART_BYTES.min(bytes))))
    };
    let joined = catalog.clone();
    let join = move |request: &Request| {
        let ((id, is_pulling), _) = wire::decode(request.body())?;
        Ok(wire::encode(&joined.find(id).ok_or(ServerError::Stale)?.join(request.peer(), is_pulling)))
    };
    let watched = catalog.clone();
    let word = move |request: &Request| {
        let ((id, has_a_crowd), _) = wire::decode(request.body())?;
        Ok(wire::encode(&watched.find(id).ok_or(ServerError::Stale)?.word(has_a_crowd)))
    };
    let find = move |offer, _: &Request| Some(catalog.find(OfferId(offer))?.holder.clone());
    let push = move |request: &Request| {
        let _permit = requests.take(request.peer()).ok_or(ServerError::Busy)?;
        intake.answer(request)
    };
    let own = [
        (LIST, for_pullers(Handler::blocking(answering(list)))),
        (MANIFEST, for_pullers(Handler::inline(answering(manifest)))),
        (JOIN, for_pullers(Handler::inline(answering(join)))),
        (WORD, for_pullers(Handler::inline(answering(word)))),
        (wire::PUSH, Handler::blocking(answering(push)).permit_caller_if(|access, _| access.allows(PUSH))),
    ];
    own.into_iter().chain(holder::handlers(OF_THE_SOURCE, workload, find)).collect()
}
