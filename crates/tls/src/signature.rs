//! Who has signed a certificate or a CRL that lies outside the path which webpki builds.

use std::collections::HashMap;
use std::sync::{Arc, RwLock};

use rustls::pki_types::SubjectPublicKeyInfoDer;
use webpki::RawPublicKeyEntity;
use x509_parser::asn1_rs::{BitString, Oid};
use x509_parser::oid_registry::OID_PKCS1_SHA1WITHRSA;
use x509_parser::prelude::{AlgorithmIdentifier, FromDer, SubjectPublicKeyInfo};
use x509_parser::public_key::PublicKey;

use crate::certificate::Certificate;
use crate::der::Item;
use crate::trust::PROVIDER;
use crate::{read, write};

/// A stranger chooses the keys in its chain, so only this many answers are kept.
const MAX_ANSWERS: usize = 64;

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Signed {
    No,
    /// Nothing speaks against it. But the algorithm is SHA-1, or the provider lacks the algorithm or the key's curve or size. RSA-PSS
    /// with OpenSSL 3.0's length of salt is one such. That is enough to shut somebody out, and never makes a CA trusted.
    Perhaps,
    Yes,
}

/// What is known of one signature. A revoked caller could otherwise have a long CRL hashed for each of its tries.
pub struct Signature {
    /// The authority key identifier.
    key_id: Option<Box<[u8]>>,
    answers: RwLock<HashMap<Arc<[u8]>, Signed>>,
}

impl Signature {
    pub fn new(key_id: Option<&[u8]>) -> Self {
        Self { key_id: key_id.map(Box::from), answers: RwLock::default() }
    }

    /// Whether `signer` has signed `der`, the certificate or CRL to which this belongs.
    pub fn is_by(&self, der: &[u8], signer: &Certificate) -> Signed {
        let known = read(&self.answers).get(&signer.public_key).copied();
        let answer = known.unwrap_or_else(|| {
            let answer = check(der, &signer.public_key).unwrap_or(Signed::No);
            let mut answers = write(&self.answers);
            if answers.len() < MAX_ANSWERS {
                answers.insert(signer.public_key.clone(), answer);
            }
            answer
        });
        match (answer, &self.key_id, &signer.key_id) {
            (Signed::Perhaps, Some(named), Some(own)) if named != own => Signed::No,
            _ => answer,
        }
    }
}

/// `None` stands for [`Signed::No`].
fn check(mut der: &[u8], public_key: &[u8]) -> Option<Signed> {
    let [data, algorithm, signature] = &Item::all_in(Item::take(&mut der)?.contents)?[..] else {
        return None;
    };
    let (_, signature) = BitString::from_der(signature.whole).ok()?;
    let (_, key) = SubjectPublicKeyInfo::from_der(public_key).ok()?;
    let key_algorithm = Item::take(&mut Item::take(&mut &public_key[..])?.contents)?;
    let known = PROVIDER.signature_verification_algorithms.all.iter().find(|it| {
        *it.signature_alg_id() == *algorithm.contents && *it.public_key_alg_id() == *key_algorithm.contents
    });
    let has_odd_size =
        matches!(key.parsed(), Ok(PublicKey::RSA(rsa)) if !(2048..=8192).contains(&rsa.key_size()));
    if let Some(&known) = known.filter(|_| !has_odd_size) {
        let key = SubjectPublicKeyInfoDer::from(public_key);
        let key = RawPublicKeyEntity::try_from(&key).ok()?;
        return key.verify_signature(known, data.whole, &signature.data).ok().map(|()| Signed::Yes);
    }
    let (_, algorithm) = AlgorithmIdentifier::from_der(algorithm.whole).ok()?;
    let is_plausible = match algorithm.algorithm == OID_PKCS1_SHA1WITHRSA {
        true => x509_parser::verify::verify_signature(&key, &algorithm, &signature, data.whole).is_ok(),
        false => {
            family_of(&algorithm.algorithm).is_none_or(|it| family_of(&key.algorithm.algorithm) == Some(it))
        }
    };
    is_plausible.then_some(Signed::Perhaps)
}

/// Whether a key or a signature is of RSA, ECDSA, Ed25519 or Ed448. `None` if its identifier does not tell, as with SHA-3.
fn family_of(algorithm: &Oid<'_>) -> Option<usize> {
    let id = algorithm.to_id_string();
    ["1.2.840.113549.1.1.", "1.2.840.10045.", "1.3.101.112", "1.3.101.113"]
        .iter()
        .position(|arc| id.starts_with(arc))
}
