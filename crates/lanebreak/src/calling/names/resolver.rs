//! Asks the system's resolver. Every name is looked up here, whether a call, a list or `dns:` gives it.
//!
//! The C library tries a short name in each search domain, and goes on to the next when one fails. So its answer counts only if
//! it is from a domain that the name's [`Search`] allows.

use std::net::{IpAddr, SocketAddr};

use dns_lookup::{AddrFamily, AddrInfoHints, LookupErrorKind, SockType};

use super::search_list::{self, Search};

/// Looks up one name, again and again.
#[derive(Clone, Default)]
pub(crate) struct Resolver {
    /// That of the last answer. While it stays the same, so does the name's meaning.
    canonical: Option<String>,
    search: Search,
    had_ipv4: bool,
}

/// A lookup that gave no address.
pub(crate) struct NoAddress {
    pub why: String,
    /// The resolver has said that there is none, so an earlier answer is out of date.
    pub is_denial: bool,
}

struct Answer {
    /// The name at the end of any aliases, in lower case and with its last dot.
    canonical: String,
    addresses: Vec<SocketAddr>,
}

impl Resolver {
    /// The addresses of `HOST:PORT`, of which there is at least one, in the system's order.
    pub fn look_up(&mut self, name: &str) -> Result<Vec<SocketAddr>, NoAddress> {
        if let Ok(address) = name.parse() {
            return Ok(vec![address]);
        }
        let parts = name.rsplit_once(':').and_then(|(host, port)| Some((host, port.parse().ok()?)));
        let (host, port) = parts.ok_or_else(|| NoAddress::denial("it has no valid port"))?;
        let mut answer = match self.ask(host) {
            Ok(answer) if Some(&answer.canonical) == self.canonical.as_ref() => answer,
            Err(failure) if !failure.is_denial => return Err(failure),
            news => self.keep_to_domain(host, news)?,
        };
        answer.addresses.iter_mut().for_each(|address| address.set_port(port));
        (self.had_ipv4, self.canonical) = (answer.has_ipv4(), Some(answer.canonical));
        Ok(answer.addresses)
    }

    /// The name with its search domain and its last dot, if DNS gave the last answer.
    #[cfg(feature = "dns")]
    pub fn full_name(&self) -> Option<&str> {
        self.search.found_as.as_deref()
    }

    /// Takes `news` of what `host` means, unless the C library has passed over its domain for that.
    fn keep_to_domain(&mut self, host: &str, news: Result<Answer, NoAddress>) -> Result<Answer, NoAddress> {
        let candidates = self.search.candidates(host);
        let place = news.as_ref().ok().and_then(|answer| answer.place_among(&candidates));
        match (&self.search.found_as, place) {
            (Some(found_as), None) if candidates.contains(found_as) => self.ask(found_as),
            _ => news.inspect(|_| self.search.found_as = place.map(|place| candidates[place].clone())),
        }
    }

    /// The C library asks for each family apart, and hides that one question has failed if the other is answered.
    fn ask(&self, host: &str) -> Result<Answer, NoAddress> {
        let both = ask(host, None);
        if !self.had_ipv4 || both.as_ref().map_or_else(|miss| !miss.is_denial, Answer::has_ipv4) {
            return both;
        }
        ask(host, Some(AddrFamily::Inet)).or_else(|miss| if miss.is_denial { both } else { Err(miss) })
    }
}

impl NoAddress {
    fn denial(why: &str) -> Self {
        Self { why: why.into(), is_denial: true }
    }
}

impl Answer {
    fn has_ipv4(&self) -> bool {
        self.addresses.iter().any(SocketAddr::is_ipv4)
    }

    /// Which of a host's full names gave this answer. Only for an alias does that take lookups.
    fn place_among(&self, full_names: &[String]) -> Option<usize> {
        let is_numeric = self.canonical.trim_end_matches('.').parse::<IpAddr>().is_ok();
        let leads_here = |name: &String| ask(name, None).is_ok_and(|its| its.canonical == self.canonical);
        let place = full_names.iter().position(|name| *name == self.canonical);
        place.or_else(|| full_names.iter().position(|name| !is_numeric && leads_here(name)))
    }
}

fn ask(host: &str, family: Option<AddrFamily>) -> Result<Answer, NoAddress> {
    let hints = AddrInfoHints {
        flags: libc::AI_CANONNAME,
        address: family.map_or(libc::AF_UNSPEC, Into::into),
        socktype: SockType::DGram.into(),
        protocol: 0,
    };
    let found = dns_lookup::getaddrinfo(Some(host), None, Some(hints)).map_err(|error| NoAddress {
        why: error.to_string(),
        is_denial: matches!(error.kind(), LookupErrorKind::NoName | LookupErrorKind::NoData),
    })?;
    let found = Vec::from_iter(found.map_while(Result::ok));
    let first = found.first().ok_or_else(|| NoAddress::denial("it has no address"))?;
    let canonical = search_list::absolute(first.canonname.as_deref().unwrap_or(host));
    Ok(Answer { canonical, addresses: found.iter().map(|entry| entry.sockaddr).collect() })
}
