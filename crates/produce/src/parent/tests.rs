use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use super::*;

const SLOT: u64 = 100_000;
const FIRST: u64 = SLOT - 150;

fn block(slot: u64) -> BlockName {
    (slot, [slot as u8; 32])
}

/// Each partner names these slots, and has listed so many seconds ago.
fn evidence(logged: Option<u64>, partners: &[&[u64]], seconds: u64) -> Evidence {
    let listed_at = Instant::now();
    let named = partners.iter().map(|it| (1, it.iter().copied().map(block).collect())).collect();
    let lists = Some(Lists { listed_at, named, empty_below: 0 });
    let now = listed_at + Duration::from_secs(seconds);
    Evidence { slot: SLOT, first: FIRST, logged: logged.map(block), lists, ..Evidence::at(now) }
}

impl Evidence {
    fn with_old(self, outcome: Fetched) -> Self {
        let fetched = self.old_blocks().into_iter().map(|it| (it, outcome)).collect();
        Self { fetched, sought_old_at: self.lists.as_ref().map(|it| it.listed_at), ..self }
    }

    fn on_new_chain(mut self) -> Self {
        self.lists.iter_mut().for_each(|it| it.empty_below = u64::MAX);
        self
    }
}

/// Bug 12003.
#[test]
fn a_newer_block_that_most_partners_name_is_awaited_without_end() {
    let (old, new) = (SLOT - 20, SLOT - 1);
    for partners in [&[&[new][..]][..], &[&[new], &[new]], &[&[new], &[new - 1], &[]]] {
        assert_eq!(evidence(Some(old), partners, 999).parent(), Err(Doubt::Lacks(new)));
        assert_eq!(evidence(Some(new), partners, 0).parent(), Ok(Some(block(new))));
    }
}

/// Bug 12004.
#[test]
fn a_block_that_few_name_costs_two_seconds_and_an_older_or_later_one_nothing() {
    let (old, new) = (SLOT - 20, SLOT - 1);
    for partners in [&[&[new][..], &[]][..], &[&[new], &[new], &[], &[]]] {
        assert_eq!(evidence(Some(old), partners, 1).parent(), Err(Doubt::Lacks(new)));
        assert_eq!(evidence(Some(old), partners, 2).parent(), Ok(Some(block(old))));
    }
    let others: &[u64] = &[old - 1, SLOT, SLOT + 1];
    assert_eq!(evidence(Some(old), &[others, others], 0).parent(), Ok(Some(block(old))));
}

#[test]
fn most_is_by_weight_and_never_one_partner_of_several() {
    for (weights, waits) in [([9, 9, 1, 1], true), ([1, 1, 9, 1], false), ([99, 0, 1, 1], false)] {
        let mut evidence = evidence(Some(SLOT - 9), &[], 9);
        let names =
            |(at, weight)| (weight, vec![block(SLOT - 1); usize::from(at < 2 && weight > 0)]);
        evidence.lists.as_mut().unwrap().named =
            weights.into_iter().enumerate().map(names).collect();
        assert_eq!(evidence.parent().is_err(), waits, "{weights:?}");
    }
}

/// Bug 12002.
#[test]
fn an_empty_log_builds_on_its_peers_old_block_once_that_is_checked() {
    let head: &[u64] = &[FIRST - 500];
    let asked = |outcome| evidence(None, &[head, head], 999).with_old(outcome).parent();
    assert_eq!(asked(Fetched::Checked), Ok(Some(block(head[0]))));
    assert_eq!([Fetched::Coming, Fetched::Absent].map(asked), [Err(Doubt::Lacks(head[0])); 2]);
    // Bug 13401.
    assert_eq!(asked(Fetched::Unscheduled), Err(Doubt::LacksLeader(head[0])));
}

/// Bug 12002.
#[test]
fn no_parent_takes_enough_empty_lists_and_no_known_block() {
    assert_eq!(evidence(None, &[&[]], 999).parent(), Err(Doubt::MayHaveBegun));
    let new = |partners: &[&[u64]], seconds| evidence(None, partners, seconds).on_new_chain();
    assert_eq!(new(&[&[]], 0).parent(), Ok(None));
    assert_eq!(new(&[&[SLOT - 1], &[]], 29).parent(), Err(Doubt::Lacks(SLOT - 1)));
    assert_eq!(new(&[&[SLOT - 1], &[]], 30).parent(), Ok(None));
    assert_eq!(new(&[&[FIRST - 1], &[]], 0).with_old(Fetched::Absent).parent(), Ok(None));
    let later = Evidence { later: Some(SLOT + 1), ..new(&[], 0) };
    assert_eq!(later.parent(), Err(Doubt::BeganLater(SLOT + 1)));
    assert_eq!(Evidence { seats: Seats::ONE.then(0, 4), ..later }.parent(), Ok(None));
}

#[test]
fn a_block_that_is_too_far_back_to_name_begins_no_second_chain() {
    let far = SLOT - 65_536;
    let lone = |slot| Evidence { lists: None, ..evidence(Some(slot), &[], 0) }.parent();
    assert_eq!([far, far + 1].map(lone), [Err(Doubt::TooFar(far)), Ok(Some(block(far + 1)))]);
    assert_eq!(evidence(None, &[&[far]], 99).on_new_chain().parent(), Err(Doubt::TooFar(far)));
}

/// Bug 13005.
#[test]
fn a_new_members_empty_list_does_not_outweigh_a_block_that_the_node_has_heard_of() {
    let new = evidence(None, &[&[]], 99).on_new_chain();
    assert_eq!(new.parent(), Ok(None));
    assert_eq!(Evidence { has_heard_of_block: true, ..new }.parent(), Err(Doubt::HasBegun));
}

/// Bug 12007.
#[test]
fn after_a_halt_a_chain_of_ones_own_goes_on_from_the_newest_block_of_any_seat() {
    let (seats, [older, last]) = (Seats::ONE.then(0, 4), [20, 23]);
    let halted = |logged, named: &[&[u64]]| Evidence {
        spans_halts: true,
        seats,
        ..evidence(logged, named, 99)
    };
    assert_eq!(halted(Some(last), &[&[older, last]]).parent(), Ok(Some(block(last))));
    for logged in [None, Some(older)] {
        let lacking = halted(logged, &[&[older, last]]);
        assert_eq!(lacking.clone().with_old(Fetched::Coming).parent(), Err(Doubt::Lacks(last)));
        assert_eq!(lacking.with_old(Fetched::Checked).parent(), Ok(Some(block(last))));
    }
    assert_eq!(halted(Some(last), &[&[SLOT - 1]]).parent(), Err(Doubt::Lacks(SLOT - 1)));
}

#[test]
fn other_seats_blocks_are_awaited_only_by_a_node_that_has_no_parent() {
    let of_four = |logged, named: &[u64]| {
        Evidence { seats: Seats::ONE.then(0, 4), ..evidence(logged, &[named, named], 0) }.parent()
    };
    assert_eq!(of_four(Some(SLOT - 40), &[SLOT - 1]), Ok(Some(block(SLOT - 40))));
    assert_eq!(of_four(Some(SLOT - 41), &[SLOT - 1]), Ok(Some(block(SLOT - 41))));
    assert_eq!(of_four(Some(SLOT - 1), &[SLOT - 1, SLOT - 40]), Err(Doubt::Lacks(SLOT - 40)));
    assert_eq!(of_four(None, &[SLOT - 1]), Err(Doubt::Lacks(SLOT - 1)));
}

/// Most partners hold the seat's true head, and the others name anything.
#[test]
fn seeded_liars_neither_hide_the_head_nor_stall_a_node_that_has_it() {
    for seed in 0..20_000 {
        let mut rng = ChaCha8Rng::seed_from_u64(seed);
        let (count, liars) = (rng.random_range(1..=8), rng.random_range(0..3));
        let honest = rng.random_range(liars + 1..6);
        let head = SLOT - u64::from(count) * rng.random_range(1..200);
        let mut partners = vec![vec![head, SLOT + 1]; honest];
        let mut lie = || Vec::from_iter((0..3).map(|_| rng.random_range(SLOT - 3000..SLOT + 9)));
        partners.extend((0..liars).map(|_| lie()));
        let partners = Vec::from_iter(partners.iter().map(Vec::as_slice));
        let logged = [None, Some(head - u64::from(count)), Some(head)][rng.random_range(0..3)];
        let seconds = rng.random_range(0..40);
        let mut evidence = evidence(logged, &partners, seconds).on_new_chain();
        evidence.seats = Seats::ONE.then(0, count);
        evidence = evidence.with_old(Fetched::Coming);
        let is_fetched = rng.random() && evidence.fetched.contains_key(&block(head));
        evidence.fetched.extend(is_fetched.then_some((block(head), Fetched::Checked)));
        let has_head = is_fetched || logged == Some(head);
        match evidence.parent() {
            Ok(parent) => assert!(has_head && parent == Some(block(head)), "seed {seed}"),
            Err(_) => assert!(!has_head || liars > 0 && seconds < 2, "seed {seed}"),
        }
    }
}
