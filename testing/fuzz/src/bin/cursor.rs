//! Cursors that a consumer made up: parsing one, and reading a log from it to the end.
#![no_main]

use std::sync::{Arc, LazyLock};

use arbitrary::Arbitrary;
use base64::prelude::{BASE64_URL_SAFE_NO_PAD, Engine};
use keelway_fuzz::{Flips, written_disk};
use keelway_log::LogReader;
use keelway_stream::{Cursor, Start, Subscription};

static LOG: LazyLock<LogReader> =
    LazyLock::new(|| LogReader::open(Arc::new(written_disk())).unwrap());

/// The log's own cursors, without their checksums.
static GIVEN: LazyLock<Vec<Vec<u8>>> = LazyLock::new(|| {
    let mut subscription = Subscription::open(LOG.clone(), &Start::Oldest).unwrap();
    let batches = std::iter::from_fn(|| subscription.poll().unwrap());
    let body = |cursor: &str| {
        let bytes = BASE64_URL_SAFE_NO_PAD.decode(&cursor["k1.".len()..]).unwrap();
        bytes[..bytes.len() - 4].to_vec()
    };
    batches.flat_map(|batch| batch.events).map(|event| body(&event.cursor)).collect()
});

#[derive(Arbitrary, Debug)]
enum Body {
    Any(Vec<u8>),
    /// The start of one of the log's own cursors, changed, and then any bytes.
    Changed {
        which: u8,
        flips: Flips,
        kept: u8,
        rest: Vec<u8>,
    },
}

libfuzzer_sys::fuzz_target!(|body: Body| {
    let body = &match body {
        Body::Any(bytes) => bytes,
        Body::Changed { which, flips, kept, rest } => {
            let changed = flips.applied_to(&GIVEN[usize::from(which) % GIVEN.len()]);
            changed.into_iter().take(kept.into()).chain(rest).collect()
        }
    }[..];
    _ = String::from_utf8_lossy(body).parse::<Cursor>();
    // With a good checksum, so that the rest of the parser is reached.
    let sealed = [body, &crc32fast::hash(body).to_le_bytes()].concat();
    let text = format!("k1.{}", BASE64_URL_SAFE_NO_PAD.encode(sealed));
    let Ok(mut subscription) = Subscription::open(LOG.clone(), &Start::Cursor(text)) else {
        return;
    };
    subscription.expire_below(2);
    while let Ok(Some(batch)) = subscription.poll() {
        let cursors = batch.events.iter().map(|event| &event.cursor).chain([&batch.cursor]);
        cursors
            .for_each(|cursor| assert_eq!(&cursor.parse::<Cursor>().unwrap().to_string(), cursor));
    }
});
