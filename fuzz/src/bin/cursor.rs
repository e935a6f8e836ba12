//! Cursors that a consumer made up: parsing one, and reading a log from it to the end.
#![no_main]

use std::sync::{Arc, LazyLock};

use base64::prelude::{BASE64_URL_SAFE_NO_PAD, Engine};
use keelway_fuzz::written_disk;
use keelway_log::LogReader;
use keelway_stream::{Cursor, Start, Subscription};

static LOG: LazyLock<LogReader> =
    LazyLock::new(|| LogReader::open(Arc::new(written_disk())).unwrap());

libfuzzer_sys::fuzz_target!(|body: &[u8]| {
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
