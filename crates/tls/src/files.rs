//! The PEM files, and which version of each is in use.
//!
//! They are read again and again, as a key file is, which also sees a swapped symbolic link. They may change at different moments,
//! be cut short, or be wrong. What must stay true:
//!
//! - A text counts only once two readings in a row agree on it. If it cannot be used, the last good one stays.
//! - A new certificate waits while it would be less acceptable to us than the one in use. So does the removal of our own CA, but nothing
//!   else in the CA file.
//! - No bad file holds up a good CRL.

use std::path::PathBuf;
use std::sync::{Arc, Mutex, PoisonError, RwLock};
use std::time::{Duration, Instant, SystemTime};

use rustls::sign::CertifiedKey;

use crate::certificate::Certificate;
use crate::revocations::Crls;
use crate::source::{File, FileError, FileSystem, Reader, Source};
use crate::trust::{Authority, Distrust, End, MAX_SKEW, PROVIDER, Trust};
use crate::{pem, read, write};

pub const READ_EVERY: Duration = Duration::from_millis(250);
/// The time between the two readings that must agree.
const SETTLE_FOR: Duration = Duration::from_millis(100);
/// A longer gap in a thread's work was a pause of the process.
pub const PAUSED_AFTER: Duration = Duration::from_millis(750);
/// Calls go on for a second after the last review, and a change may be [`READ_EVERY`] old when it is read. A revocation has two seconds.
const OVERDUE_AFTER: Duration = Duration::from_millis(500);
/// For one read of one file.
const HANGS_AFTER: Duration = Duration::from_millis(400);
/// Time to take up a certificate that has waited, and for callers to agree new keys, before the old one ends.
const RENEW_BEFORE_END: Duration = Duration::from_secs(3);

/// Where an endpoint's PEM files are.
#[derive(Clone, Debug)]
pub struct Paths {
    /// Its certificate, with any intermediate ones.
    pub certificate: PathBuf,
    /// That certificate's key.
    pub private_key: PathBuf,
    /// The CAs whose certificates it accepts.
    pub ca: PathBuf,
    /// Their revocation lists.
    pub crl: Option<PathBuf>,
}

/// Our own certificate and its key.
pub struct Own {
    pub key: Arc<CertifiedKey>,
    pub names: Arc<[Box<str>]>,
    /// Ours comes first.
    chain: Vec<Arc<Certificate>>,
}

pub struct InUse {
    pub own: Arc<Own>,
    pub trust: Arc<Trust>,
    /// When our certificate ends, or one of its issuers'.
    pub expires_at: SystemTime,
    pub complaint: Option<String>,
    /// What may be a mistake, and is only logged.
    remark: Option<String>,
}

impl InUse {
    pub fn warnings(&self) -> impl Iterator<Item = &String> {
        self.complaint.iter().chain(&self.remark)
    }
}

pub struct Files {
    reader: Reader,
    sources: Mutex<Sources>,
    in_use: RwLock<Arc<InUse>>,
    /// When the latest reading began that has been taken up.
    read_at: RwLock<Instant>,
    /// The same for a reading that has found a change, until that is in use.
    changing_since: RwLock<Option<Instant>>,
}

struct Sources {
    own: Source<Arc<Own>>,
    authorities: Source<Vec<Authority>>,
    crls: Source<Arc<Crls>>,
    /// The dates between which the latest choice holds, and the ends at which we had agreed keys by then.
    chosen_for: (Option<SystemTime>, Option<SystemTime>, [bool; 2]),
}

impl Files {
    pub fn open(paths: Paths, system: FileSystem) -> Result<Self, FileError> {
        let reader = Reader::new(system);
        let file = |what, path: &PathBuf| reader.read(what, path);
        let own = || vec![file("certificate", &paths.certificate), file("private key", &paths.private_key)];
        let mut sources = Sources {
            own: Source::new(own(), parse_own),
            authorities: Source::new(vec![file("CA", &paths.ca)], parse_authorities),
            crls: Source::new(paths.crl.iter().map(|path| file("CRL", path)).collect(), parse_crls),
            chosen_for: Default::default(),
        };
        if sources.own.parsed.is_err() && sources.own.files.iter().all(|file| file.bytes.is_ok()) {
            // A renewal may have written only one of the two so far.
            std::thread::sleep(READ_EVERY);
            sources.own = Source::new(own(), parse_own);
        }
        let (own, authorities) = (sources.own.parsed.clone()?, sources.authorities.parsed.clone()?);
        let trust = Trust::new(authorities, sources.crls.parsed.clone()?).into();
        let in_use = sources.choose(&own, &trust, SystemTime::now(), [false; 2]);
        Ok(Self {
            reader,
            sources: sources.into(),
            in_use: Arc::new(in_use).into(),
            read_at: Instant::now().into(),
            changing_since: RwLock::default(),
        })
    }

    pub fn in_use(&self) -> Arc<InUse> {
        read(&self.in_use).clone()
    }

    /// When the reading began that found a change, if that has been in work for so long that a revocation in it could count too late.
    pub fn overdue_change(&self) -> Option<Instant> {
        read(&self.changing_since).filter(|since| since.elapsed() > OVERDUE_AFTER)
    }

    /// Returns once a reading has been taken up that began `since` then, and since any later pause of the process. That may take seconds
    /// for a long CRL. Only a file system that hangs is not waited for.
    pub fn catch_up(&self, mut since: Instant) {
        let (mut woke_at, mut looked_at) = (Instant::now(), Instant::now());
        loop {
            let now = Instant::now();
            if now > std::mem::replace(&mut looked_at, now) + PAUSED_AFTER {
                (since, woke_at) = (now, now);
            }
            let hangs = self.reader.waits_since().is_some_and(|at| now > at.max(woke_at) + HANGS_AFTER);
            if hangs || *read(&self.read_at) >= since {
                return;
            }
            std::thread::sleep(Duration::from_millis(5));
        }
    }

    /// Reads them all, and takes up what has changed. An endpoint that has used only one end needs no certificate for the other.
    pub fn follow(&self, ends_used: [bool; 2]) {
        let began_at = Instant::now();
        self.take_up_changes(began_at, ends_used);
        *write(&self.changing_since) = None;
        *write(&self.read_at) = began_at;
    }

    fn take_up_changes(&self, began_at: Instant, ends_used: [bool; 2]) {
        let mut sources = self.sources.lock().unwrap_or_else(PoisonError::into_inner);
        let Sources { own, authorities, crls, .. } = &mut *sources;
        let changes = [own.change(&self.reader), authorities.change(&self.reader), crls.change(&self.reader)];
        if changes.iter().any(Option::is_some) {
            *write(&self.changing_since) = Some(began_at);
            std::thread::sleep(SETTLE_FOR);
        }
        let [of_own, of_authorities, of_crls] = changes;
        let has_changed = own.settle(of_own, &self.reader)
            | authorities.settle(of_authorities, &self.reader)
            | crls.settle(of_crls, &self.reader);
        let now = SystemTime::now();
        if !has_changed && !sources.is_outdated(now, ends_used) {
            return;
        }
        let old = self.in_use();
        let new = sources.choose(&old.own, &old.trust, now, ends_used);
        for warning in new.warnings().filter(|it| old.warnings().all(|earlier| earlier != *it)) {
            tracing::warn!("{warning}");
        }
        if new.complaint.is_none() && (has_changed || old.complaint.is_some()) {
            tracing::info!("the certificate files have changed, and are in use");
        }
        *write(&self.in_use) = new.into();
    }
}

impl Sources {
    /// The newest versions that may follow our certificate `old_own` and `old_trust`.
    fn choose(
        &mut self,
        old_own: &Arc<Own>,
        old_trust: &Arc<Trust>,
        now: SystemTime,
        ends_used: [bool; 2],
    ) -> InUse {
        let new_own = self.own.parsed.as_ref().unwrap_or(old_own);
        let listed = self.authorities.parsed.as_ref().unwrap_or(&old_trust.authorities);
        let crls = self.crls.parsed.as_ref().unwrap_or(&old_trust.crls);
        let trust_in = |authorities: &[Authority]| match authorities == old_trust.authorities
            && Arc::ptr_eq(crls, &old_trust.crls)
        {
            true => old_trust.clone(),
            false => Arc::new(Trust::new(authorities.to_vec(), crls.clone())),
        };
        let (old_trust, new_trust) = (trust_in(&old_trust.authorities), trust_in(listed));

        // An endpoint that has agreed no key yet may need either usage, for as long as its old certificate lasts.
        let last_call = end_of(old_own, &old_trust) - RENEW_BEFORE_END;
        let is_needed = |end: End| ends_used[end as usize] || ends_used == [false; 2] && now < last_call;
        let before = faults(old_own, &old_trust);
        let new_fault = |own: &Own, trust: &Trust| {
            let matters = |fault: &Distrust| !matches!(fault, Distrust::WrongUsage(end) if !is_needed(*end));
            let mut pairs = faults(own, trust).into_iter().zip(&before);
            pairs.find_map(|(after, before)| after.filter(|it| before.is_none() && matters(it)))
        };
        let keeping_cas_of = |own| trust_in(&with_cas_of(own, &old_trust, listed));
        let (own, trust) =
            [(new_own, new_trust.clone()), (old_own, new_trust.clone()), (new_own, keeping_cas_of(new_own))]
                .into_iter()
                .find(|(own, trust)| new_fault(own, trust).is_none())
                .unwrap_or_else(|| (old_own, keeping_cas_of(old_own)));

        let (certificate, ca) = (self.own.files[0].path.display(), self.authorities.files[0].path.display());
        let errors = [
            self.own.parsed.as_ref().err(),
            self.authorities.parsed.as_ref().err(),
            self.crls.parsed.as_ref().err(),
        ];
        let unusable =
            errors.into_iter().flatten().map(|error| format!("keeping the last good version: {error}"));
        let is_newest = Arc::ptr_eq(own, new_own) && trust.authorities == *listed;
        let waiting = new_fault(new_own, &new_trust).filter(|_| !is_newest).map(|fault| {
            format!(
                "keeping an earlier version of {certificate}, or its CA from an earlier version of {ca}: \
                 by the new ones, our own certificate {fault}"
            )
        });
        // One that is only for calling, or only for serving, is no mistake.
        let is_mistake = |fault: &Distrust| !matches!(fault, Distrust::WrongUsage(_));
        let refused = faults(own, &trust).into_iter().flatten().find(is_mistake);
        let refused = refused.map(|fault| format!("our own certificate, {certificate}, {fault}"));
        let [namesakes, strangers] = stray_crls(own, &trust);
        let complaints = Vec::from_iter(unusable.chain(waiting).chain(refused).chain(namesakes));
        let complaint = (!complaints.is_empty()).then(|| complaints.join("; "));

        let expires_at = end_of(own, &trust);
        let certificates = own.chain.iter().chain(&new_own.chain).chain(new_trust.listed());
        let moments = certificates.flat_map(|it| [it.starts_at - MAX_SKEW, it.starts_at, it.expires_at]);
        let (past, future): (Vec<_>, Vec<_>) =
            moments.chain([expires_at, last_call]).partition(|&at| at <= now);
        let in_use = InUse { own: own.clone(), trust, expires_at, complaint, remark: strangers };
        self.chosen_for = (past.into_iter().max(), future.into_iter().min(), ends_used);
        in_use
    }

    /// Whether the latest choice may be another by now, though no file has changed. The clock may also have been set back.
    fn is_outdated(&self, now: SystemTime, ends_used: [bool; 2]) -> bool {
        let (from, until, ends) = self.chosen_for;
        from.is_some_and(|at| now < at) || until.is_some_and(|at| now >= at) || ends != ends_used
    }
}

/// The `listed` CAs, with those on the path of our own certificate by the `old` ones. Of these, only the lowest admits anybody.
fn with_cas_of(own: &Own, old: &Trust, listed: &[Authority]) -> Vec<Authority> {
    let verified = [End::Caller, End::Server].into_iter().find_map(|end| old.verify(&own.key.cert, end).ok());
    let on_path = verified.iter().flat_map(|it| &it.path[1..]).filter(|it| old.lists(it));
    let kept = on_path.enumerate().map(|(nth, it)| Authority { certificate: it.clone(), admits: nth == 0 });
    let is_gone = |kept: &Authority| listed.iter().all(|it| it.certificate != kept.certificate);
    listed.iter().cloned().chain(kept.filter(is_gone)).collect()
}

/// What to say of the CRLs whose signers we do not know: of those with the name of a listed CA, and of the rest.
/// The rest may be no mistake, since a peer's chain may have their CA.
fn stray_crls(own: &Own, trust: &Trust) -> [Option<String>; 2] {
    let known = Vec::from_iter(trust.listed().chain(&own.chain[1..]).cloned());
    let (namesakes, strangers): (Vec<_>, Vec<_>) =
        trust.crls.strays(&known).partition(|crl| trust.listed().any(|ca| ca.subject == crl.issuer));
    [namesakes, strangers].map(|crls| {
        let issuer = &crls.first()?.issuer_text;
        Some(format!(
            "no CA in the CA file has signed the CRL of {issuer:?}, so it is ignored unless a peer's chain has its signer; \
             add the signer's certificate to the CA file, or remove that CRL"
        ))
    })
}

/// What speaks against our own certificate: by its dates alone, as a caller's, and as a server's.
fn faults(own: &Own, trust: &Trust) -> [Option<Distrust>; 3] {
    let (now, ours) = (SystemTime::now(), &own.chain[0]);
    let by_dates = (now >= ours.expires_at).then_some(Distrust::Expired);
    let [as_caller, as_server] = [End::Caller, End::Server].map(|end| trust.verify(&own.key.cert, end).err());
    [by_dates.or((now < ours.starts_at).then_some(Distrust::NotValidYet)), as_caller, as_server]
}

/// The earliest end on the path of our own certificate.
fn end_of(own: &Own, trust: &Trust) -> SystemTime {
    let checked =
        [End::Caller, End::Server].map(|end| trust.verify(&own.key.cert, end).map(|it| it.expires_at));
    let otherwise = match checked.contains(&Err(Distrust::Expired)) {
        true => own.chain.iter().map(|it| it.expires_at).fold(SystemTime::now(), Ord::min),
        false => own.chain[0].expires_at,
    };
    checked.into_iter().flatten().next().unwrap_or(otherwise)
}

fn parse_own(files: &[File]) -> Result<Arc<Own>, FileError> {
    let [certificate, private_key] = [&files[0], &files[1]];
    let mut chain = certificate.parse(pem::certificates)?;
    let key = private_key.parse(|bytes| {
        let key = PROVIDER.key_provider.load_private_key(pem::private_key(bytes)?);
        key.map_err(|_| {
            "its key is not ECDSA (P-256, P-384, P-521), Ed25519, or RSA of 2,048 to 8,192 bits".into()
        })
    })?;
    certificate.parse(|_| {
        let all = chain.iter().map(|der| Certificate::new(der.clone())).collect::<Option<Vec<_>>>();
        let mut all = all.ok_or("a certificate in it is damaged")?;
        // TLS wants ours first, and takes the others in any order.
        let is_ours = |it: &Arc<Certificate>| key.public_key().is_some_and(|ours| *ours == *it.public_key);
        let no_match = || format!("no certificate in it is for the key in {}", private_key.path.display());
        let ours = all.iter().position(is_ours).ok_or_else(no_match)?;
        chain[..=ours].rotate_right(1);
        all.swap(0, ours);
        Ok(Arc::new(Own {
            key: CertifiedKey::new(chain, key).into(),
            names: all[0].names.clone(),
            chain: all,
        }))
    })
}

fn parse_authorities(files: &[File]) -> Result<Vec<Authority>, FileError> {
    files[0].parse(|bytes| pem::certificates(bytes)?.into_iter().map(Authority::new).collect())
}

fn parse_crls(files: &[File]) -> Result<Arc<Crls>, FileError> {
    Ok(files.first().map(|file| file.parse(Crls::new)).transpose()?.unwrap_or_default())
}

#[cfg(test)]
#[path = "files_tests.rs"]
pub mod tests;
