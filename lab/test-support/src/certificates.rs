//! CAs, certificates and revocation lists for tests, as PEM files in folders of their own.

use std::fs;
use std::path::PathBuf;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, SystemTime};

pub use rcgen;
use rcgen::{
    BasicConstraints, CertificateParams, CertificateRevocationListParams, DnType, IsCa, Issuer, KeyIdMethod,
    KeyPair, RevokedCertParams, SanType, SerialNumber,
};
use tempfile::TempDir;

const DAY: Duration = Duration::from_secs(24 * 60 * 60);

/// A root or an intermediate CA.
pub struct Authority {
    issuer: Issuer<'static, KeyPair>,
    parameters: CertificateParams,
    /// The certificate of its root.
    pub root: String,
    /// The intermediate certificates, from its own up.
    chain: String,
    /// That of its own certificate.
    pub serial: SerialNumber,
}

/// An endpoint's certificate.
#[derive(Clone)]
pub struct Issued {
    /// With the intermediate ones.
    pub certificate: String,
    /// Its key.
    pub private_key: String,
    /// By which a CRL names it.
    pub serial: SerialNumber,
}

/// As SPIRE's are.
fn new_key() -> KeyPair {
    KeyPair::generate_for(&rcgen::PKCS_ECDSA_P256_SHA256).unwrap()
}

fn parameters(common_name: &str) -> CertificateParams {
    static SERIALS: AtomicU64 = AtomicU64::new(1);
    let mut parameters = CertificateParams::default();
    parameters.distinguished_name.push(DnType::CommonName, common_name);
    parameters.serial_number = Some(SERIALS.fetch_add(1, Relaxed).into());
    (parameters.not_before, parameters.not_after) =
        ((SystemTime::now() - DAY).into(), (SystemTime::now() + DAY).into());
    parameters
}

/// A name constraint that permits or excludes the URIs of one `domain`, which rcgen cannot write.
pub fn uri_constraint(is_permitted: bool, domain: &str) -> rcgen::CustomExtension {
    let wrap = |contents: Vec<u8>, tag| [vec![tag, contents.len() as u8], contents].concat();
    let tags = [0x86, 0x30, if is_permitted { 0xa0 } else { 0xa1 }, 0x30];
    let der = tags.into_iter().fold(domain.into(), wrap);
    let mut extension = rcgen::CustomExtension::from_oid_content(&[2, 5, 29, 30], der);
    extension.set_criticality(true);
    extension
}

impl Authority {
    /// A root.
    pub fn new(name: &str) -> Self {
        Self::below(None, name, |_| ())
    }

    /// One with whatever `change` makes of it.
    pub fn root_with(name: &str, change: impl FnOnce(&mut CertificateParams)) -> Self {
        Self::below(None, name, change)
    }

    /// A CA that this one has certified.
    pub fn intermediate(&self, name: &str) -> Self {
        self.intermediate_with(name, |_| ())
    }

    /// One with whatever `change` makes of it.
    pub fn intermediate_with(&self, name: &str, change: impl FnOnce(&mut CertificateParams)) -> Self {
        Self::below(Some(self), name, change)
    }

    fn below(above: Option<&Self>, name: &str, change: impl FnOnce(&mut CertificateParams)) -> Self {
        let (mut parameters, key) = (parameters(name), new_key());
        parameters.is_ca = IsCa::Ca(BasicConstraints::Unconstrained);
        change(&mut parameters);
        let (root, chain) = match above {
            None => (parameters.self_signed(&key).unwrap().pem(), String::new()),
            Some(above) => {
                (above.root.clone(), parameters.signed_by(&key, &above.issuer).unwrap().pem() + &above.chain)
            }
        };
        Self {
            serial: parameters.serial_number.clone().unwrap(),
            issuer: Issuer::new(parameters.clone(), key),
            parameters,
            root,
            chain,
        }
    }

    /// Its own certificate.
    pub fn certificate(&self) -> String {
        self.chain.split_inclusive("-----END CERTIFICATE-----\n").next().unwrap_or(&self.root).into()
    }

    /// Another certificate for its name and key, from the CA `above` or from itself.
    pub fn certified_again(
        &self,
        above: Option<&Self>,
        change: impl FnOnce(&mut CertificateParams),
    ) -> String {
        let mut again = self.parameters.clone();
        again.serial_number = parameters("").serial_number;
        change(&mut again);
        again.signed_by(self.issuer.key(), &above.unwrap_or(self).issuer).unwrap().pem()
    }

    /// These URIs and DNS names, as a certificate's parameters have them.
    pub fn alternative_names(names: &[&str]) -> Vec<SanType> {
        let kind = |name: &str| if name.contains("://") { SanType::URI } else { SanType::DnsName };
        names.iter().map(|&name| kind(name)(name.try_into().unwrap())).collect()
    }

    /// A certificate for these URIs and DNS names, which lasts for a day.
    pub fn issue(&self, names: &[&str]) -> Issued {
        self.issue_with(names, |_| ())
    }

    /// One that expires at this time, less any fraction of a second.
    pub fn issue_until(&self, names: &[&str], end: SystemTime) -> Issued {
        self.issue_with(names, |parameters| parameters.not_after = end.into())
    }

    /// One with whatever `change` makes of it.
    pub fn issue_with(&self, names: &[&str], change: impl FnOnce(&mut CertificateParams)) -> Issued {
        let (mut parameters, key) = (parameters("an endpoint"), new_key());
        parameters.subject_alt_names = Self::alternative_names(names);
        change(&mut parameters);
        Issued {
            certificate: parameters.signed_by(&key, &self.issuer).unwrap().pem() + &self.chain,
            private_key: key.serialize_pem(),
            serial: parameters.serial_number.unwrap(),
        }
    }

    /// A CRL that lists these.
    pub fn crl(&self, revoked: &[&SerialNumber]) -> String {
        let now = SystemTime::now();
        let entry = |&serial: &&SerialNumber| RevokedCertParams {
            serial_number: serial.clone(),
            revocation_time: now.into(),
            reason_code: None,
            invalidity_date: None,
        };
        let list = CertificateRevocationListParams {
            this_update: now.into(),
            next_update: (now + DAY).into(),
            crl_number: 1.into(),
            issuing_distribution_point: None,
            revoked_certs: revoked.iter().map(entry).collect(),
            key_identifier_method: KeyIdMethod::Sha256,
        };
        list.signed_by(&self.issuer).unwrap().pem().unwrap()
    }

    /// The files of an endpoint that has this certificate, and trusts this CA's root.
    pub fn folder(&self, issued: &Issued) -> Folder {
        let folder = Folder(TempDir::new().unwrap());
        folder.renew(issued);
        folder.write("ca.crt", &self.root);
        folder.write("ca.crl", self.crl(&[]));
        folder
    }

    /// The same, with a new certificate for one name.
    pub fn folder_for(&self, name: &str) -> Folder {
        self.folder(&self.issue(&[name]))
    }
}

/// `tls.crt`, `tls.key`, `ca.crt` and `ca.crl`.
pub struct Folder(TempDir);

impl Folder {
    /// The path of one of them.
    pub fn path(&self, name: &str) -> PathBuf {
        self.0.path().join(name)
    }

    /// Writes one in place.
    pub fn write(&self, name: &str, text: impl AsRef<[u8]>) {
        fs::write(self.path(name), text).unwrap();
    }

    /// Writes the certificate, and then its key.
    pub fn renew(&self, issued: &Issued) {
        self.write("tls.crt", &issued.certificate);
        self.write("tls.key", &issued.private_key);
    }

    /// The environment that gives them to an endpoint.
    pub fn variables(&self) -> [(&'static str, PathBuf); 4] {
        let files = [
            ("LANEBREAK_CERTIFICATE", "tls.crt"),
            ("LANEBREAK_PRIVATE_KEY", "tls.key"),
            ("LANEBREAK_CA", "ca.crt"),
            ("LANEBREAK_CRL", "ca.crl"),
        ];
        files.map(|(variable, name)| (variable, self.path(name)))
    }
}
