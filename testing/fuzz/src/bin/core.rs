//! Worker, owner, sequencer and ledger, against a leader who signs anything and a network that spoils it.
#![no_main]

use std::collections::{BTreeMap, BTreeSet};

use arbitrary::Arbitrary;
use keelway_fragment::{EncodedSet, Root, SignedSet, WholeSet};
use keelway_fuzz::{AnySet, CHAIN, Flips, LEADER, SCHEDULE, SLOTS, feed, image_of, start};
use keelway_ledger::{Logged, Pipeline};
use keelway_log::SimDisk;
use keelway_types::{Event, Now, Record, Window, decode_fragments, verify_proof};

#[derive(Arbitrary, Debug)]
enum Step {
    Sign(AnySet),
    /// Some positions of one set, perhaps each with a byte changed on the way.
    Send {
        set: u8,
        positions: u16,
        spoil: Option<(u16, u8)>,
    },
    /// One set's image, as a peer sends it to a node that is catching up.
    Transfer {
        set: u8,
        flips: Flips,
    },
    Wait,
    /// Slots below this one expire, or become a gap if they were missed.
    PassSlots(u8),
    Restart {
        cleanly: bool,
    },
}

#[derive(Default)]
struct Seen {
    /// For each slot the next index and the last root, or `None` once it has ended.
    slots: BTreeMap<u64, Option<(u32, Root)>>,
    proven: BTreeSet<(u64, &'static str)>,
}

impl Seen {
    fn commit(&mut self, pipeline: &mut Pipeline, signed: &[EncodedSet]) {
        for Logged { position, record } in pipeline.books.commit(Now::default()).unwrap() {
            let Record::Event { event, .. } = record else { continue };
            let blob = |position| pipeline.books.log().blob(position).unwrap();
            match event {
                Event::Range { slot, start, end, root, chained_root, set, .. } => {
                    let before = self.slots.insert(slot, Some((end, root)));
                    assert!(
                        before == Some(Some((start, chained_root))) || (before, start) == (None, 0)
                    );
                    let rebuilt = WholeSet::from_image(blob(set)).unwrap().fragments();
                    let original = signed.iter().find(|set| set.root == root).unwrap();
                    assert!(rebuilt.iter().map(AsRef::as_ref).eq(&original.fragments));
                }
                Event::Block { slot, id, end, .. } => {
                    assert_eq!(self.slots.insert(slot, None), Some(Some((end, id))));
                }
                Event::Abandoned { slot, .. } => {
                    assert_ne!(self.slots.insert(slot, None), Some(None))
                }
                Event::Gap { start, end } => {
                    (start..end).for_each(|slot| assert_eq!(self.slots.insert(slot, None), None));
                }
                Event::Conflict { slot, kind, .. } if self.proven.insert((slot, kind.name())) => {
                    let proof = decode_fragments(&blob(position)).unwrap();
                    verify_proof(kind, slot, &proof, &SCHEDULE, CHAIN).unwrap();
                }
                _ => {}
            }
        }
    }
}

libfuzzer_sys::fuzz_target!(|steps: Vec<Step>| {
    let disk = SimDisk::new(1);
    let mut pipeline = start(&disk, 64 << 20).unwrap();
    let (mut signed, mut seen, mut now) = (Vec::new(), Seen::default(), Now::default());
    for step in steps.into_iter().take(48) {
        match step {
            Step::Sign(set) => signed.push(set.sign(&signed)),
            Step::Send { set, positions, spoil } => {
                let Some(set) = signed.iter().rev().nth(usize::from(set % 8)) else { continue };
                let chosen =
                    (0..).zip(&set.fragments).filter(|(at, _)| positions >> (at % 16) & 1 == 1);
                let mut packets: Vec<_> = chosen.map(|(_, fragment)| fragment.clone()).collect();
                if let Some((at, bits)) = spoil {
                    packets.iter_mut().for_each(|packet| packet[usize::from(at) % 1203] ^= bits);
                }
                let before = pipeline.counters().packets();
                feed(&mut pipeline, &packets, now);
                assert_eq!(pipeline.counters().packets() - before, packets.len() as u64);
            }
            Step::Transfer { set, flips } => {
                let Some(set) = signed.iter().rev().nth(usize::from(set % 8)) else { continue };
                let read =
                    image_of(set, &flips).and_then(|it| WholeSet::from_image(it.into()).ok());
                let checked = SignedSet::check_all(Vec::from_iter(read), &LEADER.public());
                for whole in &checked {
                    assert!(whole.fragments().iter().map(AsRef::as_ref).eq(&set.fragments));
                }
                pipeline.shared.owner().take_whole(checked, Window::EVERYTHING, now);
                pipeline.tick(now);
            }
            Step::Wait => while pipeline.run_next_timer(&mut now) {},
            Step::PassSlots(slot) => {
                let below = u64::from(slot % (SLOTS + 1));
                let window = Window { expire_below: below, gap_below: below, ..Window::EVERYTHING };
                pipeline.books.tick(window, now);
            }
            Step::Restart { cleanly } => {
                if cleanly {
                    pipeline.shut_down(now);
                    pipeline.books.stop();
                    seen.commit(&mut pipeline, &signed);
                }
                disk.power_loss();
                pipeline = start(&disk, 64 << 20).unwrap();
            }
        }
        seen.commit(&mut pipeline, &signed);
    }
});
