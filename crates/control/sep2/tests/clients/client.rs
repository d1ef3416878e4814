//! A client that sends any bytes. The tests of `poletop sep2` use it too.

use std::io::{self, BufRead, BufReader, Read, Write};
use std::net::{Ipv4Addr, SocketAddr, TcpStream};
use std::sync::Arc;
use std::time::Duration;

use poletop_sep2::Lfdi;
use poletop_sep2::tls::Identity;
use rustls::client::danger::{HandshakeSignatureValid, ServerCertVerified, ServerCertVerifier};
use rustls::crypto::CryptoProvider;
use rustls::pki_types::{CertificateDer, ServerName, UnixTime};
use rustls::sign::SingleCertAndKey;
use rustls::{ClientConfig, ClientConnection, DigitallySignedStruct, SignatureScheme, StreamOwned};

pub const NS: &str = r#"xmlns="urn:ieee:std:2030.5:ns""#;
/// For what should happen at once, on a machine that may be very busy.
pub const AGES: Duration = Duration::from_secs(120);

/// With a critical list of policies, as the standard's certificates have.
pub fn certificate_and_key() -> (String, String) {
    let mut policies = rcgen::CustomExtension::from_oid_content(&[2, 5, 29, 32], vec![0x30, 6, 0x30, 4, 6, 2, 42, 3]);
    policies.set_criticality(true);
    let (key, mut params) =
        (rcgen::KeyPair::generate_for(&rcgen::PKCS_ECDSA_P256_SHA256).unwrap(), rcgen::CertificateParams::default());
    params.custom_extensions.push(policies);
    (params.self_signed(&key).unwrap().pem(), key.serialize_pem())
}

pub fn identity() -> Identity {
    let (certificate, key) = certificate_and_key();
    Identity::from_pem(certificate.as_bytes(), key.as_bytes()).unwrap()
}

pub fn lfdi(identity: &Identity) -> Lfdi {
    Lfdi::of_certificate(&identity.0.cert[0])
}

pub fn socket(address: SocketAddr) -> io::Result<TcpStream> {
    let socket = TcpStream::connect(address)?;
    socket.set_read_timeout(Some(AGES))?;
    socket.set_nodelay(true).map(|()| socket)
}

/// With the bytes that have passed either way.
pub struct Counted(pub TcpStream, pub usize);

impl Read for Counted {
    fn read(&mut self, bytes: &mut [u8]) -> io::Result<usize> {
        self.0.read(bytes).inspect(|count| self.1 += count)
    }
}

impl Write for Counted {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        self.0.write(bytes).inspect(|count| self.1 += count)
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

pub struct Client(pub BufReader<StreamOwned<ClientConnection, Counted>>);

#[derive(Debug)]
pub struct Answer {
    pub status: u16,
    pub location: Option<String>,
    pub body: String,
}

impl Answer {
    /// The text of each element with this name.
    pub fn all(&self, name: &str) -> Vec<String> {
        let document = roxmltree::Document::parse(&self.body).unwrap();
        let named = document.descendants().filter(|node| node.tag_name().name() == name);
        named.map(|node| node.text().unwrap_or_default().to_owned()).collect()
    }
}

impl Client {
    pub fn over(socket: TcpStream, identity: Option<&Identity>, provider: Arc<CryptoProvider>) -> Client {
        let config = ClientConfig::builder_with_provider(provider).with_safe_default_protocol_versions().unwrap();
        let config = config.dangerous().with_custom_certificate_verifier(Arc::new(AnyServer));
        let config = match identity {
            Some(identity) => config.with_client_cert_resolver(Arc::new(SingleCertAndKey::from(identity.0.clone()))),
            None => config.with_no_client_auth(),
        };
        let tls = ClientConnection::new(Arc::new(config), ServerName::from(Ipv4Addr::LOCALHOST)).unwrap();
        Client(BufReader::new(StreamOwned::new(tls, Counted(socket, 0))))
    }

    pub fn send(&mut self, bytes: impl AsRef<[u8]>) -> io::Result<()> {
        self.0.get_mut().write_all(bytes.as_ref()).and_then(|()| self.0.get_mut().flush())
    }

    pub fn begin(&mut self, method: &str, path: &str, body: &str) -> io::Result<()> {
        self.send(format!("{method} {path} HTTP/1.1\r\nHost: s\r\nContent-Length: {}\r\n\r\n{body}", body.len()))
    }

    pub fn answer(&mut self) -> io::Result<Answer> {
        let lines = self.0.by_ref().lines().take_while(|line| !line.as_ref().is_ok_and(String::is_empty));
        let head: Vec<String> = lines.collect::<Result<_, _>>()?;
        let header = |name| head.iter().find_map(|line| line.strip_prefix(name));
        let status = header("HTTP/1.1 ").ok_or(io::ErrorKind::UnexpectedEof)?[..3].parse().unwrap();
        let mut body = vec![0; header("Content-Length: ").map_or(0, |length| length.parse().unwrap())];
        self.0.read_exact(&mut body)?;
        Ok(Answer { status, location: header("Location: ").map(str::to_owned), body: String::from_utf8(body).unwrap() })
    }

    pub fn try_ask(&mut self, method: &str, path: &str, body: &str) -> io::Result<Answer> {
        self.begin(method, path, body).and_then(|()| self.answer())
    }

    pub fn ask(&mut self, method: &str, path: &str, body: &str) -> Answer {
        self.try_ask(method, path, body).unwrap()
    }

    pub fn get(&mut self, path: &str) -> Answer {
        self.ask("GET", path, "")
    }
}

/// Whether the server has hung up, and not merely kept silent.
pub fn is_closed<T>(result: io::Result<T>) -> bool {
    result.is_err_and(|error| !matches!(error.kind(), io::ErrorKind::WouldBlock | io::ErrorKind::TimedOut))
}

/// The independent clients of `testbed/checks/sep2` are the ones that check the server's certificate.
#[derive(Debug)]
struct AnyServer;

type Checked = Result<HandshakeSignatureValid, rustls::Error>;

impl ServerCertVerifier for AnyServer {
    fn verify_server_cert(
        &self,
        _: &CertificateDer,
        _: &[CertificateDer],
        _: &ServerName,
        _: &[u8],
        _: UnixTime,
    ) -> Result<ServerCertVerified, rustls::Error> {
        Ok(ServerCertVerified::assertion())
    }

    fn verify_tls12_signature(&self, _: &[u8], _: &CertificateDer, _: &DigitallySignedStruct) -> Checked {
        Ok(HandshakeSignatureValid::assertion())
    }

    fn verify_tls13_signature(&self, _: &[u8], _: &CertificateDer, _: &DigitallySignedStruct) -> Checked {
        Ok(HandshakeSignatureValid::assertion())
    }

    fn supported_verify_schemes(&self) -> Vec<SignatureScheme> {
        vec![SignatureScheme::ECDSA_NISTP256_SHA256]
    }
}
