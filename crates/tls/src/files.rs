//! The PEM files, and which version of each is in use.
//!
//! They are read again and again, as a key file is, which also sees a swapped symbolic link. They may change at different moments,
//! be cut short, or be wrong. What must stay true:
//!
//! - A text counts only once two readings in a row agree on it. If it cannot be used, the last good one stays.
//! - A new certificate or CA file waits while it would leave our own certificate less acceptable to us than it is.
//! - No bad file holds up a good CRL.

use std::io;
use std::ops::Range;
use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex, PoisonError, RwLock};
use std::time::{Duration, Instant, SystemTime};

use rustls::sign::CertifiedKey;

use crate::revocations::Crl;
use crate::trust::{Authority, Distrust, End, Facts, PROVIDER, Trust};
use crate::{pem, read, write};

pub const READ_EVERY: Duration = Duration::from_millis(250);
/// The time between the two readings that must agree.
const SETTLE_FOR: Duration = Duration::from_millis(100);
/// Room for a CRL of a million certificates.
const MAX_FILE_BYTES: u64 = 64 << 20;

/// Reads one file whole.
pub type Read = fn(&Path) -> io::Result<Vec<u8>>;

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

/// A file that cannot be used. It never quotes the file.
#[derive(Clone, Debug, thiserror::Error)]
#[error("cannot use the {what} file {}: {reason}", path.display())]
pub struct FileError {
    /// Which of the four it is.
    pub what: &'static str,
    /// Where it is.
    pub path: PathBuf,
    /// What is wrong.
    pub reason: String,
}

/// Our own certificate and its key.
pub struct Own {
    pub key: Arc<CertifiedKey>,
    pub names: Arc<[Box<str>]>,
    /// When each certificate of its chain is valid. Its own is first.
    validity: Vec<Range<SystemTime>>,
}

pub struct InUse {
    pub own: Arc<Own>,
    pub trust: Arc<Trust>,
    /// When our certificate ends, or one of its issuers'.
    pub expires_at: SystemTime,
    pub complaint: Option<String>,
    authorities: Authorities,
    crls: Crls,
}

type Authorities = Arc<[Arc<Authority>]>;
type Crls = Arc<[Arc<Crl>]>;

pub struct Files {
    read: Read,
    sources: Mutex<Sources>,
    in_use: RwLock<Arc<InUse>>,
    /// When the latest reading began that has been taken up.
    read_at: RwLock<Instant>,
}

struct Sources {
    own: Source<Arc<Own>>,
    authorities: Source<Authorities>,
    crls: Source<Crls>,
    /// When the passing of time next changes whether a certificate of ours is valid.
    review_at: Option<SystemTime>,
}

/// One file, or two that only make sense together.
struct Source<T> {
    files: Vec<File>,
    parse: fn(&[File]) -> Result<T, FileError>,
    parsed: Result<T, FileError>,
}

/// A file as it was at one time.
#[derive(Clone, PartialEq)]
struct File {
    what: &'static str,
    path: PathBuf,
    bytes: Result<Vec<u8>, String>,
}

impl File {
    fn read(what: &'static str, path: &Path, read: Read) -> Self {
        let bytes = match path.metadata() {
            Ok(facts) if !facts.is_file() => Err("it is not a regular file".into()),
            Ok(facts) if facts.len() > MAX_FILE_BYTES => Err(format!("it is over {MAX_FILE_BYTES} bytes")),
            _ => read(path).map_err(|error| error.to_string()),
        };
        Self { what, path: path.into(), bytes }
    }

    fn parse<T>(&self, parse: impl FnOnce(&[u8]) -> Result<T, String>) -> Result<T, FileError> {
        let parsed = self.bytes.as_deref().map_err(String::clone).and_then(parse);
        parsed.map_err(|reason| FileError { what: self.what, path: self.path.clone(), reason })
    }
}

impl<T> Source<T> {
    fn new(files: Vec<File>, parse: fn(&[File]) -> Result<T, FileError>) -> Self {
        Self { parsed: parse(&files), files, parse }
    }

    fn read(&self, read: Read) -> Vec<File> {
        self.files.iter().map(|it| File::read(it.what, &it.path, read)).collect()
    }

    /// A new reading, if it differs from the last that has settled.
    fn change(&self, read: Read) -> Option<Vec<File>> {
        Some(self.read(read)).filter(|files| *files != self.files)
    }

    /// Takes up a `change` if the files are still so. Returns whether it did.
    fn settle(&mut self, change: Option<Vec<File>>, read: Read) -> bool {
        let Some(files) = change.filter(|files| *files == self.read(read)) else { return false };
        *self = Self::new(files, self.parse);
        true
    }
}

impl Files {
    pub fn open(paths: Paths, read: Read) -> Result<Self, FileError> {
        let file = |what, path: &PathBuf| File::read(what, path, read);
        let own = || vec![file("certificate", &paths.certificate), file("private key", &paths.private_key)];
        let mut sources = Sources {
            own: Source::new(own(), parse_own),
            authorities: Source::new(vec![file("CA", &paths.ca)], parse_authorities),
            crls: Source::new(paths.crl.iter().map(|path| file("CRL", path)).collect(), parse_crls),
            review_at: None,
        };
        if sources.own.parsed.is_err() && sources.own.files.iter().all(|file| file.bytes.is_ok()) {
            // A renewal may have written only one of the two so far.
            std::thread::sleep(READ_EVERY);
            sources.own = Source::new(own(), parse_own);
        }
        let (own, authorities) = (sources.own.parsed.clone()?, sources.authorities.parsed.clone()?);
        let crls = sources.crls.parsed.clone()?;
        let trust = Trust::new(&authorities, crls.to_vec()).into();
        let in_use = sources.choose(
            &InUse { own, trust, expires_at: SystemTime::now(), complaint: None, authorities, crls },
            None,
        );
        Ok(Self {
            read,
            sources: sources.into(),
            in_use: Arc::new(in_use).into(),
            read_at: Instant::now().into(),
        })
    }

    pub fn in_use(&self) -> Arc<InUse> {
        read(&self.in_use).clone()
    }

    pub fn read_at(&self) -> Instant {
        *read(&self.read_at)
    }

    /// Reads them all, and takes up what has changed. An endpoint that has `only` been at one end needs no certificate for the other.
    pub fn follow(&self, only: Option<End>) {
        let began_at = Instant::now();
        self.take_up_changes(only);
        *write(&self.read_at) = began_at;
    }

    fn take_up_changes(&self, only: Option<End>) {
        let mut sources = self.sources.lock().unwrap_or_else(PoisonError::into_inner);
        let Sources { own, authorities, crls, review_at } = &mut *sources;
        let changes = [own.change(self.read), authorities.change(self.read), crls.change(self.read)];
        if changes.iter().any(Option::is_some) {
            std::thread::sleep(SETTLE_FOR);
        }
        let [of_own, of_authorities, of_crls] = changes;
        let has_changed = own.settle(of_own, self.read)
            | authorities.settle(of_authorities, self.read)
            | crls.settle(of_crls, self.read);
        if !has_changed && review_at.is_none_or(|at| SystemTime::now() < at) {
            return;
        }
        let old = self.in_use();
        let new = sources.choose(&old, only);
        match &new.complaint {
            Some(complaint) if new.complaint != old.complaint => tracing::warn!("{complaint}"),
            None => tracing::info!("the certificate files have changed, and are in use"),
            Some(_) => {}
        }
        *write(&self.in_use) = new.into();
    }
}

impl Sources {
    /// The newest versions that may follow `old`.
    fn choose(&mut self, old: &InUse, only: Option<End>) -> InUse {
        let new_own = self.own.parsed.as_ref().unwrap_or(&old.own);
        let new_authorities = self.authorities.parsed.as_ref().unwrap_or(&old.authorities);
        let crls = self.crls.parsed.as_ref().unwrap_or(&old.crls).clone();
        let before = faults(&old.own, &Trust::new(&old.authorities, crls.to_vec()));
        let new_fault = |own, authorities| {
            let after = faults(own, &Trust::new(authorities, crls.to_vec()));
            let matters = |fault: &Distrust| !matches!(fault, Distrust::WrongUsage(end) if only.is_some_and(|only| only != *end));
            after
                .into_iter()
                .zip(&before)
                .find_map(|(after, before)| after.filter(|it| before.is_none() && matters(it)))
        };
        let (own, authorities) =
            [(new_own, new_authorities), (&old.own, new_authorities), (new_own, &old.authorities)]
                .into_iter()
                .find(|(own, authorities)| new_fault(own, authorities).is_none())
                .unwrap_or((&old.own, &old.authorities));
        let trust = match Arc::ptr_eq(authorities, &old.authorities) && Arc::ptr_eq(&crls, &old.crls) {
            true => old.trust.clone(),
            false => Trust::new(authorities, crls.to_vec()).into(),
        };

        let (certificate, ca) = (self.own.files[0].path.display(), self.authorities.files[0].path.display());
        let errors = [
            self.own.parsed.as_ref().err(),
            self.authorities.parsed.as_ref().err(),
            self.crls.parsed.as_ref().err(),
        ];
        let unusable =
            errors.into_iter().flatten().map(|error| format!("keeping the last good version: {error}"));
        let waiting = new_fault(new_own, new_authorities).map(|fault| {
            format!("keeping an earlier version of {certificate} or {ca}: by the new ones, our own certificate {fault}")
        });
        // One that is only for calling, or only for serving, is no mistake.
        let is_mistake = |fault: &Distrust| !matches!(fault, Distrust::WrongUsage(_));
        let refused = faults(own, &trust).into_iter().flatten().find(is_mistake);
        let refused = refused.map(|fault| format!("our own certificate, {certificate}, {fault}"));
        let complaints = Vec::from_iter(unusable.chain(waiting).chain(refused));

        let (now, expires_at) = (SystemTime::now(), end_of(own, &trust));
        let moments = own
            .validity
            .iter()
            .chain(&new_own.validity)
            .flat_map(|it| [it.start, it.end])
            .chain([expires_at]);
        let complaint = (!complaints.is_empty()).then(|| complaints.join("; "));
        let in_use =
            InUse { own: own.clone(), trust, expires_at, complaint, authorities: authorities.clone(), crls };
        // The margin covers a moment that has passed while this ran.
        self.review_at = moments.map(|at| at + READ_EVERY).filter(|&at| at > now).min();
        in_use
    }
}

/// What speaks against our own certificate: by its dates alone, as a caller's, and as a server's.
fn faults(own: &Own, trust: &Trust) -> [Option<Distrust>; 3] {
    let (now, valid) = (SystemTime::now(), &own.validity[0]);
    let by_dates = (now >= valid.end).then_some(Distrust::Expired);
    let [as_caller, as_server] =
        [End::Caller, End::Server].map(|end| trust.verify(own.key.cert.clone(), end).err());
    [by_dates.or((now < valid.start).then_some(Distrust::NotValidYet)), as_caller, as_server]
}

/// The earliest end on the path of our own certificate.
fn end_of(own: &Own, trust: &Trust) -> SystemTime {
    let checked =
        [End::Caller, End::Server].map(|end| trust.verify(own.key.cert.clone(), end).map(|it| it.expires_at));
    let otherwise = match checked.contains(&Err(Distrust::Expired)) {
        true => own.validity.iter().map(|it| it.end).fold(SystemTime::now(), Ord::min),
        false => own.validity[0].end,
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
        let all = chain.iter().map(|der| Facts::of(der)).collect::<Result<Vec<_>, _>>();
        let mut all = all.map_err(|_| "a certificate in it is damaged")?;
        // TLS wants ours first, and takes the others in any order.
        let is_ours = |facts: &Facts| key.public_key().is_some_and(|ours| *ours == *facts.public_key);
        let no_match = || format!("no certificate in it is for the key in {}", private_key.path.display());
        let ours = all.iter().position(is_ours).ok_or_else(no_match)?;
        chain[..=ours].rotate_right(1);
        all.swap(0, ours);
        let (names, validity) =
            (all[0].names.clone(), all.iter().map(|it| it.starts_at..it.expires_at).collect());
        Ok(Arc::new(Own { key: CertifiedKey::new(chain, key).into(), names, validity }))
    })
}

fn parse_authorities(files: &[File]) -> Result<Authorities, FileError> {
    files[0].parse(|bytes| pem::certificates(bytes)?.iter().map(Authority::new).collect())
}

fn parse_crls(files: &[File]) -> Result<Crls, FileError> {
    Ok(files.first().map(|file| file.parse(Crl::all_in)).transpose()?.unwrap_or_default().into())
}
