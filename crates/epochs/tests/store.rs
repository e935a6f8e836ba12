//! The store of epochs, on a simulated disk.

use keelway_epochs::{Epochs, MOST_EPOCHS, Room, Source};
use keelway_fragment::PublicKey;
use keelway_log::{Disk, SimDisk};
use keelway_proto::SetEpochRequest;
use keelway_types::SlotTiming;

const CHAIN: u16 = 7;
const RPC: Source = Source::Rpc { genesis: [5; 32] };

/// 32 slots, all of one leader.
fn epoch(number: u64, leader: u8) -> SetEpochRequest {
    SetEpochRequest::new(number * 32, [[leader; 32]; 32], [([leader; 32], 10), ([9; 32], 5)])
}

fn from(needed_from: u64) -> Room {
    Room { needed_from, has_reserve: false }
}

fn add(epochs: &mut Epochs, disk: &SimDisk, source: Source, epoch: SetEpochRequest) {
    let tip = epoch.first_slot;
    let addition = epochs.plan(source, epoch, from(tip), &SlotTiming::default()).unwrap().unwrap();
    addition.store(disk).unwrap();
    *epochs = addition.after;
}

fn empty(seed: u64) -> (Epochs, SimDisk) {
    let disk = SimDisk::new(seed);
    (Epochs::load(&disk, CHAIN), disk)
}

fn count_files(disk: &SimDisk) -> usize {
    let mut count = 0;
    disk.list(&mut |_| count += 1).unwrap();
    count
}

#[test]
fn bad_and_contradicting_epochs_are_refused_with_their_cause() {
    let (mut epochs, disk) = empty(1);
    add(&mut epochs, &disk, Source::Host, epoch(1, 1));
    let epochs = Epochs::load(&disk, CHAIN);
    let plan = |change: fn(&mut SetEpochRequest)| {
        let mut epoch = epoch(1, 1);
        change(&mut epoch);
        epochs.plan(Source::Host, epoch, from(0), &SlotTiming::default()).map(|it| it.is_some())
    };
    let refuses =
        |cause, change| assert!(plan(change).unwrap_err().to_string().contains(cause), "{cause}");
    refuses("slots, not 0", |it| it.leaders.clear());
    refuses("slots don't fit", |it| it.first_slot = u64::MAX - 3);
    refuses("past the end", |it| it.leaders[7] = 2);
    refuses("not 31", |it| it.validators[0].identity.truncate(31));
    refuses("twice", |it| it.validators[1] = it.validators[0].clone());
    refuses("sum of its stakes", |it| it.validators[1].stake = u64::MAX);
    refuses("not 49", |it| it.slot_ms = Some(49));
    refuses("`proposers` must be from 1 to 32, not 33", |it| it.proposers = Some(33));
    refuses("another `proposers`", |it| it.proposers = Some(2));
    refuses("other bounds", |it| it.first_slot = 63);
    refuses("other bounds", |it| it.first_slot = 1);
    refuses("another leader for slot 39", |it| it.leaders[7] = 1);
    refuses("other stakes", |it| it.validators[1].stake += 1);
    refuses("another `slot_ms`", |it| it.slot_ms = Some(200));
    let reordered = plan(|it| {
        it.validators.reverse();
        it.leaders.fill(1);
    });
    assert_eq!([reordered, plan(|it| it.first_slot = 64)], [Ok(false), Ok(true)]);
}

#[test]
fn a_power_loss_at_any_step_leaves_a_whole_epoch_or_none() {
    let mut outcomes = [0, 0];
    for seed in 0..200 {
        let (mut epochs, disk) = empty(seed);
        add(&mut epochs, &disk, Source::Host, epoch(0, 1));
        let addition = epochs.plan(Source::Host, epoch(1, 2), from(0), &SlotTiming::default());
        let addition = addition.unwrap().unwrap();
        disk.crash_after(seed % 10);
        let is_confirmed = addition.store(&disk).is_ok();
        disk.power_loss();
        let found = Epochs::load(&disk, CHAIN);
        assert_eq!(found.faults().next(), None);
        let is_whole = found.leaders() == addition.after.leaders();
        assert!(is_whole || !is_confirmed && found.leaders() == epochs.leaders(), "seed {seed}");
        outcomes[usize::from(is_confirmed)] += 1;
    }
    assert!(!outcomes.contains(&0));
}

#[test]
fn a_damaged_file_is_named_and_left_out_until_its_epoch_comes_again() {
    let (mut epochs, disk) = empty(1);
    (0..2).for_each(|number| add(&mut epochs, &disk, Source::Host, epoch(number, 1)));
    disk.rot_at("32.host", 40);
    let mut epochs = Epochs::load(&disk, CHAIN);
    assert!(epochs.faults().next().unwrap().ends_with("32.host: its checksum is wrong"));
    assert_eq!(epochs.leaders().last_slot(), Some(31));
    add(&mut epochs, &disk, Source::Host, epoch(1, 1));
    for epochs in [epochs, Epochs::load(&disk, CHAIN)] {
        assert_eq!((epochs.faults().count(), epochs.leaders().len()), (0, 64));
    }
}

#[test]
fn another_chains_epochs_count_for_nothing_and_go() {
    let (mut epochs, disk) = empty(1);
    (0..3).for_each(|number| add(&mut epochs, &disk, RPC, epoch(number, 1)));
    let mut epochs = Epochs::load(&disk, CHAIN + 1);
    assert!(epochs.leaders().is_empty());
    add(&mut epochs, &disk, RPC, epoch(1, 2));
    assert_eq!(count_files(&disk), 1);
    assert_eq!(Epochs::load(&disk, CHAIN + 1).leaders().leader(40), Some(&PublicKey([2; 32])));
}

#[test]
fn only_past_epochs_make_room_and_their_slot_lengths_stay() {
    let (mut epochs, disk) = empty(1);
    let end = 2 * MOST_EPOCHS as u64 + 10;
    for number in 0..end {
        let slot_ms = [None, Some(200), Some(300)].get(number as usize).copied().flatten();
        add(&mut epochs, &disk, Source::Host, SetEpochRequest { slot_ms, ..epoch(number, 1) });
    }
    let (epochs, settings) = (Epochs::load(&disk, CHAIN), SlotTiming::default());
    let oldest = (end - MOST_EPOCHS as u64) * 32;
    assert_eq!((count_files(&disk), epochs.leaders().first_slot()), (MOST_EPOCHS, Some(oldest)));
    let timing = |changes: &[&str]| SlotTiming::new(changes.iter().map(|it| it.parse().unwrap()));
    assert_eq!(Ok(epochs.timing(&settings)), timing(&["200@32", "300@64"]));
    assert_eq!(Ok(epochs.timing(&timing(&["250@64"]).unwrap())), timing(&["200@32", "250@64"]));

    let fits =
        |number, tail| epochs.plan(Source::Host, epoch(number, 1), from(tail), &settings).is_ok();
    let outcomes = [fits(end, oldest + 31), fits(end, oldest + 32), fits(0, u64::MAX)];
    assert_eq!(outcomes, [false, true, false]);
}

#[test]
fn seats_and_rounds_change_apart_and_outlast_their_epochs() {
    let (mut epochs, disk) = empty(1);
    for number in 0..MOST_EPOCHS as u64 + 10 {
        let (proposers, slot_ms) = ((number == 1).then_some(16), (number == 2).then_some(50));
        let request = SetEpochRequest { proposers, slot_ms, ..epoch(number, 1) };
        add(&mut epochs, &disk, Source::Host, request);
    }
    let timing =
        |text: &str| SlotTiming::new(text.split(' ').map(|it| it.parse().unwrap())).unwrap();
    let in_force = Epochs::load(&disk, CHAIN).timing(&timing("200 100@96"));
    assert_eq!(in_force, timing("200 200x16@32 50x16@64 100x16@96"));
}

#[test]
fn real_epochs_are_bounded_by_their_size() {
    let (mut epochs, disk) = empty(1);
    let key = |number: u32| std::array::from_fn(|at| number.to_le_bytes()[at % 4]);
    let leaders = (0..432_000).map(|slot| key(slot / 4 % 5000));
    let epoch = SetEpochRequest::new(0, leaders, (0..5000).map(|it| (key(it), 1 << 50)));
    for first_slot in (0..40).map(|number| number * 432_000) {
        add(&mut epochs, &disk, RPC, SetEpochRequest { first_slot, ..epoch.clone() });
    }
    assert!((20..40).contains(&count_files(&disk)));
    assert!(epochs.leaders().bytes() <= 8 << 20 && disk.used_bytes() <= 33 << 20);
}

#[test]
fn a_setting_that_keeps_the_length_calls_off_an_epochs_change() {
    let (mut epochs, disk) = empty(1);
    add(&mut epochs, &disk, Source::Host, SetEpochRequest { slot_ms: Some(100), ..epoch(1, 1) });
    let settings = SlotTiming::new(["400", "400@32"].map(|it| it.parse().unwrap())).unwrap();
    assert_eq!(epochs.timing(&settings), SlotTiming::default());
    assert_ne!(epochs.timing(&SlotTiming::default()), SlotTiming::default());
}

#[test]
fn exact_stakes_replace_counts_of_slots_but_not_the_other_way() {
    let (mut epochs, disk) = empty(1);
    let counts = SetEpochRequest::new(32, [[1; 32]; 32], [([1; 32], 32)]);
    add(&mut epochs, &disk, RPC, counts.clone());
    add(&mut epochs, &disk, RPC, epoch(1, 1));
    assert!(epochs.plan(RPC, counts, from(0), &SlotTiming::default()).unwrap().is_none());
}

#[test]
fn revoked_leaders_of_upstreams_are_gone_from_the_disk_and_all_others_stay() {
    let (mut epochs, disk) = empty(1);
    for (number, source) in [(0, Source::Upstream), (1, Source::Upstream), (2, Source::Host)] {
        add(&mut epochs, &disk, source, epoch(number, 1));
    }
    epochs.revoke(&[8..=15, 32..=95], &disk).unwrap();
    disk.power_loss();
    let leaders = Epochs::load(&disk, CHAIN).leaders();
    let led = Vec::from_iter((0..96).filter(|&slot| leaders.leader(slot).is_some()));
    assert_eq!(led, Vec::from_iter((0..8).chain(16..32).chain(64..96)));
}

#[test]
fn the_last_revoked_leaders_judge_the_log_until_others_take_their_slots_or_their_room() {
    let (mut epochs, disk) = empty(1);
    let short = SetEpochRequest::new(0, [[2; 32]; 8], []);
    for given in [epoch(0, 1), short, epoch(1, 3)] {
        add(&mut epochs, &disk, Source::Upstream, given);
        epochs.revoke(&[0..=63], &disk).unwrap();
        disk.power_loss();
        epochs = Epochs::load(&disk, CHAIN);
    }
    let judges = |all: &Epochs| [0, 8, 32].map(|it| all.leaders_of_log().leader(it).unwrap().0[0]);
    assert!(epochs.leaders().is_empty());
    assert_eq!(judges(&epochs), [2, 1, 3]);
    add(&mut epochs, &disk, Source::Upstream, epoch(1, 4));
    assert_eq!((judges(&epochs), count_files(&disk)), ([2, 1, 4], 3));
    for number in 2..=MOST_EPOCHS as u64 {
        add(&mut epochs, &disk, Source::Upstream, epoch(number, 4));
    }
    assert_eq!([epochs.iter().count(), count_files(&disk)], [MOST_EPOCHS; 2]);
}
