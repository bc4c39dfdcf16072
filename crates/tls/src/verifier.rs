//! Lets rustls ask [`Trust`] about the peer of one connection, and keeps the answer.
//!
//! A server's name is not checked here but for each call, so that one pair key serves calls by address, by name and by identity.

use std::sync::{Arc, Mutex, PoisonError};

use rustls::client::danger::{HandshakeSignatureValid, ServerCertVerified, ServerCertVerifier};
use rustls::pki_types::{CertificateDer, ServerName, UnixTime};
use rustls::server::danger::{ClientCertVerified, ClientCertVerifier};
use rustls::{
    CertificateError, DigitallySignedStruct, DistinguishedName, Error, PeerIncompatible, SignatureScheme,
};

use crate::trust::{Distrust, End, PROVIDER, Trust, Verified};

pub struct Verifier {
    trust: Arc<Trust>,
    outcome: Mutex<Option<Result<Verified, Distrust>>>,
}

impl Verifier {
    pub fn new(trust: Arc<Trust>) -> Arc<Self> {
        Arc::new(Self { trust, outcome: Mutex::default() })
    }

    /// What was found, if the peer has shown a chain. The chain is the peer's own only if the handshake has finished.
    pub fn take_outcome(&self) -> Option<Result<Verified, Distrust>> {
        self.outcome.lock().unwrap_or_else(PoisonError::into_inner).take()
    }

    fn verify(&self, own: &CertificateDer<'_>, others: &[CertificateDer<'_>], end: End) -> Result<(), Error> {
        let chain = Vec::from_iter([own].into_iter().chain(others).map(|it| CertificateDer::from(&**it)));
        let outcome = self.trust.verify(&chain, end);
        // This chooses the alert that the peer gets.
        let verdict = outcome.as_ref().map(drop).map_err(|distrust| match distrust {
            Distrust::UnknownIssuer => CertificateError::UnknownIssuer,
            Distrust::Expired | Distrust::NotValidYet => CertificateError::Expired,
            Distrust::Revoked => CertificateError::Revoked,
            Distrust::WrongUsage(_) => CertificateError::InvalidPurpose,
            Distrust::Nameless => CertificateError::ApplicationVerificationFailure,
            Distrust::IsAuthority
            | Distrust::IssuerMayNotIssue
            | Distrust::OutsideConstraints
            | Distrust::Unusable(_) => CertificateError::BadEncoding,
        });
        *self.outcome.lock().unwrap_or_else(PoisonError::into_inner) = Some(outcome);
        Ok(verdict?)
    }
}

impl std::fmt::Debug for Verifier {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        f.debug_struct("Verifier").finish_non_exhaustive()
    }
}

/// The methods that both of rustls's traits have, by which the peer proves that it holds its certificate's key.
macro_rules! signature_checks {
    () => {
        fn verify_tls12_signature(
            &self,
            _: &[u8],
            _: &CertificateDer<'_>,
            _: &DigitallySignedStruct,
        ) -> Result<HandshakeSignatureValid, Error> {
            Err(PeerIncompatible::Tls12NotOfferedOrEnabled.into())
        }

        fn verify_tls13_signature(
            &self,
            message: &[u8],
            certificate: &CertificateDer<'_>,
            signature: &DigitallySignedStruct,
        ) -> Result<HandshakeSignatureValid, Error> {
            let algorithms = &PROVIDER.signature_verification_algorithms;
            rustls::crypto::verify_tls13_signature(message, certificate, signature, algorithms)
        }

        fn supported_verify_schemes(&self) -> Vec<SignatureScheme> {
            PROVIDER.signature_verification_algorithms.supported_schemes()
        }
    };
}

impl ServerCertVerifier for Verifier {
    fn verify_server_cert(
        &self,
        own: &CertificateDer<'_>,
        others: &[CertificateDer<'_>],
        _: &ServerName<'_>,
        _: &[u8],
        _: UnixTime,
    ) -> Result<ServerCertVerified, Error> {
        self.verify(own, others, End::Server).map(|()| ServerCertVerified::assertion())
    }

    signature_checks!();
}

impl ClientCertVerifier for Verifier {
    fn root_hint_subjects(&self) -> &[DistinguishedName] {
        &[]
    }

    fn verify_client_cert(
        &self,
        own: &CertificateDer<'_>,
        others: &[CertificateDer<'_>],
        _: UnixTime,
    ) -> Result<ClientCertVerified, Error> {
        self.verify(own, others, End::Caller).map(|()| ClientCertVerified::assertion())
    }

    signature_checks!();
}
