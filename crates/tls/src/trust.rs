//! Whether a chain of certificates is accepted, and whom it names.
//!
//! webpki builds and checks the path from the peer's certificate to the first CA that is in the CA file. It takes that CA's name and key
//! on trust, and looks no further. So the path is then followed upward, to the highest CA of the file that it reaches, and the CAs that
//! webpki has not judged are judged here. A chain is accepted if any such whole path is good.

use std::cell::Cell;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, LazyLock};
use std::time::{Duration, SystemTime, UNIX_EPOCH};

use rustls::crypto::CryptoProvider;
use rustls::pki_types::{CertificateDer, TrustAnchor, UnixTime};
use webpki::{EndEntityCert, KeyUsage, VerifiedPath};

use crate::callers::MAX_LIFETIME;
use crate::certificate::Certificate;
use crate::constraints;
use crate::revocations::Crls;
use crate::signature::Signed;

/// A longer chain would let a stranger have many paths tried.
const MAX_CHAIN: usize = 8;
/// The most issuers that are tried above webpki's paths, for one chain. webpki has the same limit for its own.
const MAX_ISSUERS_TRIED: u32 = 100;
/// A certificate is accepted so long before it begins, since its CA's clock may be ahead of ours. Kerberos allows the same.
pub const MAX_SKEW: Duration = Duration::from_secs(5 * 60);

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
    #[error("has an issuer that is no CA, or that may have no more CAs below it")]
    IssuerMayNotIssue,
    #[error("has a name outside the name constraints of one of its CAs")]
    OutsideConstraints,
    #[error("is unusable ({0})")]
    Unusable(String),
}

/// A peer's certificate, and then each one's issuer.
type Path = Vec<Arc<Certificate>>;

/// A certificate in the CA file.
#[derive(Clone, PartialEq)]
pub struct Authority {
    pub certificate: Arc<Certificate>,
    /// If not, it has left the file, and is kept only to judge the CAs below it.
    pub admits: bool,
}

impl Authority {
    pub fn new(der: CertificateDer<'static>) -> Result<Self, String> {
        let certificate =
            Certificate::new(der).filter(|it| webpki::anchor_from_trusted_cert(&it.der).is_ok());
        Ok(Self { certificate: certificate.ok_or("a certificate in it is damaged")?, admits: true })
    }
}

/// A peer's chain that has been accepted.
pub struct Verified {
    /// The peer's own certificate comes first.
    pub chain: Vec<Arc<Certificate>>,
    pub names: Arc<[Box<str>]>,
    /// The earliest end of a certificate on its path.
    pub expires_at: SystemTime,
    pub path: Path,
    end: End,
    /// That of the latest [`Trust`] which has accepted it.
    edition: AtomicU64,
}

/// One version of the CA file and the CRL file.
pub struct Trust {
    edition: u64,
    pub authorities: Vec<Authority>,
    /// The authorities at which webpki may end a path, and each as webpki sees it.
    anchors: (Vec<Arc<Certificate>>, Vec<TrustAnchor<'static>>),
    pub crls: Arc<Crls>,
}

impl Trust {
    pub fn new(authorities: Vec<Authority>, crls: Arc<Crls>) -> Self {
        static EDITIONS: AtomicU64 = AtomicU64::new(0);
        let admitting = authorities.iter().filter(|it| it.admits).map(|it| &it.certificate);
        let anchors = admitting.filter_map(|it| Some((it.clone(), anchor_of(it)?))).unzip();
        Self { edition: EDITIONS.fetch_add(1, Relaxed), authorities, anchors, crls }
    }

    /// Checks the chain of a peer that is at this `end`. It says nothing of whether the peer holds the private key.
    pub fn verify(&self, chain: &[CertificateDer<'_>], end: End) -> Result<Verified, Distrust> {
        let Some((own, others)) = chain.split_first().filter(|_| chain.len() <= MAX_CHAIN) else {
            return Err(Distrust::Unusable(format!("a chain has 1 to {MAX_CHAIN} certificates")));
        };
        let parse = |der: &CertificateDer<'_>| Certificate::new(der.clone().into_owned());
        let own = parse(own).ok_or_else(|| Distrust::Unusable("it is not X.509".into()))?;
        self.verify_parsed([own].into_iter().chain(others.iter().filter_map(parse)).collect(), end)
    }

    fn verify_parsed(&self, chain: Vec<Arc<Certificate>>, end: End) -> Result<Verified, Distrust> {
        let now = SystemTime::now();
        let search = Search { trust: self, chain: &chain, end, now, tries_left: MAX_ISSUERS_TRIED.into() };
        let path = search.path()?;
        let names = chain[0].names.clone();
        if names.is_empty() {
            return Err(Distrust::Nameless);
        }
        let expires_at = path.iter().map(|it| it.expires_at).fold(chain[0].expires_at, Ord::min);
        Ok(Verified { chain, names, expires_at, path, end, edition: self.edition.into() })
    }

    /// Whether [`Self::check_again`] has nothing to work out.
    pub fn has_accepted(&self, peer: &Verified) -> bool {
        peer.edition.load(Relaxed) == self.edition
    }

    /// Checks a chain that an earlier version has accepted. A review asks about thousands, so it searches again only if the path may differ.
    pub fn check_again(&self, peer: &Verified) -> Result<(), Distrust> {
        if self.has_accepted(peer) {
            return Ok(());
        }
        let mut needs_search = !self.has_same_path(peer);
        if let Some(revoked) = self.first_revoked(&peer.path, &peer.chain).filter(|_| !needs_search) {
            let mut known = self.listed().chain(&peer.chain);
            let is_certified_again = known.any(|it| it != revoked && it.has_holder_of(revoked));
            needs_search = is_certified_again.then_some(true).ok_or(Distrust::Revoked)?;
        }
        if needs_search {
            // The peer's key must not outlast the new path.
            let key_ends_by = peer.expires_at.min(SystemTime::now() + MAX_LIFETIME);
            if self.verify_parsed(peer.chain.clone(), peer.end)?.expires_at < key_ends_by {
                return Err(Distrust::Expired);
            }
        }
        peer.edition.store(self.edition, Relaxed);
        Ok(())
    }

    /// Whether the file still has what a peer's path took from it, and nothing by which that path could go higher.
    fn has_same_path(&self, Verified { chain, path, .. }: &Verified) -> bool {
        let top = &path[path.len() - 1];
        let mut loose_ends = chain.iter().filter(|it| !path.contains(it)).chain([top]);
        let may_lead_on = |it: &Arc<Certificate>| self.listed().any(|ca| ca.subject == it.issuer);
        self.admits(path)
            && path.iter().all(|it| self.lists(it) || it != top && chain.contains(it))
            && (top.is_root() || !loose_ends.any(may_lead_on))
    }

    pub fn listed(&self) -> impl Iterator<Item = &Arc<Certificate>> + Clone {
        self.authorities.iter().map(|it| &it.certificate)
    }

    pub fn lists(&self, certificate: &Arc<Certificate>) -> bool {
        self.listed().any(|it| it == certificate)
    }

    fn admits(&self, path: &[Arc<Certificate>]) -> bool {
        path[1..].iter().any(|it| self.anchors.0.contains(it))
    }

    fn first_revoked<'a>(&self, path: &'a Path, chain: &[Arc<Certificate>]) -> Option<&'a Arc<Certificate>> {
        let place =
            (0..path.len()).find(|&place| self.crls.revoke(&path[place..], self.listed().chain(chain)))?;
        Some(&path[place])
    }
}

/// The search for one chain's path.
struct Search<'a> {
    trust: &'a Trust,
    chain: &'a [Arc<Certificate>],
    end: End,
    now: SystemTime,
    tries_left: Cell<u32>,
}

impl Search<'_> {
    fn path(&self) -> Result<Path, Distrust> {
        let (cas, anchors) = &self.trust.anchors;
        // webpki must also stop at a CA with name constraints. The path goes on from there as from any anchor.
        let constrained = self.chain[1..].iter().filter(|it| it.name_constraints.is_some());
        let constrained = constrained.filter_map(|it| Some((it, anchor_of(it)?)));
        let listed =
            cas.iter().zip(anchors).filter(|(ca, _)| self.chain.iter().any(|it| it.issuer == ca.subject));
        let (cas, anchors): (Vec<_>, Vec<_>) =
            listed.map(|(ca, anchor)| (ca, anchor.clone())).chain(constrained).unzip();

        // webpki tries another path if this refuses one, as when the CA file has an expired CA before its renewal.
        let outcome = Cell::new(None);
        let judge = |found: &VerifiedPath<'_>| {
            let between =
                found.intermediate_certificates().map(|it| self.chain.iter().find(|own| own.der == it.der()));
            let anchor =
                anchors.iter().position(|it| std::ptr::eq(it, found.anchor())).map(|place| cas[place]);
            let path =
                [Some(&self.chain[0])].into_iter().chain(between).chain([anchor]).map(Option::<&_>::cloned);
            let judged = self.complete(path.collect::<Option<_>>().ok_or(webpki::Error::UnknownIssuer)?);
            let verdict = judged.as_ref().map(drop).map_err(|_| webpki::Error::UnknownIssuer);
            if !matches!(judged, Err(Distrust::UnknownIssuer)) {
                outcome.set(Some(judged));
            }
            verdict
        };
        match (self.ask_webpki(&anchors, &judge), outcome.into_inner()) {
            (Ok(()), Some(Ok(path))) => Ok(path),
            (_, Some(Err(distrust))) => Err(distrust),
            (built, _) => Err(built.err().unwrap_or(Distrust::UnknownIssuer)),
        }
    }

    fn ask_webpki(&self, anchors: &[TrustAnchor<'_>], judge: &Judge<'_>) -> Result<(), Distrust> {
        let chain = self.chain;
        let usage = if self.end == End::Caller { KeyUsage::client_auth() } else { KeyUsage::server_auth() };
        let starts = chain.iter().map(|it| it.starts_at).filter(|&at| at <= self.now + MAX_SKEW);
        let time = starts.fold(self.now, Ord::max).duration_since(UNIX_EPOCH).unwrap_or_default();
        let others = Vec::from_iter(chain[1..].iter().map(|it| CertificateDer::from(&*it.der)));
        let algorithms = PROVIDER.signature_verification_algorithms.all;
        let built = EndEntityCert::try_from(&chain[0].der).and_then(|own| {
            let time = UnixTime::since_unix_epoch(time);
            own.verify_for_usage(algorithms, anchors, &others, time, usage, None, Some(judge)).map(drop)
        });
        built.map_err(|error| distrust_of(error, self.end))
    }

    /// A good whole path that begins with the one which webpki has `built`.
    fn complete(&self, built: Path) -> Result<Path, Distrust> {
        let mut distrust = Distrust::UnknownIssuer;
        for path in self.ways_up(built)?.into_iter().filter(|path| self.trust.admits(path)) {
            match self.check(&path).and_then(|()| self.check_extensions(&path)) {
                Ok(()) => return Ok(path),
                Err(reason) => distrust = reason,
            }
        }
        Err(distrust)
    }

    /// Each way to carry `path` on to a listed CA above which no other can be reached.
    fn ways_up(&self, path: Path) -> Result<Vec<Path>, Distrust> {
        let (top, mut ways) = (&path[path.len() - 1], Vec::new());
        let is_listed = self.trust.lists(top);
        if is_listed && top.is_root() {
            return Ok(vec![path]);
        }
        let mut may_end_here = is_listed;
        let shown = self.chain[1..].iter().filter(|it| !self.trust.lists(it));
        for issuer in self.trust.listed().chain(shown).filter(|it| it.subject == top.issuer) {
            let too_many = || Distrust::Unusable("too many CAs have the names of its issuers".into());
            self.tries_left.set(self.tries_left.get().checked_sub(1).ok_or_else(too_many)?);
            let signed = top.is_issued_by(issuer);
            if signed == Signed::No || signed == Signed::Perhaps && !is_listed {
                continue;
            }
            if let Some(place) = path.iter().position(|it| it.has_holder_of(issuer)) {
                // Listed CAs may have certified each other. But a loop of the peer's making would hide `issuer` and the CAs above it.
                let is_the_files_own = path[place..].iter().all(|it| self.trust.lists(it));
                may_end_here &= is_the_files_own || !self.trust.lists(issuer);
            } else {
                let higher = self.ways_up([&path[..], std::slice::from_ref(issuer)].concat())?;
                may_end_here &= higher.is_empty() && !self.trust.lists(issuer);
                ways.extend(higher);
            }
        }
        if may_end_here {
            ways.push(path);
        }
        Ok(ways)
    }

    /// Checks what webpki does not check of an anchor or above it, and two things that it never checks: `keyCertSign` and our CRLs.
    fn check(&self, path: &Path) -> Result<(), Distrust> {
        let (own, issuers) = (&path[0], &path[1..]);
        let mut cas_below = 0;
        for issuer in issuers {
            // A peer's own certificate may be listed. It vouches for itself alone.
            let is_own = issuer.has_holder_of(own) && issuer.names == own.names;
            if !is_own && (!issuer.is_ca || issuer.max_path_length.is_some_and(|most| cas_below > most)) {
                return Err(Distrust::IssuerMayNotIssue);
            }
            cas_below += u32::from(!issuer.is_self_issued());
        }
        if self.trust.first_revoked(path, self.chain).is_some() {
            Err(Distrust::Revoked)
        } else if path.iter().any(|it| self.now >= it.expires_at) {
            Err(Distrust::Expired)
        } else if path.iter().any(|it| self.now + MAX_SKEW < it.starts_at) {
            Err(Distrust::NotValidYet)
        } else if issuers.iter().any(|it| !it.usages[self.end as usize]) {
            Err(Distrust::WrongUsage(self.end))
        } else {
            Ok(())
        }
    }

    fn check_extensions(&self, path: &Path) -> Result<(), Distrust> {
        for (height, ca) in path.iter().enumerate().skip(1) {
            if !constraints::allow(ca, &path[..height]) {
                return Err(Distrust::OutsideConstraints);
            }
            if !self.trust.admits(&path[..=height]) {
                // Only the peer vouches for this CA so far, so it may have no critical extension that webpki does not know.
                EndEntityCert::try_from(&ca.der).map_err(|error| distrust_of(error, self.end))?;
            }
        }
        Ok(())
    }
}

/// `ca` without its name constraints. `None` if it is damaged.
fn anchor_of(ca: &Certificate) -> Option<TrustAnchor<'static>> {
    let anchor = webpki::anchor_from_trusted_cert(&ca.der).ok()?.to_owned();
    Some(TrustAnchor { name_constraints: None, ..anchor })
}

type Judge<'a> = dyn Fn(&VerifiedPath<'_>) -> Result<(), webpki::Error> + 'a;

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
        Error::EndEntityUsedAsCa | Error::PathLenConstraintViolated => Distrust::IssuerMayNotIssue,
        Error::NameConstraintViolation => Distrust::OutsideConstraints,
        // `openssl x509 -req` writes version 1 when it is given no extension.
        Error::UnsupportedCertVersion => Distrust::Nameless,
        Error::UnsupportedSignatureAlgorithmContext(_) => {
            Distrust::Unusable("its signature's algorithm is weak or unknown".into())
        }
        other => Distrust::Unusable(other.to_string()),
    }
}

#[cfg(test)]
#[path = "trust_tests.rs"]
pub mod tests;

#[cfg(test)]
#[path = "trust_openssl_tests.rs"]
mod openssl_tests;
