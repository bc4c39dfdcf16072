//! Makes the manifest of a folder that is here.
//!
//! After it has been hashed, the folder must still have the same files in the same [versions](Source::ticket), or else the same
//! hashes once more. Then at one moment it held exactly what the manifest says, but for later lines of its [logs].

use std::io;
use std::os::unix::fs::FileExt;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, Mutex};
use std::time::{Instant, SystemTime};

use bytes::Bytes;

use super::logs::{self, Logs, Marks};
use super::manifest::{Entry, Hash, Manifest, blocks_of};
use super::parallel::{self, Stop};
use super::remains::are_remains;
use super::tree::{AT_REST_AFTER, Mounts, Tree, Walk, naming};
use crate::descriptors::has_many_to_spare;
use crate::message::{Ticket, hash_by_reading};
use crate::source::hash_of;
use crate::{Source, lock};

/// A folder that changes during so many surveys in a row is still being written.
pub const TRIES: usize = 3;
/// One thread hashes so many blocks of a file for each opening of it.
const BLOCKS_A_TASK: usize = 32;

pub struct Survey {
    pub manifest: Arc<Manifest>,
    /// When the last of its files will have [settled](Source::settles_at).
    pub settles_at: Option<Instant>,
    /// Of the file at each opening. For a log, they stand for the bytes that the manifest has.
    versions: Vec<Ticket>,
    /// These two are as in [`Walk`].
    written_at: Vec<Option<SystemTime>>,
    pub mounts: Mounts,
    pub logs: Logs,
    marks: Marks,
}

pub enum SurveyError {
    /// Only [remains](are_remains) are left of the folder.
    Shrinking,
    /// It has changed in another way.
    Changed,
    Unreadable(io::Error),
}

impl From<io::Error> for SurveyError {
    fn from(error: io::Error) -> Self {
        match error.kind() {
            io::ErrorKind::NotFound => Self::Shrinking,
            io::ErrorKind::StaleNetworkFileHandle => Self::Changed,
            _ => Self::Unreadable(error),
        }
    }
}

impl Tree {
    /// It `tell`s what it has found before it hashes. A file whose times move, as when a backup links to it, is hashed again.
    pub fn survey(&self, tell: impl Fn(&Walk), stop: Stop<'_>) -> Result<Survey, SurveyError> {
        let (mut walk, mut marks) = (self.dated_walk()?, Marks::new());
        tell(&walk);
        for (place, entry) in walk.entries.iter_mut().enumerate().take_while(|_| !stop()) {
            if let Some((bytes, mark)) = logs::length_if_live(self, entry)? {
                entry.bytes = Some(bytes);
                marks.insert(place, mark);
            }
        }
        self.survey_as(&walk, &marks, stop)
    }

    fn survey_as(&self, walk: &Walk, marks: &Marks, stop: Stop<'_>) -> Result<Survey, SurveyError> {
        let logs = &Logs::from_iter(marks.keys().copied());
        let (mut last, mut at_rest_at) = (None, walk.at_rest_at);
        for _ in 0..TRIES {
            let hashes = Mutex::new(vec![Hash::default(); blocks_of(&walk.entries)?.len()]);
            let scanned = self.scan(&walk.entries, marks, Some(&hashes), stop);
            while Instant::now() < at_rest_at && !stop() {
                std::thread::sleep(AT_REST_AFTER / 100);
            }
            match self.dated_walk()? {
                now if are_remains((&now.entries, &now.written_at), (&walk.entries, &walk.written_at)) => {
                    return Err(SurveyError::Shrinking);
                }
                now if !is_alike(&now.entries, &walk.entries, logs) => return Err(SurveyError::Changed),
                now if !is_alike(&now.written_at, &walk.written_at, logs) => {
                    return Err(SurveyError::Changed);
                }
                // Hashes from before a rest and after it show whether a moved time was a write's.
                now if scanned.is_err() => at_rest_at = now.at_rest_at,
                _ => {}
            }
            let (versions, settles_at) = match scanned {
                Err(error) if error.kind() == io::ErrorKind::StaleNetworkFileHandle => continue,
                scanned => scanned?,
            };
            let manifest = Manifest::new(&walk.entries, &lock(&hashes))?.into();
            let (written_at, mounts, logs) = (walk.written_at.clone(), walk.mounts, logs.clone());
            let survey =
                Survey { manifest, settles_at, versions, written_at, mounts, logs, marks: marks.clone() };
            match last.replace(survey.manifest.id) {
                Some(last) if last != survey.manifest.id => break,
                None if !self.holds(&survey, stop) => {}
                _ => return Ok(survey),
            }
        }
        Err(SurveyError::Changed)
    }

    /// Whether it is just as `survey` found it.
    pub fn is_still(&self, survey: &Survey, stop: Stop<'_>) -> bool {
        (survey.logs.is_empty() || self.walk().is_ok_and(|now| now == survey.manifest.entries))
            && self.holds(survey, stop)
    }

    /// The same, but its logs may have further lines.
    fn holds(&self, Survey { manifest, versions, logs, marks, .. }: &Survey, stop: Stop<'_>) -> bool {
        self.walk().is_ok_and(|now| is_alike(&now, &manifest.entries, logs))
            && self.scan(&manifest.entries, marks, None, stop).is_ok_and(|(now, _)| now == *versions)
    }

    /// The same, as far as names, lengths and times show. It opens no file.
    pub fn seems_to_hold(&self, Survey { manifest, written_at, logs, .. }: &Survey) -> bool {
        self.dated_walk().is_ok_and(|now| {
            is_alike(&now.entries, &manifest.entries, logs) && is_alike(&now.written_at, written_at, logs)
        })
    }

    /// Fails unless the folder still holds what `survey` found. That takes hashing only if a file's times have moved.
    pub fn confirm(&self, survey: &Survey, stop: Stop<'_>) -> Result<(), SurveyError> {
        let is_same = self.holds(survey, stop)
            || logs::grown(&survey.manifest.entries, &self.walk()?).is_some() && {
                let now = self.survey(|_| (), stop)?;
                logs::only_adds_lines(&now.manifest, &now.logs, &survey.manifest)
            };
        if is_same { Ok(()) } else { Err(SurveyError::Changed) }
    }

    /// Opens every file, and fills any `hashes`. It gives the version at each opening, and when all will have settled.
    fn scan(
        &self,
        entries: &[Entry],
        marks: &Marks,
        hashes: Option<&Mutex<Vec<Hash>>>,
        stop: Stop<'_>,
    ) -> io::Result<(Vec<Ticket>, Option<Instant>)> {
        let blocks = Vec::from_iter(blocks_of(entries)?.into_iter().enumerate());
        let files = blocks.chunk_by(|(_, one), (_, next)| one.entry == next.entry);
        let tasks = files
            .flat_map(|file| file.chunks(BLOCKS_A_TASK))
            .map(|task| (&entries[task[0].1.entry as usize], task));
        // An empty file is opened too, since it may have a writer that has only just begun.
        let tasks = Vec::from_iter(
            tasks.chain(entries.iter().filter(|it| it.bytes == Some(0)).map(|it| (it, &[][..]))),
        );
        let versions = Mutex::new(vec![Ticket::default(); tasks.len()]);
        let (settles_at, keeps_leases) = (Mutex::new(None), AtomicBool::new(true));
        parallel::for_each(tasks.len(), parallel::hashing_threads(), stop, |task| {
            let (Entry { path, bytes }, blocks) = tasks[task];
            let ranges = blocks.iter().map(|(_, block)| block.offset..block.offset + u64::from(block.length));
            let note = |found: io::Result<Vec<Bytes>>| {
                let found = found.map_err(naming(path))?;
                if let Some(mut hashes) = hashes.map(lock) {
                    blocks
                        .iter()
                        .zip(&found)
                        .for_each(|((block, _), hash)| hashes[*block].copy_from_slice(hash));
                }
                io::Result::Ok(found)
            };
            if let Some(&mark) = blocks.first().and_then(|(_, block)| marks.get(&(block.entry as usize))) {
                let log = self.open(path).map_err(naming(path))?;
                let read = |at, into: &mut [u8]| log.read_exact_at(into, at).map_err(changed_if_short);
                let found = note(ranges.map(|range| hash_by_reading(&range, read)).collect())?;
                if logs::mark(&log, bytes.unwrap_or(0)) != Some(mark) {
                    return Err(io::ErrorKind::StaleNetworkFileHandle.into());
                }
                lock(&versions)[task] = Ticket(hash_of(found));
                return Ok(());
            }
            let source = self.open(path).and_then(Source::of).map_err(naming(path))?;
            // A lease that is kept only saves hashing again, and takes a descriptor.
            if source.lease().is_some_and(|lease| lease.ticket.is_some()) && keeps_leases.load(Relaxed) {
                match has_many_to_spare(&self.root) {
                    true => self.leases.keep(source.lease()),
                    false => keeps_leases.store(false, Relaxed),
                }
            }
            if let Some(at) = source.settles_at() {
                let mut latest = lock(&settles_at);
                *latest = latest.max(Some(at));
            }
            lock(&versions)[task] = source.ticket();
            if hashes.is_some() {
                note(ranges.map(|range| source.hash(&range)).collect())?;
            }
            Ok(())
        })?;
        Ok((std::mem::take(&mut lock(&versions)), *lock(&settles_at)))
    }
}

/// Whether two lists, with an item for each entry, differ only at `logs`.
fn is_alike<T: PartialEq>(one: &[T], other: &[T], logs: &Logs) -> bool {
    one.len() == other.len()
        && (0..one.len()).all(|entry| one[entry] == other[entry] || logs.contains(&entry))
}

fn changed_if_short(error: io::Error) -> io::Error {
    if error.kind() == io::ErrorKind::UnexpectedEof {
        io::ErrorKind::StaleNetworkFileHandle.into()
    } else {
        error
    }
}
