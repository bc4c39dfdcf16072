//! Who has signed a certificate or a CRL that lies outside the path which webpki builds.

use std::collections::HashMap;
use std::sync::{Arc, RwLock};

use rustls::pki_types::SubjectPublicKeyInfoDer;
use webpki::RawPublicKeyEntity;
use x509_parser::asn1_rs::{BitString, Oid};
use x509_parser::oid_registry::{OID_KEY_TYPE_EC_PUBLIC_KEY, OID_PKCS1_RSAENCRYPTION, OID_PKCS1_SHA1WITHRSA};
use x509_parser::prelude::{AlgorithmIdentifier, FromDer, SubjectPublicKeyInfo};

use crate::certificate::Certificate;
use crate::der::Item;
use crate::trust::PROVIDER;
use crate::{read, write};

/// A stranger chooses the keys in its chain, so only this many answers are kept.
const MAX_ANSWERS: usize = 64;

#[derive(Clone, Copy, PartialEq)]
pub enum Signed {
    Yes,
    No,
    /// The key is of the right kind, and nothing speaks against it. But the algorithm is SHA-1, or one that the provider lacks, such as
    /// RSA-PSS with OpenSSL 3.0's length of salt. That is enough to shut somebody out, and never to let somebody in.
    Perhaps,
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
    let all = PROVIDER.signature_verification_algorithms.all;
    let known = Vec::from_iter(all.iter().filter(|it| *it.signature_alg_id() == *algorithm.contents));
    if !known.is_empty() {
        let key = SubjectPublicKeyInfoDer::from(public_key);
        let key = RawPublicKeyEntity::try_from(&key).ok()?;
        let is_signed =
            known.iter().any(|it| key.verify_signature(**it, data.whole, &signature.data).is_ok());
        return is_signed.then_some(Signed::Yes);
    }
    let (_, algorithm) = AlgorithmIdentifier::from_der(algorithm.whole).ok()?;
    let (_, key) = SubjectPublicKeyInfo::from_der(public_key).ok()?;
    let is_plausible = match algorithm.algorithm == OID_PKCS1_SHA1WITHRSA {
        true => x509_parser::verify::verify_signature(&key, &algorithm, &signature, data.whole).is_ok(),
        false => is_for(&algorithm.algorithm, &key.algorithm.algorithm),
    };
    is_plausible.then_some(Signed::Perhaps)
}

/// Whether a signature's `algorithm` is one for that kind of `key`.
fn is_for(algorithm: &Oid<'_>, key: &Oid<'_>) -> bool {
    let families =
        [("1.2.840.113549.1.1.", OID_PKCS1_RSAENCRYPTION), ("1.2.840.10045.4.", OID_KEY_TYPE_EC_PUBLIC_KEY)];
    families.iter().any(|(arc, kind)| key == kind && algorithm.to_id_string().starts_with(arc))
}
