//! Attacks that once took a node past a bound. `cargo run --release -p keelway-sim --bin search` looks for new ones.

use keelway_sim::search::{Cost, Finding};

/// `least` shows that the attack still presses on its cost.
fn assert_within_bounds(recipe: &str, cost: Cost, least: u64) {
    assert_passes_only(&[], recipe, cost, least);
}

/// For an expected failure: the attack must pass just these bounds.
fn assert_passes_only(bounds: &[Cost], recipe: &str, cost: Cost, least: u64) {
    let finding = Finding::new(recipe.parse().unwrap());
    let attack = finding.describe();
    let costs = finding.costs.unwrap_or_else(|error| panic!("{error:#}: {attack}"));
    let excesses: Vec<_> = costs.excesses().map(|cost| (cost, costs[cost])).collect();
    assert!(costs.excesses().eq(bounds.iter().copied()), "{excesses:?}: {attack}");
    assert!(costs[cost] >= least, "{cost} is only {}: {attack}", costs[cost]);
}

#[test]
fn sets_that_are_dropped_again_and_again() {
    assert_within_bounds("38", Cost::Events, 16_384);
}

#[test]
fn large_overlapping_sets_in_an_abandoned_slot() {
    assert_within_bounds("36.68", Cost::Relayed, 65_536);
}

#[test]
fn wide_sets_without_their_parity() {
    assert_within_bounds("51", Cost::Relayed, 131_072);
}

#[test]
fn a_conflict_in_every_set() {
    assert_within_bounds("26", Cost::Events, 4_000);
}

#[test]
fn a_flood_while_the_host_submits_its_block() {
    assert_within_bounds("27", Cost::MemoryBytes, 14 << 20);
}

#[test]
fn a_liar_whose_sets_cost_the_relay_a_little_less_than_honest_ones() {
    assert_within_bounds("85", Cost::Relayed, 100_000);
}

#[test]
fn wide_sets_that_fill_the_relays_upload() {
    assert_within_bounds("57", Cost::Relayed, 131_072);
}

#[test]
fn slots_that_are_left_open_behind_the_window() {
    assert_within_bounds("253", Cost::OpenSlots, 295);
}

#[test]
fn small_sets_that_are_released_in_the_order_of_the_log() {
    assert_within_bounds("1024", Cost::LogBytes, 20_000_000);
}

#[test]
fn sets_that_are_not_expensive_but_together_fill_the_relays_upload() {
    assert_within_bounds("2009.2108.2130", Cost::Relayed, 83_136);
}

/// An expected failure: bug 96.
#[test]
fn small_sets_that_cost_the_relay_less_than_blocks_without_parity() {
    assert_passes_only(&[Cost::RelayDelayMs], "2009.2108", Cost::Relayed, 10_000);
}

#[test]
fn backlogs_beside_a_block_without_parity_while_many_slots_are_open() {
    assert_within_bounds("5008", Cost::OpenSlots, 295);
}

#[test]
fn a_large_shuffled_slot_that_is_saved_up() {
    assert_within_bounds("73", Cost::LogBytes, 60_000_000);
}

#[test]
fn a_large_shuffled_slot_beside_full_blocks_while_many_slots_are_open() {
    assert_within_bounds("21.57", Cost::OpenSlots, 295);
}

#[test]
fn full_blocks_that_come_as_data_and_then_parity() {
    assert_within_bounds("97", Cost::LogBytes, 40_000_000);
}

#[test]
fn a_sync_of_a_second_at_full_load() {
    assert_within_bounds("184", Cost::LogBytes, 40_000_000);
}

/// An expected failure: bug 242.
#[test]
fn a_sync_of_a_second_at_full_load_in_tiny_sets_with_parity_last() {
    assert_passes_only(&[Cost::DelayAfterSlowSyncMs], "190", Cost::LogBytes, 40_000_000);
}

#[test]
fn honest_sets_as_relays_send_them_beside_slightly_cheaper_ones() {
    assert_within_bounds("130.11", Cost::Relayed, 40_000);
}

#[test]
fn twelve_lying_slots_that_fill_the_upload_beside_a_block_whose_parity_comes_last() {
    assert_within_bounds("396", Cost::Relayed, 10_000);
}

#[test]
fn the_smallest_honest_sets_alone() {
    assert_within_bounds("318.9", Cost::ConsumerDelayMs, 1);
}
