//! A delegation's file, and its form in handshakes and records.
#![no_main]

use std::sync::LazyLock;

use keelway_fragment::Keypair;
use keelway_peers::{Delegation, Grant};

static REAL: LazyLock<Delegation> = LazyLock::new(|| {
    let [member, node] = [1, 2].map(|seed| Keypair::from_seed([seed; 32]));
    let (identity, delegate) = (member.public(), node.public());
    let grant = Grant {
        identity,
        delegate,
        chain_version: 7,
        first_slot: 10,
        last_slot: 20,
        issued_unix_ms: 5,
    };
    grant.sign(&member).unwrap()
});

libfuzzer_sys::fuzz_target!(|input: (u16, u8, &[u8])| {
    let (at, removed, bytes) = input;
    let splice = |real: &[u8]| {
        let (head, tail) = real.split_at(usize::from(at) % (real.len() + 1));
        [head, bytes, tail.get(removed.into()..).unwrap_or_default()].concat()
    };
    for text in [bytes, &splice(REAL.to_json().as_bytes())] {
        assert!(Delegation::from_json(text).ok().is_none_or(|it| it == *REAL));
    }
    for wire in [bytes, &splice(&borsh::to_vec(&*REAL).unwrap())] {
        if let Ok(it) = borsh::from_slice::<Delegation>(wire) {
            assert_eq!(borsh::to_vec(&it).unwrap(), wire);
            assert_eq!(it.check(it.chain_version).is_ok(), it == *REAL);
        }
    }
});
