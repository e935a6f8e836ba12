//! Pages are counted for the whole process, so this test has one to itself.

#[allow(dead_code)]
#[path = "pipeline/rig.rs"]
mod rig;

use keelway_fragment::idle_fragment_bytes;
use keelway_types::{Command, SetMemory};

use self::rig::*;

#[test]
fn neither_witnesses_nor_other_sets_keep_the_pages_of_sets_that_the_owner_has_let_go() {
    let mut rig = Rig::new();
    let forget = |rig: &mut Rig, slot| {
        rig.pipeline.shared.owner().command(Command::Forget { slot });
        rig.send(&[]);
    };
    // Each takes 16 MB, and the sequencer has two fragments of every set.
    let [alone, one, other] = [9, 10, 11].map(|slot| block(slot, &[EVEN; 400]));
    alone.iter().for_each(|set| rig.send(&set.fragments[2..33]));
    forget(&mut rig, 9);
    assert!(idle_fragment_bytes() < 2 << 20, "witnesses keep {}", idle_fragment_bytes());

    let mixed = one.iter().zip(&other).flat_map(|(one, other)| [one, other]);
    mixed.for_each(|set| rig.send(&set.fragments[2..33]));
    forget(&mut rig, 10);
    assert!(idle_fragment_bytes() > 12 << 20);
    for _ in 0..10 {
        let (reserved_bytes, idle_bytes) = (32 << 20, 12 << 20);
        let memory = SetMemory { reserved_bytes, free_bytes: Some(-1), idle_bytes };
        rig.now.monotonic += SLOT_DURATION;
        rig.pipeline.shared.owner().note_memory(memory, rig.now.monotonic);
    }
    assert!(idle_fragment_bytes() < 2 << 20, "other sets keep {}", idle_fragment_bytes());

    let roomy = SetMemory { reserved_bytes: 1 << 30, free_bytes: None, idle_bytes: 0 };
    rig.pipeline.shared.owner().note_memory(roomy, rig.now.monotonic);
    other.iter().for_each(|set| rig.send(&set.fragments[..1]));
    rig.assert_delivered(&other);
}
