//! A CA's name constraints, by RFC 5280, 4.2.1.10.
//!
//! webpki refuses every URI, directory name and e-mail address that lies under a constraint of its kind, and a wildcard before a single
//! label under any DNS constraint. So it is given anchors without their constraints, and all of a path's are checked here.

use std::mem::discriminant;
use std::sync::Arc;

use x509_parser::prelude::{FromDer, GeneralName, X509Certificate};

use crate::certificate::{Certificate, Name};
use crate::der::Item;

/// The tags of the two lists.
const PERMITTED: u8 = 0xa0;
const EXCLUDED: u8 = 0xa1;

/// Whether the names of the certificates `below` a CA are within its constraints. The peer's own comes first.
pub fn allow(ca: &Certificate, below: &[Arc<Certificate>]) -> bool {
    let Some(constraints) = &ca.name_constraints else { return true };
    let mut bound = below[..1].iter().chain(below[1..].iter().filter(|it| !it.is_self_issued()));
    bound.all(|certificate| check(constraints, certificate).is_some())
}

/// `None` if a name is outside, or if that cannot be told. x509-parser's own view of `constraints` would skip a list that is damaged.
fn check(mut constraints: &[u8], certificate: &Certificate) -> Option<()> {
    let (_, x509) = X509Certificate::from_der(&certificate.der).ok()?;
    let subject = x509.subject().iter().next().map(|_| GeneralName::DirectoryName(x509.subject().clone()));
    let others = x509.subject_alternative_name().ok()?;
    for list in Item::all_in(Item::take(&mut constraints)?.contents)? {
        let mut bases = Vec::new();
        for subtree in Item::all_in(list.contents)? {
            bases.push(match GeneralName::from_der(subtree.contents).ok()? {
                (_, GeneralName::Invalid(..)) => return None,
                (_, base) => base,
            });
        }
        for name in subject.iter().chain(others.iter().flat_map(|it| &it.value.general_names)) {
            let of_its_kind = bases.iter().filter(|base| discriminant(*base) == discriminant(name));
            let answers =
                of_its_kind.map(|base| is_within(name, base, list.tag())).collect::<Option<Vec<_>>>()?;
            match list.tag() {
                PERMITTED if answers.is_empty() || answers.contains(&true) => {}
                EXCLUDED if !answers.contains(&true) => {}
                _ => return None,
            }
        }
    }
    Some(())
}

/// Whether `name` lies under a `base` of its own kind, which is in that `list`. `None` if that cannot be told.
fn is_within(name: &GeneralName<'_>, base: &GeneralName<'_>, list: u8) -> Option<bool> {
    use GeneralName::{DNSName, DirectoryName, IPAddress, RFC822Name, URI};
    Some(match (name, base) {
        (DNSName(host), DNSName(base)) if !host.ends_with('.') && !base.ends_with('.') => {
            // A wildcard would pass for an excluded name one label below it.
            let covers = |domain| base.split_once('.').is_some_and(|(_, rest)| is_host(rest, domain));
            let covers_base = list == EXCLUDED && host.strip_prefix("*.").is_some_and(covers);
            base.is_empty() || is_host(host, base) || is_host(host, &format!(".{base}")) || covers_base
        }
        (URI(uri), URI(base)) => is_host(host_of(uri)?, base),
        (RFC822Name(address), RFC822Name(base)) => {
            address.eq_ignore_ascii_case(base) || is_host(address.rsplit_once('@')?.1, base)
        }
        (IPAddress(address), IPAddress(base)) => {
            let (network, mask) = base.split_at(base.len() / 2);
            network.len() == address.len()
                && (0..address.len()).all(|at| (address[at] ^ network[at]) & mask[at] == 0)
        }
        (DirectoryName(name), DirectoryName(base)) => Name::of(name).starts_with(&Name::of(base)),
        _ => return None,
    })
}

/// A `base` with a leading dot stands for every host below it, and any other for one host.
fn is_host(host: &str, base: &str) -> bool {
    let (host, base) = (host.to_ascii_lowercase(), base.to_ascii_lowercase());
    if base.starts_with('.') { host.ends_with(&base) } else { host == base }
}

fn host_of(uri: &str) -> Option<&str> {
    let authority = uri.split_once("://")?.1.split(['/', '?', '#']).next()?;
    authority.rsplit('@').next()?.split(':').next().filter(|host| !host.is_empty())
}
