//! The fragment parser, and the reader of logged sets.
#![no_main]

use keelway_fragment::{Fragment, PARITY_BYTES, WholeSet, offset, peek_key};

libfuzzer_sys::fuzz_target!(|bytes: &[u8]| {
    // Short inputs stand for a header, so that they get past the check of the length.
    let mut padded = [&[0; offset::VARIANT], bytes].concat();
    padded.resize(PARITY_BYTES, 0);
    for packet in [bytes, &padded] {
        let key = peek_key(packet);
        if let Ok(fragment) = Fragment::parse(packet, 0) {
            assert_eq!(key, Some(fragment.key()));
            assert!(fragment.position() < 134 && packet.starts_with(fragment.bytes()));
            assert_eq!(fragment.root(), fragment.to_buf().view().root());
        }
    }
    if let Ok(set) = WholeSet::from_image(bytes.to_vec().into()) {
        assert_eq!(set.fragments().len(), set.coding().shape.total());
        assert!(set.batch_ends().iter().all(|&end| end as usize <= set.payload().len()));
    }
});
