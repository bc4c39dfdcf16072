//! The serving end. A pull leaves nothing here. A push that the fence admits gets a ticket, and only the latest
//! ticket for a name can touch its draft, so neither a late call nor a rival push can spoil an object.
//!
//! Each peer has a share of the threads and of the drafts. Beyond its share it is told "busy", and asks again.

use std::io;
use std::path::Path;
use std::sync::atomic::AtomicBool;
use std::sync::{Arc, LazyLock};
use std::time::Instant;

use bytes::Bytes;
use lanebreak::{Handler, Request, Status};

use crate::common::buffers::Buffers;
use crate::common::delivery::to_words;
use crate::common::descriptors::{if_any, patiently};
use crate::common::error::ServerError;
use crate::common::error::{answering, malformed};
use crate::common::fence::Version;
use crate::common::fence::{Admission, Claim, Fence};
use crate::common::message::{
    Header, Inquiry, METHOD, NameHash, OUTLOOK_METHOD, Offer, Ticket, Verb, WITHDRAW_METHOD, decode, encode,
};
use crate::common::message::{PULL, PUSH};
use crate::common::quota::Quota;
use crate::disk::baseline::{self, Ctime, Sighting};
use crate::disk::commit::Decision;
use crate::disk::drafts::is_full;
use crate::disk::file_draft::FileDraft;
use crate::disk::folder::Folder;
use crate::disk::folder::checked;
use crate::disk::ground::Ground;
use crate::disk::home::Home;
use crate::disk::lease::Keeper;
use crate::disk::push_note::PushNotes;
use crate::disk::pusher::Pusher;
use crate::disk::rights::mode::SourceMode;
use crate::disk::source::Source;
use crate::disk::store::Draft;
use crate::disk::store::{Store, again_if_gone};
use crate::disk::workload::Workload;
use crate::folders::Intake;
use crate::lock;
use crate::server::uploads::{Entry, State, Upload, Uploads};

/// Each draft in a folder keeps a file descriptor, and a process may by default have 1,024.
const MAX_DRAFTS: usize = 256;
/// Each request takes a thread, and memory for a piece. This is enough for every draft to be in its commit,
/// and for as many requests again.
const MAX_REQUESTS: usize = 2 * MAX_DRAFTS;
/// The pieces of eight transfers.
const MAX_REQUESTS_A_PEER: usize = 32;

pub(crate) fn handlers(store: impl Store) -> Vec<(&'static str, Handler)> {
    let (retired, workload) = (Arc::<AtomicBool>::default(), Arc::<Workload>::default());
    let intake =
        store.folder().map(|folder| Arc::new(Intake::new(folder, retired.clone(), workload.clone())));
    let mut handlers = crate::folders::handlers(intake.clone());
    let service = Arc::new(Service {
        store: Box::new(store),
        buffers: Buffers::default(),
        leases: Arc::default(),
        fence: LazyLock::new(Fence::new),
        uploads: Uploads::new(Instant::now()),
        drafts: Quota::new(MAX_DRAFTS / 2, MAX_DRAFTS),
        requests: Quota::new(MAX_REQUESTS_A_PEER, MAX_REQUESTS),
        workload,
        intake,
        retired,
    });
    let urgent = |answer: fn(&Service, &Request) -> Result<Bytes, ServerError>| {
        let service = service.clone();
        let answer = move |request| Ok(answer(&service, &request).map_err(Status::from)?);
        Handler::inline(answer.clone()).with_urgent(|_| true, answer)
    };
    let (outlook, withdraw) =
        (urgent(Service::outlook), urgent(Service::withdraw).for_withdrawals(service.retired.clone()));
    // Not the tracker of a handler that says "busy" while a sync hangs, and so seems to move.
    service.workload.syncs.get_or_init(|| withdraw.work_tracker());
    let answer = Handler::blocking(answering(move |request| service.answer(request)));
    handlers.extend([
        (
            METHOD,
            answer
                .permit_if(|access, _, body| access.allows(if Verb::only_reads(body) { PULL } else { PUSH })),
        ),
        (OUTLOOK_METHOD, outlook.permit_caller_if(|access, _| access.allows(PULL) || access.allows(PUSH))),
        (WITHDRAW_METHOD, withdraw.permit_caller_if(|access, _| access.allows(PUSH))),
    ]);
    handlers.into_iter().map(|(method, handler)| (method, handler.for_inner_calls())).collect()
}

struct Service {
    store: Box<dyn Store>,
    buffers: Buffers,
    leases: Arc<Keeper>,
    /// Made by the first push, since a builder may be bound in several children of `fork`, each a run of its own.
    fence: LazyLock<Fence>,
    uploads: Uploads,
    drafts: Quota,
    requests: Quota,
    workload: Arc<Workload>,
    intake: Option<Arc<Intake>>,
    /// Withdrawals no longer come here: the endpoint has drained for two seconds, has closed, or serves another store.
    retired: Arc<AtomicBool>,
}

impl Service {
    fn outlook(&self, request: &Request) -> Result<Bytes, ServerError> {
        let (Inquiry { has_recovered, name }, _) = decode(request.body())?;
        if has_recovered {
            self.workload.note_recovery();
        }
        // A push that waits its turn is not dead, and keeps its draft.
        self.uploads.keep(name, Instant::now());
        let counters = if has_recovered { None } else { request.bulk_counters() };
        Ok(encode(&(self.workload.outlook(request.peer(), name, Instant::now()), counters.map(to_words))))
    }

    fn withdraw(&self, request: &Request) -> Result<Bytes, ServerError> {
        let ticket = Ticket(u64::from_le_bytes(request.body()[..].try_into().map_err(|_| malformed())?));
        let decision = self
            .uploads
            .decision(ticket)
            .or_else(|| self.intake.as_ref()?.decision(ticket))
            .ok_or(ServerError::Stale)?;
        Ok(vec![decision.try_withdraw().ok_or(ServerError::Busy)?.into()].into())
    }

    fn answer(&self, request: &Request) -> Result<Bytes, ServerError> {
        let (header, data) = Header::parse(request.body()).ok_or_else(malformed)?;
        // A request that is told "busy" shows as well as any that the commit is still wanted.
        if header.verb == Verb::Commit
            && let Some(entry) = self.uploads.held_by(header.ticket, header.name, Instant::now())
        {
            entry.decision_of(header.ticket).inspect(|decision| decision.on_request());
        }
        let _permit = self.requests.take(request.peer()).ok_or(ServerError::Busy)?;
        self.workload.run(request.peer(), header.verb, header.name, || self.perform(header, data, request))
    }

    fn perform(&self, header: Header<'_>, data: &[u8], request: &Request) -> Result<Bytes, ServerError> {
        let entry =
            || self.uploads.held_by(header.ticket, header.name, Instant::now()).ok_or(ServerError::Stale);
        match header.verb {
            Verb::Find => {
                let (source, name) = (self.source(header.name)?, Path::new(header.name));
                let ground = self.folder().map(|Folder { root, .. }| {
                    let path = if_any(root.resolve(name))?.unwrap_or_else(|| name.into());
                    Ground::of(root, &path, std::slice::from_ref(&path))
                });
                Ok(Offer { ground: ground.transpose()?, mode: source.mode()?, ..source.offer() }.encode())
            }
            Verb::Read => Ok(self.object(&header)?.read(&header.range, &self.buffers)?),
            Verb::HashObject => match self.object(&header)? {
                file if file.is_file() => Ok(file.hash(&header.range)?),
                memory => memory.hash(&header.range).map_err(|_| ServerError::Changed),
            },
            Verb::Home => {
                let (root, may_pull) = (self.folder().map(|it| &it.root), request.access().allows(PULL));
                Ok(encode(&Home::here(self.fence.epoch, root, &header, may_pull)?))
            }
            Verb::Claim => {
                let (current, sighting) = self.sight(header.name)?;
                let claim = self.claim(&header, current)?;
                Ok([claim.encode().into(), encode(&Ctime::of(sighting))].concat().into())
            }
            Verb::Begin => self.begin(&header, Claim::parse(data).ok_or_else(malformed)?, request),
            Verb::Note | Verb::Forget => {
                let claim = Claim::parse(data).ok_or_else(malformed)?;
                match self.notes(&header)? {
                    // A rival's commit may have just removed the hidden folder, and the draft with it.
                    Some(notes) if header.verb == Verb::Note => again_if_gone(notes.note(&claim))?,
                    Some(notes) => notes.forget(&claim)?,
                    None => {}
                }
                Ok(Bytes::new())
            }
            Verb::Write => on_draft(&*entry()?, &header, |draft| {
                draft.write_at(header.range.start, data).map(|()| Bytes::new())
            }),
            Verb::HashDraft => on_draft(&*entry()?, &header, |draft| draft.hash(&header.range)),
            Verb::Seal => on_draft(&*entry()?, &header, |draft| Ok(encode(&draft.seal()?.map(|it| it.0)))),
            Verb::Release => as_holder(&*entry()?, &header, |upload| {
                // Another store may keep nothing of a draft that is closed.
                if self.folder().is_some() && matches!(upload.state, State::Open { .. }) {
                    upload.state = State::Closed;
                }
                Ok(Bytes::new())
            }),
            Verb::Commit => {
                let entry = entry()?;
                let _committing = entry.exclude_commits()?;
                let decision = lock(&entry.decision).1.clone();
                as_holder(&entry, &header, |upload| self.commit(header.name, upload, &decision))
            }
        }
    }

    fn folder(&self) -> Option<&Folder> {
        self.intake.as_ref().map(|intake| &intake.folder)
    }

    /// The object's version, and its file if a folder keeps it.
    fn sight(&self, name: &str) -> io::Result<(Option<Version>, Option<Sighting>)> {
        let (version, sighting) = Sighting::during(|| self.store.version(name));
        Ok((version?, sighting))
    }

    fn source(&self, name: &str) -> std::io::Result<Source> {
        self.store.source(name).inspect(|source| self.leases.keep(source.lease()))
    }

    fn object(&self, header: &Header<'_>) -> Result<Source, ServerError> {
        let source = self.source(header.name)?;
        if source.ticket() != header.ticket {
            return Err(ServerError::Stale);
        }
        if header.range.end > source.length {
            return Err(malformed());
        }
        Ok(source)
    }

    /// `None` unless the pusher has given an ID for its file, and a writable folder keeps the object.
    fn notes(&self, header: &Header<'_>) -> io::Result<Option<PushNotes>> {
        let folder = self.folder().filter(|folder| folder.writable && header.ticket != Ticket::default());
        folder.map_or(Ok(None), |folder| PushNotes::of(folder, header.name, header.ticket))
    }

    /// A new claim, unless an earlier run's push of the same file has been superseded. If that push could still go on, no push
    /// has come after it, so a new claim has the same place in the order.
    fn claim(&self, header: &Header<'_>, current: Option<Version>) -> Result<Claim, ServerError> {
        let notes = self.notes(header)?;
        let noted = notes.as_ref().map_or(Ok(None), PushNotes::unfinished)?;
        let Some((notes, mut noted)) = notes.zip(noted) else { return Ok(self.fence.claim(current)) };
        let entry = self.entry_of(header.name)?;
        let _not_committing = entry.exclude_commits()?;
        let upload = lock(&entry.upload);
        // That tells the pusher that the claim is not new.
        noted.has_been_admitted = true;
        if self.fence.admit(noted, upload.admission.as_ref(), current).is_none() {
            return Ok(noted);
        }
        // At once, since a run that is killed before it asks for a note must not supersede the next one.
        let claim = self.fence.claim(current);
        again_if_gone(notes.note(&claim))?;
        Ok(claim)
    }

    fn entry_of(&self, name: &str) -> io::Result<Arc<Entry>> {
        let path = self.folder().zip(checked(name).ok()).map(|(it, path)| it.root.resolve_folders_of(path));
        let path = path.transpose()?;
        Ok(self.uploads.get_or_add(path.as_deref().and_then(Path::to_str).unwrap_or(name), Instant::now()))
    }

    fn begin(&self, header: &Header<'_>, claim: Claim, request: &Request) -> Result<Bytes, ServerError> {
        let (entry, length) = (self.entry_of(header.name)?, header.range.end);
        let _not_committing = entry.exclude_commits()?;
        let mut upload = lock(&entry.upload);
        // After a long wait for the lock the caller has asked again, and may have finished.
        if request.is_cancelled() {
            return Err(ServerError::Busy);
        }
        let (current, now) = self.sight(header.name)?;
        let admission =
            self.fence.admit(claim, upload.admission.as_ref(), current).ok_or(ServerError::Superseded)?;
        let pusher = Pusher::of(request, SourceMode::from_word(header.range.start));
        let sighting = now.map(|now| upload.first_sighting(&claim, Ctime(header.ticket.0), current, now));
        // A folder's open draft serves one push. Otherwise a clone of this host could fill it with another push's bytes.
        let may_keep_the_draft =
            !upload.is_in_a_folder || upload.admission.is_some_and(|it| it.claim.is_the_push_of(&claim));
        let held = match &upload.state {
            State::Open { draft, length: old_length, .. }
                if may_keep_the_draft
                    && (*old_length, upload.pusher, upload.sighting) == (length, pusher, sighting) =>
            {
                draft.held()
            }
            _ => {
                upload.state = State::Closed;
                let _permit = self.drafts.take(request.peer()).ok_or(ServerError::Busy)?;
                let open = || baseline::since(sighting, || self.store.draft(header.name, length));
                let (draft, is_a_file) = FileDraft::is_opened_by(|| pusher.open(open));
                let draft = draft?;
                upload.is_in_a_folder = is_a_file || self.folder().is_some();
                let held = draft.held();
                (upload.state, upload.pusher) = (State::Open { draft, length, _permit }, pusher);
                held
            }
        };
        (upload.admission, upload.ticket, upload.sighting) = (Some(admission), Ticket::random(), sighting);
        *lock(&entry.name) = NameHash::of(header.name);
        *lock(&entry.decision) = (upload.ticket, Decision::open_until(self.retired.clone()).into());
        Ok([
            &admission.claim.encode()[..],
            &Offer {
                ticket: upload.ticket,
                bytes: held,
                may_change_unseen: false,
                unsettled: None,
                ground: None,
                mode: SourceMode::default(),
            }
            .encode(),
            &encode(&Ctime::of(sighting)),
        ]
        .concat()
        .into())
    }

    fn commit(
        &self,
        name: &str,
        upload: &mut Upload,
        decision: &Arc<Decision>,
    ) -> Result<Bytes, ServerError> {
        let result = match (std::mem::take(&mut upload.state), &mut upload.admission) {
            (State::Open { draft, _permit, .. }, Some(admission)) => {
                let result = self.compare_and_swap(name, draft, admission, decision);
                admission.end(decision.published());
                if self.folder().is_some() && decision.published().is_some() {
                    upload.sighting = self.sight(name).ok().and_then(|(_, sighting)| sighting);
                }
                result
            }
            (State::Committed(result), _) => result,
            _ => return Err(ServerError::Stale),
        };
        upload.state = State::Committed(result.clone());
        result.map(|()| Bytes::new())
    }

    /// No rival can commit between the two, since it would need the draft.
    fn compare_and_swap(
        &self,
        name: &str,
        draft: Box<dyn Draft>,
        admission: &Admission,
        decision: &Arc<Decision>,
    ) -> Result<(), ServerError> {
        let failed = |error| ServerError::of_draft(decision.explain(error));
        if !admission.claim.may_replace(patiently(|| self.store.version(name)).map_err(failed)?) {
            return Err(ServerError::Superseded);
        }
        decision.commit(draft).map_err(failed)
    }
}

/// Runs `work` if the request's ticket is the latest for its name. If not, the push begins again, and the
/// fence says whether it may.
fn as_holder(
    entry: &Entry,
    header: &Header<'_>,
    work: impl FnOnce(&mut Upload) -> Result<Bytes, ServerError>,
) -> Result<Bytes, ServerError> {
    let mut upload = lock(&entry.upload);
    if upload.ticket == header.ticket { work(&mut upload) } else { Err(ServerError::Stale) }
}

/// A draft that can go no further is closed, and the push begins again with a new one.
fn on_draft(
    entry: &Entry,
    header: &Header<'_>,
    work: impl FnOnce(&mut dyn Draft) -> io::Result<Bytes>,
) -> Result<Bytes, ServerError> {
    as_holder(entry, header, |upload| {
        let result = match &mut upload.state {
            State::Open { length, .. } if header.range.end > *length => return Err(malformed()),
            State::Open { draft, .. } => work(&mut **draft),
            State::Full(error) => return Err(error.clone()),
            _ => return Err(ServerError::Stale),
        };
        let has_no_room = result.as_ref().is_err_and(is_full);
        result.map_err(ServerError::from).inspect_err(|error| match error {
            ServerError::Stale => upload.state = State::Closed,
            _ if has_no_room => upload.state = State::Full(error.clone()),
            _ => {}
        })
    })
}
