//! A ledger that sequences for early followers, whatever its disk is doing.

use std::time::Duration;

use keelway_intake::Load;
use keelway_ledger::Audience;
use keelway_log::Position;
use keelway_types::{Event, Record};

use crate::rig::*;

const SLOT: u64 = 9;

/// Has a worker recover the set a third of a millisecond later, as at full load.
fn arrive(rig: &mut Rig, set: &Set) {
    rig.now.monotonic += Duration::from_micros(333);
    let packets = Vec::from_iter(set.fragments[1..33].iter().map(|bytes| from_network(bytes)));
    rig.pipeline.worker.step(&packets, rig.now, Load::Normal);
    while rig.pipeline.worker.check_unverified(rig.now) {}
    rig.pipeline.books.sequence(&rig.pipeline.shared, rig.now);
}

/// Returns the size of the commit that the step wrote, or 0.
fn step(rig: &mut Rig) -> usize {
    let before = rig.pipeline.books.log().undurable_bytes();
    let stepped = rig.pipeline.books.step(&rig.pipeline.shared, |_| rig.setup.window, || rig.now);
    rig.logged.extend(stepped.unwrap().logged);
    before.saturating_sub(rig.pipeline.books.log().undurable_bytes())
}

fn previewed_ranges(rig: &Rig) -> usize {
    let previews = rig.pipeline.books.previews();
    let next = |(at, _): &(Position, Event)| previews.next_range(at.after());
    std::iter::successors(previews.next_range(Position::default()), next).count()
}

#[test]
fn sets_share_a_commit_for_5_ms_only_if_all_consumers_are_early_and_a_block_never_waits() {
    for (audience, commits) in [(Audience::Mixed, 100..=100), (Audience::Early, 6..=8)] {
        let (mut rig, sets) = (Rig::new(), block(SLOT, &[EVEN; 100]));
        rig.pipeline.books.set_audience(audience, usize::MAX);
        let has_committed = |set: &&Set| {
            arrive(&mut rig, set);
            step(&mut rig) > 0
        };
        assert!(commits.contains(&sets.iter().filter(has_committed).count()), "{audience:?}");
        rig.assert_delivered(&sets);
    }
}

/// Bug 4003.
#[test]
fn a_commit_of_tiny_sets_ends_when_they_have_used_its_memory() {
    let (mut rig, tiny) = (Rig::new(), keelway_fragment::Shape { k: 1, m: 1 });
    rig.pipeline.books.limit_commit_memory(32 << 10);
    let sets = block(SLOT, &[tiny; 100]);
    let taken = sets[1..].iter().position(|set| {
        rig.pipeline.ingest(&[from_network(&set.fragments[0])], rig.now, Load::Normal);
        rig.pipeline.ingest(&[from_network(&set.fragments[1])], rig.now, Load::Normal);
        rig.pipeline.books.commit_is_due()
    });
    assert!(taken.is_some_and(|it| (10..20).contains(&it)), "{taken:?}");
}

#[test]
fn what_waits_for_a_stalled_disk_is_bounded_and_leaves_a_full_log_within_its_limit() {
    const LOG_BYTES: u64 = 32 << 20;
    let mut rig = Rig::with(Setup {
        log_bytes: LOG_BYTES,
        segment_bytes: Some(512 << 10),
        ..Setup::default()
    });
    (0..8).for_each(|slot| rig.send(&everything(&block(slot, &[EVEN; 150]))));
    let (sets, used_bytes) = (block(SLOT, &[EVEN; 150]), rig.disk.used_bytes());
    assert!(rig.pipeline.books.log().reader().segments().start > 0);

    rig.pipeline.books.set_audience(Audience::Early, 2 << 20);
    sets.iter().for_each(|set| arrive(&mut rig, set));
    assert!((60..66).contains(&previewed_ranges(&rig)), "as far as memory allows");
    rig.pipeline.books.set_audience(Audience::Early, usize::MAX);
    while rig.pipeline.books.sequence_due() <= rig.now.monotonic {
        rig.pipeline.books.sequence(&rig.pipeline.shared, rig.now);
    }
    assert!((125..140).contains(&previewed_ranges(&rig)), "an eighth of the log");

    let is_block =
        |record| matches!(record, Record::Event { event: Event::Block { slot: SLOT, .. }, .. });
    while !rig.logged.iter().any(|it| is_block(it.record)) {
        rig.now.monotonic += Duration::from_millis(1);
        assert!(step(&mut rig) < 300_000);
        assert!(rig.disk.used_bytes() <= used_bytes.max(LOG_BYTES) + 300_000);
    }
    assert_eq!(previewed_ranges(&rig), 0);
    rig.crash_and_start();
    rig.assert_delivered(&sets);
}

#[test]
fn an_idle_log_is_sealed_once_and_by_another_thread() {
    let (mut rig, mut seals) = (Rig::new(), 0);
    rig.pipeline.books.set_audience(Audience::Early, usize::MAX);
    step(&mut rig);
    arrive(&mut rig, &block(SLOT, &[EVEN])[0]);
    for _ in 0..30 {
        rig.now.monotonic += Duration::from_millis(100);
        let (books, steps) = (&mut rig.pipeline.books, rig.disk.steps());
        books.finish(rig.now).unwrap();
        let begun = books.begin(&rig.pipeline.shared, |_| rig.setup.window, rig.now).unwrap();
        assert_eq!(rig.disk.steps(), steps, "the ledger's own thread has written");
        if let Some(write) = begun.write {
            assert!(begun.overlaps);
            seals += usize::from(books.log().undurable_bytes() == 0);
            write.run();
        }
    }
    assert_eq!(seals, 1);
}

#[test]
fn a_closed_commit_is_written_though_it_holds_only_a_checkpoint() {
    // Any checkpoint is then as large as a commit may be.
    let mut rig = Rig::with(Setup { segment_bytes: Some(512), ..Setup::default() });
    step(&mut rig);
    arrive(&mut rig, &block(SLOT, &[EVEN])[0]);
    let (books, shared) = (&mut rig.pipeline.books, &rig.pipeline.shared);
    books.set_audience(Audience::Mixed, usize::MAX);
    let write = books.begin(shared, |_| rig.setup.window, rig.now).unwrap().write.unwrap();
    books.sequence(shared, rig.now);
    write.run();
    books.finish(rig.now).unwrap();
    assert!(books.log().has_closed_commit());
    step(&mut rig);
    assert!(!rig.pipeline.books.log().has_closed_commit());
}
