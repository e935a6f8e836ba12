use super::*;

const NAME: PublicKey = PublicKey([1; 32]);
const MEMBER: Role = Role::Member { takeover: 0 };

fn sound() -> Evidence {
    let now = Instant::now();
    let lists = Some(Lists { listed_at: now, named: [].into(), empty_below: 0 });
    let partners = Some(Partners { name: NAME, heard_at: Some(now), lists, has_source: true });
    Evidence {
        reported: Readiness { mark_is_logged: true, partners, ..Readiness::default() },
        health: Ok(()),
        agreement: Ok(()),
        chain: Ok(()),
        leaders: Ok(()),
        tip: Ok(()),
        takes_blocks: Ok(()),
        place: Some((MEMBER, NAME)),
        now,
    }
}

fn bad() -> Result<(), String> {
    Err("bad".into())
}

/// Whether the node serves, denies, is ready, has lists and leads.
fn answers(evidence: Evidence) -> [bool; 5] {
    let Verdict { serves, denies, ready, lists, leads, .. } = evidence.judge();
    [serves.is_ok(), denies.is_ok(), ready.is_ok(), lists.is_ok(), leads.is_ok()]
}

type Fault = (fn(&mut Evidence), [u8; 5]);

const FAULTS: [Fault; 14] = [
    (|it| it.reported.mark_is_logged = false, [0, 0, 0, 1, 0]),
    (|it| it.reported.peers = bad(), [0, 0, 0, 0, 0]),
    (|it| it.reported.lag = Some("cut off".into()), [1, 1, 0, 1, 0]),
    (|it| it.reported.is_observer = true, [1, 1, 1, 1, 0]),
    (|it| it.health = bad(), [1, 1, 0, 1, 0]),
    (|it| it.chain = bad(), [1, 1, 0, 1, 0]),
    (|it| it.leaders = bad(), [1, 0, 1, 1, 1]),
    (|it| it.tip = bad(), [1, 1, 1, 1, 0]),
    (|it| it.takes_blocks = bad(), [1, 1, 0, 1, 0]),
    (|it| it.place.as_mut().unwrap().0 = Role::Spare, [1, 1, 1, 1, 0]),
    (|it| it.place.as_mut().unwrap().0 = Role::Joining, [1, 1, 1, 1, 0]),
    // It has taken a key over since repair's last step.
    (|it| it.place.as_mut().unwrap().1 = PublicKey([2; 32]), [1, 1, 1, 0, 0]),
    (|it| it.reported.partners.as_mut().unwrap().lists = None, [1, 1, 1, 0, 0]),
    // It was paused, and nothing else has noticed yet.
    (|it| it.now += ANSWER_LASTS, [1, 1, 1, 0, 0]),
];

#[test]
fn each_fault_withholds_just_its_own_answers_whatever_other_faults_there_are() {
    for chosen in 0..1 << FAULTS.len() {
        let (mut evidence, mut expected) = (sound(), [true; 5]);
        for (_, (apply, left)) in FAULTS.iter().enumerate().filter(|(at, _)| chosen >> at & 1 == 1)
        {
            apply(&mut evidence);
            expected = std::array::from_fn(|at| expected[at] && left[at] == 1);
        }
        assert_eq!(answers(evidence), expected, "{chosen:b}");
    }
}

#[test]
fn a_node_that_lets_consumers_in_before_it_has_caught_up_offers_no_parent() {
    let mut evidence = sound();
    (evidence.reported.peers, evidence.reported.serves_all_calls) = (bad(), true);
    assert_eq!(answers(evidence), [true, true, false, false, false]);
}

#[test]
fn a_node_without_peers_leads_on_its_own_log() {
    let mut evidence = Evidence { place: None, ..sound() };
    (evidence.reported.partners, evidence.now) = (None, evidence.now + ANSWER_LASTS);
    let Verdict { lists, leads, .. } = evidence.judge();
    assert_eq!((lists, leads), (Ok(None), Ok(())));
}
