//! Certificate revocation lists.
//!
//! A CRL counts for the certificates of the CA that signed it, or that certified its signer for CRLs, and for no others. It still counts
//! after its `nextUpdate`, and a CA with no CRL has revoked nothing. So a CRL that is late or foreign expels nobody else.
//!
//! webpki's own check is not used. It reads only version 2, which `openssl ca` does not write by default. It takes the first CRL with the
//! issuer's name, and fails every certificate if another CA of that name has signed it. And it knows no separate signer.

use std::collections::HashMap;
use std::sync::Arc;

use x509_parser::oid_registry::OID_X509_EXT_ISSUER;
use x509_parser::prelude::{FromDer, GeneralName, ParsedExtension, ReasonCode, X509Extension, X509Name};

use crate::certificate::{Certificate, Name, without_leading_zeros};
use crate::der::Item;
use crate::pem;
use crate::signature::{Signature, Signed};

const INTEGER: u8 = 0x02;
const SEQUENCE: u8 = 0x30;
const CRL_EXTENSIONS: u8 = 0xa0;

/// One version of the CRL file.
#[derive(Default)]
pub struct Crls {
    lists: Vec<Crl>,
    /// The certificates in the file. They are trusted for nothing by being there.
    signers: Vec<Arc<Certificate>>,
}

pub struct Crl {
    der: Vec<u8>,
    pub issuer: Name,
    /// The same, for a message.
    pub issuer_text: String,
    serials: Serials,
    signature: Signature,
}

/// In order, by the name of their certificates' issuer. That is another than the CRL's own only in an indirect CRL.
type Serials = HashMap<Name, Vec<Box<[u8]>>>;

impl Crls {
    pub fn new(file: &[u8]) -> Result<Arc<Self>, String> {
        let (lists, signers) = pem::crls(file)?;
        let lists = lists.into_iter().map(Crl::new).collect::<Option<_>>().ok_or("a CRL in it is damaged")?;
        Ok(Arc::new(Self { lists, signers: signers.into_iter().filter_map(Certificate::new).collect() }))
    }

    /// Whether the first certificate of `path` is revoked. A CRL's signer may be among the `others`.
    pub fn revoke<'a>(
        &'a self,
        path: &'a [Arc<Certificate>],
        others: impl Iterator<Item = &'a Arc<Certificate>> + Clone,
    ) -> bool {
        let (certificate, above) = match path {
            [root] if root.is_self_issued() => (root, path),
            [certificate, _, ..] => (certificate, &path[1..]),
            _ => return false,
        };
        // If the certificate's own signature cannot be checked, the path may have taken a namesake for its issuer.
        let may_be_its_issuer = |ca: &Certificate| {
            certificate.is_issued_by(ca) >= certificate.is_issued_by(&above[0]).max(Signed::Perhaps)
        };
        let signers = self.signers.iter().chain(others.clone());
        self.lists.iter().filter(|crl| crl.lists(certificate)).any(|crl| {
            let mut named = signers.clone().filter(|signer| signer.subject == crl.issuer);
            crl.is_signed_by(&above[0])
                || others.clone().any(|ca| crl.is_signed_by(ca) && may_be_its_issuer(ca))
                || named.any(|signer| self.may_revoke(signer, certificate, above) && crl.is_signed_by(signer))
        })
    }

    fn is_revoked_by(&self, certificate: &Certificate, issuer: &Certificate) -> bool {
        self.lists.iter().any(|crl| crl.lists(certificate) && crl.is_signed_by(issuer))
    }

    /// Whether one of the CAs `above` a certificate has certified `signer` for the CRLs that cover it.
    fn may_revoke(
        &self,
        signer: &Arc<Certificate>,
        certificate: &Certificate,
        above: &[Arc<Certificate>],
    ) -> bool {
        let certifiers = if certificate.crl_issuers.contains(&signer.subject) {
            if above.contains(signer) {
                return true;
            }
            above
        } else if signer.subject != certificate.issuer {
            return false;
        } else if signer.is_ca {
            // A second CA of that name has its own serial numbers, unless it is the issuer's own new key.
            &above[..1]
        } else {
            above
        };
        let has_certified =
            |ca: &Arc<Certificate>| signer.is_issued_by(ca) != Signed::No && !self.is_revoked_by(signer, ca);
        signer.signs_crls && certifiers.iter().any(has_certified)
    }

    /// The CRLs that none of the `known` CAs has signed, and no signer that one of those has certified.
    pub fn strays<'a>(&'a self, known: &'a [Arc<Certificate>]) -> impl Iterator<Item = &'a Crl> {
        let is_certified = |signer: &&Arc<Certificate>| {
            signer.signs_crls && known.iter().any(|ca| ca.is_ca && signer.is_issued_by(ca) != Signed::No)
        };
        let cas = known.iter().filter(|it| it.is_ca);
        let signers = cas.chain(known.iter().chain(&self.signers).filter(is_certified));
        let signers = Vec::from_iter(signers);
        self.lists.iter().filter(move |crl| !signers.iter().any(|signer| crl.is_signed_by(signer)))
    }
}

impl Crl {
    /// By RFC 5280, 5.1. `None` if it is damaged.
    fn new(der: Vec<u8>) -> Option<Self> {
        let [body, _, _] = &Item::all_in(Item::take(&mut &der[..])?.contents)?[..] else { return None };
        let fields = Item::all_in(body.contents)?;
        let has_version = fields.first()?.tag() == INTEGER;
        let [_algorithm, issuer, _this_update, optional @ ..] = &fields[usize::from(has_version)..] else {
            return None;
        };
        let field = |tag| optional.iter().find(|it| it.tag() == tag).map_or(&[][..], |it| it.contents);
        let (_, name) = X509Name::from_der(issuer.whole).ok()?;
        let (issuer, issuer_text) = (Name::of(&name), name.to_string());
        let key_id = extensions(field(CRL_EXTENSIONS))?.iter().find_map(|it| match it.parsed_extension() {
            ParsedExtension::AuthorityKeyIdentifier(id) => Some(id.key_identifier.as_ref()?.0),
            _ => None,
        });
        let (serials, signature) = (serials_in(field(SEQUENCE), &issuer)?, Signature::new(key_id));
        Some(Self { issuer, issuer_text, serials, signature, der })
    }

    fn lists(&self, certificate: &Certificate) -> bool {
        self.serials
            .get(&certificate.issuer)
            .is_some_and(|serials| serials.binary_search(&certificate.serial).is_ok())
    }

    fn is_signed_by(&self, signer: &Certificate) -> bool {
        self.issuer == signer.subject && self.signature.is_by(&self.der, signer) != Signed::No
    }
}

fn serials_in(mut entries: &[u8], issuer: &Name) -> Option<Serials> {
    let mut by_issuer = Serials::new();
    let mut serials = by_issuer.entry(issuer.clone()).or_default();
    while !entries.is_empty() {
        let mut entry = Item::take(&mut entries)?.contents;
        let (serial, _date) =
            (Item::take(&mut entry).filter(|it| it.tag() == INTEGER)?, Item::take(&mut entry)?);
        let mut is_revoked = true;
        for extension in extensions(entry)? {
            if let ParsedExtension::ReasonCode(ReasonCode::RemoveFromCRL) = extension.parsed_extension() {
                is_revoked = false;
            } else if extension.oid == OID_X509_EXT_ISSUER {
                // It holds for the entries that follow, too.
                let names = Item::all_in(Item::take(&mut &extension.value[..])?.contents)?;
                let name =
                    names.iter().find_map(|it| Name::within(&GeneralName::from_der(it.whole).ok()?.1))?;
                serials = by_issuer.entry(name).or_default();
            }
        }
        if is_revoked {
            serials.push(without_leading_zeros(serial.contents).into());
        }
    }
    by_issuer.values_mut().for_each(|serials| serials.sort_unstable());
    Some(by_issuer)
}

/// Those in a sequence, which may be absent.
fn extensions(mut der: &[u8]) -> Option<Vec<X509Extension<'_>>> {
    if der.is_empty() {
        return Some(Vec::new());
    }
    let all = Item::all_in(Item::take(&mut der)?.contents)?;
    all.iter().map(|it| Some(X509Extension::from_der(it.whole).ok()?.1)).collect()
}

#[cfg(test)]
#[path = "revocations_tests.rs"]
mod tests;
