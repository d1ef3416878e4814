//! QUIC, set up for links that lose packets, and for a socket that it shares.

use std::any::Any;
use std::sync::Arc;
use std::time::{Duration, Instant, SystemTime};

use poletop_plan::NodeId;
use poletop_trust::Credentials;
use quinn_proto::congestion::{Controller, ControllerFactory};
use quinn_proto::crypto::rustls::{QuicClientConfig, QuicServerConfig};
use quinn_proto::{
    ClientConfig, Endpoint, EndpointConfig, RandomConnectionIdGenerator, ServerConfig, TimeSource, TransportConfig,
    VarInt,
};
use ring::hmac;

use crate::PROTOCOL;

/// What fits an IPv6 packet of 1,280 bytes. We send 1,200 at most.
pub const MAX_UDP: u16 = 1_232;
/// A connection ends when it has carried nothing for this long. Keepers that hear from each other keep theirs.
pub const IDLE_TIMEOUT: Duration = Duration::from_secs(30);
/// Until it has a measurement, QUIC sends a handshake packet again after three times this.
pub const BRISK_RTT: Duration = Duration::from_millis(100);

pub fn endpoint(credentials: &Credentials) -> Endpoint {
    // The same key at every start, so that a peer believes us when we say that its connection has gone.
    let reset_key = hmac::Key::new(hmac::HMAC_SHA256, &credentials.derive_secret("poletop 1 stateless reset"));
    let mut config = EndpointConfig::new(Arc::new(reset_key));
    // Not the default generator: its ids are eight bytes long, and it ignores those of an earlier start.
    // No fewer than four: reset tokens are derived from the id, and with three there would be few enough to collect.
    // With four bytes on a 32-bit board, quinn's count of the ids that are left overflows, and it finds none.
    config.cid_generator(|| Box::new(RandomConnectionIdGenerator::new(if usize::BITS > 32 { 4 } else { 5 })));
    // The default, one in 20 ms for all peers together, would take a second to tell a large feeder. A reset is cheap,
    // and always shorter than the packet that drew it.
    config.min_reset_interval(Duration::ZERO);
    // With that bit always set, the first byte tells QUIC from the datagrams of control.
    config.grease_quic_bit(false);
    config.max_udp_payload_size(MAX_UDP).expect("QUIC allows it");

    let mut tls = credentials.server_config(|caller| caller.role.is_controller());
    tls.alpn_protocols = vec![PROTOCOL.to_vec()];
    let mut server = ServerConfig::with_crypto(Arc::new(QuicServerConfig::try_from(tls).expect("it has AES-128")));
    server.transport_config(transport(BRISK_RTT)).time_source(Arc::new(Uptime(Instant::now())));
    Endpoint::new(Arc::new(config), Some(Arc::new(server)), false, None)
}

pub fn client(credentials: &Credentials, peer: NodeId, initial_rtt: Duration) -> ClientConfig {
    let mut tls = credentials.client_config(move |who| who.role.is_controller() && NodeId::of(&who.name) == peer);
    tls.alpn_protocols = vec![PROTOCOL.to_vec()];
    let mut client = ClientConfig::new(Arc::new(QuicClientConfig::try_from(tls).expect("it has AES-128")));
    client.transport_config(transport(initial_rtt));
    client
}

fn transport(initial_rtt: Duration) -> Arc<TransportConfig> {
    let mut config = TransportConfig::default();
    config
        .congestion_controller_factory(Arc::new(Unhindered))
        .initial_rtt(initial_rtt)
        // Jitter shuffles a burst, so only time says that a packet is lost, and never that three have passed it.
        .packet_threshold(u32::MAX)
        .time_threshold(1.5)
        .max_idle_timeout(IDLE_TIMEOUT.try_into().ok())
        .mtu_discovery_config(None)
        .max_concurrent_bidi_streams(VarInt::from_u32(0))
        .max_concurrent_uni_streams(VarInt::from_u32(64))
        .receive_window(VarInt::from_u32(256 << 10))
        .datagram_receive_buffer_size(None);
    Arc::new(config)
}

/// No congestion window and no pacing, since QUIC's own would take a radio's losses for congestion. Streams are held
/// back instead by their send window, in `window`.
#[derive(Clone, Copy)]
struct Unhindered;

impl ControllerFactory for Unhindered {
    fn build(self: Arc<Self>, _: Instant, _: u16) -> Box<dyn Controller> {
        Box::new(Unhindered)
    }
}

impl Controller for Unhindered {
    fn on_congestion_event(&mut self, _: Instant, _: Instant, _: bool, _: u64) {}

    fn on_mtu_update(&mut self, _: u16) {}

    /// quinn does not pace a window that is beyond 32 bits.
    fn window(&self) -> u64 {
        1 << 32
    }

    fn initial_window(&self) -> u64 {
        self.window()
    }

    fn clone_box(&self) -> Box<dyn Controller> {
        Box::new(Unhindered)
    }

    fn into_any(self: Box<Self>) -> Box<dyn Any> {
        self
    }
}

/// Dates retry tokens, which only this start of this controller ever reads.
struct Uptime(Instant);

impl TimeSource for Uptime {
    fn now(&self) -> SystemTime {
        SystemTime::UNIX_EPOCH + self.0.elapsed()
    }
}
