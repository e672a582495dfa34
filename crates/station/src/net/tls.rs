//! Mutual TLS 1.3 with raw Ed25519 public keys (RFC 7250).
//!
//! TLS proves only that each end holds the key that it shows. Whether that key is welcome is for the
//! roster to say, straight afterwards, so that a refusal can come with its reason.

use std::io;
use std::net::Ipv4Addr;
use std::sync::Arc;

use relaywood_proto::PublicKey;
use rustls::client::AlwaysResolvesClientRawPublicKeys;
use rustls::client::danger::{HandshakeSignatureValid, ServerCertVerified, ServerCertVerifier};
use rustls::crypto::{WebPkiSupportedAlgorithms, ring, verify_tls13_signature_with_raw_key};
use rustls::pki_types::{CertificateDer, PrivatePkcs8KeyDer, ServerName, UnixTime};
use rustls::server::danger::{ClientCertVerified, ClientCertVerifier};
use rustls::server::{Acceptor, AlwaysResolvesServerRawPublicKeys};
use rustls::sign::CertifiedKey;
use rustls::{
    ClientConfig, DigitallySignedStruct, DistinguishedName, PeerIncompatible, ServerConfig,
    SignatureScheme,
};
use tokio::io::BufReader;
use tokio_rustls::{LazyConfigAcceptor, StartHandshake, TlsConnector, TlsStream};

use super::transport::{Counted, Stream, Traffic};
use crate::Identity;

/// As a `SubjectPublicKeyInfo`, an Ed25519 key is these bytes and then the key (RFC 8410).
const SPKI_PREFIX: [u8; 12] = [0x30, 0x2a, 0x30, 5, 6, 3, 0x2b, 0x65, 0x70, 3, 0x21, 0];
/// Left to itself, TLS reads 4 KiB for each system call.
const READ_BUFFER_LEN: usize = 32 << 10;

/// An encrypted connection.
pub type TlsConnection = TlsStream<BufReader<Counted>>;

/// A connection that we took, whose caller has sent the whole of TLS's first message.
pub type Opening = StartHandshake<BufReader<Counted>>;

/// A station's side of every handshake.
pub struct Tls {
    connector: TlsConnector,
    server: Arc<ServerConfig>,
    traffic: Arc<Traffic>,
}

impl Tls {
    pub fn new(identity: &Identity, traffic: Arc<Traffic>) -> Tls {
        #[allow(deprecated, reason = "ring lacks post-quantum key exchange, as the docs say")]
        let mut provider = ring::default_provider();
        // The default starts with P-384, whose cost tells when a whole branch dials at once.
        provider.kx_groups = vec![ring::kx_group::X25519];
        let provider = Arc::new(provider);
        let verifier = Arc::new(HoldsItsKey(provider.signature_verification_algorithms));
        let signer = ring::sign::any_eddsa_type(&PrivatePkcs8KeyDer::from(identity.pkcs8()));
        let shown = [&SPKI_PREFIX[..], &identity.public_key().0].concat();
        let key = Arc::new(CertifiedKey::new(vec![shown.into()], signer.expect("it is Ed25519")));

        let mut client = ClientConfig::builder_with_provider(provider.clone())
            .with_protocol_versions(&[&rustls::version::TLS13])
            .expect("ring speaks TLS 1.3")
            .dangerous()
            .with_custom_certificate_verifier(verifier.clone())
            .with_client_cert_resolver(Arc::new(AlwaysResolvesClientRawPublicKeys::new(
                key.clone(),
            )));
        client.resumption = rustls::client::Resumption::disabled();
        let mut server = ServerConfig::builder_with_provider(provider)
            .with_protocol_versions(&[&rustls::version::TLS13])
            .expect("ring speaks TLS 1.3")
            .with_client_cert_verifier(verifier)
            .with_cert_resolver(Arc::new(AlwaysResolvesServerRawPublicKeys::new(key)));
        server.send_tls13_tickets = 0;
        Tls { connector: Arc::new(client).into(), server: Arc::new(server), traffic }
    }

    /// Secures a connection that we dialled, if the far end holds `key`.
    pub async fn connect(
        &self,
        stream: Box<dyn Stream>,
        key: &PublicKey,
    ) -> io::Result<TlsConnection> {
        // Stations are known by key. An address as the name keeps it out of the handshake.
        let name = ServerName::from(Ipv4Addr::UNSPECIFIED);
        match with_peer_key(self.connector.connect(name, self.wrap(stream)).await?.into())? {
            (stream, shown) if shown == *key => Ok(stream),
            _ => Err(io::Error::new(
                io::ErrorKind::PermissionDenied,
                "whatever answers there does not hold the key on the roster",
            )),
        }
    }

    /// Waits for a caller's first message. Until that is whole, the caller costs us no cryptography.
    pub async fn await_opening(&self, stream: Box<dyn Stream>) -> io::Result<Opening> {
        LazyConfigAcceptor::new(Acceptor::default(), self.wrap(stream)).await
    }

    /// Secures a connection that we took, and gives the key that the far end holds.
    pub async fn accept(&self, opening: Opening) -> io::Result<(TlsConnection, PublicKey)> {
        with_peer_key(opening.into_stream(self.server.clone()).await?.into())
    }

    fn wrap(&self, stream: Box<dyn Stream>) -> BufReader<Counted> {
        BufReader::with_capacity(READ_BUFFER_LEN, Counted { stream, traffic: self.traffic.clone() })
    }
}

fn with_peer_key(stream: TlsConnection) -> io::Result<(TlsConnection, PublicKey)> {
    let shown = stream.get_ref().1.peer_certificates().and_then(|shown| shown.first());
    let key = shown.and_then(|shown| shown.strip_prefix(&SPKI_PREFIX)?.try_into().ok());
    let key = key.ok_or_else(|| io::Error::other("the far end showed no Ed25519 key"))?;
    Ok((stream, PublicKey(key)))
}

#[derive(Debug)]
struct HoldsItsKey(WebPkiSupportedAlgorithms);

/// The methods that rustls asks of both ends' verifiers.
macro_rules! proof_of_possession {
    () => {
        fn verify_tls12_signature(
            &self,
            _: &[u8],
            _: &CertificateDer<'_>,
            _: &DigitallySignedStruct,
        ) -> Result<HandshakeSignatureValid, rustls::Error> {
            Err(PeerIncompatible::Tls12NotOffered.into())
        }

        fn verify_tls13_signature(
            &self,
            message: &[u8],
            shown: &CertificateDer<'_>,
            signature: &DigitallySignedStruct,
        ) -> Result<HandshakeSignatureValid, rustls::Error> {
            verify_tls13_signature_with_raw_key(message, &shown.as_ref().into(), signature, &self.0)
        }

        fn supported_verify_schemes(&self) -> Vec<SignatureScheme> {
            vec![SignatureScheme::ED25519]
        }

        fn requires_raw_public_keys(&self) -> bool {
            true
        }
    };
}

impl ServerCertVerifier for HoldsItsKey {
    fn verify_server_cert(
        &self,
        _: &CertificateDer<'_>,
        _: &[CertificateDer<'_>],
        _: &ServerName<'_>,
        _: &[u8],
        _: UnixTime,
    ) -> Result<ServerCertVerified, rustls::Error> {
        Ok(ServerCertVerified::assertion())
    }

    proof_of_possession!();
}

impl ClientCertVerifier for HoldsItsKey {
    fn root_hint_subjects(&self) -> &[DistinguishedName] {
        &[]
    }

    fn verify_client_cert(
        &self,
        _: &CertificateDer<'_>,
        _: &[CertificateDer<'_>],
        _: UnixTime,
    ) -> Result<ClientCertVerified, rustls::Error> {
        Ok(ClientCertVerified::assertion())
    }

    proof_of_possession!();
}
