//! A folder that is here, to be pushed or given an ID. It keeps to the first version of it that passes its checks.

use std::io;
use std::os::fd::AsFd;
use std::path::{Path, PathBuf};
use std::sync::{Arc, OnceLock};

use cap_std::fs::Dir;
use rustix::fs::{CWD, Mode, OFlags, openat};

use super::changes::Sighting;
use super::hub::tree_to_push;
use super::options::FolderOptions;
use super::survey::{Survey, SurveyError};
use super::tree::Tree;
use crate::common::descriptors::patiently;
use crate::common::error::TransferError;
use crate::common::folder_id::FolderId;
use crate::disk::parallel::Stop;
use crate::disk::place::working_directory;

const IS_SURVEYED: &str = "a folder is sent only after its survey";

pub struct Outgoing {
    path: PathBuf,
    /// The working directory at the start, if the path is relative.
    base: Option<Arc<Dir>>,
    pub options: FolderOptions,
    /// Each is made once. Whenever a push is resumed, it sends that version of that folder or fails.
    tree: Option<Tree>,
    survey: Option<Survey>,
    /// From the start of the last survey.
    sighting: OnceLock<Sighting>,
}

impl Outgoing {
    pub fn new(path: PathBuf, options: FolderOptions) -> Self {
        let base = path.is_relative().then(working_directory).and_then(Result::ok);
        let path = if base.is_some() { path } else { lanebreak::layers::lasting_path(&path).unwrap_or(path) };
        Self { path, base, options, tree: None, survey: None, sighting: OnceLock::new() }
    }

    pub fn survey(&mut self, stop: Stop<'_>) -> Result<FolderId, TransferError> {
        let tree = self.tree.take().map_or_else(|| self.open(), Ok);
        self.tree = Some(tree.map_err(|error| self.explain(SurveyError::Unreadable(error)))?);
        if let (Some(tree), None) = (&self.tree, &self.survey) {
            self.sighting.take();
            let survey = tree.survey(|walk| _ = self.sighting.set(Sighting::of(walk)), stop);
            let survey = survey.map_err(|error| self.explain(error))?;
            self.options.check_manifest(&survey.manifest)?;
            self.options.check_contents(tree, &survey.manifest, stop)?;
            self.survey = Some(survey);
        }
        Ok(FolderId(self.surveyed().1.manifest.id))
    }

    pub fn surveyed(&self) -> (&Tree, &Survey) {
        self.tree.as_ref().zip(self.survey.as_ref()).expect(IS_SURVEYED)
    }

    /// Fails if the folder has changed since its survey.
    pub fn confirm(&self, stop: Stop<'_>) -> Result<(), TransferError> {
        let (tree, survey) = self.surveyed();
        tree.confirm(survey, stop).map_err(|error| self.explain(error))
    }

    pub fn changed_file(&self) -> Option<String> {
        self.sighting.get()?.changed_file(self.tree.as_ref()?)
    }

    fn open(&self) -> io::Result<Tree> {
        let base = self.base.as_ref().map_or(CWD, |base| base.as_fd());
        let flags = OFlags::PATH | OFlags::DIRECTORY | OFlags::CLOEXEC;
        let tree =
            patiently(|| tree_to_push(openat(base, &self.path, flags, Mode::empty())?.into(), &self.path))?;
        Ok(Tree { exclusions: self.options.exclusions.clone(), ..tree })
    }

    fn explain(&self, error: SurveyError) -> TransferError {
        match error {
            SurveyError::Shrinking | SurveyError::Changed => TransferError::Changed,
            SurveyError::Unreadable(error) => {
                io::Error::new(error.kind(), format!("cannot send {}: {error}", self.path.display())).into()
            }
        }
    }
}

impl FolderId {
    /// Hashes the folder at `path`, as a push with these `options` would. It blocks until it has read every file.
    pub fn of(path: impl AsRef<Path>, options: FolderOptions) -> Result<Self, TransferError> {
        Self::of_unless(path, options, || false)
    }

    /// The same, but it ends as [`Cancelled`](TransferError::Cancelled) soon after `stop` says so.
    pub fn of_unless(
        path: impl AsRef<Path>,
        options: FolderOptions,
        stop: impl Fn() -> bool + Sync,
    ) -> Result<Self, TransferError> {
        let mut folder = Outgoing::new(path.as_ref().into(), options);
        match folder.survey(&stop) {
            Err(_) if stop() => Err(TransferError::Cancelled),
            Err(TransferError::Changed) => {
                Err(io::Error::other(super::changes::keeps_changing(folder.changed_file())).into())
            }
            result => result,
        }
    }
}
