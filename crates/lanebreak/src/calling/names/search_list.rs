//! The names that the C library asks DNS for, when it is given a host's name. No address comes from here.

use std::{env, fs};

/// Each is [`absolute`], and they are in the order in which they are tried. There are none for a host in `/etc/hosts`.
pub(crate) fn full_names(host: &str) -> Vec<String> {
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
