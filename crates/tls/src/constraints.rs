//! A CA's name constraints. webpki refuses every URI and directory name that lies under a constraint of its kind.
//! So those two kinds are hidden from webpki and checked here, by RFC 5280, 4.2.1.10. webpki checks all other kinds.

use std::sync::Arc;

use rustls::pki_types::TrustAnchor;
use x509_parser::prelude::{FromDer, GeneralName, GeneralSubtree, X509Certificate};

use crate::certificate::{Certificate, Name};
use crate::der::{Item, wrap};

/// The tags of `uniformResourceIdentifier` and `directoryName`.
const OUR_KINDS: [u8; 2] = [0x86, 0xa4];

/// `ca` as webpki is to see it, and whether that hides any of its constraints. `None` if it is damaged.
pub fn anchor_of(ca: &Certificate) -> Option<(TrustAnchor<'static>, bool)> {
    let mut anchor = webpki::anchor_from_trusted_cert(&ca.der).ok()?.to_owned();
    let (mut shown, mut hides_some) = (Vec::new(), false);
    // The permitted subtrees, and the excluded ones.
    for list in Item::all_in(anchor.name_constraints.as_deref().unwrap_or_default())? {
        let mut subtrees = Vec::new();
        for subtree in Item::all_in(list.contents)? {
            match OUR_KINDS.contains(subtree.contents.first()?) {
                true => hides_some = true,
                false => subtrees.extend(subtree.whole),
            }
        }
        if !subtrees.is_empty() {
            shown.extend(wrap(list.tag(), &subtrees));
        }
    }
    anchor.name_constraints = (!shown.is_empty()).then(|| shown.into());
    Some((anchor, hides_some))
}

/// Whether the URIs and directory names of the certificates `below` a CA are within its constraints. The peer's own comes first.
pub fn allow(ca: &Certificate, below: &[Arc<Certificate>]) -> bool {
    let check = || {
        let (_, ca) = X509Certificate::from_der(&ca.der).ok()?;
        let constraints = ca.name_constraints().ok()??.value;
        for certificate in below[..1].iter().chain(below[1..].iter().filter(|it| !it.is_self_issued())) {
            let (_, x509) = X509Certificate::from_der(&certificate.der).ok()?;
            let subject =
                x509.subject().iter().next().map(|_| GeneralName::DirectoryName(x509.subject().clone()));
            let others = x509.subject_alternative_name().ok()?;
            for name in subject.iter().chain(others.iter().flat_map(|it| &it.value.general_names)) {
                let (permitted, excluded) = (
                    compare(name, &constraints.permitted_subtrees)?,
                    compare(name, &constraints.excluded_subtrees)?,
                );
                if excluded.contains(&true) || !permitted.is_empty() && !permitted.contains(&true) {
                    return None;
                }
            }
        }
        Some(())
    };
    check().is_some()
}

/// Whether `name` is within each of the `subtrees` of its own kind. `None` if that cannot be told.
fn compare(name: &GeneralName<'_>, subtrees: &Option<Vec<GeneralSubtree<'_>>>) -> Option<Vec<bool>> {
    let mut answers = Vec::new();
    for subtree in subtrees.iter().flatten() {
        match (name, &subtree.base) {
            (GeneralName::URI(uri), GeneralName::URI(base)) => {
                let (host, base) = (host_of(uri)?.to_ascii_lowercase(), base.to_ascii_lowercase());
                answers.push(if base.starts_with('.') { host.ends_with(&base) } else { host == base });
            }
            (GeneralName::DirectoryName(name), GeneralName::DirectoryName(base)) => {
                answers.push(Name::of(name).starts_with(&Name::of(base)));
            }
            (_, GeneralName::Invalid(..)) => return None,
            _ => {}
        }
    }
    Some(answers)
}

fn host_of(uri: &str) -> Option<&str> {
    let authority = uri.split_once("://")?.1.split(['/', '?', '#']).next()?;
    authority.rsplit('@').next()?.split(':').next().filter(|host| !host.is_empty())
}
