//! The decoders of all that an observer and its upstream say, and what the observer does with it.
#![no_main]

use std::net::SocketAddr;
use std::time::Duration;

use keelway_observers::leaders::Piece;
use keelway_observers::message::{Ask, Challenge, Told};
use keelway_observers::{Chooser, Upstream};
use keelway_peers::Message;

libfuzzer_sys::fuzz_target!(|bytes: &[u8]| {
    if let Some(ask) = Ask::decode(bytes) {
        assert_eq!(ask.encode(), bytes);
    }
    if let Some(challenge) = Challenge::parse(bytes) {
        assert_eq!(challenge.to_bytes(), bytes);
    }
    if let Ok(upstream) = String::from_utf8_lossy(bytes).parse::<Upstream>() {
        assert_eq!(upstream.to_string().parse(), Ok(upstream));
    }
    let Some(told) = Told::decode(bytes) else { return };
    assert_eq!(told.encode(), bytes);
    match told {
        Told::Leaders(Some(leaders)) => {
            for (first_slot, last_slot) in [(0, 0), (7, 300), (u64::MAX - 4, u64::MAX - 1)] {
                let piece = Piece { first_slot, last_slot, digest: 0 };
                assert!(leaders.clone().check(&piece).is_none());
            }
        }
        Told::Welcome(welcome) => {
            let (from, now) = (SocketAddr::from(([192, 0, 2, 1], 1)), Duration::ZERO);
            let mut chooser = Chooser::new(Vec::new(), vec![from], 1, now);
            assert_eq!(chooser.calls(now), [from]);
            chooser.on_referrals(from, now, &welcome.referrals);
            chooser.on_answer(from, welcome.quality, now, now);
            assert_eq!(chooser.links()[0].stripes.count(), 8);
            assert!(chooser.quality(now).delay_us >= welcome.quality.delay_us);
            assert!(chooser.calls(now).iter().all(|it| !it.ip().to_canonical().is_loopback()));
        }
        _ => {}
    }
});
