//! Drafts in a folder that other hosts may share. A lock there may keep out only those on this host, and nothing says so.
//!
//! So each attempt writes to a new draft, and resumes from an earlier one by copying it. The usual name is only a *gate*,
//! which is locked and never written to. Where locks are shared, it makes rivals wait. Where they are not, rivals go on
//! side by side. Each gives its finished draft a name that nobody else uses, removes all other drafts, looks at the object,
//! and renames. So of two at once, either one finds its draft gone, or it sees the other's object.
//!
//! A host that has the folder on its own disk takes the gate for its draft. It [removes the others](remove_others) as it
//! does so, and loses its own when [the gate is replaced](Gate::shut_out_rivals).

use std::fs::File;
use std::io;
use std::sync::OnceLock;
use std::time::{Duration, SystemTime};

use cap_std::fs::{Dir, Metadata, MetadataExt};
use lanebreak::internal::PerProcess;

use crate::descriptors::is_shortage;
use crate::file_draft::{create, forget_cached_pages, in_the_way, is_named, is_ours, locked, open_plain};
use crate::locked::Locked;
use crate::message::Ticket;
use crate::name_cache::refresh_name;
use crate::store::if_found;
use crate::workload::as_a_commit;

/// Twice as long as a server keeps a push that it does not hear from. To remove a draft too soon only makes it start again.
const ABANDONED_AFTER: Duration = Duration::from_secs(60);

pub(crate) struct Gate {
    name: String,
    file: Locked,
    /// When this host's draft was opened, by the file system's clock.
    pub opened_at: SystemTime,
}

impl Gate {
    pub fn lock(folder: &Dir, name: &str) -> io::Result<Self> {
        refresh_name(folder, name)?;
        let file = match if_found(folder.symlink_metadata(name))? {
            Some(named) if named.is_file() => open_plain(folder, name)?.map(|(file, _)| file),
            Some(_) => if_found(folder.remove_file(name)).map(|_| None).map_err(in_the_way(name))?,
            None => None,
        };
        let file = locked(folder, name, file.map_or_else(|| create(folder, name), Ok)?)?;
        Ok(Self { name: name.into(), file, opened_at: SystemTime::UNIX_EPOCH })
    }

    /// Eight digits for this mount of this kernel, and eight random ones, since copies of a machine agree in the first.
    pub fn name_for_this_attempt(&self, folder: &Dir) -> io::Result<String> {
        static THIS_PROCESS: PerProcess<OnceLock<Ticket>> = PerProcess::new();
        let boot = std::fs::read("/proc/sys/kernel/random/boot_id").ok().filter(|id| !id.is_empty());
        let boot =
            boot.unwrap_or_else(|| THIS_PROCESS.get().get_or_init(Ticket::random).0.to_le_bytes().into());
        let host = blake3::hash(&[&boot[..], &folder.dir_metadata()?.dev().to_le_bytes()].concat());
        Ok(format!("{}.{}{:08x}", self.name, &host.to_hex()[..8], Ticket::random().0 as u32))
    }

    pub fn unique_name(&self) -> String {
        format!("{}.{:016x}", self.name, Ticket::random().0)
    }

    /// Fills an empty draft from this host's last, or else the longest. Removes this host's others, and abandoned ones.
    pub fn resume(&self, folder: &Dir, own_name: &str, mut own: &File, length: u64) -> io::Result<()> {
        let names = self.others(folder, own_name)?;
        let others = not_empty(folder, &names)?;
        // By the file system's clock, as the others' times are.
        let now = own.metadata()?.modified()?;
        let is_this_hosts = |name: &str| name.starts_with(&own_name[..own_name.len() - 8]);
        let best = others.iter().max_by_key(|(name, facts)| (is_this_hosts(name), facts.len()));
        let best = best.map(|(name, _)| name);
        // First, since a host that is killed as it copies leaves a part each time.
        for name in names.iter().filter(|name| is_this_hosts(name) && Some(*name) != best) {
            let _ = folder.remove_file(name);
        }
        if let Some(name) = best
            && let Some((other, _)) = open_plain(folder, name)
                .or_else(|error| if is_shortage(&error) { Err(error) } else { Ok(None) })?
            && is_ours(folder, &other.metadata()?)?
        {
            let copied = as_a_commit(|| io::copy(&mut io::Read::take(&other, length), &mut own).map(drop));
            if copied.and_then(|()| forget_cached_pages(own)).is_err() {
                own.set_len(0)?;
            }
        }
        if let Some(name) = best.filter(|name| is_this_hosts(name)) {
            let _ = folder.remove_file(name);
        }
        for (name, facts) in others {
            if name != self.name && facts.modified()?.into_std() + ABANDONED_AFTER < now {
                let _ = folder.remove_file(name);
            }
        }
        Ok(())
    }

    /// Removes the drafts that nobody has written to since this host's was opened. Returns whether there were any.
    pub fn make_room(&mut self, folder: &Dir, own_name: &str) -> io::Result<bool> {
        let mut idle = not_empty(folder, &self.others(folder, own_name)?)?;
        idle.retain(|(_, facts)| facts.modified().is_ok_and(|at| at.into_std() <= self.opened_at));
        for (name, _) in &idle {
            if *name == self.name { self.replace(folder) } else { folder.remove_file(name) }?;
        }
        Ok(!idle.is_empty())
    }

    fn others(&self, folder: &Dir, own_name: &str) -> io::Result<Vec<String>> {
        Ok(drafts(folder, &self.name)?.into_iter().filter(|name| name != own_name).collect())
    }

    /// After this, no draft that has been opened until now can be committed, but for the one that is `finished`.
    pub fn shut_out_rivals(&mut self, folder: &Dir, finished: &str) -> io::Result<()> {
        self.replace(folder)?;
        remove_others(folder, &self.name, finished)
    }

    fn replace(&mut self, folder: &Dir) -> io::Result<()> {
        let new_name = self.unique_name();
        let new = Locked::new(create(folder, &new_name)?)?;
        let rename =
            || refresh_name(folder, &self.name).and_then(|()| folder.rename(&new_name, folder, &self.name));
        let renamed = rename();
        self.file = new;
        // SMB replaces no file that is open, as the old gate was until now.
        renamed.or_else(|_| rename()).map_err(in_the_way(&self.name))
    }

    pub fn remove(self, folder: &Dir) {
        if refresh_name(folder, &self.name).is_ok()
            && is_named(folder, &self.name, &self.file).unwrap_or(false)
        {
            let _ = folder.remove_file(&self.name);
        }
    }
}

/// Removes the drafts of an object, but for the one with its usual name, and `own`.
pub(crate) fn remove_others(folder: &Dir, usual_name: &str, own: &str) -> io::Result<()> {
    for name in drafts(folder, usual_name)?.iter().filter(|name| *name != usual_name && *name != own) {
        refresh_name(folder, name)?;
        if_found(folder.remove_file(name)).map_err(in_the_way(name))?;
    }
    Ok(())
}

fn not_empty(folder: &Dir, names: &[String]) -> io::Result<Vec<(String, Metadata)>> {
    let mut found = Vec::new();
    for name in names {
        refresh_name(folder, name)?;
        found.extend(if_found(folder.symlink_metadata(name))?.map(|facts| (name.clone(), facts)));
    }
    found.retain(|(_, facts)| facts.is_file() && facts.len() > 0);
    Ok(found)
}

fn drafts(folder: &Dir, usual_name: &str) -> io::Result<Vec<String>> {
    refresh_name(folder, usual_name)?;
    let is_a_draft = |name: &String| match name.strip_prefix(usual_name).map(str::as_bytes) {
        Some([]) => true,
        Some([b'.', number @ ..]) if number.len() != 16 => false,
        Some([b'.' | b'-', number @ ..]) => number.iter().all(u8::is_ascii_hexdigit),
        _ => false,
    };
    let mut names = Vec::new();
    for entry in folder.entries()? {
        names.extend(entry?.file_name().into_string().ok().filter(is_a_draft));
    }
    Ok(names)
}
