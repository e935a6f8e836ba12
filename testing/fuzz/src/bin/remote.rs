//! A token with any header, and the cutting of any ranges into batches.
#![no_main]

#[allow(dead_code)]
#[path = "../../../../crates/api/src/remote/assembly.rs"]
mod assembly;

use arbitrary::Arbitrary;
use keelway_proto::{Abandoned, FollowKind, Range, Token};

const SLOTS: usize = 4;

#[derive(Arbitrary, Debug)]
enum Step {
    /// The parts that each end a batch, and the rest.
    Range(Vec<Vec<u8>>, Vec<u8>),
    End,
}

fn check_token(text: &str, header: &[u8]) {
    let Ok(token) = text.parse::<Token>() else { return };
    let (scheme, shown) = header.split_at(header.len().min(7));
    let is_right = scheme.eq_ignore_ascii_case(b"bearer ") && shown == text.trim().as_bytes();
    assert_eq!(token.is_shown_by(header), is_right);
    assert_eq!(token.is_shown_by(&[token.header().as_bytes(), header].concat()), header.is_empty());
}

fn check_batches(steps: Vec<(u8, Step)>) {
    let (mut assembly, mut begun) =
        (assembly::Assembly::default(), [const { Some(vec![]) }; SLOTS]);
    for (slot, step) in steps {
        let slot = u64::from(slot) % SLOTS as u64;
        let (begun, mut expected, mut given) = (&mut begun[slot as usize], vec![], vec![]);
        let event = match step {
            Step::End => {
                *begun = None;
                FollowKind::Abandoned(Abandoned { slot, ..Abandoned::default() })
            }
            Step::Range(parts, rest) => {
                let (mut data, mut batch_ends) = (vec![], vec![]);
                for part in parts {
                    data.extend_from_slice(&part);
                    batch_ends.push(data.len() as u32);
                    expected.extend(
                        begun.as_mut().map(|it| (slot, [std::mem::take(it), part].concat())),
                    );
                }
                begun.iter_mut().chain([&mut data]).for_each(|it| it.extend_from_slice(&rest));
                FollowKind::Range(Range { slot, data: data.into(), batch_ends, ..Range::default() })
            }
        };
        assembly.take(&event, None, |it, batch| given.push((it.slot, batch.to_vec())));
        expected.retain(|it| !it.1.is_empty());
        assert_eq!(given, expected);
    }
}

libfuzzer_sys::fuzz_target!(|input: (&str, &[u8], Vec<(u8, Step)>)| {
    check_token(input.0, input.1);
    check_batches(input.2);
});
