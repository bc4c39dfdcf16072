//! The commit: how a finished draft becomes the object. It is the same on every file system, and rests on no lock.
//!
//! | In the [hidden folder](crate::disk::drafts) | What it is |
//! |---|---|
//! | `turn/ID` | The draft whose commit has the turn |
//! | `ID.old` | A second name of the file that `ID` replaces |
//! | `ID.taken.old` | The same, once a later commit has seen to it that `ID` cannot put that file back |
//! | `ID.moved.old` | On SMB, the first name of that file, if it is open |
//! | `ID.intent` | An empty file. `ID` may still issue its rename |
//! | `ID.emptied` | An empty file. The rename of `ID` has removed the object and failed |
//! | `ID.new` | A second name of the file that `ID` commits |
//! | `checksum` | What the object held when the latest push [began](crate::disk::baseline) |
//!
//! 1. **One committer.** A commit renames its draft's folder to `turn`, which the file system refuses while `turn` has
//!    anything in it. It looks at the object, and renames `turn/ID` into place, which also frees the turn. So nobody
//!    commits between another's look and its rename, and a holder whose draft is taken out of the turn commits nothing.
//! 2. **The old file is freed only after the new one is seen at the path.** The folder may have become an archive.
//! 3. **A rename may remove its target and then fail.** The clients of NFS and FUSE first move a target that is open on
//!    their host out of the way. So while any intent is there, the latest file keeps its second name, and can be put back.
//!
//! `turn_model_tests.rs` tries every interleaving of these steps, and `journal/decisions/one-commit-protocol.md` has the reasons.

use std::fs::File;
use std::io;
use std::path::Path;
use std::time::{Duration, Instant};

use cap_std::fs::{Dir, OpenOptions, OpenOptionsExt};

use crate::common::descriptors::{is_shortage, patiently, succeeds};
use crate::common::error::Displaced;
use crate::common::fence::Version;
use crate::disk::baseline::{Baseline, RECORD};
use crate::disk::commit::{is_withdrawn, publish, start_again};
use crate::disk::draft_id::was_made_locally;
use crate::disk::drafts::Drafts;
use crate::disk::file_version::version_of;
use crate::disk::lease::Lease;
use crate::disk::locality::is_on_smb;
use crate::disk::locked::Locked;
use crate::disk::name_cache::{check_absent, check_linked};
use crate::disk::on_disk::{Stamp, sync};
use crate::disk::place::is_same_folder;
use crate::disk::rights::Rights;
use crate::disk::room::check_length;
use crate::disk::store::{again_if_gone, if_found};

pub(crate) const TURN: &str = "turn";
const OLD: &str = ".old";
const TAKEN: &str = ".taken.old";
pub(crate) const MOVED: &str = ".moved.old";
pub(crate) const EMPTIED: &str = ".emptied";
const INTENT: &str = ".intent";
const PART: &str = ".part";
pub(crate) const NEW: &str = ".new";
/// A turn lasts for a few dozen requests to the file system, and for no sync.
const LONGEST_TURN: Duration = Duration::from_secs(5);
pub(crate) const TRY_EVERY: Duration = Duration::from_millis(5);

/// One attempt to make a draft the object.
pub(crate) struct Commit<'a> {
    pub drafts: Drafts<'a>,
    pub id: &'a str,
    /// Of the draft as it was read back.
    pub stamp: Stamp,
    /// The version that it may replace. Where there is no object, there is nothing to lose.
    pub replaces: Option<Version>,
    pub baseline: Option<&'a Baseline>,
    /// The rights that the draft gets if the object has gone.
    pub rights: Option<&'a Rights>,
}

impl Commit<'_> {
    /// Commits `draft`, which is synced. The caller syncs the folder.
    /// `reserve` is any descriptor. It is closed once the turn is open, so that the commit keeps no more than it began with.
    pub fn run(&self, draft: Locked, reserve: Dir) -> io::Result<()> {
        let (mut draft, mut is_stranded) = (Some(draft), false);
        let result = again_if_gone(self.rename(&mut draft, reserve, &mut is_stranded));
        let result = match result {
            Ok(earlier) => {
                // A pull waits for the object's writers.
                drop(draft);
                self.confirm(&earlier)
            }
            // It leaves all as if it had died, so that the next transfer puts a file back.
            Err(error) if is_stranded => {
                let hidden = self.drafts.place.path_of_folder().join(self.drafts.path(""));
                return Err(io::Error::other(format!(
                    "its rename has failed ({error}), and the old file is kept in {}; close that file, and try again",
                    hidden.display()
                )));
            }
            Err(error) => {
                let _ = patiently(|| self.drafts.give_back_the_turn(self.id));
                // A spare may yet be put in the old file's place, so the two go together.
                let occupant = patiently(|| self.drafts.place.occupant(self.drafts.folder));
                if occupant.is_ok_and(|file| file.is_some()) && !self.drafts.has_spare(self.id) {
                    [OLD, TAKEN].into_iter().for_each(|suffix| self.remove(&self.own(suffix)));
                }
                Err(error)
            }
        };
        self.remove(&self.own(INTENT));
        let _ = patiently(|| self.tidy());
        result
    }

    /// Does all up to the rename. Returns the names that other commits had left by then.
    /// It sets `is_stranded` if the rename has failed, and may have removed a file that cannot be put back now.
    fn rename(
        &self,
        draft: &mut Option<Locked>,
        reserve: Dir,
        is_stranded: &mut bool,
    ) -> io::Result<Vec<String>> {
        let Drafts { folder, place } = self.drafts;
        let in_turn = self.drafts.path(&format!("{TURN}/{}", self.id));
        let has_old = patiently(|| self.look())?;
        if has_old {
            patiently(|| self.set_old_aside())?;
        } else if place.is_served() {
            patiently(|| check_absent(folder, place))?;
        }
        let draft = match (patiently(|| self.take_the_turn()), draft) {
            (Ok(()), Some(draft)) => draft,
            (Err(error), _) if error.kind() != io::ErrorKind::PermissionDenied => return Err(error),
            // SMB renames no folder while a file in it is open. Nobody else writes to a file under this name meanwhile.
            (_, draft) => {
                *draft = None;
                patiently(|| self.take_the_turn())?;
                draft.insert(Locked::new(patiently(|| self.drafts.open_plain(&in_turn, true))?)?)
            }
        };
        let mut earlier = patiently(|| {
            self.look()?;
            self.drafts.remove_others(self.id)?;
            self.create(INTENT)?;
            Rights::of(folder, place)?.as_ref().or(self.rights).map_or(Ok(()), |it| it.give_to(draft))?;
            self.drafts.list("")
        })?;
        earlier.retain(|name| !name.starts_with(self.id));
        let (version, spare) = (patiently(|| version_of(draft))?, self.drafts.path(&self.own(NEW)));
        // The turn is opened now, so that the last steps need no descriptor.
        let turn = patiently(|| {
            self.check_contents()?;
            self.drafts.refresh(&in_turn)?;
            let is_old_kept = || folder.symlink_metadata(self.drafts.path(&self.own(OLD))).is_ok();
            let is_ready = self.is_at_its_path()?
                && self.drafts.is_named(&in_turn, draft)?
                && Stamp::of(draft)? == self.stamp;
            if is_ready && (!self.look()? || is_old_kept()) {
                folder.open_dir(self.drafts.path(TURN))
            } else {
                Err(start_again())
            }
        })?;
        drop(reserve);
        publish(|| {
            // Without links, a copy is worth its cost only if another's rename may still come.
            if !unless_links_are_forbidden(patiently(|| turn.hard_link(self.id, folder, &spare)))?
                && may_remove_the_object(&earlier)
            {
                self.copy(Path::new(&in_turn), &spare)?;
            }
            self.remove_all(earlier.iter().filter(|name| name.ends_with(NEW)))?;
            self.take_old_files(&mut earlier)?;
            let has_moved = self.move_an_open_file_away();
            #[cfg(test)]
            crate::disk::file_draft::tests::before_rename();
            let renamed = turn.rename(self.id, folder, &place.name);
            #[cfg(test)]
            crate::disk::file_draft::tests::after_rename();
            if has_moved {
                if renamed.is_err() {
                    let _ = patiently(|| self.drafts.link_back(&self.drafts.path(&self.own(MOVED))));
                }
                self.remove(&self.own(MOVED));
            }
            if let Err(error) = renamed {
                // Where there was no file, this one must not appear after an error.
                if !has_old {
                    self.remove(&self.own(NEW));
                }
                let old = self.drafts.path(&self.own(OLD));
                let put_back =
                    patiently(|| self.drafts.put_back().and_then(|()| self.drafts.link_back(&old)));
                // On SMB a name that has been removed still shows while its file is open, but cannot be opened.
                let is_removed = || {
                    place.occupant(folder).is_ok_and(|file| file.is_some())
                        && if_found(self.drafts.open_plain(&place.name, false))
                            .is_ok_and(|file| file.is_none())
                };
                let is_empty = || patiently(|| place.occupant(folder)).is_ok_and(|file| file.is_none());
                let has_emptied = put_back.is_err() && is_empty() || is_removed();
                if has_emptied {
                    let _ = patiently(|| self.create(EMPTIED));
                }
                *is_stranded = put_back.is_err() || has_emptied;
                return Err(error);
            }
            // If somebody has put the spare in place meanwhile, both names led to one file, and the rename did nothing.
            if turn.symlink_metadata(self.id).is_ok() {
                turn.remove_file(self.id)?;
            }
            Ok(version)
        })?;
        Ok(earlier)
    }

    /// SMB replaces no file that is open. Its client would remove that, and the name could not be used until its last close.
    fn move_an_open_file_away(&self) -> bool {
        let Drafts { folder, place } = self.drafts;
        is_on_smb(folder)
            && !self.drafts.open_plain(&place.name, false).is_ok_and(Lease::shows_no_other_user)
            && folder.rename(&place.name, folder, self.drafts.path(&self.own(MOVED))).is_ok()
    }

    /// Without links, a commit that fails puts its old file back by a rename, which could arrive after this commit's.
    fn take_old_files(&self, earlier: &mut Vec<String>) -> io::Result<()> {
        let (drafts, folder) = (self.drafts, self.drafts.folder);
        for id in earlier.clone().iter().filter_map(|name| name.strip_suffix(INTENT)) {
            let (old, taken) = (drafts.path(&format!("{id}{OLD}")), format!("{id}{TAKEN}"));
            let take = || if_found(folder.rename(&old, folder, drafts.path(&taken)));
            if patiently(|| drafts.refresh(&old).and_then(|()| take()))?.is_some() {
                earlier.push(taken);
            }
        }
        Ok(())
    }

    /// Fails unless the object may be replaced. Returns whether there is one.
    fn look(&self) -> io::Result<bool> {
        let current = self.drafts.replaceable_version()?;
        if current.is_none() || current == self.replaces { Ok(current.is_some()) } else { Err(start_again()) }
    }

    fn check_contents(&self) -> io::Result<()> {
        self.baseline.map_or(Ok(()), |baseline| baseline.check(self.drafts))
    }

    /// The old file is linked, and never held open, since the client of NFS would then move it out of the way.
    fn set_old_aside(&self) -> io::Result<()> {
        let (Drafts { folder, place }, aside) = (self.drafts, self.drafts.path(&self.own(OLD)));
        let spare = if place.occupant(folder)?.is_none() { self.drafts.spare()? } else { None };
        let old = spare.as_ref().map_or(Path::new(&place.name), |(path, _)| path.as_ref());
        self.check_contents()?;
        if unless_links_are_forbidden(folder.hard_link(old, folder, &aside))? {
            self.baseline.inspect(|baseline| baseline.note_own_link(self.drafts));
            return if place.is_served() { check_linked(folder, place, &aside) } else { Ok(()) };
        }
        if let Ok(target) = folder.read_link_contents(old) {
            return folder.symlink_contents(target, &aside);
        }
        self.copy(old, &aside).map_err(|error| match error.kind() {
            _ if is_shortage(&error) => error,
            kind => io::Error::new(
                kind,
                format!("the old file can be neither linked nor copied aside ({error}); remove it first"),
            ),
        })
    }

    /// The copy has the object's rights. It gets its name only once it is whole.
    fn copy(&self, from: &Path, to: &str) -> io::Result<()> {
        let (Drafts { folder, place }, part) = (self.drafts, self.drafts.path(&self.own(PART)));
        let mut file = self.drafts.open_plain(from, false)?;
        check_length(file.metadata()?.len())?;
        let mut copy = self.create(PART)?;
        Rights::of(folder, place)?.map_or(Ok(()), |rights| rights.give_to(&copy))?;
        let copied = io::copy(&mut file, &mut copy).and_then(|_| sync(&copy));
        drop(copy);
        copied.and_then(|()| folder.rename(&part, folder, to)).inspect_err(|_| self.remove(&self.own(PART)))
    }

    fn take_the_turn(&self) -> io::Result<()> {
        let (folder, turn) = (self.drafts.folder, self.drafts.path(TURN));
        let (mut holders, mut since) = (Vec::new(), Instant::now());
        while let Err(error) = folder.rename(self.drafts.path(self.id), folder, &turn) {
            let now = self.drafts.list(TURN)?;
            let was_taken =
                matches!(error.kind(), io::ErrorKind::DirectoryNotEmpty | io::ErrorKind::AlreadyExists);
            if now.iter().any(|id| id == self.id) {
                break;
            } else if is_withdrawn() {
                return Err(start_again());
            } else if now.is_empty() && folder.remove_dir(&turn).is_err() && !was_taken {
                return Err(error);
            } else if now != holders {
                (holders, since) = (now, Instant::now());
            } else if since.elapsed() > LONGEST_TURN {
                self.drafts.free_a_dead_turn(self.id)?;
                if self.drafts.list(TURN)? == holders {
                    let host = holders.first().and_then(|id| id.split('.').next()).unwrap_or_default();
                    let turn = self.drafts.place.path_of_folder().join(turn);
                    return Err(io::Error::other(format!(
                        "the host {host:?} has stopped in a commit of it; if that host is down, remove the folder {}",
                        turn.display()
                    )));
                }
            }
            std::thread::sleep(TRY_EVERY);
        }
        Ok(())
    }

    /// Frees what the draft has replaced, once that is safe.
    fn confirm(&self, earlier: &[String]) -> io::Result<()> {
        let (folder, old) = (self.drafts.folder, self.own(OLD));
        if !patiently(|| self.is_at_its_path()).unwrap_or(false) {
            let aside = format!("lanebreak-replaced-{}", self.id);
            let keep =
                |suffix| patiently(|| folder.rename(self.drafts.path(&self.own(suffix)), folder, &aside));
            let is_kept = keep(OLD).or_else(|_| keep(TAKEN)).is_ok();
            let old = if is_kept { format!(", and the old one as {aside}") } else { String::new() };
            return Err(
                Displaced(format!("its folder was renamed just then, and has the new file{old}")).into()
            );
        }
        let is_spent = |name: &&String| {
            name.ends_with(OLD)
                || name.ends_with(PART)
                || name.ends_with(EMPTIED)
                || name.strip_suffix(INTENT).is_some_and(was_made_locally)
        };
        let _ = self.remove_all(earlier.iter().filter(is_spent));
        self.remove(&old);
        Ok(())
    }

    /// Removes the second names that no intent needs, the checksum of a file that has gone, and the folders if they are empty.
    fn tidy(&self) -> io::Result<()> {
        let (folder, names) = (self.drafts.folder, self.drafts.list("")?);
        for id in names.iter().filter_map(|name| name.strip_suffix(NEW)).filter(|_| !has_an_intent(&names)) {
            let old = format!("{id}{OLD}");
            if names.contains(&old) && self.is_at_its_path().unwrap_or(false) {
                self.remove(&old);
            }
            self.remove(&format!("{id}{NEW}"));
        }
        if names.iter().any(|name| name == RECORD) && self.drafts.replaceable_version()? != self.replaces {
            self.remove(RECORD);
        }
        succeeds(folder.remove_dir(self.drafts.path(TURN)))?;
        folder.remove_dir(self.drafts.path(""))
    }

    fn remove_all<'a>(&self, mut entries: impl Iterator<Item = &'a String>) -> io::Result<()> {
        entries.try_for_each(|entry| {
            let path = self.drafts.path(entry);
            patiently(|| {
                self.drafts.refresh(&path).and_then(|()| if_found(self.drafts.folder.remove_file(&path)))
            })
            .map(drop)
        })
    }

    fn is_at_its_path(&self) -> io::Result<bool> {
        is_same_folder(&self.drafts.place.fresh_folder()?, self.drafts.folder)
    }

    /// Whatever has the name goes first, so that no link is followed.
    fn create(&self, suffix: &str) -> io::Result<File> {
        let options = OpenOptions::new().write(true).create_new(true).mode(0o600).clone();
        let create = || self.drafts.folder.open_with(self.drafts.path(&self.own(suffix)), &options);
        let file = create().or_else(|_| {
            self.remove(&self.own(suffix));
            create()
        });
        Ok(file?.into_std())
    }

    fn own(&self, suffix: &str) -> String {
        format!("{}{suffix}", self.id)
    }

    fn remove(&self, entry: &str) {
        let _ = patiently(|| self.drafts.folder.remove_file(self.drafts.path(entry)));
    }
}

/// Whether any of these names is the intent of a rename that can remove its target and then fail. If not, an object that has
/// gone was deleted, and stays so.
pub(crate) fn may_remove_the_object(names: &[String]) -> bool {
    names.iter().filter_map(|name| name.strip_suffix(INTENT)).any(|id| !was_made_locally(id))
}

/// Among these names, a file that such a rename was to replace, and that no commit has replaced since.
pub(crate) fn old_file_at_risk(names: &[String]) -> Option<String> {
    let ids = names.iter().filter_map(|name| name.strip_suffix(INTENT)).filter(|id| !was_made_locally(id));
    ids.flat_map(|id| [OLD, TAKEN].map(|suffix| format!("{id}{suffix}"))).find(|old| names.contains(old))
}

fn has_an_intent(names: &[String]) -> bool {
    names.iter().any(|name| name.ends_with(INTENT))
}

/// Whether the link was made. FAT and many FUSE daemons have none, and `protected_hardlinks` forbids them to another user's file.
pub(crate) fn unless_links_are_forbidden(linked: io::Result<()>) -> io::Result<bool> {
    use libc::{EACCES, EMLINK, ENOSYS, EOPNOTSUPP, EPERM, EXDEV};
    match linked.as_ref().map_err(io::Error::raw_os_error) {
        Err(Some(EPERM | EACCES | EOPNOTSUPP | ENOSYS | EMLINK | EXDEV)) => Ok(false),
        _ => linked.map(|()| true),
    }
}

#[cfg(test)]
#[path = "turn_model_tests.rs"]
mod model_tests;
