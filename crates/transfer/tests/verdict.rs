//! The verdict on every mix of answers, and the time that a peer gets.

use std::time::Duration;

use keelway_signature::PublicKey;
use keelway_transfer::verdict::{
    ASK_AGAIN_PAUSE, ASK_AGAIN_TIME, PeerAnswer, Standpoint, Verdict, Waits,
};

const LACKS: PeerAnswer = PeerAnswer::Lacks { unreachable: 0 };
const PEER: PublicKey = PublicKey([1; 32]);

/// Every list of up to four answers, in every order.
fn mixes() -> Vec<Vec<(Standpoint, PeerAnswer)>> {
    let partly = PeerAnswer::Lacks { unreachable: u32::MAX };
    let words = [PeerAnswer::Found, LACKS, partly, PeerAnswer::Unknown, PeerAnswer::Unreachable];
    let voices = [Standpoint::Member, Standpoint::Upstream, Standpoint::Aside];
    let answers = voices.map(|standpoint| words.map(|answer| (standpoint, answer))).concat();
    let (mut all, mut next) = (vec![Vec::new()], 0);
    while all[next].len() < 4 {
        let mix = all[next].clone();
        all.extend(answers.iter().map(|it| [&mix[..], &[*it]].concat()));
        next += 1;
    }
    all
}

#[test]
fn every_mix_of_answers_gets_the_verdict_that_it_proves() {
    let mixes = mixes();
    assert_eq!(mixes.len(), 1 + 15 + 225 + 3375 + 50_625);
    for mix in mixes {
        let has = |answer| mix.iter().any(|it| it.1 == answer);
        let speakers = Vec::from_iter(mix.iter().filter(|it| it.0 != Standpoint::Aside));
        let is_alone =
            !speakers.is_empty() && speakers.iter().all(|it| it.1 == PeerAnswer::Unreachable);
        let verdict = Verdict::of(mix.iter().copied());
        assert_eq!(verdict, Verdict::of(mix.iter().rev().copied()), "{mix:?}");
        assert_eq!(verdict == Verdict::Found, has(PeerAnswer::Found), "{mix:?}");
        let nobody_has_it = verdict == Verdict::Missing { unreachable: 0 };
        assert_eq!(nobody_has_it, mix.iter().all(|it| it.1 == LACKS), "{mix:?}");
        match verdict {
            Verdict::Found => {}
            Verdict::AskAgain => assert!(has(PeerAnswer::Unknown), "{mix:?}"),
            Verdict::CutOff => assert!(is_alone && !has(PeerAnswer::Unknown), "{mix:?}"),
            Verdict::Missing { unreachable } => {
                let least = mix.iter().filter(|it| it.1 == PeerAnswer::Unreachable).count();
                assert!(!is_alone && !has(PeerAnswer::Unknown), "{mix:?}");
                assert!(unreachable as usize >= least, "{mix:?}");
            }
        }
    }
}

#[test]
fn members_count_once_each_and_two_upstreams_count_one_cluster() {
    let behind = |unreachable| PeerAnswer::Lacks { unreachable };
    let members =
        [behind(9), behind(1), LACKS, PeerAnswer::Unreachable].map(|it| (Standpoint::Member, it));
    assert_eq!(Verdict::of(members), Verdict::Missing { unreachable: 3 });
    let upstreams = [behind(2), behind(2)].map(|it| (Standpoint::Upstream, it));
    assert_eq!(Verdict::of(upstreams), Verdict::Missing { unreachable: 2 });
}

#[test]
fn a_peer_is_unreachable_only_once_it_has_been_asked_for_the_whole_time() {
    let (mut waits, secs) = (Waits::default(), Duration::from_secs);
    let mut now = Duration::ZERO;
    while now < ASK_AGAIN_TIME {
        waits.note_unknown(PEER, now, now);
        assert_eq!(waits.answer_of(&PEER, None), PeerAnswer::Unknown);
        now += ASK_AGAIN_PAUSE;
    }
    waits.note_unknown(PEER, now, now);
    assert_eq!(waits.answer_of(&PEER, Some(secs(60))), PeerAnswer::Unreachable);
    assert_eq!(
        waits.answer_of(&PEER, Some(secs(1))),
        PeerAnswer::Unknown,
        "the node was away itself"
    );

    waits.note_unknown(PEER, secs(60), secs(60));
    waits.note_unknown(PEER, secs(70), secs(70));
    assert_eq!(waits.answer_of(&PEER, None), PeerAnswer::Unknown, "nobody asked meanwhile");
    waits.note_unknown(PEER, secs(70), secs(76));
    assert_eq!(waits.answer_of(&PEER, None), PeerAnswer::Unreachable);
    waits.note_answer(&PEER);
    assert_eq!(waits.answer_of(&PEER, None), PeerAnswer::Unknown);
}
