//! The decoders of the peer protocol, of probes, of monitors' messages and of a stored takeover.
#![no_main]

use keelway_peers::net::{Greeting, Takeover};
use keelway_peers::{Call, Message, Reply};
use keelway_relay::{MonitorMessage, Probe};

libfuzzer_sys::fuzz_target!(|bytes: &[u8]| {
    if let Some(call) = Call::decode(bytes) {
        assert_eq!(call.encode(), bytes);
    }
    if let Some(greeting) = Greeting::decode(bytes) {
        assert_eq!(greeting.encode(), bytes);
    }
    // A key comes first, and random bytes seldom spell one.
    let line = format!("{} {}", "1".repeat(32), String::from_utf8_lossy(bytes));
    if let Some(line) = Takeover::parse(&line).map(Takeover::line) {
        assert_eq!(Takeover::parse(&line).map(Takeover::line), Some(line));
    }
    if let Some(probe) = Probe::parse(bytes) {
        assert_eq!(probe.to_bytes(), bytes);
    }
    for kind in [b"keelway+", b"keelway="] {
        let datagram = [kind, bytes, &[0; 8]].concat();
        if let Some(report) = MonitorMessage::parse(&datagram) {
            assert_eq!(report.seal(&[0; 16])[..8 + bytes.len()], datagram[..8 + bytes.len()]);
        }
    }
    if let Some(reply) = Reply::decode(bytes) {
        assert_eq!(reply.encode(), bytes);
    }
});
