//! Each well-formedness rule, on both sides of its limit.

use keelway_fragment::Malformed::*;
use keelway_fragment::offset::*;
use keelway_fragment::*;

use crate::support::*;

/// Edits to header fields: offset, width in bytes, value.
type Edits<'a> = &'a [(usize, usize, u64)];

fn verdict(packet: &[u8], edits: Edits) -> Option<Malformed> {
    let mut packet = packet.to_vec();
    for (at, width, value) in edits {
        put(&mut packet, *at, &value.to_le_bytes()[..*width]);
    }
    Fragment::parse(&packet, CHAIN).err()
}

#[test]
fn data_rules() {
    let packet = &honest(&plan(32, 32)).fragments[0];
    let cases: &[(Edits, Option<Malformed>)] = &[
        (&[(CHAIN_VERSION, 2, 7)], Some(WrongChainVersion)),
        (&[(INDEX, 4, 199)], Some(BadPosition)),
        (&[(INDEX, 4, 263)], None),
        (&[(INDEX, 4, 264)], Some(BadPosition)),
        (&[(VARIANT, 1, 0x97), (SIZE, 2, 88), (INDEX, 4, 266)], None),
        (&[(VARIANT, 1, 0x97), (SIZE, 2, 88), (INDEX, 4, 267)], Some(BadPosition)),
        (&[(INDEX, 4, 456)], Some(BadPosition)),
        (&[(SET_INDEX, 4, 65_530), (INDEX, 4, 65_535)], None),
        (&[(SET_INDEX, 4, 65_530), (INDEX, 4, 65_536)], Some(BadIndex)),
        (&[(SET_INDEX, 4, u32::MAX as u64), (INDEX, 4, 0)], Some(BadPosition)),
        (&[(SIZE, 2, 87)], Some(BadSize)),
        (&[(SIZE, 2, 88)], None),
        (&[(SIZE, 2, 1051)], None),
        (&[(SIZE, 2, 1052)], Some(BadSize)),
        (&[(VARIANT, 1, 0xB6), (SIZE, 2, 987)], None),
        (&[(VARIANT, 1, 0xB6), (SIZE, 2, 988)], Some(BadSize)),
        (&[(FLAGS, 1, 0x7F)], None),
        (&[(FLAGS, 1, 0xFF)], None),
        (&[(FLAGS, 1, 0x80)], Some(BadFlags)),
        (&[(FLAGS, 1, 0xBF)], Some(BadFlags)),
        (&[(PARENT_OFFSET, 2, 100)], None),
        (&[(PARENT_OFFSET, 2, 101)], Some(BadParentOffset)),
        (&[(PARENT_OFFSET, 2, 0)], Some(BadParentOffset)),
        (&[(SLOT, 8, 0), (PARENT_OFFSET, 2, 0)], None),
        (&[(SLOT, 8, 0), (PARENT_OFFSET, 2, 1)], Some(BadParentOffset)),
    ];
    for (edits, expected) in cases {
        assert_eq!(verdict(packet, edits), *expected, "{edits:?}");
    }
}

#[test]
fn parity_rules() {
    let packet = &honest(&plan(32, 32)).fragments[32];
    let cases: &[(Edits, Option<Malformed>)] = &[
        (&[(CHAIN_VERSION, 2, 7)], Some(WrongChainVersion)),
        (&[(K, 2, 0), (M, 2, 40)], Some(BadShape)),
        (&[(K, 2, 40), (M, 2, 0)], Some(BadShape)),
        (&[(K, 2, 288)], Some(BadShape)),
        (&[(M, 2, 288)], Some(BadShape)),
        (&[(VARIANT, 1, 0x68), (K, 2, 67), (M, 2, 67)], None),
        (&[(VARIANT, 1, 0x68), (K, 2, 68), (M, 2, 67)], Some(BadShape)),
        (&[(VARIANT, 1, 0x68), (K, 2, 67), (M, 2, 68)], Some(BadShape)),
        (&[(M, 2, 33)], Some(BadShape)),
        (&[(M, 2, 1)], None),
        (&[(K, 2, 31), (M, 2, 1)], Some(BadShape)),
        (&[(J, 2, 31)], None),
        (&[(J, 2, 32)], Some(BadPosition)),
        (&[(J, 2, 256)], Some(BadPosition)),
        (&[(J, 2, 5), (INDEX, 4, 5)], None),
        (&[(J, 2, 5), (INDEX, 4, 4)], Some(BadIndex)),
        (&[(SET_INDEX, 4, 65_504)], None),
        (&[(SET_INDEX, 4, 65_505)], Some(BadIndex)),
        (&[(SET_INDEX, 4, u32::MAX as u64)], Some(BadIndex)),
        (&[(J, 2, 5), (INDEX, 4, 131_045)], None),
        (&[(J, 2, 5), (INDEX, 4, 131_046)], Some(BadIndex)),
        (&[(INDEX, 4, u32::MAX as u64)], Some(BadIndex)),
    ];
    for (edits, expected) in cases {
        assert_eq!(verdict(packet, edits), *expected, "{edits:?}");
    }
}

#[test]
fn only_chained_merkle_variants_of_height_1_to_8_are_known() {
    let packet = &honest(&plan(1, 1)).fragments[1];
    for variant in 0..=255 {
        let is_known =
            [0x60, 0x70, 0x90, 0xB0].iter().any(|kind| (kind + 1..=kind + 8).contains(&variant));
        assert_eq!(
            verdict(packet, &[(VARIANT, 1, variant)]) != Some(UnknownVariant),
            is_known,
            "{variant:#x}"
        );
    }
}

#[test]
fn short_packets_are_refused_and_long_ones_are_cut() {
    for packet in honest(&plan(1, 1)).fragments {
        for len in 0..packet.len() {
            assert_eq!(Fragment::parse(&packet[..len], CHAIN), Err(TooShort));
            assert_eq!(peek_key(&packet[..len]), (len >= 83).then_some(plan(1, 1).key));
        }
        assert_eq!(parse(&[&packet[..], b"trailer"].concat()).bytes(), packet);
    }
}

#[test]
fn positions_hold_only_what_a_set_can() {
    let mut positions: Positions = [133, 0, 64, 63].into_iter().collect();
    assert!(!positions.insert(64) && !positions.insert(134) && !positions.insert(255));
    assert!(!positions.contains(255));
    assert_eq!((positions.len(), positions.iter().collect::<Vec<_>>()), (4, vec![0, 63, 64, 133]));
}
