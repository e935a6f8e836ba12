//! Connections on which both ends have proved their identity key: TLS 1.3 over TCP, with raw
//! public keys (RFC 7250) and frames with a length in front.
//!
//! The identity key signs only TLS 1.3's `CertificateVerify` input: 64 spaces, a fixed context
//! string and a hash. That can never pass as a set's 32-byte root. Sessions are not resumed, so
//! each connection proves the keys afresh. TCP's handshake rules out amplification.
//!
//! A delegate shows its member's key with the delegation after it, and signs with its own.

use std::marker::PhantomData;
use std::net::{IpAddr, SocketAddr};
use std::ops::RangeInclusive;
use std::sync::Arc;
use std::{fmt, io};

use bytes::{Buf, Bytes};
use keelway_signature::{PublicKey, Signer};
use parking_lot::Mutex;
use rustls::client::danger::{HandshakeSignatureValid, ServerCertVerified, ServerCertVerifier};
use rustls::client::{AlwaysResolvesClientRawPublicKeys, Resumption};
use rustls::pki_types::{CertificateDer, ServerName, UnixTime};
use rustls::server::danger::{ClientCertVerified, ClientCertVerifier};
use rustls::server::{AlwaysResolvesServerRawPublicKeys, NoServerSessionStorage};
use rustls::sign::{CertifiedKey, SigningKey};
use rustls::{
    CertificateError, ClientConfig, DigitallySignedStruct, DistinguishedName, ServerConfig,
    SignatureAlgorithm, SignatureScheme,
};
use tokio::io::{AsyncReadExt, AsyncWriteExt, BufReader, ReadHalf, WriteHalf};
use tokio::net::TcpStream;
use tokio::sync::watch;
use tokio_rustls::{TlsAcceptor, TlsConnector, TlsStream};

use super::delegates::Delegates;
use super::protocol::{PROTOCOL_VERSIONS, Protocol, READS_DELEGATIONS};
use crate::delegation::{Delegate, Delegation, Lapse, Signatory};
use crate::list::Peer;
use crate::message::{Call, Message, Reply};

/// The DER that comes before an Ed25519 key in a `SubjectPublicKeyInfo` (RFC 8410).
const KEY_PREFIX: [u8; 12] = [0x30, 0x2a, 0x30, 5, 6, 3, 0x2b, 0x65, 0x70, 3, 0x21, 0];
/// How everything that TLS 1.3 signs begins (RFC 8446, 4.4.3).
const SIGNED_PREFIX: [u8; 64] = [b' '; 64];
/// TLS by itself reads a few kB with each system call.
const TRANSFER_READ_BYTES: usize = 32 << 10;
/// The least that tokio takes. Longer reads pass the buffer by.
const UNBUFFERED: usize = 1;
const LENGTH_BYTES: usize = size_of::<u32>();

/// What a greeting needs to know of its connection.
#[derive(Clone, Copy)]
pub(super) struct Ends {
    pub local: IpAddr,
    pub remote: IpAddr,
}

/// Holds for as long as a connection leads to the right node. The directory cuts it by dropping the sender.
/// The text says why that happens.
#[derive(Clone)]
pub(super) struct Tie(pub watch::Receiver<()>, pub &'static str);

impl Tie {
    /// Runs `work`, but fails as soon as the tie is cut.
    pub async fn guard<T>(&mut self, work: impl Future<Output = io::Result<T>>) -> io::Result<T> {
        tokio::select! {
            biased;
            _ = self.0.changed() => Err(io::Error::new(io::ErrorKind::ConnectionReset, self.1)),
            done = work => done,
        }
    }
}

async fn guarded<T>(
    tie: &mut Option<Tie>,
    work: impl Future<Output = io::Result<T>>,
) -> io::Result<T> {
    match tie {
        Some(tie) => tie.guard(work).await,
        None => work.await,
    }
}

/// A connection whose other end has proved `key`.
pub struct Connection {
    /// The other end's identity.
    pub key: PublicKey,
    /// What it is for.
    pub protocol: Protocol,
    /// The newest version of the protocol that both ends speak.
    pub version: u16,
    pub(super) ends: Ends,
    pub(super) tie: Option<Tie>,
    /// That of the other end, if it is a delegate.
    pub(super) delegation: Option<Delegation>,
    delegates_tie: Option<Tie>,
    /// Only if the other end's release knows nothing of seats.
    release_tie: Option<Tie>,
    stream: Stream,
}

impl Connection {
    fn new(stream: Stream, chain_version: u16) -> io::Result<Self> {
        let (socket, state) = stream.get_ref();
        let socket = socket.get_ref();
        let agreed = state.alpn_protocol().and_then(Protocol::parse);
        let (protocol, version) =
            agreed.ok_or_else(|| io::Error::other("it names no protocol version"))?;
        let key = state.peer_certificates().and_then(|keys| parse_key(keys.first()?).ok());
        let Signatory { identity: key, delegation } =
            key.ok_or_else(|| io::Error::other("it proved no key"))?;
        // A new observer calls to find out the chain version.
        let knows_chain = (protocol, chain_version) != (Protocol::Upstream, 0);
        if knows_chain && delegation.is_some_and(|it| it.chain_version != chain_version) {
            return Err(io::Error::other("its delegation is for another chain"));
        }
        let ends = Ends {
            local: socket.local_addr()?.ip().to_canonical(),
            remote: socket.peer_addr()?.ip().to_canonical(),
        };
        Ok(Self {
            key,
            protocol,
            version,
            ends,
            tie: None,
            delegation,
            delegates_tie: None,
            release_tie: None,
            stream,
        })
    }

    /// The address that the other end has shown to be its own, by TCP's handshake.
    pub fn remote_ip(&self) -> IpAddr {
        self.ends.remote
    }

    /// What the other end has from [`Self::key`], if it lacks that key itself.
    pub fn delegation(&self) -> Option<Delegation> {
        self.delegation
    }

    /// Its two halves.
    pub fn split<Out: Message, In: Message>(self) -> (Sender<Out>, Receiver<In>) {
        let (read, write) = tokio::io::split(self.stream);
        let ties = [self.tie, self.delegates_tie, self.release_tie];
        let receiver = Receiver { read, ties, frame: Vec::new(), message: PhantomData };
        (Sender(write, PhantomData), receiver)
    }
}

/// One node's end of all its connections.
#[derive(Clone)]
pub struct Endpoint {
    pub(super) signer: Arc<dyn Signer>,
    pub(super) chain_version: u16,
    /// The node's own key, which `signer` wraps if there is a delegation.
    key: Arc<dyn Signer>,
    pub(super) delegation: Option<Delegation>,
    pub(super) delegates: Arc<Mutex<Delegates>>,
    versions: RangeInclusive<u16>,
    pub(super) source: Option<IpAddr>,
    /// One for each [`Protocol`].
    connectors: [TlsConnector; Protocol::ALL.len()],
    acceptor: TlsAcceptor,
    /// It offers no version that knows nothing of seats, so such a caller reports that its release does not fit.
    acceptor_with_seats: TlsAcceptor,
    /// Ties the connections in those versions. `None` once the chain has several seats.
    one_seat: Arc<Mutex<Option<watch::Sender<()>>>>,
}

impl Endpoint {
    /// An endpoint that proves `signer`'s key, and talks only to nodes of the same chain.
    pub fn new(signer: Arc<dyn Signer>, chain_version: u16) -> Self {
        Self::speaking(PROTOCOL_VERSIONS, signer, chain_version)
    }

    /// Like [`Self::new`], but its handshakes name these `versions` of the peer protocol.
    pub fn speaking(
        versions: RangeInclusive<u16>,
        signer: Arc<dyn Signer>,
        chain_version: u16,
    ) -> Self {
        Self::build(versions, signer, None, chain_version)
    }

    /// Makes it act for the delegation's identity. Peers refuse it unless its key is the delegate's.
    pub fn with_delegation(self, delegation: Delegation) -> Self {
        let Self { versions, key, chain_version, source, delegates, one_seat, .. } = self;
        Self {
            source,
            delegates,
            one_seat,
            ..Self::build(versions, key, Some(delegation), chain_version)
        }
    }

    fn build(
        versions: RangeInclusive<u16>,
        key: Arc<dyn Signer>,
        delegation: Option<Delegation>,
        chain_version: u16,
    ) -> Self {
        const SUPPORTED: &str = "ring has cipher suites for TLS 1.3";
        let signer = match delegation {
            Some(it) => Arc::new(Delegate { key: key.clone(), identity: it.identity }),
            None => key.clone(),
        };
        let shown = vec![write_key(Signatory { identity: signer.identity(), delegation })];
        let shown = Arc::new(CertifiedKey::new(shown, Arc::new(IdentitySigner(key.clone()))));
        #[allow(deprecated, reason = "it lacks post-quantum secrecy, and blocks are public")]
        let mut provider = rustls::crypto::ring::default_provider();
        // If P-384 is offered at all, it takes most of a handshake's time.
        provider.kx_groups = vec![rustls::crypto::ring::kx_group::X25519];
        let provider = Arc::new(provider);

        let mut client = ClientConfig::builder_with_provider(provider.clone())
            .with_protocol_versions(&[&rustls::version::TLS13])
            .expect(SUPPORTED)
            .dangerous()
            .with_custom_certificate_verifier(Arc::new(KeyProof))
            .with_client_cert_resolver(Arc::new(AlwaysResolvesClientRawPublicKeys::new(
                shown.clone(),
            )));
        client.resumption = Resumption::disabled();
        let connectors = Protocol::ALL.map(|protocol| {
            client.alpn_protocols = protocol.names(versions.clone(), chain_version);
            client.alpn_protocols.push(READS_DELEGATIONS.into());
            Arc::new(client.clone()).into()
        });

        let mut server = ServerConfig::builder_with_provider(provider)
            .with_protocol_versions(&[&rustls::version::TLS13])
            .expect(SUPPORTED)
            .with_client_cert_verifier(Arc::new(KeyProof))
            .with_cert_resolver(Arc::new(AlwaysResolvesServerRawPublicKeys::new(shown)));
        server.alpn_protocols =
            Protocol::ALL.map(|it| it.names(versions.clone(), chain_version)).concat();
        server.session_storage = Arc::new(NoServerSessionStorage {});
        server.send_tls13_tickets = 0;

        let (delegates, acceptor) = (Arc::default(), Arc::new(server.clone()).into());
        server.alpn_protocols.retain(|name| Protocol::parse(name).is_some_and(knows_seats));
        Self {
            signer,
            chain_version,
            key,
            delegation,
            delegates,
            versions,
            source: None,
            connectors,
            acceptor,
            acceptor_with_seats: Arc::new(server).into(),
            one_seat: Arc::new(Mutex::new(Some(watch::Sender::new(())))),
        }
    }

    /// Says that the chain has had several seats. From now on, it exchanges no blocks with a node of 0.7.0.
    /// That takes the slots between a block and its parent for skipped, so its History would be wrong.
    pub fn require_seats(&self) {
        self.one_seat.lock().take();
    }

    fn hold_to_seats(&self, connection: Connection) -> io::Result<Connection> {
        if knows_seats((connection.protocol, connection.version)) {
            return Ok(connection);
        }
        let tie = self.one_seat.lock().as_ref().map(|it| Tie(it.subscribe(), MUST_UPGRADE));
        let release_tie = Some(tie.ok_or_else(|| io::Error::other(MUST_UPGRADE))?);
        Ok(Connection { release_tie, ..connection })
    }

    /// Makes outgoing connections come from `ip`, if it is a specific address.
    pub fn with_source(self, ip: IpAddr) -> Self {
        Self { source: Some(ip).filter(|ip| !ip.is_unspecified()), ..self }
    }

    /// The key that it proves.
    pub fn identity(&self) -> PublicKey {
        self.signer.identity()
    }

    pub(super) fn signatory(&self) -> Signatory {
        Signatory { identity: self.identity(), delegation: self.delegation }
    }

    /// Connects to `address`, and fails unless the other end proves `identity`. Has no timeout.
    pub async fn connect(
        &self,
        identity: PublicKey,
        address: SocketAddr,
    ) -> io::Result<(Sender<Call>, Receiver<Reply>)> {
        Ok(self.open(self.dial(address).await?, identity, Protocol::Repair).await?.split())
    }

    /// Opens a TCP connection, on which nothing is proved yet.
    pub async fn dial(&self, address: SocketAddr) -> io::Result<TcpStream> {
        if address == Peer::UNKNOWN {
            return Err(io::Error::new(io::ErrorKind::NotFound, "its address is unknown"));
        }
        super::dial::connect(self.source, address).await
    }

    /// Runs the caller's handshake, and fails unless the other end proves `identity`.
    pub async fn open(
        &self,
        stream: TcpStream,
        identity: PublicKey,
        protocol: Protocol,
    ) -> io::Result<Connection> {
        match self.open_to_any(stream, protocol).await? {
            connection if connection.key == identity => Ok(connection),
            Connection { key, .. } => {
                let why = format!("it has the identity {key}, not {identity}");
                Err(io::Error::new(io::ErrorKind::NotFound, why))
            }
        }
    }

    /// Runs the caller's handshake with whoever is there.
    pub async fn open_to_any(
        &self,
        stream: TcpStream,
        protocol: Protocol,
    ) -> io::Result<Connection> {
        if let Some(lapse) = self.lapse() {
            return Err(io::Error::other(format!("this node's delegation {lapse}")));
        }
        stream.set_nodelay(true)?;
        let name = ServerName::from(stream.peer_addr()?.ip());
        let buffer = if protocol == Protocol::Transfer { TRANSFER_READ_BYTES } else { UNBUFFERED };
        let stream = BufReader::with_capacity(buffer, stream);
        let handshake = self.connectors[protocol as usize].connect(name, stream);
        let stream = handshake.await.map_err(in_plain_words)?;
        let connection = Connection::new(stream.into(), self.chain_version)?;
        self.hold_to_delegation(self.hold_to_seats(connection)?)
    }

    /// Refuses a delegate whose delegation does not hold, and cuts it off once that is so.
    fn hold_to_delegation(&self, connection: Connection) -> io::Result<Connection> {
        let Some(delegation) = connection.delegation else { return Ok(connection) };
        let mut delegates = self.delegates.lock();
        match delegates.check(&delegation) {
            // An observer's tip may be old, and only its upstream can give it a newer one.
            Err(Lapse::Early(_)) if connection.protocol == Protocol::Upstream => {}
            // The node that this one replaces may be its only entrypoint. It can forge no record.
            Err(Lapse::Replaced(_))
                if connection.protocol == Protocol::Records
                    && connection.key == self.identity() =>
            {
                return Ok(connection);
            }
            Err(lapse) => return Err(io::Error::other(format!("its delegation {lapse}"))),
            Ok(()) => {}
        }
        Ok(Connection { delegates_tie: Some(delegates.tie(delegation)), ..connection })
    }

    /// Runs the handshake on an incoming connection. The caller decides whether to serve the key
    /// that it returns. Has no timeout.
    pub async fn answer(&self, stream: TcpStream) -> io::Result<Connection> {
        stream.set_nodelay(true)?;
        let has_one_seat = self.one_seat.lock().is_some();
        let acceptor = if has_one_seat { &self.acceptor } else { &self.acceptor_with_seats };
        let stream = acceptor.accept(BufReader::with_capacity(UNBUFFERED, stream)).await?;
        match self.hold_to_seats(Connection::new(stream.into(), self.chain_version)?)? {
            // The answer to that call tells a delegate why it is refused.
            connection if connection.protocol == Protocol::Records => Ok(connection),
            connection => self.hold_to_delegation(connection),
        }
    }

    /// Like [`Self::answer`], for a server that takes no greetings.
    pub async fn accept(
        &self,
        stream: TcpStream,
    ) -> io::Result<(PublicKey, Sender<Reply>, Receiver<Call>)> {
        let connection = Some(self.answer(stream).await?);
        let connection = connection.filter(|it| it.protocol.is_for_blocks());
        let connection = connection.ok_or_else(|| io::Error::other("it came to greet"))?;
        let (key, (sender, receiver)) = (connection.key, connection.split());
        Ok((key, sender, receiver))
    }
}

const FIRST_VERSION_WITH_SEATS: u16 = 4;
const MUST_UPGRADE: &str = "its release can't follow several proposers, so it must be upgraded";

fn knows_seats((protocol, version): (Protocol, u16)) -> bool {
    !protocol.is_for_blocks() || version >= FIRST_VERSION_WITH_SEATS
}

type Stream = TlsStream<BufReader<TcpStream>>;

/// Operators see this error in `keelway status`, where TLS's name for it would tell them nothing.
fn in_plain_words(error: io::Error) -> io::Error {
    match error.get_ref().and_then(|cause| cause.downcast_ref()) {
        Some(rustls::Error::AlertReceived(rustls::AlertDescription::NoApplicationProtocol)) => {
            io::Error::other("it has another chain version, or is of a much older or newer release")
        }
        _ => error,
    }
}

/// A longer message takes the slowest link that must work, of 64 kbit/s, over a second.
pub const LONG_MESSAGE_BYTES: usize = 8 << 10;

/// The writing half of a connection.
pub struct Sender<M>(WriteHalf<Stream>, PhantomData<M>);

impl<M: Message> Sender<M> {
    /// Sends a message, and returns its size in bytes.
    pub async fn send(&mut self, message: &M) -> io::Result<usize> {
        let frame = message.encode();
        let bytes = frame.len();
        self.send_frame(frame).await?;
        Ok(bytes)
    }

    /// Sends an encoded message. No buffer of its size stays behind, as one would in a codec.
    pub async fn send_frame(&mut self, frame: Bytes) -> io::Result<()> {
        self.write(framed(frame)).await
    }

    /// The same, but a long message's size goes ahead by itself. TLS passes on only whole records of up to 16 kB,
    /// so on a slow link the receiver would otherwise see nothing for seconds.
    pub async fn send_frame_after_size(&mut self, frame: Bytes) -> io::Result<()> {
        let mut rest = framed(frame);
        if rest.remaining() > LENGTH_BYTES + LONG_MESSAGE_BYTES {
            self.write((&mut rest).take(LENGTH_BYTES)).await?;
        }
        self.write(rest).await
    }
}

impl<M> Sender<M> {
    pub(super) async fn write(&mut self, mut bytes: impl Buf) -> io::Result<()> {
        self.0.write_all_buf(&mut bytes).await?;
        self.0.flush().await
    }
}

/// An encoded message behind its length.
pub(super) fn framed(frame: Bytes) -> impl Buf {
    Buf::chain(io::Cursor::new((frame.len() as u32).to_be_bytes()), frame)
}

/// The reading half of a connection. It keeps no buffer between messages, as a codec would.
pub struct Receiver<M> {
    read: ReadHalf<Stream>,
    ties: [Option<Tie>; 3],
    /// What has come of the next frame.
    frame: Vec<u8>,
    message: PhantomData<M>,
}

impl<M: Message> Receiver<M> {
    /// The next message, with its size in bytes. A closed connection is an error. Safe to cancel.
    pub async fn receive(&mut self) -> io::Result<(M, usize)> {
        let size = self.next_size().await?;
        self.fill_to(LENGTH_BYTES + size).await?;
        let message =
            M::decode_shared(Bytes::from(std::mem::take(&mut self.frame)).slice(LENGTH_BYTES..));
        Ok((message.ok_or_else(|| io::Error::other("it sent a bad message"))?, size))
    }

    /// The size of the next message, before it takes any memory. Safe to cancel.
    pub async fn next_size(&mut self) -> io::Result<usize> {
        self.fill_to(LENGTH_BYTES).await?;
        match (&self.frame[..]).get_u32() as usize {
            size if size <= M::MAX_BYTES => Ok(size),
            _ => Err(io::Error::other("it sent a message that is too long")),
        }
    }

    /// How much has come of the next message.
    pub fn buffered_bytes(&self) -> usize {
        self.frame.len()
    }

    async fn fill_to(&mut self, bytes: usize) -> io::Result<()> {
        while let lacking @ 1.. = bytes.saturating_sub(self.frame.len()) {
            self.frame.reserve_exact(lacking);
            let mut rest = (&mut self.read).take(lacking as u64);
            let [tie, delegates_tie, release_tie] = &mut self.ties;
            let read = guarded(release_tie, rest.read_buf(&mut self.frame));
            match guarded(tie, guarded(delegates_tie, read)).await {
                Ok(1..) => {}
                Err(error) if error.kind() != io::ErrorKind::UnexpectedEof => return Err(error),
                _ => {
                    return Err(io::Error::new(
                        io::ErrorKind::UnexpectedEof,
                        "it closed the connection; does it know this node's stake, or list it?",
                    ));
                }
            }
        }
        Ok(())
    }
}

fn write_key(Signatory { identity, delegation }: Signatory) -> CertificateDer<'static> {
    let delegation = delegation.map(|it| borsh::to_vec(&it).expect("a vector takes any write"));
    [&KEY_PREFIX[..], &identity.0, &delegation.unwrap_or_default()].concat().into()
}

fn parse_key(der: &CertificateDer<'_>) -> Result<Signatory, rustls::Error> {
    let parse = || {
        let (key, rest) = der.strip_prefix(&KEY_PREFIX)?.split_first_chunk()?;
        let delegation = (!rest.is_empty()).then(|| borsh::from_slice(rest)).transpose().ok()?;
        Some(Signatory { identity: PublicKey(*key), delegation })
    };
    Ok(parse().ok_or(CertificateError::BadEncoding)?)
}

#[derive(Clone)]
struct IdentitySigner(Arc<dyn Signer>);

impl fmt::Debug for IdentitySigner {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.public().fmt(out)
    }
}

impl SigningKey for IdentitySigner {
    fn choose_scheme(&self, offered: &[SignatureScheme]) -> Option<Box<dyn rustls::sign::Signer>> {
        offered.contains(&SignatureScheme::ED25519).then(|| Box::new(self.clone()) as _)
    }

    fn algorithm(&self) -> SignatureAlgorithm {
        SignatureAlgorithm::ED25519
    }
}

impl rustls::sign::Signer for IdentitySigner {
    fn sign(&self, message: &[u8]) -> Result<Vec<u8>, rustls::Error> {
        if !message.starts_with(&SIGNED_PREFIX) {
            return Err(rustls::Error::General("refused to sign outside a handshake".into()));
        }
        Ok(self.0.sign(message).to_vec())
    }

    fn scheme(&self) -> SignatureScheme {
        SignatureScheme::ED25519
    }
}

/// Accepts any Ed25519 key whose owner or delegate signs the handshake. Which key and chain it must be is checked after.
#[derive(Debug)]
struct KeyProof;

type Verified = Result<HandshakeSignatureValid, rustls::Error>;

/// The methods that rustls's two verifier traits have in common.
macro_rules! signature_checks {
    () => {
        fn verify_tls12_signature(
            &self,
            _: &[u8],
            _: &CertificateDer<'_>,
            _: &DigitallySignedStruct,
        ) -> Verified {
            Err(rustls::PeerIncompatible::Tls12NotOffered.into())
        }

        fn verify_tls13_signature(
            &self,
            message: &[u8],
            key: &CertificateDer<'_>,
            signed: &DigitallySignedStruct,
        ) -> Verified {
            let key = parse_key(key)?;
            let chain_version = key.delegation.map_or(0, |it| it.chain_version);
            match signed.signature().try_into() {
                Ok(signature) if key.has_signed(message, signature, chain_version) => {
                    Ok(HandshakeSignatureValid::assertion())
                }
                _ => Err(CertificateError::BadSignature.into()),
            }
        }

        fn supported_verify_schemes(&self) -> Vec<SignatureScheme> {
            vec![SignatureScheme::ED25519]
        }

        fn requires_raw_public_keys(&self) -> bool {
            true
        }
    };
}

impl ServerCertVerifier for KeyProof {
    fn verify_server_cert(
        &self,
        key: &CertificateDer<'_>,
        _: &[CertificateDer<'_>],
        _: &ServerName<'_>,
        _: &[u8],
        _: UnixTime,
    ) -> Result<ServerCertVerified, rustls::Error> {
        parse_key(key).map(|_| ServerCertVerified::assertion())
    }

    signature_checks!();
}

impl ClientCertVerifier for KeyProof {
    fn root_hint_subjects(&self) -> &[DistinguishedName] {
        &[]
    }

    fn verify_client_cert(
        &self,
        key: &CertificateDer<'_>,
        _: &[CertificateDer<'_>],
        _: UnixTime,
    ) -> Result<ClientCertVerified, rustls::Error> {
        parse_key(key).map(|_| ClientCertVerified::assertion())
    }

    signature_checks!();
}
