//! Secures sessions between nodes with the Noise protocol, in its pattern IX.
//!
//! IX takes one round trip, and neither side need know the other's key beforehand. Noise proves that each side holds
//! its *static key*, an X25519 key. To say whose that is, each side's payload begins with a *proof*: its Ed25519
//! signature of that key, and its certificate. libp2p binds Noise to identities in the same way.
//!
//! The payload ends with the name of the protocol, so that a node can say why it refuses another. The first message is not
//! encrypted, so an eavesdropper learns who is calling.

use std::collections::BTreeMap;
use std::sync::{Arc, Mutex};

use poletop_plan::{KeyGeneration, NodeId};
use poletop_protocol::link::{Agreed, Cipher, Handshake, MAX_DATAGRAM, Security, TAG_BYTES, Token};
use poletop_trust::{Certificate, Credentials, Purpose, Role, Trust, key_behind};
use snow::params::DHChoice;
use snow::resolvers::{CryptoResolver, DefaultResolver, FallbackResolver, RingResolver};
use snow::{Builder, HandshakeState, StatelessTransportState};

use crate::PROTOCOL;
use crate::totals::warn_of_another_protocol;

const PATTERN: &str = "Noise_IX_25519_ChaChaPoly_SHA256";

/// Of the controllers that have shown this process their certificates. The links know only ids.
static NAMES: Mutex<BTreeMap<NodeId, String>> = Mutex::new(BTreeMap::new());

pub(crate) fn name_of(controller: NodeId) -> Option<String> {
    NAMES.lock().ok()?.get(&controller).cloned()
}

/// One node's keys. Cheap to clone.
#[derive(Clone)]
pub struct Noise(Arc<Keys>);

struct Keys {
    static_key: [u8; 32],
    token_key: [u8; 32],
    proof: Vec<u8>,
    trust: Trust,
    generation: KeyGeneration,
}

impl Noise {
    pub fn new(credentials: &Credentials) -> Noise {
        let static_key = credentials.derive_secret("poletop 1 noise static key");
        let mut pair = DefaultResolver.resolve_dh(&DHChoice::Curve25519).expect("it is compiled in");
        pair.set(&static_key);
        let proof = credentials.sign(Purpose::SessionKey, pair.pubkey());
        let Certificate { trust, generation, .. } = credentials.certificate();
        let token_key = credentials.derive_secret("poletop 1 address token");
        Noise(Arc::new(Keys { static_key, token_key, proof, trust, generation }))
    }

    /// Has a daemon's credentials follow their file. If they have changed, it gives what the links should now use.
    pub(crate) fn renew(credentials: &Credentials) -> Option<Box<Noise>> {
        let renewed = credentials.renew().inspect_err(|error| tracing::error!("keeps the key that it has: {error}"));
        renewed.ok()?.then(|| {
            tracing::info!(generation = credentials.certificate().generation.0, "has taken up its new credentials");
            Box::new(Noise::new(credentials))
        })
    }
}

impl Keys {
    fn builder(&self) -> Builder<'_> {
        let resolver = FallbackResolver::new(Box::new(RingResolver), Box::new(DefaultResolver));
        let builder = Builder::with_resolver(PATTERN.parse().expect("it is well formed"), Box::new(resolver));
        builder.local_private_key(&self.static_key).and_then(|it| it.prologue(PROTOCOL)).expect("each is set once")
    }

    fn write(&self, state: &mut HandshakeState, payload: &[u8]) -> Option<Vec<u8>> {
        let payload = [&poletop_protocol::message::encode(&(&self.proof, payload)), PROTOCOL].concat();
        // There is room for two keys and two tags.
        let mut message = vec![0; payload.len() + 2 * (32 + TAG_BYTES)];
        let length = state.write_message(&payload, &mut message).ok()?;
        message.truncate(length);
        Some(message)
    }

    /// `None` unless the message's static key belongs to a controller or a gateway of this grid.
    fn read(&self, state: &mut HandshakeState, message: &[u8]) -> Option<Peer> {
        let mut plain = [0; MAX_DATAGRAM];
        let length = state.read_message(message, &mut plain).ok()?;
        let ((proof, payload), protocol): ((&[u8], &[u8]), _) = postcard::take_from_bytes(&plain[..length]).ok()?;
        let identity = self.trust.signer(Purpose::SessionKey, state.get_remote_static()?, proof).ok()?;
        if protocol != PROTOCOL {
            let named = protocol[..protocol.len().min(32)].escape_ascii().to_string();
            warn_of_another_protocol(&identity.name, if named.is_empty() { "poletop/8 or earlier" } else { &named });
            return None;
        }
        let (id, is_gateway) = (NodeId::of(&identity.name), identity.role == Role::Gateway);
        if identity.role.is_controller()
            && let Ok(mut names) = NAMES.lock()
        {
            names.insert(id, identity.name.clone());
        }
        let key_generation = key_behind(proof)?.generation;
        (is_gateway || identity.role.is_controller()).then(|| Peer {
            id,
            key_generation,
            is_gateway,
            payload: payload.to_vec(),
        })
    }
}

struct Peer {
    id: NodeId,
    key_generation: KeyGeneration,
    is_gateway: bool,
    payload: Vec<u8>,
}

impl Peer {
    fn agree(self, mut finished: HandshakeState) -> Option<Agreed> {
        // The method's name warns against using the keys themselves for anything else.
        let keys = <[_; 2]>::from(finished.dangerously_get_raw_split());
        let secret = blake3::derive_key("poletop session secret", keys.as_flattened());
        let cipher = Box::new(SessionKeys(finished.into_stateless_transport_mode().ok()?));
        let Peer { id, key_generation, is_gateway, payload } = self;
        Some(Agreed { peer: id, key_generation, is_gateway, payload, cipher, secret })
    }
}

impl Security for Noise {
    fn key_generation(&self) -> KeyGeneration {
        self.0.generation
    }

    fn token(&self, of: &[u8]) -> Token {
        *blake3::keyed_hash(&self.0.token_key, of).as_bytes().first_chunk().expect("a hash is longer")
    }

    fn initiate(&mut self, payload: &[u8]) -> (Vec<u8>, Box<dyn Handshake>) {
        let call = Call { keys: self.0.clone(), ephemeral_key: rand::random(), payload: payload.to_vec() };
        (call.begin().0, Box::new(call))
    }

    fn respond(&mut self, first: &[u8], payload: &[u8]) -> Option<(Vec<u8>, Agreed)> {
        let mut state = self.0.builder().build_responder().ok()?;
        let peer = self.0.read(&mut state, first)?;
        Some((self.0.write(&mut state, payload)?, peer.agree(state)?))
    }
}

/// A first message that has been sent.
///
/// Anyone who saw it can make a reply that Noise accepts, and only the proof inside gives that away. By then snow's
/// state has moved on, and it cannot be copied. So each reply is read in a state that is made again from these.
struct Call {
    keys: Arc<Keys>,
    ephemeral_key: [u8; 32],
    payload: Vec<u8>,
}

impl Call {
    fn begin(&self) -> (Vec<u8>, HandshakeState) {
        // The method's name warns against using one key in two handshakes. This one is random, and is for one call.
        let builder = self.keys.builder().fixed_ephemeral_key_for_testing_only(&self.ephemeral_key);
        let mut state = builder.build_initiator().expect("it has all its keys");
        (self.keys.write(&mut state, &self.payload).expect("a certificate is far below Noise's limit"), state)
    }
}

impl Handshake for Call {
    fn finish(&mut self, second: &[u8]) -> Option<Agreed> {
        let (_, mut state) = self.begin();
        self.keys.read(&mut state, second)?.agree(state)
    }
}

struct SessionKeys(StatelessTransportState);

impl Cipher for SessionKeys {
    fn encrypt(&self, nonce: u64, plain: &[u8], onto: &mut Vec<u8>) {
        let start = onto.len();
        onto.resize(start + plain.len() + TAG_BYTES, 0);
        self.0.write_message(nonce, plain, &mut onto[start..]).expect("there is room for it");
    }

    fn decrypt(&self, nonce: u64, sealed: &[u8], into: &mut Vec<u8>) -> bool {
        into.resize(sealed.len(), 0);
        let length = self.0.read_message(nonce, sealed, into).ok();
        into.truncate(length.unwrap_or(0));
        length.is_some()
    }
}
