//! Certificate revocation lists.
//!
//! A CRL counts for the certificates of whichever key signed it, and for no others. It still counts after its `nextUpdate`, and an
//! issuer with no CRL has revoked nothing. So a CRL that is late or foreign expels nobody else.
//!
//! webpki's own check is not used. It reads only version 2, which `openssl ca` does not write by default, and it fails every
//! certificate of an issuer whose CRL is signed by an earlier CA of the same name.

use std::collections::{HashMap, HashSet};
use std::sync::{Arc, RwLock};

use rustls::pki_types::CertificateRevocationListDer;
use x509_parser::oid_registry::OID_PKCS1_RSASSAPSS;
use x509_parser::prelude::{
    AlgorithmIdentifier, CertificateRevocationList, FromDer, SubjectPublicKeyInfo, X509Error,
};

use crate::{pem, read, write};

/// How a CRL names a certificate.
pub struct Issued {
    pub serial: Box<[u8]>,
    pub issuer_name: Box<[u8]>,
    pub issuer_key: Arc<[u8]>,
}

pub struct Crl {
    der: CertificateRevocationListDer<'static>,
    issuer_name: Box<[u8]>,
    serials: HashSet<Box<[u8]>>,
    /// Whether each of these keys has signed it, or `None` if that cannot be told. They are all of trusted issuers.
    signers: RwLock<HashMap<Arc<[u8]>, Option<bool>>>,
}

impl Crl {
    pub fn all_in(file: &[u8]) -> Result<Vec<Arc<Self>>, String> {
        pem::crls(file)?.into_iter().map(Self::new).collect()
    }

    fn new(der: CertificateRevocationListDer<'static>) -> Result<Arc<Self>, String> {
        let (_, crl) = CertificateRevocationList::from_der(&der).map_err(|_| "a CRL in it is damaged")?;
        let serials = crl.iter_revoked_certificates().map(|it| it.serial().to_bytes_be().into()).collect();
        let issuer_name = crl.issuer().as_raw().into();
        Ok(Arc::new(Self { issuer_name, serials, signers: RwLock::default(), der }))
    }

    pub fn revokes(&self, certificate: &Issued) -> bool {
        self.serials.contains(&certificate.serial)
            && self
                .is_signed_by(&certificate.issuer_key)
                .unwrap_or(self.issuer_name == certificate.issuer_name)
    }

    /// The answer is kept, since a revoked caller could otherwise have a long CRL hashed for each of its tries.
    fn is_signed_by(&self, key: &Arc<[u8]>) -> Option<bool> {
        if let Some(&known) = read(&self.signers).get(key) {
            return known;
        }
        let ((_, crl), (_, public_key)) =
            (CertificateRevocationList::from_der(&self.der).ok()?, SubjectPublicKeyInfo::from_der(key).ok()?);
        let is_signed = is_signed(crl.verify_signature(&public_key), &crl.signature_algorithm);
        *write(&self.signers).entry(key.clone()).or_insert(is_signed)
    }
}

/// What a check of a signature shows. Where it cannot tell, the issuer's name must decide, so that no revocation is missed.
pub fn is_signed(check: Result<(), X509Error>, algorithm: &AlgorithmIdentifier<'_>) -> Option<bool> {
    match check {
        Ok(()) => Some(true),
        // The check takes a PSS salt to be as long as its digest, and OpenSSL 3.0's is longer.
        Err(X509Error::SignatureVerificationError) if algorithm.algorithm != OID_PKCS1_RSASSAPSS => {
            Some(false)
        }
        Err(_) => None,
    }
}
