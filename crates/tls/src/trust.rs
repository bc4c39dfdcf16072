//! Whether a chain of certificates is accepted, and whom it names. webpki builds and checks the path.

use std::cell::Cell;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, LazyLock};
use std::time::{Duration, SystemTime, UNIX_EPOCH};

use rustls::crypto::CryptoProvider;
use rustls::pki_types::{CertificateDer, TrustAnchor, UnixTime};
use webpki::{EndEntityCert, KeyUsage, VerifiedPath};
use x509_parser::prelude::{ASN1Time, FromDer, GeneralName, X509Certificate};

use crate::demands::{SPIFFE, check_identity};
use crate::revocations::{Crl, Issued, is_signed};

/// A longer chain would let a stranger have many paths tried.
const MAX_CHAIN: usize = 8;

/// It is passed by name, so the application's choice of a default for the process does not matter.
pub static PROVIDER: LazyLock<Arc<CryptoProvider>> = LazyLock::new(|| {
    let mut provider = rustls::crypto::aws_lc_rs::default_provider();
    // Processors have instructions for SHA-256. SHA-384 took 8% of a server's handshake.
    provider.cipher_suites.sort_by_key(|it| it.suite() != rustls::CipherSuite::TLS13_AES_128_GCM_SHA256);
    provider.into()
});

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum End {
    Caller,
    Server,
}

/// Why a chain is refused. Each text follows "its certificate".
#[derive(Clone, Debug, PartialEq, thiserror::Error)]
pub enum Distrust {
    #[error("was not issued by a CA in our CA file, or lacks an intermediate certificate")]
    UnknownIssuer,
    #[error("has expired, or one of its issuers' has")]
    Expired,
    #[error("is not valid yet; check both clocks")]
    NotValidYet,
    #[error("is revoked in our CRL file")]
    Revoked,
    #[error("has an extended key usage without {}", if *.0 == End::Caller { "clientAuth" } else { "serverAuth" })]
    WrongUsage(End),
    #[error("names nobody; it needs one SPIFFE URI or a DNS name as a subject alternative name")]
    Nameless,
    #[error("is a CA's own; have that CA issue one for the endpoint")]
    IsAuthority,
    #[error("is unusable ({0})")]
    Unusable(String),
}

/// What is read from one certificate, whether or not it is trusted.
pub struct Facts {
    /// Its SPIFFE ID if it has one, and then its DNS names in lower case. The first is its identity.
    pub names: Arc<[Box<str>]>,
    pub starts_at: SystemTime,
    pub expires_at: SystemTime,
    pub public_key: Arc<[u8]>,
    serial: Box<[u8]>,
    issuer_name: Box<[u8]>,
}

impl Facts {
    pub fn of(der: &[u8]) -> Result<Self, Distrust> {
        let damaged = || Distrust::Unusable("it is not X.509".into());
        let (_, certificate) = X509Certificate::from_der(der).map_err(|_| damaged())?;
        let all = certificate.subject_alternative_name().map_err(|_| damaged())?;
        let (mut uris, mut hosts) = (Vec::new(), Vec::new());
        for name in all.iter().flat_map(|it| &it.value.general_names) {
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
        let time = |at: ASN1Time| UNIX_EPOCH + Duration::from_secs(at.timestamp().max(0).unsigned_abs());
        Ok(Self {
            names: spiffe_id.chain(hosts).filter(is_plain).map(Box::from).collect(),
            starts_at: time(certificate.validity().not_before),
            expires_at: time(certificate.validity().not_after),
            public_key: certificate.public_key().raw.into(),
            serial: certificate.serial.to_bytes_be().into(),
            issuer_name: certificate.issuer().as_raw().into(),
        })
    }

    fn issued_by(&self, issuer: &Self) -> Issued {
        let (serial, issuer_name) = (self.serial.clone(), self.issuer_name.clone());
        Issued { serial, issuer_name, issuer_key: issuer.public_key.clone() }
    }
}

/// A certificate in the CA file.
pub struct Authority {
    der: CertificateDer<'static>,
    anchor: TrustAnchor<'static>,
    facts: Facts,
}

impl Authority {
    pub fn new(der: &CertificateDer<'static>) -> Result<Arc<Self>, String> {
        let anchor = webpki::anchor_from_trusted_cert(der).ok().map(|anchor| anchor.to_owned());
        let (anchor, facts) = anchor.zip(Facts::of(der).ok()).ok_or("a certificate in it is damaged")?;
        Ok(Arc::new(Self { der: der.clone(), anchor, facts }))
    }

    fn names_as_issuer(&self, other: &Self) -> bool {
        // An anchor's name lacks its outer tag and length.
        self.der != other.der && self.facts.issuer_name.ends_with(&other.anchor.subject)
    }

    fn is_issued_by(&self, other: &Self) -> bool {
        let check = || {
            let ((_, own), (_, issuer)) =
                (X509Certificate::from_der(&self.der).ok()?, X509Certificate::from_der(&other.der).ok()?);
            is_signed(own.verify_signature(Some(issuer.public_key())), &own.signature_algorithm)
        };
        self.names_as_issuer(other) && check().unwrap_or(true)
    }
}

/// A peer's chain that has been accepted.
pub struct Verified {
    /// The peer's own certificate comes first.
    pub chain: Vec<CertificateDer<'static>>,
    pub names: Arc<[Box<str>]>,
    /// The earliest end of a certificate on its path.
    pub expires_at: SystemTime,
    end: End,
    path: Vec<Issued>,
    authority: Arc<Authority>,
    /// That of the latest [`Trust`] which has accepted it.
    edition: AtomicU64,
}

/// One version of the CA file and the CRL file.
pub struct Trust {
    edition: u64,
    authorities: Vec<Arc<Authority>>,
    /// Those of the authorities, in the same order.
    anchors: Vec<TrustAnchor<'static>>,
    crls: Vec<Arc<Crl>>,
}

impl Trust {
    /// An intermediate CA that is listed beside its root is left out once that root revokes it, with all those below it.
    pub fn new(listed: &[Arc<Authority>], crls: Vec<Arc<Crl>>) -> Self {
        static EDITIONS: AtomicU64 = AtomicU64::new(0);
        let (mut authorities, mut gone) = (listed.to_vec(), Vec::new());
        let is_revoked = |it: &mut Arc<Authority>| {
            let mut issuers = listed.iter().filter(|issuer| it.names_as_issuer(issuer));
            issuers.any(|issuer| crls.iter().any(|crl| crl.revokes(&it.facts.issued_by(&issuer.facts))))
        };
        gone.extend(authorities.extract_if(.., is_revoked));
        while let Some(above) = gone.pop() {
            // It may have been certified again, with the same key.
            if !authorities.iter().any(|it| it.anchor == above.anchor) {
                gone.extend(authorities.extract_if(.., |it| it.is_issued_by(&above)));
            }
        }
        let anchors = authorities.iter().map(|it| it.anchor.clone()).collect();
        Self { edition: EDITIONS.fetch_add(1, Relaxed), authorities, anchors, crls }
    }

    /// Checks the chain of a peer that is at this `end`. It says nothing of whether the peer holds the private key.
    pub fn verify(&self, chain: Vec<CertificateDer<'static>>, end: End) -> Result<Verified, Distrust> {
        let Some((own, others)) = chain.split_first().filter(|_| chain.len() <= MAX_CHAIN) else {
            return Err(Distrust::Unusable(format!("a chain has 1 to {MAX_CHAIN} certificates")));
        };
        let usage = if end == End::Caller { KeyUsage::client_auth() } else { KeyUsage::server_auth() };
        // webpki tries another path if this refuses one, as when the CA file has an expired CA before its renewal.
        let outcome = Cell::new(None);
        let judge = |path: &VerifiedPath<'_>| {
            let judged = self.judge(path, end);
            let verdict = judged.as_ref().map(drop).map_err(|_| webpki::Error::UnknownIssuer);
            outcome.set(Some(judged));
            verdict
        };
        let algorithms = PROVIDER.signature_verification_algorithms.all;
        let built = EndEntityCert::try_from(own).and_then(|own| {
            own.verify_for_usage(
                algorithms,
                &self.anchors,
                others,
                UnixTime::now(),
                usage,
                None,
                Some(&judge),
            )
            .map(drop)
        });
        match (built, outcome.into_inner()) {
            (Ok(()), Some(Ok(verified))) => Ok(Verified { chain, ..verified }),
            (_, Some(Err(distrust))) => Err(distrust),
            (built, _) => Err(distrust_of(built.err().unwrap_or(webpki::Error::UnknownIssuer), end)),
        }
    }

    /// Whether [`Self::accepts`] has nothing to work out.
    pub fn has_accepted(&self, peer: &Verified) -> bool {
        peer.edition.load(Relaxed) == self.edition
    }

    /// Whether a chain that an earlier version has accepted is accepted still. It checks no signature while the chain's CA stays.
    pub fn accepts(&self, peer: &Verified) -> bool {
        let is_accepted = match self.authorities.iter().any(|it| it.der == peer.authority.der) {
            true => !self.revokes(&peer.path),
            false => self.verify(peer.chain.clone(), peer.end).is_ok(),
        };
        if is_accepted {
            peer.edition.store(self.edition, Relaxed);
        }
        is_accepted
    }

    /// Makes the checks that webpki leaves to us. The result lacks its chain.
    fn judge(&self, path: &VerifiedPath<'_>, end: End) -> Result<Verified, Distrust> {
        let place = self.anchors.iter().position(|anchor| std::ptr::eq(anchor, path.anchor()));
        let authority = self.authorities[place.ok_or(Distrust::UnknownIssuer)?].clone();
        let certificates =
            [path.end_entity().der()].into_iter().chain(path.intermediate_certificates().map(|it| it.der()));
        let below = certificates.map(|der| Facts::of(&der)).collect::<Result<Vec<_>, _>>()?;
        let issuers = below[1..].iter().chain([&authority.facts]);
        let path = Vec::from_iter(below.iter().zip(issuers).map(|(it, issuer)| it.issued_by(issuer)));
        let expires_at = below.iter().map(|it| it.expires_at).fold(authority.facts.expires_at, Ord::min);
        let names = below[0].names.clone();
        if self.revokes(&path) {
            Err(Distrust::Revoked)
        } else if SystemTime::now() >= expires_at {
            Err(Distrust::Expired)
        } else if names.is_empty() {
            Err(Distrust::Nameless)
        } else {
            Ok(Verified {
                chain: Vec::new(),
                names,
                expires_at,
                end,
                path,
                authority,
                edition: self.edition.into(),
            })
        }
    }

    fn revokes(&self, path: &[Issued]) -> bool {
        path.iter().any(|certificate| self.crls.iter().any(|crl| crl.revokes(certificate)))
    }
}

fn distrust_of(error: webpki::Error, end: End) -> Distrust {
    use webpki::Error;
    match error {
        // The second is what another CA of the same name gives.
        Error::UnknownIssuer
        | Error::InvalidSignatureForPublicKey
        | Error::UnsupportedSignatureAlgorithmForPublicKeyContext(_) => Distrust::UnknownIssuer,
        Error::CertExpired { .. } | Error::InvalidCertValidity => Distrust::Expired,
        Error::CertNotValidYet { .. } => Distrust::NotValidYet,
        Error::RequiredEkuNotFoundContext(_) => Distrust::WrongUsage(end),
        Error::CaUsedAsEndEntity => Distrust::IsAuthority,
        // `openssl x509 -req` writes version 1 when it is given no extension.
        Error::UnsupportedCertVersion => Distrust::Nameless,
        Error::UnsupportedSignatureAlgorithmContext(_) => {
            Distrust::Unusable("its signature's algorithm is weak or unknown".into())
        }
        other => Distrust::Unusable(other.to_string()),
    }
}
