//! The decoders of the peer protocol and of probes.
#![no_main]

use keelway_relay::Probe;
use keelway_peers::{Call, Message, Reply};

libfuzzer_sys::fuzz_target!(|bytes: &[u8]| {
    if let Some(call) = Call::decode(bytes) {
        assert_eq!(call.encode(), bytes);
    }
    if let Some(probe) = Probe::parse(bytes) {
        assert_eq!(probe.to_bytes(), bytes);
    }
    if let Some(reply) = Reply::decode(bytes) {
        assert_eq!(reply.encode(), bytes);
    }
});
