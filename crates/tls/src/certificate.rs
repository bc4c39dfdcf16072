//! What one certificate says, whether or not it is trusted.

use std::sync::Arc;
use std::time::{Duration, SystemTime, UNIX_EPOCH};

use rustls::pki_types::CertificateDer;
use x509_parser::oid_registry::OID_X509_EXT_NAME_CONSTRAINTS;
use x509_parser::prelude::{
    ASN1Time, FromDer, GeneralName, ParsedExtension, X509Certificate, X509Name, X509Version,
};

use crate::demands::{SPIFFE, check_identity};
use crate::signature::{Signature, Signed};

pub struct Certificate {
    pub der: CertificateDer<'static>,
    /// Its SPIFFE ID if it has one, and then its DNS names in lower case. The first is its identity.
    pub names: Arc<[Box<str>]>,
    pub starts_at: SystemTime,
    pub expires_at: SystemTime,
    pub subject: Name,
    pub issuer: Name,
    /// With no leading zero.
    pub serial: Box<[u8]>,
    pub public_key: Arc<[u8]>,
    /// The subject key identifier.
    pub key_id: Option<Box<[u8]>>,
    /// Whether it may sign certificates.
    pub is_ca: bool,
    /// The most CAs that may lie below it.
    pub max_path_length: Option<u32>,
    /// The value of that extension.
    pub name_constraints: Option<Box<[u8]>>,
    /// Whether its key usage has `cRLSign`.
    pub signs_crls: bool,
    /// Who else than its issuer may list it in a CRL, by its distribution points.
    pub crl_issuers: Vec<Name>,
    /// Whether its extended key usage allows each [`End`](crate::trust::End).
    pub usages: [bool; 2],
    signature: Signature,
}

impl Certificate {
    /// `None` if it is damaged.
    pub fn new(der: CertificateDer<'static>) -> Option<Arc<Self>> {
        let (_, x509) = X509Certificate::from_der(&der).ok()?;
        let (mut key_id, mut issuer_key_id, mut crl_issuers) = (None, None, Vec::new());
        for extension in x509.extensions() {
            match extension.parsed_extension() {
                ParsedExtension::SubjectKeyIdentifier(id) => key_id = Some(id.0.into()),
                ParsedExtension::AuthorityKeyIdentifier(id) => issuer_key_id = id.key_identifier.as_ref(),
                ParsedExtension::CRLDistributionPoints(points) => crl_issuers.extend(
                    points.iter().flat_map(|it| it.crl_issuer.iter().flatten()).filter_map(Name::within),
                ),
                _ => {}
            }
        }
        let (subject, issuer) = (Name::of(x509.subject()), Name::of(x509.issuer()));
        let time = |at: ASN1Time| UNIX_EPOCH + Duration::from_secs(at.timestamp().max(0).unsigned_abs());
        Some(Arc::new(Self {
            names: names_of(&x509)?,
            starts_at: time(x509.validity().not_before),
            expires_at: time(x509.validity().not_after),
            serial: without_leading_zeros(x509.raw_serial()).into(),
            public_key: x509.public_key().raw.into(),
            key_id,
            is_ca: is_ca(&x509, subject == issuer),
            max_path_length: x509
                .basic_constraints()
                .ok()
                .flatten()
                .and_then(|it| it.value.path_len_constraint),
            name_constraints: x509
                .get_extension_unique(&OID_X509_EXT_NAME_CONSTRAINTS)
                .ok()?
                .map(|it| it.value.into()),
            signs_crls: x509.key_usage().ok().flatten().is_some_and(|it| it.value.crl_sign()),
            crl_issuers,
            usages: match x509.extended_key_usage() {
                Ok(Some(it)) => [it.value.client_auth, it.value.server_auth].map(|has| has || it.value.any),
                other => [other.is_ok(); 2],
            },
            signature: Signature::new(issuer_key_id.map(|it| it.0)),
            subject,
            issuer,
            der: der.clone(),
        }))
    }

    pub fn is_self_issued(&self) -> bool {
        self.subject == self.issuer
    }

    pub fn is_root(&self) -> bool {
        self.is_issued_by(self) != Signed::No
    }

    /// Whether both are for one name and one key, as when a CA has been certified again.
    pub fn has_holder_of(&self, other: &Self) -> bool {
        self.public_key == other.public_key && self.subject == other.subject
    }

    pub fn is_issued_by(&self, issuer: &Self) -> Signed {
        if self.issuer == issuer.subject { self.signature.is_by(&self.der, issuer) } else { Signed::No }
    }
}

impl PartialEq for Certificate {
    fn eq(&self, other: &Self) -> bool {
        self.der == other.der
    }
}

/// As OpenSSL does, this takes a root with no basic constraints for a CA if it is of version 1, or has `keyCertSign` or Netscape's `sslCA`.
fn is_ca(x509: &X509Certificate<'_>, is_root: bool) -> bool {
    let (Ok(constraints), Ok(usage)) = (x509.basic_constraints(), x509.key_usage()) else { return false };
    let mut extensions = x509.extensions().iter().map(|it| it.parsed_extension());
    let is_ssl_ca = extensions.any(|it| matches!(it, ParsedExtension::NSCertType(kind) if kind.ssl_ca()));
    let is_old_root = is_root && (x509.version() == X509Version::V1 || usage.is_some() || is_ssl_ca);
    usage.is_none_or(|it| it.value.key_cert_sign()) && constraints.map_or(is_old_root, |it| it.value.ca)
}

fn names_of(x509: &X509Certificate<'_>) -> Option<Arc<[Box<str>]>> {
    let (mut uris, mut hosts) = (Vec::new(), Vec::new());
    for name in x509.subject_alternative_name().ok()?.iter().flat_map(|it| &it.value.general_names) {
        match *name {
            GeneralName::URI(uri) => uris.push(uri),
            // A DNS name that spelled a URI could pass for that URI's holder.
            GeneralName::DNSName(host) if !host.contains(':') => hosts.push(host.to_ascii_lowercase()),
            _ => {}
        }
    }
    // The SPIFFE standard has a certificate with several URIs name no workload.
    let spiffe_id =
        uris.iter().filter(|uri| uris.len() == 1 && uri.starts_with(SPIFFE)).map(|uri| uri.to_string());
    let is_plain = |name: &String| check_identity(name.strip_prefix("*.").unwrap_or(name)).is_ok();
    Some(spiffe_id.chain(hosts).filter(is_plain).map(Box::from).collect())
}

pub fn without_leading_zeros(serial: &[u8]) -> &[u8] {
    &serial[serial.iter().take_while(|&&byte| byte == 0).count()..]
}

/// A distinguished name, in a form in which case, runs of spaces and the ASN.1 type of a string make no difference.
#[derive(Clone, PartialEq, Eq, Hash)]
pub struct Name(Box<[u8]>);

impl Name {
    pub fn of(name: &X509Name<'_>) -> Self {
        let mut bytes = Vec::new();
        for component in name.iter_rdn() {
            for attribute in component.iter() {
                let words =
                    attribute.as_slice().split(u8::is_ascii_whitespace).filter(|word| !word.is_empty());
                let value = Vec::from_iter(words).join(&b' ').to_ascii_lowercase();
                for part in [attribute.attr_type().as_bytes(), &value] {
                    bytes.extend((part.len() as u32).to_be_bytes().iter().chain(part));
                }
            }
            // No length begins so.
            bytes.push(0xff);
        }
        Self(bytes.into())
    }

    /// That of a `directoryName`.
    pub fn within(name: &GeneralName<'_>) -> Option<Self> {
        if let GeneralName::DirectoryName(name) = name { Some(Self::of(name)) } else { None }
    }

    pub fn starts_with(&self, base: &Self) -> bool {
        self.0.starts_with(&base.0)
    }
}
