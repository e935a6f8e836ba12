//! Of the running nodes that have one key, one ends up as the member, and the right one.

use std::net::SocketAddr;

use keelway_node::Settings;
use keelway_peers::net::{Greeting, Protocol};
use tokio::net::TcpListener;
use tokio::sync::watch;
use tokio::time::timeout;

use crate::cuttable::{Cuttable, PRIMARY, SPARE, TWIN, proxy};
use crate::moves::greeting;
use crate::rig::{PATIENCE, Rig, TIP, endpoint, key, until};

#[tokio::test]
async fn a_takeover_that_no_peer_has_heard_of_outlasts_a_restart() {
    let mut net = Cuttable::new().await;
    net.cut(&[SPARE], &[0, 1, PRIMARY]);
    net.rig.take_over(SPARE, PRIMARY);
    net.restart_with_the_members_key(SPARE);
    net.cut(&[], &[]);
    net.until_roles(["spare", "member"]).await;
    net.rig.until_moved(&[0, 1], 1).await;
}

#[tokio::test]
async fn two_members_that_each_have_a_peer_settle_on_one() {
    let mut net = Cuttable::new().await;
    net.cut(&[PRIMARY, 1], &[0, TWIN]);
    net.start_as(TWIN, PRIMARY);
    net.rig.until_role(TWIN, "member").await;
    net.cut(&[], &[]);
    let says = |role: &str| [PRIMARY, TWIN].iter().any(|&it| net.rig.member(it).role == role);
    until("one has given way", || says("spare") && says("member")).await;
    net.rig.until_moved(&[0, 1], (net.rig.member(TWIN).role == "member").into()).await;
}

/// A member that a busy machine stalls for 0.6 s loses the place, so a seeded test says which one wins.
#[tokio::test]
async fn of_two_nodes_that_can_not_reach_each_other_one_becomes_a_spare() {
    let mut net = Cuttable::new().await;
    net.cut_primary_from(&[TWIN]);
    net.start_as(TWIN, PRIMARY);
    let says = |role: &str| [PRIMARY, TWIN].iter().any(|&it| net.rig.member(it).role == role);
    until("one has given way", || says("spare") && says("member")).await;
}

#[tokio::test]
async fn an_old_primary_only_stands_in_while_a_later_takeover_is_down() {
    let mut net = Cuttable::new().await;
    net.rig.stop(PRIMARY);
    net.fail_over().await;
    net.rig.stop(SPARE);
    net.start_as(PRIMARY, PRIMARY);
    net.rig.until_role(PRIMARY, "member").await;
    net.rig.until_moved(&[0, 1], 0).await;
    net.restart_with_the_members_key(PRIMARY);
    net.rig.until_role(PRIMARY, "member").await;
    assert!(net.rig.member(PRIMARY).stands_in);
    net.start_as(SPARE, PRIMARY);
    net.until_roles(["spare", "member"]).await;
    net.rig.until_moved(&[0, 1], 1).await;
}

#[tokio::test]
async fn a_node_on_a_new_folder_replaces_a_dead_takeover_for_good() {
    let mut net = Cuttable::new().await;
    net.rig.stop(PRIMARY);
    net.fail_over().await;
    net.rig.stop(SPARE);
    net.start_as(TWIN, PRIMARY);
    net.rig.until_role(TWIN, "member").await;
    let file = net.rig.folder.path().join(format!("{TWIN}/takeover"));
    let name = key(PRIMARY).public().to_string();
    let is_stored = || std::fs::read_to_string(&file).is_ok_and(|it| it.starts_with(&name));
    until("it has stored its place", is_stored).await;
    net.restart_with_the_members_key(TWIN);
    net.rig.until_role(TWIN, "member").await;
    net.start_as(SPARE, PRIMARY);
    net.rig.until_role(SPARE, "spare").await;
    assert_eq!(net.rig.member(TWIN).role, "member");
}

#[tokio::test]
async fn a_node_that_gave_way_does_not_win_again_with_its_old_takeover() {
    let mut net = Cuttable::new().await;
    net.fail_over().await;
    net.until_roles(["spare", "member"]).await;
    net.rig.until_ready().await;
    net.rig.take_over(PRIMARY, PRIMARY);
    net.until_roles(["member", "spare"]).await;
    net.rig.stop(SPARE);
    // As in a copy of the folder from before the fail back.
    net.rig.stop(PRIMARY);
    std::fs::write(net.rig.folder.path().join(format!("{PRIMARY}/takeover")), "\n").unwrap();
    net.start_as(PRIMARY, PRIMARY);
    net.rig.until_role(PRIMARY, "member").await;
    net.start_as(SPARE, PRIMARY);
    net.until_roles(["member", "spare"]).await;
}

#[tokio::test]
async fn a_takeover_that_an_earlier_release_stored_counts_only_once_peers_follow() {
    let mut net = Cuttable::new().await;
    let file = net.rig.folder.path().join(format!("{SPARE}/takeover"));
    let line = format!("{} 1234", key(PRIMARY).public());
    let upgrade = |net: &mut Cuttable| {
        net.rig.stop(SPARE);
        std::fs::write(&file, format!("{line}\n")).unwrap();
        net.start_as(SPARE, PRIMARY);
    };
    upgrade(&mut net);
    net.until_roles(["member", "spare"]).await;
    net.restart_with_the_members_key(SPARE);
    net.until_roles(["member", "spare"]).await;

    net.rig.stop(PRIMARY);
    upgrade(&mut net);
    let is_renewed = |text: String| text.starts_with(&line) && text.contains("checksum");
    until("it has stored its place", || std::fs::read_to_string(&file).is_ok_and(is_renewed)).await;
    net.rig.stop(SPARE);
    net.start_as(PRIMARY, PRIMARY);
    net.rig.until_role(PRIMARY, "member").await;
    net.start_as(SPARE, PRIMARY);
    net.until_roles(["spare", "member"]).await;
}

#[tokio::test]
async fn a_moved_node_whose_port_opens_late_becomes_the_member() {
    let mut rig = Rig::with_spare().await;
    rig.stop(2);
    rig.take_over(3, 2);
    rig.until_moved(&[0, 1], 1).await;
    rig.stop(3);
    let (address, cuts) = (rig.address(5), watch::Sender::default());
    let hidden = SocketAddr::new(address.ip(), address.port() + 1000);
    let closed = TcpListener::bind(address).await.unwrap();
    // A note would prove the key too, so the UDP port is closed as well.
    let settings = Settings { advertise: Some(address), ..rig.settings.clone() };
    rig.peers.resize(6, keelway_peers::Peer::new(key(5).public(), hidden, 1));
    rig.start_as(5, 2, settings);
    // Each peer calls back in one round of greetings after another.
    for _ in 0..6 {
        timeout(PATIENCE, closed.accept()).await.unwrap().unwrap();
        assert_eq!(rig.member(5).role, "joining");
    }
    tokio::spawn(proxy(closed, hidden, cuts.subscribe()));
    let (port, mut buffer) = (tokio::net::UdpSocket::bind(address).await.unwrap(), [0; 1500]);
    tokio::spawn(async move {
        while let Ok(length) = port.recv(&mut buffer).await {
            _ = port.send_to(&buffer[..length], hidden).await;
        }
    });
    rig.until_role(5, "member").await;
    rig.relays_to_all(0, TIP).await;
}

/// Node 1 says that node 0's key was taken over at an address where nothing runs. With four members,
/// one is down, so the liar is half of those that answer.
#[tokio::test]
async fn a_liar_neither_demotes_a_member_nor_keeps_it_joining() {
    for members in [2, 4] {
        let mut rig = Rig::new(members);
        let (liar, truth, nowhere) = (rig.address(1), rig.address(0), rig.address(8));
        let listener = TcpListener::bind(liar).await.unwrap();
        tokio::spawn(async move {
            let mut answers = 0;
            while let Ok((stream, _)) = listener.accept().await {
                let Ok(connection) = endpoint(1).answer(stream).await else { continue };
                if connection.protocol != Protocol::Greeting || connection.key != key(0).public() {
                    continue;
                }
                // The only peer stops after several rounds, or the node could never know.
                answers += 1;
                let lies = members == 4 || answers < 30;
                let answer = Greeting {
                    knows_you_at: Some(if lies { nowhere } else { truth }),
                    moves: Vec::from_iter(lies.then_some((key(0).public().0, nowhere, 1))),
                    ..greeting(1, liar, 0)
                };
                let (mut sender, mut receiver) = connection.split::<Greeting, Greeting>();
                _ = (receiver.receive().await, sender.send(&answer).await);
            }
        });
        (2..members.min(3)).chain([0]).for_each(|node| rig.start(node));
        rig.until_role(0, "member").await;
    }
}
