use std::sync::Arc;

use keelway_fragment::PublicKey;

use super::*;

const TIP: u64 = 12_000;

struct Member {
    tip: u64,
    motion: TipMotion,
    set: SlotTiming,
    timing: SlotTiming,
    schedule: Schedule,
}

fn timing(text: &str) -> SlotTiming {
    SlotTiming::new(text.split(' ').map(|it| it.parse().unwrap())).unwrap()
}

fn leaders(first: u64, turn: u64) -> Schedule {
    Schedule::from_leaders((first..2 * TIP).map(|it| (it, PublicKey([(it / turn % 4) as u8; 32]))))
}

impl Member {
    fn new(text: &str) -> Self {
        let (set, timing) = (SlotTiming::default(), timing(text));
        Self { tip: TIP, motion: TipMotion::ByClock, set, timing, schedule: leaders(0, 1) }
    }

    fn own(&self) -> Own<'_> {
        let Self { tip, motion, timing, schedule, .. } = self;
        Own { tip: *tip, motion: *motion, timing, paced: timing, schedule }
    }

    /// So many of five peers have this member's view, and the others are silent.
    fn among_five(&self, count: usize, age_s: u64) -> Tally {
        let view = Arc::new(self.own().view(&self.set));
        let heard = Heard { view, age: Duration::from_secs(age_s), votes: 1 };
        Tally { heard: vec![heard; count], majority: 3 }
    }
}

/// The timing of a node that states the changes of `stated` itself, once it has learned from the `tally`.
fn taught(stated: &[Steps; 2], learned: [Steps; 2], tally: &Tally, last: u64) -> SlotTiming {
    let timing_with = |learned: &[Steps; 2]| {
        let both = |at: usize| learned[at].clone().into_iter().chain(stated[at].clone()).collect();
        SlotTiming::from_steps([both(0), both(1)]).unwrap()
    };
    timing_with(&learn(learned, tally, last, timing_with))
}

#[test]
fn most_peers_contradict_a_node_and_a_few_do_not() {
    let node = Member::new("400");
    let other_leaders = Member { schedule: leaders(0, 2), ..Member::new("400") };
    for (peer, cause) in [
        (Member::new("400 400x4@8000"), "`proposers` than this node's 1"),
        (Member::new("200"), "`slot-ms` than this node's 400"),
        (other_leaders, "other leaders"),
    ] {
        assert_eq!(node.own().chain_verdict(&peer.among_five(2, 0)), Ok(()));
        let tally = peer.among_five(3, 0);
        assert!(node.own().chain_verdict(&tally).unwrap_err().contains(cause), "{cause}");
        assert!(node.own().differs(&tally.heard[0], TIP));
    }
}

#[test]
fn a_coming_change_an_unknown_leader_and_a_tip_on_the_other_side_of_a_change_contradict_nothing() {
    let node = Member::new("400 400x4@11990");
    for peer in [
        Member::new("400 400x4@11990 50x4@12004"),
        Member { schedule: leaders(TIP - 3, 1), ..Member::new("400 400x4@11990") },
        Member { tip: 11_989, ..Member::new("400 400x4@11990") },
    ] {
        let tally = peer.among_five(5, 0);
        assert_eq!(node.own().chain_verdict(&tally), Ok(()));
        assert!(!node.own().differs(&tally.heard[0], TIP));
    }
}

#[test]
fn only_most_peers_moving_tips_over_4_s_behind_stop_a_leader() {
    let stops = |behind: u64, motion, count, age_s| {
        let peer = Member { tip: TIP - behind, motion, ..Member::new("400") };
        Member::new("400").own().tip_verdict(&peer.among_five(count, age_s)).is_err()
    };
    assert_eq!([10, 11].map(|it| stops(it, TipMotion::Rises, 3, 0)), [false, true]);
    assert!(!stops(200, TipMotion::Rises, 2, 0));
    assert!(!stops(200, TipMotion::Stands, 5, 0));
    // A clock has run on since its report, whereas a host may have done anything.
    assert_eq!([60, 61].map(|it| stops(it, TipMotion::ByClock, 3, 20)), [false, true]);
    assert!(!stops(200, TipMotion::Rises, 3, 20));
}

#[test]
fn lost_changes_come_from_most_peers_where_the_node_names_none() {
    let (chain, none) = ("400 100x4@4000 100x2@8000", <[Steps; 2]>::default);
    let tally = |count| Member::new(chain).among_five(count, 0);
    assert_eq!(taught(&none(), none(), &tally(3), TIP), timing(chain));
    assert_eq!(taught(&none(), none(), &tally(2), TIP), timing("400"));
    assert_eq!(taught(&none(), none(), &tally(3), 7999), timing("400 100x4@4000"));
    let stated = [Steps::from([(4000, 200)]), Steps::new()];
    assert_eq!(taught(&stated, none(), &tally(3), TIP), timing("400 200x4@4000 200x2@8000"));
}

#[test]
fn the_first_value_is_learned_from_an_epoch_but_not_from_a_setting() {
    let (by_epoch, none) = (Member::new("400x4"), <[Steps; 2]>::default);
    assert_eq!(taught(&none(), none(), &by_epoch.among_five(3, 0), TIP), timing("400x4"));
    let by_setting = Member { set: timing("400x4"), ..by_epoch };
    assert_eq!(taught(&none(), none(), &by_setting.among_five(3, 0), TIP), timing("400"));
}

#[test]
fn a_learned_change_outlasts_silence_but_not_a_denial_by_most() {
    let learned = || [Steps::new(), Steps::from([(4000, 4)])];
    let after = |count| {
        taught(&Default::default(), learned(), &Member::new("400").among_five(count, 0), TIP)
    };
    assert_eq!([2, 3].map(after), ["400 400x4@4000", "400"].map(timing));
}
