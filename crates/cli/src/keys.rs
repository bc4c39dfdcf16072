//! `lanebreak keygen`, `keys` and `revoke`, and the keys of the commands that talk to other hosts.

use std::fs::File;
use std::os::unix::fs::{FileExt, MetadataExt};
use std::path::{Path, PathBuf};
use std::process::ExitCode;
use std::sync::OnceLock;

use anyhow::{Context, ensure};
use lanebreak::layers::{look_up_again, read_afresh};
use lanebreak::{BindError, Builder, KEY_FILE_VARIABLE, Key, Keys};

const NO_ROLE: &str = "(no role)";

#[derive(clap::Args)]
pub struct Arguments {
    /// Name the key, so that servers see this role in its calls
    #[arg(long)]
    role: Option<String>,
}

impl Arguments {
    pub fn run(self) -> anyhow::Result<ExitCode> {
        self.role.as_deref().map(Keys::check_role).transpose()?;
        println!("{}{}", self.role.map_or_else(String::new, |role| role + " "), Key::generate().to_hex());
        Ok(ExitCode::SUCCESS)
    }
}

#[derive(clap::Args)]
pub struct List {
    /// The key file [default: the one that LANEBREAK_KEY_FILE names]
    file: Option<PathBuf>,
}

impl List {
    pub fn run(self) -> anyhow::Result<ExitCode> {
        let keys = self.file.map_or_else(from_environment, lanebreak::read_keys)?;
        for (role, fingerprint) in keys.fingerprints() {
            println!("{fingerprint} {}", role.unwrap_or(NO_ROLE));
        }
        Ok(ExitCode::SUCCESS)
    }
}

#[derive(clap::Args)]
pub struct Revoke {
    /// A fingerprint that `lanebreak keys` shows, or a role for all of its keys
    key: String,
    /// The key file [default: the one that LANEBREAK_KEY_FILE names]
    file: Option<PathBuf>,
}

impl Revoke {
    pub fn run(self) -> anyhow::Result<ExitCode> {
        let path = self.file.or_else(|| Some(std::env::var_os(KEY_FILE_VARIABLE)?.into()));
        let path = path.ok_or(BindError::NoKey)?;
        let revoked = comment_out(&self.key, &path).with_context(|| format!("cannot revoke in {path:?}"))?;
        revoked.iter().for_each(|key| println!("revoked {key}"));
        Ok(ExitCode::SUCCESS)
    }
}

/// Returns the keys that had this fingerprint or role. An endpoint takes a file without them for a failed write, unless a comment
/// still names them.
///
/// The file is written in place, so it keeps its owner, its rights, and every link and mount of it.
fn comment_out(name: &str, path: &Path) -> anyhow::Result<Vec<String>> {
    let (file, old_text) = lock_and_read(path)?;
    let (mut text, mut revoked) = (Vec::new(), Vec::new());
    for line in old_text.split_inclusive(|byte| b"\r\n".contains(byte)) {
        if let Ok(keys) = String::from_utf8_lossy(line).parse::<Keys>()
            && let [(role, fingerprint)] = keys.fingerprints()[..]
            && (role == Some(name) || fingerprint.to_string().eq_ignore_ascii_case(name))
        {
            revoked.push(format!("{fingerprint} {}", role.unwrap_or(NO_ROLE)));
            text.extend(b"# ");
        }
        text.extend(line);
    }
    ensure!(!revoked.is_empty(), "no key there has that fingerprint or role; `lanebreak keys` lists them");
    // The file grows first, so that a full disk cannot cut its last key short.
    let old_bytes = file.metadata()?.len();
    file.write_all_at(&vec![b'\n'; text.len().saturating_sub(old_bytes as usize)], old_bytes)?;
    file.write_all_at(&text, 0)?;
    file.set_len(text.len() as u64)?;
    file.sync_all()?;
    ensure!(read_afresh(path)? == text, "another program has changed it just now; run this again");
    Ok(revoked)
}

/// The file to which `path` leads once it is locked, and its text.
fn lock_and_read(path: &Path) -> anyhow::Result<(File, Vec<u8>)> {
    loop {
        look_up_again(path);
        ensure!(path.metadata()?.is_file(), "it is not a file");
        let file = File::options().write(true).open(path)?;
        file.lock()?;
        let text = read_afresh(path)?;
        let (locked, named) = (file.metadata()?, path.metadata()?);
        if (locked.dev(), locked.ino()) == (named.dev(), named.ino()) {
            return Ok((file, text));
        }
    }
}

/// The keys in the file that the environment names.
pub fn from_environment() -> Result<Keys, BindError> {
    lanebreak::read_keys(std::env::var_os(KEY_FILE_VARIABLE).ok_or(BindError::NoKey)?)
}

/// Reads the keys now, since a command should fail before it has done anything else. The endpoint reads a file again,
/// and follows it. A pipe can be read only once, so every endpoint of the command is given what it held.
pub fn give_to(builder: Builder) -> Result<Builder, BindError> {
    static PIPED: OnceLock<Keys> = OnceLock::new();
    if let Some(keys) = PIPED.get() {
        return Ok(builder.keys(keys.clone()));
    }
    let path = std::env::var_os(KEY_FILE_VARIABLE).ok_or(BindError::NoKey)?;
    let keys = lanebreak::read_keys(&path)?;
    let is_pipe = Path::new(&path).metadata().is_ok_and(|found| !found.is_file());
    Ok(if is_pipe { builder.keys(PIPED.get_or_init(|| keys).clone()) } else { builder })
}
