//! The full names for which a short name may stand. No address comes from here.
//!
//! What must stay true: a name that has been found in one search domain never passes to a later one, whose servers are others.

use std::{env, fs};

/// The search for one name, of a host or of SRV records, through all of its lookups.
#[derive(Clone, Default)]
pub(crate) struct Search {
    /// The full name for which DNS gave the last answer.
    pub found_as: Option<String>,
}

impl Search {
    /// The full names whose answers count, in the order in which to ask. The last is `found_as`, if the search list still has that.
    pub fn candidates(&self, name: &str) -> Vec<String> {
        let mut names = full_names(name);
        if let Some(last) = names.iter().position(|name| Some(name) == self.found_as.as_ref()) {
            names.truncate(last + 1);
        }
        names
    }
}

/// The [`absolute`] names that the C library asks DNS for, in its order. There are none for a host in `/etc/hosts`.
fn full_names(host: &str) -> Vec<String> {
    if is_in_hosts_file(host) {
        return Vec::new();
    }
    if host.ends_with('.') {
        return vec![absolute(host)];
    }
    let (settings, _) =
        resolv_conf::Config::parse_with_errors(&fs::read("/etc/resolv.conf").unwrap_or_default());
    let domains = match env::var("LOCALDOMAIN") {
        Ok(domains) => Vec::from_iter(domains.split_whitespace().map(String::from)),
        Err(_) => settings.get_last_search_or_domain().cloned().collect(),
    };
    let mut names = Vec::from_iter(domains.iter().map(|domain| absolute(&format!("{host}.{domain}"))));
    let is_tried_first = host.matches('.').count() >= settings.ndots as usize;
    names.insert(if is_tried_first { 0 } else { names.len() }, absolute(host));
    names
}

/// In lower case, and with its last dot.
pub(super) fn absolute(name: &str) -> String {
    format!("{}.", name.trim_end_matches('.').to_ascii_lowercase())
}

fn is_in_hosts_file(host: &str) -> bool {
    let text = fs::read("/etc/hosts").unwrap_or_default();
    String::from_utf8_lossy(&text).lines().any(|line| {
        let entry = line.split_once('#').map_or(line, |(entry, _comment)| entry);
        entry.split_whitespace().skip(1).any(|name| name.eq_ignore_ascii_case(host))
    })
}
