//! The decoders of records, notes and the calls for records.
#![no_main]

use std::sync::{Arc, LazyLock};

use keelway_fragment::Keypair;
use keelway_peers::Message;
use keelway_peers::net::{
    Endpoint, Mailbox, Note, Page, Query, Record, RecordError, UncheckedRecord,
};

const CHAIN: u16 = 7;
static OWN: LazyLock<Endpoint> =
    LazyLock::new(|| Endpoint::new(Arc::new(Keypair::from_seed([2; 32])), CHAIN));

libfuzzer_sys::fuzz_target!(|bytes: &[u8]| {
    if let Ok(record) = UncheckedRecord::parse(bytes) {
        assert!(record.bytes() == bytes && bytes.len() <= Record::MAX_BYTES);
        assert_eq!(record.check(CHAIN), Err(RecordError::Forged));

        // A member can sign anything.
        let key = Keypair::from_seed([1; 32]);
        let fields = [&key.public().0, &bytes[96..]].concat();
        let text = [&b"keelway record of a member 1"[..], &CHAIN.to_le_bytes(), &fields].concat();
        let signed = [&key.sign(&text)[..], &fields].concat();
        let record = UncheckedRecord::parse(&signed).unwrap();
        if record.delegation().is_some() {
            return assert_eq!(record.check(CHAIN), Err(RecordError::Forged));
        }
        let record = record.check(CHAIN).unwrap();
        let again = Record::sign(record.contact.clone(), (record.issued, record.rank), &key, CHAIN);
        // It ends with a tag and a second signature, which the input need not have.
        let again = again.unwrap();
        assert!(fields.starts_with(&again.bytes()[64..again.bytes().len() - 65]));
    }
    if let Some((note, signature)) = Note::parse(bytes) {
        assert!(Mailbox::default().offer(bytes) && !note.is_signed(&signature, &OWN));
    }
    if let Some(query) = Query::decode(bytes) {
        assert_eq!(query.encode(), bytes);
    }
    if let Some(page) = Page::decode(bytes) {
        assert_eq!(page.encode(), bytes);
    }
});
