//! One connection, at either end: a handshake of mutual TLS 1.3, and then eight bytes from the server.
//!
//! ```text
//! pair key = TLS-Exporter("EXPERIMENTAL lanebreak pair key", "", 32)
//! grant    = id:4 lifetime_ms:4
//! ```
//!
//! In TLS 1.3 a client finishes before its certificate has been judged, so only the grant shows that it was accepted. There is no
//! resumption, so every key has a key exchange of its own and a fresh check of both chains.

use std::io;
use std::net::{IpAddr, SocketAddr};
use std::sync::Arc;
use std::time::{Duration, Instant};

use lanebreak_proto::Key;
use rustls::client::Resumption;
use rustls::server::NoServerSessionStorage;
use rustls::sign::SingleCertAndKey;
use rustls::{AlertDescription, ClientConfig, ConnectionCommon, ServerConfig, version};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio_rustls::{TlsAcceptor, TlsConnector};

use crate::files::InUse;
use crate::trust::{Distrust, PROVIDER, Verified};
use crate::verifier::Verifier;

/// The same certificates may serve other protocols, whose connections must not pass for ours.
const ALPN: &[u8] = b"lanebreak-pair/1";
/// RFC 5705 lets a label that begins so go unregistered.
const EXPORTER_LABEL: &[u8] = b"EXPERIMENTAL lanebreak pair key";
/// The most that is read from a caller. A chain of three RSA-4096 certificates takes 5 KB.
const MAX_CALLERS_BYTES: u64 = 24 << 10;
/// TCP takes a second to repeat a lost SYN, which is half of a call's time. So a second connection is begun after this.
const SECOND_SYN_AFTER: Duration = Duration::from_millis(200);

/// A hop may drop larger packets in silence. The lanes find that out and send smaller ones, but TCP by default does not.
const SEGMENT_BYTES: u32 = 512;

/// What a server says of a new pair key.
#[derive(Clone, Copy)]
pub struct Grant {
    pub id: u32,
    /// For so long the caller may start calls under it.
    pub lifetime: Duration,
}

/// A new pair key, as its caller has it.
pub struct Agreed {
    pub key: Key,
    pub server: Verified,
    pub grant: Grant,
    /// The grant was made after this.
    pub granted_after: Instant,
}

#[derive(Debug, thiserror::Error)]
pub enum Failure {
    #[error("the peer's certificate {0}")]
    Theirs(Distrust),
    #[error("the peer refuses our certificate, which {0}")]
    Ours(&'static str),
    #[error(
        "the peer does not listen for TLS on TCP at its port; give it a certificate too, and let TCP reach it"
    )]
    NoListener,
    #[error("the peer's TCP port does not speak Lanebreak's TLS ({0})")]
    Foreign(String),
    /// Nothing is known against either certificate.
    #[error("{0}")]
    BrokenOff(io::Error),
}

impl Failure {
    fn of(error: io::Error, verifier: &Verifier) -> Self {
        use AlertDescription as Alert;
        let refused_later = || error.get_ref()?.downcast_ref::<Distrust>().cloned();
        if let Some(distrust) = verifier.take_outcome().and_then(Result::err).or_else(refused_later) {
            return Self::Theirs(distrust);
        }
        match error.get_ref().and_then(|inner| inner.downcast_ref()) {
            Some(rustls::Error::AlertReceived(alert)) => Self::Ours(match alert {
                Alert::UnknownCA => {
                    "was not issued by a CA in its CA file, or lacks an intermediate certificate"
                }
                Alert::CertificateExpired => "has expired or is not valid yet, by its clock",
                Alert::CertificateRevoked => "is revoked in its CRL file",
                Alert::UnsupportedCertificate => "lacks clientAuth or serverAuth in its extended key usage",
                Alert::AccessDenied => {
                    "has neither one SPIFFE URI nor a DNS name as a subject alternative name"
                }
                Alert::BadCertificate => {
                    "is a CA's own, is more than its issuer may issue, or has a form or an algorithm that it cannot use"
                }
                _ => return Self::Foreign(error.to_string()),
            }),
            Some(rustls::Error::NoCertificatesPresented) => {
                Self::Theirs(Distrust::Unusable("it has shown none".into()))
            }
            Some(_) => Self::Foreign(error.to_string()),
            None if error.kind() == io::ErrorKind::ConnectionRefused => Self::NoListener,
            None => Self::BrokenOff(error),
        }
    }
}

/// Agrees a key with the server at `peer`, from our address `local`.
pub async fn call(files: &InUse, local: IpAddr, peer: SocketAddr) -> Result<Agreed, Failure> {
    let verifier = Verifier::new(files.trust.clone());
    let mut config = ClientConfig::builder_with_provider(PROVIDER.clone())
        .with_protocol_versions(&[&version::TLS13])
        .expect("the provider has TLS 1.3")
        .dangerous()
        .with_custom_certificate_verifier(verifier.clone())
        .with_client_cert_resolver(Arc::new(SingleCertAndKey::from(files.own.key.clone())));
    (config.alpn_protocols, config.resumption) = (vec![ALPN.into()], Resumption::disabled());
    let exchange = async {
        let (mut stream, granted_after) = (connect(local, peer).await?, Instant::now());
        let mut stream = TlsConnector::from(Arc::new(config)).connect(peer.ip().into(), &mut *stream).await?;
        let (key, server) = conclude(stream.get_ref().1, &verifier)?;
        let grant = stream.read_u64().await?;
        let grant =
            Grant { id: (grant >> 32) as u32, lifetime: Duration::from_millis(grant & u64::from(u32::MAX)) };
        Ok(Agreed { key, server, grant, granted_after })
    };
    exchange.await.map_err(|error| Failure::of(error, &verifier))
}

/// Agrees a key with a caller. `keep` makes the key usable, before the caller hears of it, or refuses it.
pub async fn serve(
    files: &InUse,
    mut stream: lanebreak_tcp::Stream,
    keep: impl FnOnce(Key, Verified) -> Result<Grant, Distrust>,
) -> Result<(), Failure> {
    let verifier = Verifier::new(files.trust.clone());
    let mut config = ServerConfig::builder_with_provider(PROVIDER.clone())
        .with_protocol_versions(&[&version::TLS13])
        .expect("the provider has TLS 1.3")
        .with_client_cert_verifier(verifier.clone())
        .with_cert_resolver(Arc::new(SingleCertAndKey::from(files.own.key.clone())));
    (config.alpn_protocols, config.send_tls13_tickets) = (vec![ALPN.into()], 0);
    config.session_storage = Arc::new(NoServerSessionStorage {});
    let exchange = async {
        _ = stream.set_nodelay(true);
        let (reader, writer) = stream.split();
        let bounded = tokio::io::join(reader.take(MAX_CALLERS_BYTES), writer);
        let mut stream = TlsAcceptor::from(Arc::new(config)).accept(bounded).await?;
        let (key, caller) = conclude(stream.get_ref().1, &verifier)?;
        let Grant { id, lifetime } = keep(key, caller).map_err(io::Error::other)?;
        stream.write_u64(u64::from(id) << 32 | lifetime.as_millis().min(u32::MAX.into()) as u64).await?;
        stream.flush().await
    };
    exchange.await.map_err(|error| Failure::of(error, &verifier))
}

async fn connect(local: IpAddr, peer: SocketAddr) -> io::Result<lanebreak_tcp::Stream> {
    let connect_once = || lanebreak_tcp::connect(local, peer, Some(SEGMENT_BYTES));
    let second = async {
        tokio::time::sleep(SECOND_SYN_AFTER).await;
        connect_once().await
    };
    tokio::select! {
        biased;
        stream = connect_once() => stream,
        stream = second => stream,
    }
}

/// The key and the peer of a handshake that has finished.
fn conclude<D>(connection: &ConnectionCommon<D>, verifier: &Verifier) -> io::Result<(Key, Verified)> {
    // rustls goes on if the peer says nothing of protocols at all.
    if connection.alpn_protocol() != Some(ALPN) {
        return Err(io::Error::other(rustls::Error::NoApplicationProtocol));
    }
    let peer = verifier.take_outcome().and_then(Result::ok);
    let peer = peer.ok_or_else(|| io::Error::other(rustls::Error::NoCertificatesPresented))?;
    let key = connection.export_keying_material([0; 32], EXPORTER_LABEL, None).map_err(io::Error::other)?;
    Ok((key.into(), peer))
}
