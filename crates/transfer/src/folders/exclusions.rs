//! What a copy leaves out of a folder. An excluded entry is never opened, and no change to it counts.

use std::io;
use std::path::Path;

use ignore::gitignore::{Gitignore, GitignoreBuilder};

use crate::common::error::ServerError;
use crate::common::message::decode;

/// Of all patterns together, counting one more for each. A server compiles what its pullers send.
const MAX_BYTES: usize = 4_096;

#[derive(Clone, Debug, Default)]
pub struct Exclusions {
    patterns: Vec<String>,
    /// `None` if there are no patterns.
    matcher: Option<Gitignore>,
}

impl PartialEq for Exclusions {
    fn eq(&self, other: &Self) -> bool {
        self.patterns == other.patterns
    }
}

impl Exclusions {
    /// Each pattern is a line of a `.gitignore` at the top of the folder.
    pub fn new(patterns: Vec<String>) -> io::Result<Self> {
        let invalid = |reason: String| io::Error::new(io::ErrorKind::InvalidInput, reason);
        if patterns.is_empty() {
            return Ok(Self::default());
        } else if patterns.iter().map(|it| it.len() + 1).sum::<usize>() > MAX_BYTES {
            return Err(invalid(format!("the patterns to exclude may have {MAX_BYTES} bytes in all")));
        }
        let mut builder = GitignoreBuilder::new(".");
        for pattern in &patterns {
            // Git would ignore these, or match nothing by them, and say nothing.
            if pattern.trim().is_empty() || ["#", "./", "../"].iter().any(|start| pattern.starts_with(start))
            {
                let advice = "give a name such as *.log, or a path within the folder such as /logs/train.log";
                return Err(invalid(format!("the pattern {pattern:?} would exclude nothing; {advice}")));
            }
            builder.add_line(None, pattern).map_err(|error| invalid(error.to_string()))?;
        }
        Ok(Self { matcher: Some(builder.build().map_err(|error| invalid(error.to_string()))?), patterns })
    }

    /// From a puller's request. It also gives what follows.
    pub fn decode(encoded: &[u8]) -> Result<(Self, &[u8]), ServerError> {
        // A pattern's length takes up to two bytes, and so does their count.
        let start = &encoded[..encoded.len().min(2 * MAX_BYTES)];
        let (patterns, rest) = decode(start)?;
        Ok((Self::new(patterns)?, &encoded[start.len() - rest.len()..]))
    }

    pub fn patterns(&self) -> &[String] {
        &self.patterns
    }

    /// It does not look at the folders above `path`, since a walk enters no excluded one.
    /// It asks whether the entry `is_a_folder` only if that matters, since the question may hang on a dead mount.
    pub fn cover(&self, path: &Path, is_a_folder: impl FnOnce() -> bool) -> bool {
        let Some(matcher) = &self.matcher else { return false };
        let [as_a_file, as_a_folder] = [false, true].map(|kind| matcher.matched(path, kind).is_ignore());
        if as_a_file != as_a_folder && is_a_folder() { as_a_folder } else { as_a_file }
    }
}
