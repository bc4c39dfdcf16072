//! Makes the manifest of a folder that is here.
//!
//! After it has been hashed, the folder must still have the same files in the same [versions](Source::ticket), or else the same
//! hashes once more. Then at one moment it held exactly what the manifest says.

use std::io;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, Mutex};
use std::time::{Instant, SystemTime};

use super::manifest::{Entry, Hash, Manifest, blocks_of};
use super::modes::Modes;
use super::remains::{are_remains, has_replaced, is_a_part};
use super::tree::{AT_REST_AFTER, Tree, Walk, naming};
use crate::common::descriptors::has_many_to_spare;
use crate::common::message::Ticket;
use crate::disk::ground::Ground;
use crate::disk::parallel::{self, Stop};
use crate::disk::source::Source;
use crate::lock;

/// A folder that changes during so many surveys in a row is still being written.
pub const TRIES: usize = 3;
/// One thread hashes so many blocks of a file for each opening of it.
const BLOCKS_A_TASK: usize = 32;

/// With whether it [tells other contents apart](Source::has_own_times).
type Version = (Ticket, bool);

pub struct Survey {
    pub manifest: Arc<Manifest>,
    pub modes: Modes,
    /// When the last of its files will have [settled](Source::settles_at).
    pub settles_at: Option<Instant>,
    /// Of the file at each opening.
    versions: Vec<Version>,
    /// These two are as in [`Walk`].
    pub written_at: Vec<Option<SystemTime>>,
    pub ground: Option<Ground>,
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
        let walk = self.dated_walk()?;
        tell(&walk);
        let (mut last, mut at_rest_at) = (None, walk.at_rest_at);
        for _ in 0..TRIES {
            let hashes = Mutex::new(vec![Hash::default(); blocks_of(&walk.entries)?.len()]);
            let scanned = self.scan(&walk.entries, Some(&hashes), stop);
            while Instant::now() < at_rest_at && !stop() {
                std::thread::sleep(AT_REST_AFTER / 100);
            }
            let now = self.dated_walk()?;
            match &now {
                now if are_remains((&now.entries, &now.written_at), (&walk.entries, &walk.written_at)) => {
                    return Err(SurveyError::Shrinking);
                }
                now if now.entries != walk.entries || now.written_at != walk.written_at => {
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
            let (written_at, ground) = (walk.written_at.clone(), walk.ground);
            let survey = Survey { manifest, modes: now.modes, settles_at, versions, written_at, ground };
            match last.replace(survey.manifest.id) {
                Some(last) if last != survey.manifest.id => break,
                None if !self.is_still(&survey, stop) => {}
                _ => return Ok(survey),
            }
        }
        Err(SurveyError::Changed)
    }

    /// Whether its times show that it is just as `survey` found it.
    pub fn is_still(&self, Survey { manifest, modes, versions, .. }: &Survey, stop: Stop<'_>) -> bool {
        versions.iter().all(|(_, has_own_times)| *has_own_times)
            && self.dated_walk().is_ok_and(|now| now.entries == manifest.entries && now.modes == *modes)
            && self.scan(&manifest.entries, None, stop).is_ok_and(|(now, _)| now == *versions)
    }

    /// Whether a file has been added or written since `survey`, as far as names, lengths and times show. It opens no file.
    /// `None` if the folder has gone, has been replaced or has only lost entries, any of which can hide a write.
    pub fn seems_written_to(&self, Survey { manifest, written_at, ground, .. }: &Survey) -> Option<bool> {
        let now = match self.dated_walk() {
            Ok(now) => now,
            Err(error) => return (error.kind() != io::ErrorKind::NotFound).then_some(true),
        };
        if now.ground.zip(*ground).is_some_and(|(now, earlier)| has_replaced(&now, &earlier)) {
            None
        } else if is_a_part((&now.entries, &now.written_at), (&manifest.entries, written_at)) {
            (now.entries.len() == manifest.entries.len()).then_some(false)
        } else {
            Some(true)
        }
    }

    /// Fails unless the folder still holds what `survey` found. That takes hashing only if a file's times have moved.
    pub fn confirm(&self, survey: &Survey, stop: Stop<'_>) -> Result<(), SurveyError> {
        let is_same = self.is_still(survey, stop)
            || self.walk()? == survey.manifest.entries
                && self.survey(|_| (), stop)?.manifest.id == survey.manifest.id;
        if is_same { Ok(()) } else { Err(SurveyError::Changed) }
    }

    /// Opens every file, and fills any `hashes`. It gives the version at each opening, and when all will have settled.
    fn scan(
        &self,
        entries: &[Entry],
        hashes: Option<&Mutex<Vec<Hash>>>,
        stop: Stop<'_>,
    ) -> io::Result<(Vec<Version>, Option<Instant>)> {
        let blocks = Vec::from_iter(blocks_of(entries)?.into_iter().enumerate());
        let files = blocks.chunk_by(|(_, one), (_, next)| one.entry == next.entry);
        let tasks = files
            .flat_map(|file| file.chunks(BLOCKS_A_TASK))
            .map(|task| (&entries[task[0].1.entry as usize], task));
        // An empty file is opened too, since it may have a writer that has only just begun.
        let tasks = Vec::from_iter(
            tasks.chain(entries.iter().filter(|it| it.bytes == Some(0)).map(|it| (it, &[][..]))),
        );
        let versions = Mutex::new(vec![Version::default(); tasks.len()]);
        let (settles_at, keeps_leases) = (Mutex::new(None), AtomicBool::new(true));
        parallel::for_each(tasks.len(), parallel::hashing_threads(), stop, |task| {
            let (Entry { path, .. }, blocks) = tasks[task];
            let source = self.open(path).and_then(Source::of).map_err(naming(path))?;
            // A lease that is kept only saves hashing again, and takes a descriptor.
            if source.lease().is_some_and(|lease| lease.ticket.is_some()) && keeps_leases.load(Relaxed) {
                match has_many_to_spare(&self.root) {
                    true => self.leases.keep(source.lease()),
                    false => keeps_leases.store(false, Relaxed),
                }
            }
            lock(&versions)[task] = (source.ticket(), source.has_own_times());
            let Some(hashes) = hashes else { return Ok(()) };
            for (number, block) in blocks {
                let hash = source
                    .hash(&(block.offset..block.offset + u64::from(block.length)))
                    .map_err(naming(path))?;
                lock(hashes)[*number].copy_from_slice(&hash);
            }
            if let Some(at) = source.settles_at() {
                let mut latest = lock(&settles_at);
                *latest = latest.max(Some(at));
            }
            Ok(())
        })?;
        Ok((std::mem::take(&mut lock(&versions)), *lock(&settles_at)))
    }
}
