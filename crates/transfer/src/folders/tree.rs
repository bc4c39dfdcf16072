//! A folder that is here: how its files are opened and listed, and where its links may lead.

use std::collections::{BTreeMap, HashSet};
use std::fs::{File, Metadata};
use std::io;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::sync::{Arc, Once};
use std::time::{Duration, Instant, SystemTime};

use cap_std::fs::{Dir, DirEntry};

use super::exclusions::Exclusions;
use super::hub::{SNAPSHOTS, open_shared_blob};
use super::manifest::{Entry, MAX_ENTRIES, Manifest, Part, too_large};
use super::modes::Modes;
use super::pins::OpenFiles;
use crate::common::descriptors::{is_shortage, patiently};
use crate::disk::drafts::{DRAFT_PREFIX, hidden_name, is_a_drafts_name};
use crate::disk::file_times::unwritten_for;
use crate::disk::folder::{has_keys, unless_a_key_file};
use crate::disk::ground::Ground;
use crate::disk::lease::Keeper;
use crate::disk::locality::{Mount, has_only_local_locks, is_mounted, mount_of, open_to_look, open_to_read};
use crate::disk::name_cache::{refresh_name, refresh_path};
use crate::disk::page_cache::fresh_metadata;
use crate::disk::recovery::may_have_taken_its_object;
use crate::disk::rights::mode::SourceMode;
use crate::disk::root::Root;
use crate::disk::scaffold::{MARK, Scaffold};
use crate::disk::store::if_found;

/// A folder that has changed more lately than this may be between two steps of a save, or of `rm -r`.
pub const AT_REST_AFTER: Duration = Duration::from_secs(1);

/// [`open_to_look`] or [`open_to_read`].
pub type Opener = fn(&Dir, &Path) -> io::Result<File>;

/// A folder, within another that its symbolic links cannot lead out of.
pub struct Tree {
    pub root: Dir,
    pub path: PathBuf,
    /// If the root is a model in a [hub's cache](super::hub), the blobs that it shares with others.
    pub shared_blobs: Option<Dir>,
    /// If the root is served, it may be used only while its path leads to it.
    pub served: Option<Arc<Root>>,
    pub leases: Arc<Keeper>,
    /// What its walks leave out.
    pub exclusions: Exclusions,
}

pub struct Walk {
    pub entries: Vec<Entry>,
    /// For each entry that is a file.
    pub written_at: Vec<Option<SystemTime>>,
    pub modes: Modes,
    pub at_rest_at: Instant,
    /// If it is served.
    pub ground: Option<Ground>,
}

impl Tree {
    pub fn of(folder: Dir) -> Self {
        Self {
            root: folder,
            path: ".".into(),
            shared_blobs: None,
            served: None,
            leases: Arc::default(),
            exclusions: Exclusions::default(),
        }
    }

    pub fn open(&self, path: &str) -> io::Result<File> {
        let file = self.open_as(path, open_to_read)?;
        if self.served.is_some() { unless_a_key_file(file) } else { Ok(file) }
    }

    /// Opens a file or a folder, perhaps not to be read.
    pub fn look(&self, path: &str) -> io::Result<File> {
        self.open_as(path, open_to_look)
    }

    fn open_as(&self, path: &str, open: Opener) -> io::Result<File> {
        patiently(|| {
            let path = self.way_to(path)?;
            open(&self.root, &path).or_else(|error| match &self.shared_blobs {
                Some(blobs) if error.kind() == io::ErrorKind::PermissionDenied => {
                    open_shared_blob(&self.root, &path, blobs, open)?.ok_or(error)
                }
                _ => Err(error),
            })
        })
    }

    /// From the root.
    fn way_to(&self, path: &str) -> io::Result<PathBuf> {
        self.check_root().map(|()| self.path.join(path))
    }

    fn check_root(&self) -> io::Result<()> {
        self.served.as_deref().map(Root::folder).transpose().map(drop)
    }

    /// Reads `part`, and does not check it.
    pub fn read(&self, manifest: &Manifest, part: Part, into: &mut [u8]) -> io::Result<()> {
        self.read_pinned(None, manifest, part, into)
    }

    /// The same, from the `pinned` files if there are any.
    pub fn read_pinned(
        &self,
        pinned: Option<&OpenFiles>,
        manifest: &Manifest,
        part: Part,
        into: &mut [u8],
    ) -> io::Result<()> {
        manifest.layout(part).try_for_each(|(number, place)| {
            let (block, into) = (manifest.blocks[number], &mut into[place]);
            match pinned.and_then(|files| files.get(block.entry as usize)) {
                Some(file) => self.check_root().and_then(|()| file.read_exact_at(into, block.offset)),
                None => self.open(manifest.path_of(number))?.read_exact_at(into, block.offset),
            }
        })
    }

    pub fn walk(&self) -> io::Result<Vec<Entry>> {
        self.dated_walk().map(|walk| walk.entries)
    }

    /// What goes meanwhile is left out, and so is a server's key file. It fails as `NotFound` only if the whole folder has gone.
    pub fn dated_walk(&self) -> io::Result<Walk> {
        let (mut found, mut in_a_commit, mut folders) = (Vec::new(), Vec::new(), vec![String::new()]);
        let (mut unchanged_for, mut mounts) = (AT_REST_AFTER, BTreeMap::new());
        while let Some(folder) = folders.pop() {
            let shared = self.look(&folder).ok().filter(|it| !has_only_local_locks(it));
            // NFS lists a folder from its cache until it learns of a change, and with `nocto` an opening does not ask.
            let may_be_shared =
                if_found(shared.map(|it| fresh_metadata(&it)).transpose())?.flatten().is_some();
            let items = match patiently(|| self.root.read_dir(self.way_to(&folder)?)) {
                Err(error) if error.kind() == io::ErrorKind::NotFound && folder.is_empty() => {
                    return Err(error);
                }
                items => if_found(items).map_err(naming(&folder))?,
            };
            for item in items.into_iter().flatten() {
                let item = item?;
                if self.is_excluded(&folder, &item) {
                    continue;
                }
                let name = item
                    .file_name()
                    .into_string()
                    .map_err(|name| io::Error::other(format!("the name {name:?} is not UTF-8; rename it")))?;
                if name == MARK && Scaffold::at(&self.root, &self.way_to(&folder)?).is_some() {
                    let path = folder.strip_suffix('/').ok_or(io::ErrorKind::NotFound)?;
                    found.retain(|(entry, _): &(Entry, _)| entry.path != path);
                }
                if let Some(rest) = name.strip_prefix(DRAFT_PREFIX) {
                    // What 0.1.0 left has fewer digits.
                    if is_a_drafts_name(&name) || rest.bytes().take_while(u8::is_ascii_hexdigit).count() == 16
                    {
                        if may_have_taken_its_object(&self.root, &self.way_to(&folder)?.join(&name)) {
                            in_a_commit.push((folder.clone(), name));
                        }
                        continue;
                    }
                    return Err(io::Error::other(format!(
                        "the name {:?} is reserved for drafts; rename it",
                        folder + &name
                    )));
                }
                if may_be_shared {
                    patiently(|| self.refresh(&folder, &name, item.file_type()?.is_symlink()))
                        .map_err(naming(&folder))?;
                }
                let Some((entry, facts)) = self.look_at(folder.clone() + &name, &mut mounts)? else {
                    continue;
                };
                let written_at = facts.modified().ok().filter(|_| facts.is_file());
                unchanged_for = unchanged_for.min(unwritten_for(&facts));
                folders.extend(entry.bytes.is_none().then(|| format!("{}/", entry.path)));
                let mode = SourceMode::of(&facts, || self.open(&entry.path))?;
                found.push((entry, (written_at, mode)));
                if found.len() > MAX_ENTRIES {
                    return Err(too_large());
                }
            }
            let facts = self.look(&folder).and_then(|opened| {
                mounts.entry(mount_of(&opened)).or_insert_with(|| self.path.join(&folder));
                opened.metadata()
            });
            unchanged_for = facts.map_or(Duration::ZERO, |facts| unwritten_for(&facts).min(unchanged_for));
        }
        for (folder, hidden) in in_a_commit {
            let mut names = found.iter().filter_map(|(entry, _)| entry.path.strip_prefix(&folder));
            if !names.any(|name| hidden_name(name) == hidden) {
                return Err(io::Error::other(format!(
                    "a file is missing, since its commit has stopped half way; it is kept in {folder}{hidden}: push it again, or if it was deleted on purpose remove that folder"
                )));
            }
        }
        found.sort_by(|(one, _), (other, _)| one.path.cmp(&other.path));
        let (entries, (written_at, modes)): (_, (_, Vec<_>)) = found.into_iter().unzip();
        let modes = Modes::new(SourceMode::of(&self.look("")?.metadata()?, || self.open(""))?, modes);
        let at_rest_at = Instant::now() + (AT_REST_AFTER - unchanged_for);
        let within = Vec::from_iter(mounts.into_values());
        let ground = self.served.as_ref().map(|root| patiently(|| Ground::of(root, &self.path, &within)));
        Ok(Walk { entries, written_at, modes, at_rest_at, ground: ground.transpose()? })
    }

    /// Whether a watch on these `entries` sees every write that could change a walk. It does not if a walk also passes through
    /// something else: a folder that a push is still making, or one on the way of a link.
    pub fn depends_only_on(&self, entries: &[Entry]) -> io::Result<bool> {
        let listed = HashSet::<&Path>::from_iter(entries.iter().map(|entry| Path::new(&entry.path)));
        let folders = entries.iter().filter(|entry| entry.bytes.is_none()).map(|entry| &*entry.path);
        for folder in folders.chain([""]) {
            let opened = self.root.open_dir(self.way_to(folder)?)?;
            for item in opened.entries()? {
                let item = item?;
                let (kind, name) = (item.file_type()?, item.file_name());
                if name.as_encoded_bytes().starts_with(DRAFT_PREFIX.as_bytes())
                    || self.is_excluded(folder, &item)
                {
                    continue;
                }
                let is_listed = |name: &Path| listed.contains(&*Path::new(folder).join(name));
                if !is_listed(name.as_ref())
                    || kind.is_symlink() && !is_listed(&opened.read_link_contents(&name)?)
                {
                    return Ok(false);
                }
            }
        }
        Ok(true)
    }

    /// Drafts are never copied, but a walk must see them.
    fn is_excluded(&self, folder: &str, item: &DirEntry) -> bool {
        let name = item.file_name();
        let path = Path::new(folder).join(&name);
        // The listing gives the kind of a mount point without asking the mount.
        let is_a_folder = || match item.file_type() {
            Ok(kind) if kind.is_dir() || kind.is_file() => kind.is_dir(),
            _ => self.root.metadata(self.path.join(&path)).is_ok_and(|facts| facts.is_dir()),
        };
        !name.as_encoded_bytes().starts_with(DRAFT_PREFIX.as_bytes())
            && self.exclusions.cover(&path, is_a_folder)
    }

    /// Another host may have made or replaced an entry since this one last looked it up.
    fn refresh(&self, folder: &str, name: &str, is_a_link: bool) -> io::Result<()> {
        let folder = self.way_to(folder)?;
        if is_a_link {
            return refresh_path(&folder.join(name), |path| self.root.open_dir(path));
        }
        if_found(self.root.open_dir(folder))?.map_or(Ok(()), |folder| refresh_name(&folder, name))
    }

    /// A circle of links ends at the kernel's limit on links in one path.
    fn look_at(
        &self,
        path: String,
        mounts: &mut BTreeMap<Mount, PathBuf>,
    ) -> io::Result<Option<(Entry, Metadata)>> {
        let facts = self.look(&path).and_then(|file| {
            mounts.extend(is_mounted(&file).then(|| (mount_of(&file), self.path.join(&path))));
            fresh_metadata(&file)
        });
        let facts = if_found(facts.map_err(|error| self.explain(error, &self.path.join(&path))));
        let Some(facts) = facts.map_err(naming(&path))? else { return Ok(None) };
        if !facts.is_file() && !facts.is_dir() {
            return Err(io::Error::other(format!("{path:?} is neither a file nor a folder; move it away")));
        }
        if self.served.is_some() && has_keys(&facts, || self.open_as(&path, open_to_read))? {
            static WARNING: Once = Once::new();
            WARNING
                .call_once(|| tracing::warn!(?path, "leaving the key file out of a folder that is pulled"));
            return Ok(None);
        }
        Ok(Some((Entry { path, bytes: facts.is_file().then_some(facts.len()) }, facts)))
    }

    fn explain(&self, error: io::Error, path: &Path) -> io::Error {
        if !is_shortage(&error) && self.root.symlink_metadata(path).is_ok_and(|facts| facts.is_symlink()) {
            let is_a_snapshot = self.served.is_some() && path.starts_with(SNAPSHOTS);
            let advice = if is_a_snapshot { ", so serve a model hub's whole cache" } else { "" };
            io::Error::other(format!(
                "this link cannot be followed ({error}); it must be relative, and stay within the folder that is served or pushed{advice}"
            ))
        } else {
            error
        }
    }
}

/// An error that may pass is left as it is. Any other loses its kind, since a missing file within a folder must not read as a
/// missing folder.
pub fn naming(path: &str) -> impl Fn(io::Error) -> io::Error {
    move |error| {
        if is_shortage(&error) || error.kind() == io::ErrorKind::StaleNetworkFileHandle {
            return error;
        }
        io::Error::other(format!("cannot read {:?}: {error}", if path.is_empty() { "." } else { path }))
    }
}
