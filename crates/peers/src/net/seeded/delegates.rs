//! Seeded tests of delegates, and of a thief who has a delegate's key.

use rand::SeedableRng;
use rand::rngs::StdRng;
use tokio::time::sleep;

use super::DRAIN;
use super::world::{LISTED, Machine, SPARE, TIP, World, address, endpoint, key};
use crate::net::{Contact, Endpoint, Note, Rank, RankProof, Record, RecordError, UncheckedRecord};
use crate::{Grant, Lapse, Upload};

const MEMBER: u16 = 1;
const PEERS: [Machine; 3] = [(0, LISTED), (2, LISTED), (3, LISTED)];
const THIEF: Machine = (MEMBER, 2);
const LAST_SLOT: u64 = 2 * TIP;
const HIGHEST: Rank = Rank { takeover: u64::MAX, since: u64::MAX, instance: 0, stands_in_for: 0 };

/// Each number has a key of its own, and is the time of its delegation.
fn delegate(number: u16) -> Endpoint {
    let own = endpoint(100 + number, false);
    let grant = Grant {
        identity: key(MEMBER),
        delegate: own.identity(),
        chain_version: 1,
        first_slot: 0,
        last_slot: LAST_SLOT,
        issued_unix_ms: number.into(),
    };
    own.with_delegation(grant.sign(&*endpoint(MEMBER, false).signer).unwrap())
}

fn highest_record(by: &Endpoint) -> Record {
    let contact = Contact::new(address(THIEF), Upload::default(), Default::default(), &*by.signer);
    Record::sign_under(by.delegation, contact, (u64::MAX, HIGHEST), &*by.signer, 1).unwrap()
}

impl World {
    fn start_with(&mut self, machine: Machine, endpoint: Endpoint, takeover: u64) {
        self.stop(machine);
        let mut folder = self.folders.remove(&machine).unwrap_or_else(|| self.new_folder(machine));
        (folder.endpoint, folder.takeover) = (endpoint, takeover);
        folder.is_new &= takeover == 0;
        self.folders.insert(machine, folder);
        self.start(machine);
    }

    async fn with_delegate(seed: u64) -> Self {
        let rng = StdRng::seed_from_u64(seed);
        let mut world =
            if seed % 2 == 1 { Self::at_rest(4, 50, rng) } else { Self::open(&[1; 4], 50, rng) };
        PEERS.into_iter().for_each(|peer| world.start(peer));
        world.start_with((MEMBER, LISTED), delegate(1), 0);
        sleep(3 * DRAIN).await;
        world.assert_member_is((MEMBER, LISTED));
        world
    }

    #[track_caller]
    fn assert_member_is(&self, machine: Machine) {
        assert_eq!(self.directory(machine).unwrap().summary().role.to_string(), "member");
        assert_eq!(PEERS.map(|peer| self.sends_to(peer, MEMBER)), [Some(address(machine)); 3]);
    }
}

#[tokio::test(start_paused = true)]
async fn a_thief_of_the_highest_rank_loses_to_a_newer_delegation_and_to_the_identity() {
    for seed in 0..24 {
        println!("seed {seed}");
        let (mut world, stolen) = (World::with_delegate(seed).await, highest_record(&delegate(1)));
        world.network.lock().thieves.insert(address(THIEF));
        world.start_with(THIEF, delegate(1), u64::MAX);
        let offer = |world: &World, peer| {
            world.directory(peer).unwrap().update(|it| it.take_record(stolen.bytes()))
        };
        PEERS.into_iter().for_each(|peer| offer(&world, peer).unwrap());
        sleep(3 * DRAIN).await;
        world.assert_member_is(THIEF);

        // The owner comes back on its old machine or on a new one.
        let (owner, machine) = (
            if seed % 4 < 2 { delegate(2) } else { endpoint(MEMBER, false) },
            (MEMBER, u16::from(seed % 8 < 4)),
        );
        world.start_with(machine, owner.clone(), 0);
        for restarts in [false, true] {
            for peer in PEERS.into_iter().filter(|_| restarts && seed % 2 == 0) {
                world.start_with(peer, endpoint(peer.0, false), 0);
            }
            sleep(5 * DRAIN).await;
            world.assert_member_is(machine);
            // The identity may greet a peer before its record has come, and then hears of the takeover.
            let stands_in = world.directory(machine).unwrap().summary().stands_in;
            assert!(!stands_in || owner.delegation.is_none());
            for peer in PEERS {
                assert_eq!(offer(&world, peer), Err(RecordError::Stale));
                let filed = world.directory(peer).unwrap().record(&key(MEMBER)).unwrap();
                assert!(filed.signatory() == owner.signatory() && filed.issued < u64::MAX);
            }
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_delegate_that_was_replaced_gets_proof_of_it_and_is_no_member() {
    for seed in 0..8 {
        let mut world = World::with_delegate(seed).await;
        world.cut_if(true, [(MEMBER, LISTED), (MEMBER, 1)]);
        world.start_with(
            (MEMBER, 1),
            if seed < 4 { delegate(2) } else { endpoint(MEMBER, false) },
            0,
        );
        sleep(3 * DRAIN).await;
        world.assert_member_is((MEMBER, 1));
        assert_eq!(world.role_names(MEMBER), ["joining", "member"]);
        let lapse = world.directory((MEMBER, LISTED)).unwrap().endpoint().lapse();
        assert!(matches!(lapse, Some(Lapse::Replaced(_))));
    }
}

#[tokio::test(start_paused = true)]
async fn a_spare_leaves_a_replaced_delegate_that_goes_on_answering() {
    for seed in 0..8 {
        let (mut world, spare, new) =
            (World::with_delegate(seed).await, (MEMBER, SPARE), (MEMBER, 1));
        world.start(spare);
        sleep(DRAIN).await;
        world.network.lock().thieves.insert(address((MEMBER, LISTED)));
        world.cut_if(true, [(MEMBER, LISTED), new]);
        // Only the old node is its entrypoint.
        world
            .directory(spare)
            .unwrap()
            .state()
            .membership
            .entrypoints
            .retain(|at| *at == address((MEMBER, LISTED)));
        world.directory((MEMBER, LISTED)).unwrap().take_over(delegate(1)).unwrap();
        sleep(DRAIN).await;
        world.start_with(new, if seed < 4 { delegate(2) } else { endpoint(MEMBER, false) }, 0);
        sleep(3 * DRAIN).await;
        assert_eq!(world.looks_at(spare, MEMBER), address(new), "seed {seed}");
        assert_eq!(world.directory(new).unwrap().placement().borrow().spares, [address(spare)]);
    }
}

#[tokio::test(start_paused = true)]
async fn a_second_node_with_the_delegates_key_gives_way_on_a_proof_that_a_peer_carries() {
    let mut world = World::with_delegate(0).await;
    world.cut_if(true, [(MEMBER, LISTED), (MEMBER, 1)]);
    world.start_with((MEMBER, 1), delegate(1), 0);
    sleep(3 * DRAIN).await;
    assert_eq!(world.role_names(MEMBER), ["member", "spare"]);
}

#[tokio::test(start_paused = true)]
async fn past_its_last_slot_a_delegate_keeps_its_duty_but_has_no_voice_and_no_tickets() {
    let world = World::with_delegate(0).await;
    let [peer, own] = [PEERS[0], (MEMBER, LISTED)].map(|it| world.directory(it).unwrap());
    let proof = RankProof::new(HIGHEST, 7, &delegate(1));
    for (tip, holds) in [(LAST_SLOT, true), (LAST_SLOT + 1, false)] {
        [&peer, &own].iter().for_each(|it| it.set_tip(Some(tip)));
        for record in [None, Some(highest_record(&delegate(1)).bytes().to_vec())] {
            let note = Note {
                from: key(MEMBER).0,
                to: key(0).0,
                nonce: 7,
                is_answer: false,
                record,
                last_move: None,
            };
            let (_, signature) = Note::parse(&note.sign(&delegate(1))).unwrap();
            assert_eq!(note.is_signed(&signature, &peer.endpoint()), holds);
        }
        assert_eq!(proof.check(7, &own.endpoint()).is_some(), holds);
        assert_eq!(peer.parties(tip).iter().any(|it| it.identity == key(MEMBER)), holds);
        assert_eq!(world.role_names(MEMBER) == ["member"], holds);
        assert!(world.sends_to(PEERS[0], MEMBER).is_some());
    }
}

#[test]
fn a_record_under_another_members_or_chains_delegation_is_forged() {
    for (member, chain_version, holds) in [(MEMBER, 1, true), (2, 1, false), (MEMBER, 2, false)] {
        let mut node = delegate(1);
        let grant = Grant { identity: key(member), chain_version, ..*node.delegation.unwrap() };
        node.delegation = grant.sign(&*endpoint(member, false).signer).ok();
        let record = UncheckedRecord::parse(highest_record(&node).bytes()).unwrap();
        assert_eq!(record.check(1).is_ok(), holds);
    }
}

#[tokio::test(start_paused = true)]
async fn a_checked_delegation_vouches_for_no_changed_copy() {
    let world = World::with_delegate(0).await;
    let (peer, mut thief) = (world.directory(PEERS[0]).unwrap(), delegate(1));
    let take = |by: &Endpoint| peer.update(|it| it.take_record(highest_record(by).bytes()));
    let (grant, signature): (Grant, [u8; 64]) =
        borsh::from_slice(&borsh::to_vec(&thief.delegation.unwrap()).unwrap()).unwrap();
    let longer = borsh::to_vec(&(Grant { last_slot: u64::MAX, ..grant }, signature)).unwrap();
    thief.delegation = Some(borsh::from_slice(&longer).unwrap());
    assert_eq!([take(&thief), take(&thief)], [Err(RecordError::Forged), Err(RecordError::Forged)]);
    assert_eq!(take(&delegate(1)), Ok(()));
}
