//! Compares our verdicts with those of `openssl verify`, on random hierarchies, CA files, chains and CRLs.
//!
//! A seed fixes all but the keys. `HIERARCHIES=1000..11000 cargo test -p lanebreak-tls openssl` tries others than the usual.

use std::collections::BTreeMap;
use std::process::Command;
use std::sync::LazyLock;
use std::time::{Duration, SystemTime};

use fastrand::Rng;
use lanebreak_test_support::certificates::rcgen::{
    self, BasicConstraints, CertificateParams, CertificateRevocationListParams, DistinguishedName, DnType,
    ExtendedKeyUsagePurpose, GeneralSubtree, IsCa, Issuer, KeyIdMethod, KeyPair, KeyUsagePurpose,
    NameConstraints, RevokedCertParams, SanType,
};
use lanebreak_test_support::certificates::{Authority, Folder, uri_constraint};

use super::End;
use crate::files::tests::open;

const DAY: Duration = Duration::from_secs(24 * 60 * 60);

/// They take long to make, so all hierarchies share them.
static RSA_KEYS: LazyLock<[String; 4]> = LazyLock::new(|| {
    [(); 4].map(|()| KeyPair::generate_for(&rcgen::PKCS_RSA_SHA256).unwrap().serialize_pem())
});

/// A CA, or a certificate that acts as one.
struct Ca {
    parent: Option<usize>,
    parameters: CertificateParams,
    key: KeyPair,
    pem: String,
    /// It counts up from 1000 for each CA, as `openssl ca` does.
    next_serial: u64,
    is_listed: bool,
}

impl Ca {
    fn issuer(&self) -> Issuer<'static, &KeyPair> {
        // rcgen would refuse to sign what the key usage forbids.
        let mut parameters = self.parameters.clone();
        parameters.key_usages.clear();
        Issuer::new(parameters, &self.key)
    }
}

struct Hierarchy {
    rng: Rng,
    cas: Vec<Ca>,
    rsa_keys_used: usize,
}

fn name(common_name: &str, organization: &str) -> DistinguishedName {
    let mut name = DistinguishedName::new();
    name.push(DnType::OrganizationName, organization);
    if !common_name.is_empty() {
        name.push(DnType::CommonName, common_name);
    }
    name
}

fn plain_parameters(name: DistinguishedName) -> CertificateParams {
    let (mut parameters, now) = (CertificateParams::default(), SystemTime::now());
    (parameters.not_before, parameters.not_after) = ((now - 3 * DAY).into(), (now + 3 * DAY).into());
    (parameters.distinguished_name, parameters.is_ca) = (name, IsCa::ExplicitNoCa);
    parameters.use_authority_key_identifier_extension = true;
    parameters
}

impl Hierarchy {
    /// Up to three roots. Most CAs of one depth have the same name, as when a CA is replaced by running the same steps again.
    fn new(seed: u64) -> Self {
        let mut it = Self { rng: Rng::with_seed(seed), cas: Vec::new(), rsa_keys_used: 0 };
        for _ in 0..it.rng.u8(1..=3) {
            let mut parent = None;
            for depth in 0..it.rng.u8(1..=4) {
                if depth > 0 && it.percent(20) {
                    it.add_ca(parent, depth);
                }
                parent = Some(it.add_ca(parent, depth));
            }
        }
        if !it.cas.iter().any(|ca| ca.is_listed) {
            it.cas[0].is_listed = true;
        }
        it
    }

    fn percent(&mut self, chance: u8) -> bool {
        self.rng.u8(..100) < chance
    }

    fn pick<T>(&mut self, choices: impl IntoIterator<Item = T, IntoIter: ExactSizeIterator>) -> T {
        self.rng.choice(choices).unwrap()
    }

    fn key(&mut self) -> KeyPair {
        if self.rsa_keys_used < RSA_KEYS.len() && self.percent(20) {
            self.rsa_keys_used += 1;
            return KeyPair::from_pem(&RSA_KEYS[self.rsa_keys_used - 1]).unwrap();
        }
        let kinds = [
            &rcgen::PKCS_ECDSA_P256_SHA256,
            &rcgen::PKCS_ECDSA_P384_SHA384,
            &rcgen::PKCS_ECDSA_P521_SHA512,
            &rcgen::PKCS_ED25519,
        ];
        KeyPair::generate_for(self.pick(kinds)).unwrap()
    }

    /// With the flaws that any certificate may have.
    fn parameters(&mut self, common_name: &str, issuer: Option<usize>) -> CertificateParams {
        let organization = if self.percent(5) { "another" } else { "fleet" };
        let (mut parameters, now) = (plain_parameters(name(common_name, organization)), SystemTime::now());
        parameters.serial_number = Some(issuer.map_or(1, |issuer| self.serial_from(issuer)).into());
        match self.rng.u8(..100) {
            0..3 => parameters.not_after = (now - DAY).into(),
            3..5 => parameters.not_before = (now + DAY).into(),
            5..12 => {
                use ExtendedKeyUsagePurpose::{ClientAuth, ServerAuth};
                parameters.extended_key_usages =
                    self.pick([vec![ClientAuth], vec![ServerAuth], vec![ClientAuth, ServerAuth]]);
            }
            _ => {}
        }
        parameters
    }

    fn serial_from(&mut self, issuer: usize) -> u64 {
        self.cas[issuer].next_serial += 1;
        self.cas[issuer].next_serial - 1
    }

    fn add_ca(&mut self, parent: Option<usize>, depth: u8) -> usize {
        let variant = if self.percent(25) { "other " } else { "" };
        let mut parameters = self.parameters(&format!("{variant}CA at depth {depth}"), parent);
        parameters.is_ca = match self.rng.u8(..100) {
            0..4 => IsCa::ExplicitNoCa,
            4..16 => IsCa::Ca(BasicConstraints::Constrained(self.rng.u8(0..3))),
            _ => IsCa::Ca(BasicConstraints::Unconstrained),
        };
        parameters.key_usages = match self.rng.u8(..100) {
            // With `cRLSign`, one that is no CA would be a signer for a sibling of its name. We would count both
            // their CRLs, and OpenSSL reads only one. `crl_file` makes signers.
            0..3 => vec![KeyUsagePurpose::DigitalSignature],
            3..30 => Vec::new(),
            _ if parameters.is_ca == IsCa::ExplicitNoCa => vec![KeyUsagePurpose::KeyCertSign],
            _ => vec![KeyUsagePurpose::KeyCertSign, KeyUsagePurpose::CrlSign],
        };
        let (is_permitted, domain) =
            (self.percent(70), self.pick(["example.org", ".example.org", "example.com"]));
        let constrain = |subtree| {
            let (permitted_subtrees, excluded_subtrees) =
                if is_permitted { (vec![subtree], Vec::new()) } else { (Vec::new(), vec![subtree]) };
            Some(NameConstraints { permitted_subtrees, excluded_subtrees })
        };
        match self.rng.u8(..100) {
            0..6 => parameters.name_constraints = constrain(GeneralSubtree::DnsName(domain.into())),
            6..9 => parameters.name_constraints = constrain(GeneralSubtree::DirectoryName(name("", "fleet"))),
            9..17 => parameters.custom_extensions.push(uri_constraint(is_permitted, domain)),
            _ => {}
        }
        let (key, is_listed) = (self.key(), self.percent(if parent.is_none() { 80 } else { 45 }));
        let pem = self.sign(&parameters, &key, parent);
        self.cas.push(Ca { parent, parameters, key, pem, next_serial: 1000, is_listed });
        self.cas.len() - 1
    }

    fn sign(&self, parameters: &CertificateParams, key: &KeyPair, issuer: Option<usize>) -> String {
        match issuer {
            Some(issuer) => parameters.signed_by(key, &self.cas[issuer].issuer()).unwrap().pem(),
            None => parameters.self_signed(key).unwrap().pem(),
        }
    }

    /// A CA, and then those above it.
    fn line_of(&self, ca: usize) -> Vec<usize> {
        std::iter::successors(Some(ca), |&ca| self.cas[ca].parent).collect()
    }

    fn pem_of(&self, cas: &[usize]) -> String {
        cas.iter().map(|&ca| &*self.cas[ca].pem).collect()
    }

    /// The listed CAs in any order. Some have an earlier certificate beside them, which has expired.
    fn ca_file(&mut self) -> String {
        let mut sections = Vec::new();
        for ca in 0..self.cas.len() {
            let has_earlier = self.percent(8);
            let Ca { parameters, key, parent, pem, is_listed: true, .. } = &self.cas[ca] else { continue };
            sections.push(pem.clone());
            if has_earlier {
                let (mut earlier, now) = (parameters.clone(), SystemTime::now());
                (earlier.not_before, earlier.not_after) = ((now - 9 * DAY).into(), (now - 2 * DAY).into());
                earlier.serial_number = Some(2.into());
                sections.push(self.sign(&earlier, key, *parent));
            }
        }
        self.rng.shuffle(&mut sections);
        sections.concat()
    }

    /// A current CRL for each CA, listed or not, and the certificate of a separate signer of one of them.
    fn crl_file(&mut self) -> (String, String) {
        let (mut sections, mut signer_pem) = (Vec::new(), String::new());
        for ca in 0..self.cas.len() {
            // OpenSSL can check a separate signer only if that has its certificate from a higher CA, and no CA beside it has its name.
            let root =
                self.cas[ca].parent.filter(|&it| self.cas[it].parent.is_none() && self.cas[it].is_listed);
            let root = root.filter(|_| self.cas.iter().filter(|it| it.parent == root).count() == 1);
            let (mut signer, mut age) = (None, DAY);
            if root.is_some() && signer_pem.is_empty() && self.percent(25) {
                let mut parameters = plain_parameters(self.cas[ca].parameters.distinguished_name.clone());
                (parameters.key_usages, parameters.serial_number) =
                    (vec![KeyUsagePurpose::CrlSign], Some(3.into()));
                let key = self.key();
                signer_pem = self.sign(&parameters, &key, root);
                // Of several CRLs that might be for a CA, OpenSSL reads the newest.
                (signer, age) = (Some((parameters, key)), DAY / 2);
            }
            let serials = Vec::from_iter(
                [1, 1000, 1001, 1002, 1003]
                    .into_iter()
                    .filter(|&it| self.percent(if it == 1 { 2 } else { 10 })),
            );
            let this_update = (SystemTime::now() - age).into();
            let entry = |serial: u64| RevokedCertParams {
                serial_number: serial.into(),
                revocation_time: this_update,
                reason_code: None,
                invalidity_date: None,
            };
            let list = CertificateRevocationListParams {
                this_update,
                next_update: (SystemTime::now() + DAY).into(),
                crl_number: 1.into(),
                issuing_distribution_point: None,
                revoked_certs: serials.into_iter().map(entry).collect(),
                key_identifier_method: KeyIdMethod::Sha256,
            };
            let issuer = match &signer {
                Some((parameters, key)) => Issuer::new(parameters.clone(), key),
                None => self.cas[ca].issuer(),
            };
            sections.push(list.signed_by(&issuer).unwrap().pem().unwrap());
        }
        self.rng.shuffle(&mut sections);
        (sections.concat(), signer_pem)
    }

    /// A peer's certificate from `issuer`, and the CAs that it shows. Those may lack some, and have a stranger.
    fn peer(&mut self, issuer: usize) -> (String, Vec<usize>) {
        let mut parameters = self.parameters("a peer", Some(issuer));
        let domain = self.pick(["example.org", "example.org", "jobs.example.org", "example.com"]);
        let (uri, host) = (format!("spiffe://{domain}/worker"), format!("worker.{domain}"));
        let (uri, host) = (SanType::URI(uri.try_into().unwrap()), SanType::DnsName(host.try_into().unwrap()));
        parameters.subject_alt_names = self.pick([vec![uri.clone()], vec![host.clone()], vec![uri, host]]);
        let mut shown = self.line_of(issuer);
        shown.retain(|&ca| self.percent(if self.cas[ca].parent.is_none() { 20 } else { 85 }));
        if self.percent(10) {
            shown.push(self.rng.usize(..self.cas.len()));
        }
        self.rng.shuffle(&mut shown);
        let key = self.key();
        (self.sign(&parameters, &key, Some(issuer)), shown)
    }

    /// OpenSSL wants a root at the top, and once it is in the CA file it does not go back to the peer's chain. We let a listed
    /// intermediate be the top. So this is a CA file with only the highest listed CA that can be reached, made a root, and the CAs below it.
    fn with_one_anchor(&self, issuer: usize, shown: &[usize]) -> (String, String) {
        let mut line = self.line_of(issuer);
        line.truncate(line.iter().take_while(|&ca| self.cas[*ca].is_listed || shown.contains(ca)).count());
        line.truncate(line.iter().rposition(|&ca| self.cas[ca].is_listed).unwrap() + 1);
        let top = &self.cas[line.pop().unwrap()];
        let mut as_a_root = top.parameters.clone();
        as_a_root.serial_number = Some(if top.parent.is_none() { 1 } else { 4 }.into());
        (self.sign(&as_a_root, &top.key, None), self.pem_of(&line))
    }
}

/// OpenSSL's first complaint about the file `peer.crt`.
fn ask_openssl(folder: &Folder, cas: &str, others: &str, end: End) -> Result<(), String> {
    folder.write("trusted.crt", cas);
    folder.write("untrusted.crt", others);
    let mut command = Command::new("openssl");
    command.args(["verify", "-crl_check_all", "-extended_crl", "-no-CApath", "-no-CAstore"]);
    command.args(["-purpose", if end == End::Caller { "sslclient" } else { "sslserver" }]);
    command.args(["-CAfile", "trusted.crt", "-CRLfile", "ca.crl"]);
    command.args(["-untrusted", "untrusted.crt"].into_iter().filter(|_| !others.is_empty()));
    let output = command.arg("peer.crt").current_dir(folder.path("")).output().expect("this needs OpenSSL 3");
    let said = String::from_utf8_lossy(&output.stderr);
    let complaint = || said.lines().find_map(|line| line.split_once("lookup: ")).expect(&said).1.to_string();
    output.status.success().then_some(()).ok_or_else(complaint)
}

/// Returns OpenSSL's verdict on each of some peers, and ours.
fn compare(seed: u64, folder: &Folder) -> Vec<[Result<(), String>; 2]> {
    let mut hierarchy = Hierarchy::new(seed);
    let (cas, (crls, signer)) = (hierarchy.ca_file(), hierarchy.crl_file());
    let [beside_cas, beside_crls] = hierarchy.pick([[&*signer, ""], ["", &*signer]]);
    folder.write("ca.crt", cas.clone() + beside_cas);
    folder.write("ca.crl", crls + beside_crls);
    let trust = open(folder).in_use().trust.clone();
    let judge_a_peer = |_| {
        let (issuer, end) =
            (hierarchy.rng.usize(..hierarchy.cas.len()), hierarchy.pick([End::Caller, End::Server]));
        let (peer, shown) = hierarchy.peer(issuer);
        folder.write("peer.crt", &peer);
        // OpenSSL may take the first certificate with a CRL's name for its signer, whatever its key.
        let mut theirs = ask_openssl(folder, &cas, &(signer.clone() + &hierarchy.pem_of(&shown)), end);
        if theirs == Err("unable to get issuer certificate".into()) {
            let (anchor, others) = hierarchy.with_one_anchor(issuer, &shown);
            theirs = ask_openssl(folder, &anchor, &(signer.clone() + &others), end);
        }
        let chain = crate::pem::certificates((peer + &hierarchy.pem_of(&shown)).as_bytes()).unwrap();
        [theirs, trust.verify(&chain, end).map(drop).map_err(|it| format!("{it:?}"))]
    };
    (0..3).map(judge_a_peer).collect()
}

#[test]
fn each_verdict_is_that_of_openssl() {
    let seeds = std::env::var("HIERARCHIES").unwrap_or("0..150".into());
    let (first, end) = seeds.split_once("..").expect("HIERARCHIES is a range of seeds, such as 0..150");
    let folder = Authority::new("unused").folder_for("unused");
    let (mut counts, mut differences) = (BTreeMap::<_, u32>::new(), Vec::new());
    for seed in first.parse().unwrap()..end.parse().unwrap() {
        for [theirs, ours] in compare(seed, &folder) {
            if theirs.is_ok() != ours.is_ok() {
                differences.push(format!("seed {seed}: OpenSSL says {theirs:?}, and we say {ours:?}"));
            }
            *counts.entry(theirs.err().unwrap_or("accepted".into())).or_default() += 1;
        }
    }
    println!("{counts:#?}");
    assert!(differences.is_empty(), "{}", differences.join("\n"));
    for verdict in ["accepted", "certificate revoked", "certificate has expired", "invalid CA certificate"] {
        assert!(counts.contains_key(verdict), "no chain has got the verdict {verdict:?}");
    }
}
