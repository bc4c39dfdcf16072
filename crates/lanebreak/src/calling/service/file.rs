//! Members from a file, which is followed for as long as the service lives.
//!
//! The file is read again and again, as a key file is, since inotify misses network file systems and swapped symlinks.
//! A new text counts once two reads in a row agree, because the first lines of a list are a valid list too.

use std::path::Path;
use std::time::Duration;

use super::{Service, ServiceError, list};

const READ_EVERY: Duration = Duration::from_millis(200);
/// Enough for the most members with the longest names.
const MAX_FILE_BYTES: u64 = 20 << 20;

pub(super) fn follow(service: &Service, path: &Path) -> Result<(), ServiceError> {
    let unusable = |reason| ServiceError::File { path: path.into(), reason };
    // The process may change its directory later.
    let path = crate::base::paths::lasting_path(path).map_err(|error| unusable(error.to_string()))?;
    let mut last = read(&path);
    service.hear(Ok(last.clone().and_then(|text| parse(&text)).map_err(unusable)?));
    let mut is_in_use = true;
    let reread = move |service: &Service| {
        let text = read(&path);
        if text != last {
            (last, is_in_use) = (text, false);
        } else if !std::mem::replace(&mut is_in_use, true) {
            service.hear(text.and_then(|text| parse(&text)));
        }
        READ_EVERY
    };
    service.repeat("lb-service-file", reread).map(drop).map_err(ServiceError::Threads)
}

/// Comments may be in any encoding.
fn read(path: &Path) -> Result<String, String> {
    // An error here may come from a cache, so only the reading's counts.
    if path.metadata().is_ok_and(|found| !found.is_file() || found.len() > MAX_FILE_BYTES) {
        return Err(format!("give a plain file of at most {} MiB", MAX_FILE_BYTES >> 20));
    }
    let bytes = crate::base::paths::read_afresh(path).map_err(|error| error.to_string())?;
    Ok(String::from_utf8_lossy(&bytes).into())
}

/// No name has a space, a comma, a semicolon, a quotation mark or a byte-order mark, so all of those only separate names.
fn parse(text: &str) -> Result<Vec<String>, String> {
    let separates = |it: char| it.is_whitespace() || ",;\"'\u{feff}".contains(it);
    let mut names = Vec::new();
    for (number, line) in (1..).zip(text.lines().flat_map(|line| line.split('\r'))) {
        let listed = without_comment(line);
        if listed.contains(char::REPLACEMENT_CHARACTER) {
            return Err(format!("line {number} is not UTF-8; save the file in that encoding"));
        }
        for name in listed.split(separates).filter(|name| !name.is_empty()) {
            list::host_and_port(name).map_err(|error| format!("line {number}: {error}"))?;
            names.push(name);
        }
    }
    list::checked(names.into_iter().map(String::from)).map_err(|error| error.to_string())
}

/// A line that begins as a comment does in other kinds of file is one too. It must not list the member that it sets aside.
fn without_comment(line: &str) -> &str {
    let line = line.trim_start_matches('\u{feff}').trim_start();
    if line.starts_with(';') || line.starts_with("//") {
        return "";
    }
    line.split_once('#').map_or(line, |(listed, _comment)| listed)
}
