//! Members that have only a key of their own, and a delegation.

use std::path::PathBuf;
use std::sync::Arc;
use std::time::SystemTime;

use keelway_node::settings::Upstream;
use keelway_node::{Grant, Host, Node, NodeError, Schedule, Settings};
use keelway_peers::net::Takeover;

use crate::rig::*;

/// Added to a member's number, gives that of its node's key.
const OWN: usize = 100;
const LAST_SLOT: u64 = TIP + 5;

fn grant(member: usize) -> Grant {
    Grant {
        identity: key(member).public(),
        delegate: key(OWN + member).public(),
        chain_version: CHAIN,
        first_slot: TIP,
        last_slot: LAST_SLOT,
        issued_unix_ms: 10,
    }
}

fn renewal(member: usize) -> Grant {
    Grant { last_slot: 2 * TIP, issued_unix_ms: 11, ..grant(member) }
}

impl Rig {
    fn delegation_file(&self, member: usize) -> PathBuf {
        self.folder.path().join(format!("delegation-{member}"))
    }

    fn delegate(&self, member: usize, grant: Grant) -> Settings {
        let signer = (0..OWN).map(key).find(|it| it.public() == grant.identity).unwrap();
        std::fs::write(self.delegation_file(member), grant.sign(&signer).unwrap().to_json())
            .unwrap();
        Settings { delegation: Some(self.delegation_file(member)), ..self.settings.clone() }
    }

    fn start_with_key(&mut self, node: usize, own: usize, settings: Settings) {
        let started = self.try_start_as(node, own, settings).unwrap();
        started.set_tip(Some(TIP));
        self.nodes.insert(node, started);
    }

    async fn start_delegates(&mut self, count: usize) {
        (0..count).for_each(|it| self.start_with_key(it, OWN + it, self.delegate(it, grant(it))));
        self.until_all_serve(count).await;
    }

    /// Waits until all are members, and have so many ticket keys.
    async fn until_all_serve(&self, keys: usize) {
        self.until_ready().await;
        let serves = |(&number, node): (&usize, &Node)| {
            self.member(number).role == "member"
                && node.status().flood.unwrap().ticket_holders as usize == keys
        };
        until("all are members with tickets", || self.nodes.iter().all(serves)).await;
    }

    /// Node 0 leads, and each node gets the block, with a set's worth of it under tickets. Keyrings follow a
    /// move a moment after the status does, so that may take a further block.
    async fn lead_with_tickets(&self, first: u64) {
        let ticketed = |node: &Node| {
            let status = node.status();
            status.flood.unwrap().ticketed_packets as i64 - status.outcomes["probe"] as i64
        };
        let last = first + LAST_SLOT - TIP;
        for slot in first..=last {
            let (block, before) =
                (Block::new(slot, 8, 0), Vec::from_iter(self.nodes.values().map(ticketed)));
            self.nodes[&0].submit_fragments(block.fragments()).await.unwrap();
            self.all_deliver(&block).await;
            let has_more = |(node, before): (&Node, &i64)| ticketed(node) >= before + 64;
            let all_have_more = || self.nodes.values().zip(&before).all(has_more);
            if slot == last || all_have_more() {
                return until("fragments come with tickets", all_have_more).await;
            }
        }
    }
}

#[tokio::test]
async fn a_renewal_needs_no_restart_before_or_after_the_last_slot() {
    let mut rig = Rig::new(3);
    rig.start_delegates(3).await;
    rig.lead_with_tickets(TIP).await;
    let renew = |member| {
        rig.delegate(member, renewal(member));
        assert_eq!(rig.nodes[&member].reload().unwrap().need_restart, [""; 0]);
    };
    [0, 1].into_iter().for_each(renew);
    rig.nodes.values().for_each(|node| _ = node.set_tip(Some(LAST_SLOT + 1)));
    until("the third is out", || rig.member(2).role == "joining" && rig.counts(2).connected == 0)
        .await;
    assert_eq!(rig.member(2).delegation.unwrap().lapse, "ended with slot 1005");
    rig.nodes[&2].reload().expect("it must still get its next schedule");
    let refusal = rig.nodes[&2].force_identity(Arc::new(key(OWN + 2))).unwrap_err();
    assert!(refusal.to_string().ends_with("ended with slot 1005"));
    until("it has no ticket", || rig.nodes[&0].status().flood.unwrap().ticket_holders == 2).await;
    assert_eq!([0, 1].map(|it| rig.member(it).role), ["member"; 2]);

    renew(2);
    rig.until_all_serve(3).await;
    rig.lead_with_tickets(LAST_SLOT + 1).await;
}

#[tokio::test]
async fn a_bad_delegation_is_refused_and_changes_nothing() {
    let mut rig = Rig::new(1);
    let (other_key, other_chain) = (
        Grant { delegate: key(9).public(), ..renewal(0) },
        Grant { chain_version: 8, ..renewal(0) },
    );
    let unsuited = [(other_key, "is for the key"), (other_chain, "is for chain version 8, not 7")];
    for (bad, why) in unsuited {
        let refusal = rig.try_start_as(0, OWN, rig.delegate(0, bad)).err().unwrap().to_string();
        assert!(refusal.contains(why), "{refusal}");
    }
    assert_eq!(rig.folder.path().join("0").read_dir().unwrap().count(), 0);
    rig.start_with_key(0, OWN, rig.delegate(0, grant(0)));
    let before = rig.member(0).delegation;
    let assert_refused = |why: &str| {
        let refusal = rig.nodes[&0].reload().unwrap_err().to_string();
        assert!(refusal.contains(why), "{refusal}");
        assert_eq!(rig.member(0).delegation, before);
    };
    for (bad, why) in unsuited.into_iter().chain([
        (Grant { identity: key(1).public(), ..renewal(0) }, "was started with one from"),
        (Grant { issued_unix_ms: 9, ..renewal(0) }, "was issued before"),
        (Grant { first_slot: TIP + 1, ..renewal(0) }, "does not begin until slot 1001"),
        (Grant { first_slot: 0, last_slot: TIP - 1, ..renewal(0) }, "ended with slot 999"),
    ]) {
        rig.delegate(0, bad);
        assert_refused(why);
    }
    std::fs::remove_file(rig.delegation_file(0)).unwrap();
    assert_refused("can't be read");
    rig.delegate(0, renewal(0));
    std::fs::write(rig.folder.path().join("peers"), "nonsense").unwrap();
    assert_refused("peers");
}

#[tokio::test]
async fn a_spare_takes_over_with_the_delegates_key_and_then_with_the_members() {
    let mut rig = Rig::new(3);
    rig.settings.spares = vec![key(3).public()];
    rig.start_delegates(3).await;
    let settings = Settings { primary: Some(key(2).public()), ..rig.delegate(2, grant(2)) };
    rig.start_with_key(3, 3, settings);
    until("it is fed", || rig.member(2).spares.len() == 1).await;
    rig.until_ready().await;
    assert!(!rig.member(3).delegation.unwrap().in_use);
    rig.stop(2);
    let place = rig.nodes[&3].set_identity(Arc::new(key(OWN + 2))).unwrap();
    assert!(place.role == "member" && place.delegation.unwrap().in_use);
    rig.until_moved(&[0, 1], 1).await;
    rig.lead_with_tickets(TIP).await;

    let place = rig.nodes[&3].set_identity(Arc::new(key(2))).unwrap();
    assert!(place.role == "member" && place.delegation.unwrap().lapse.contains("replaced"));
    assert!(rig.nodes[&3].set_identity(Arc::new(key(OWN + 2))).is_err());
}

#[tokio::test]
async fn a_spare_that_has_taken_over_for_good_renews_the_delegation() {
    let mut rig = Rig::new(1);
    let settings = Settings {
        primary: Some(key(0).public()),
        listen: rig.address(1),
        data_dir: rig.folder.path().join("1"),
        ..rig.delegate(0, grant(0))
    };
    let edited = Settings { primary: None, ..settings.clone() };
    let host = Host {
        signer: Some(Arc::new(key(1))),
        settings: Some(Arc::new(move || Ok(edited.clone()))),
        ..Host::default()
    };
    rig.nodes.insert(1, Node::start_with(settings, host).unwrap());
    rig.nodes[&1].set_tip(Some(TIP));
    rig.nodes[&1].force_identity(Arc::new(key(OWN))).unwrap();
    rig.nodes[&1].reload().expect("the file is unchanged");
    rig.delegate(0, renewal(0));
    rig.nodes[&1].reload().unwrap();
    assert_eq!(rig.member(1).delegation.unwrap().last_slot, 2 * TIP);
}

#[tokio::test]
async fn a_member_restarts_as_a_delegate_and_names_substitutes_for_a_dead_relay() {
    let mut rig = Rig::running(4).await;
    rig.until_all_serve(4).await;
    [0, 3].into_iter().for_each(|node| rig.stop(node));
    let issued_unix_ms = SystemTime::UNIX_EPOCH.elapsed().unwrap().as_millis() as u64 + 1000;
    rig.start_with_key(0, OWN, rig.delegate(0, Grant { issued_unix_ms, ..renewal(0) }));
    rig.until_all_serve(4).await;
    // Peers take keyed permits once they have the new ticket key.
    for slot in TIP.. {
        rig.nodes.values().for_each(|node| _ = node.set_tip(Some(slot)));
        let block = Block::new(slot, 8, 0);
        rig.nodes[&0].submit_fragments(block.fragments()).await.unwrap();
        rig.all_deliver(&block).await;
        let status = rig.nodes[&0].status();
        if status.relay.unwrap().substituted > 0
            && status.flood.unwrap().ticketed_packets > status.outcomes["probe"] + 64
        {
            break;
        }
    }
}

#[tokio::test]
async fn an_observer_names_the_member_and_is_fed_by_its_delegate() {
    let mut rig = Rig::new(1);
    rig.settings.observers = 1;
    rig.start_delegates(1).await;
    let observer = Node::start(Settings {
        listen: rig.address(1),
        data_dir: rig.folder.path().join("1"),
        owners: Some(1),
        upstream: vec![Upstream { key: Some(key(0).public()), address: rig.address(0) }],
        ..Settings::default()
    });
    rig.nodes.insert(1, observer.unwrap());
    rig.until_ready().await;
    let block = Block::new(TIP, 3, 0);
    rig.nodes[&0].submit_fragments(block.fragments()).await.unwrap();
    rig.all_deliver(&block).await;
}

#[tokio::test]
async fn an_observer_drops_a_replaced_delegate_for_good_and_lets_others_correct_its_leaders() {
    const STOLEN: usize = 1;
    let mut rig = Rig::new(3);
    rig.settings.observers = 1;
    // The thief keeps away from the members, which would tell it of its replacement.
    let own_list = rig.folder.path().join("thief's peers");
    std::fs::write(&own_list, format!("{} {} 1", key(STOLEN).public(), rig.address(STOLEN)))
        .unwrap();
    let thief = Settings { peers: Some(own_list), ..rig.delegate(STOLEN, renewal(STOLEN)) };
    rig.start_with_key(STOLEN, OWN + STOLEN, thief);
    let false_leaders = Schedule::from_leaders([(2 * TIP, key(9).public())]);
    rig.nodes[&STOLEN].add_schedule(&false_leaders).unwrap();
    rig.start(0);
    rig.nodes[&0].add_schedule(&Schedule::from_leaders([(2 * TIP, key(0).public())])).unwrap();
    rig.observe(5, &[STOLEN, 0]);
    until("it trusts the first", || rig.goes_by(5, 2 * TIP, 9)).await;

    // The member's new node feeds no observers, so only the other upstream can tell of it.
    let new = Grant { delegate: key(2 * OWN).public(), issued_unix_ms: 12, ..renewal(STOLEN) };
    let path = rig.delegation_file(6);
    std::fs::write(&path, new.sign(&key(STOLEN)).unwrap().to_json()).unwrap();
    let settings = Settings { delegation: Some(path), observers: 0, ..rig.settings.clone() };
    rig.start_with_key(6, 2 * OWN, settings);
    until("the other upstream corrects it", || rig.goes_by(5, 2 * TIP, 0)).await;

    [0, 5, 6].into_iter().for_each(|node| rig.stop(node));
    rig.observe(5, &[STOLEN, 0]);
    let trouble = || rig.nodes[&5].status().upstreams[0].trouble.clone();
    until("it still refuses the thief", || trouble().contains("was replaced")).await;
    assert!(rig.goes_by(5, 2 * TIP, 0));
}

#[tokio::test]
async fn members_that_feed_nobody_tell_an_observer_that_the_own_key_has_ended_a_delegation() {
    const STOLEN: usize = 1;
    let mut rig = Rig::new(3);
    [0, 2].into_iter().for_each(|node| rig.start(node));
    let thief = Settings { observers: 1, ..rig.delegate(STOLEN, renewal(STOLEN)) };
    rig.start_with_key(STOLEN, OWN + STOLEN, thief);
    rig.observe(5, &[STOLEN]);
    rig.until_noted(5, "witness").await;

    rig.start_as(6, STOLEN, rig.settings.clone());
    let refuses = |rig: &Rig| rig.nodes[&5].status().upstreams[0].trouble.contains("was replaced");
    until("it drops the thief", || refuses(&rig)).await;
    // The word of kind 2 has no address.
    rig.until_noted(5, &format!("signer {} 02", key(STOLEN).public())).await;

    [0, 2, 5, 6].into_iter().for_each(|node| rig.stop(node));
    rig.observe(5, &[STOLEN]);
    until("it still refuses the thief", || refuses(&rig)).await;
}

/// Bugs 5501 and 5513. The delegation was issued at 10 ms.
#[tokio::test]
async fn a_start_whose_settings_contradict_its_takeover_is_refused_and_erases_nothing() {
    let (rig, spare) = (Rig::new(2), OWN + 7);
    let file = rig.folder.path().join("0/takeover");
    std::fs::create_dir_all(file.parent().unwrap()).unwrap();
    let settings = Settings { primary: Some(key(0).public()), ..rig.delegate(0, grant(0)) };
    for (taken, at_ms, sealer, own, contradiction) in [
        (0, 9, spare, spare, Some("`delegation`")),
        (0, 9, OWN, OWN, Some("`delegation`")),
        (0, 11, spare, spare + 1, Some("`identity`")),
        (0, 11, spare, spare, None),
        (OWN, 9, spare, spare, None),
    ] {
        let it = Takeover::new(key(taken).public(), at_ms, Some(key(taken).seed()), &key(sealer));
        let stored = Takeover::file_with(&it.line());
        std::fs::write(&file, &stored).unwrap();
        match (rig.try_start_as(0, own, settings.clone()), contradiction) {
            (Ok(node), None) => assert_eq!(node.status().identity, key(0).public().to_string()),
            (Err(error @ NodeError::TakeoverContradicted { .. }), Some(setting)) => {
                let text = error.to_string();
                assert!(text.contains(setting) && text.contains(file.to_str().unwrap()), "{text}");
            }
            (outcome, _) => panic!("{:?} where {contradiction:?} is due", outcome.err()),
        }
        assert_eq!(std::fs::read_to_string(&file).unwrap(), stored);
    }
}
