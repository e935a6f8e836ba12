//! A spare's takeover, through kills of its process.

mod support;

use keelway_fragment::{Keypair, Schedule};
use keelway_peers::{Peer, PeerList};
use support::member::{Node, own_address, until};

const PRIMARY: u8 = 2;
const SPARE: u8 = 3;

fn key(number: u8) -> Keypair {
    Keypair::from_seed([number; 32])
}

async fn until_role(node: &Node, role: &str) {
    until(async || node.client.status().await.unwrap().member.unwrap().role == role).await;
}

#[tokio::test]
async fn a_spare_that_took_over_restarts_as_the_member_until_it_has_given_way() {
    let folder = tempfile::tempdir().unwrap();
    let folder = folder.path();
    let schedule = Schedule::from_leaders([(100, key(1).public())]);
    schedule.write_file(folder.join("schedule.json")).unwrap();
    let peers = [1, PRIMARY].map(|number| Peer::new(key(number).public(), own_address(number), 1));
    PeerList::new(peers.into()).unwrap().write_file(&folder.join("peers")).unwrap();
    (1..=SPARE).for_each(|it| key(it).write_new(folder.join(format!("{it}.json"))).unwrap());
    let start = async |number: u8| {
        let [primary, spare] = [PRIMARY, SPARE].map(|it| key(it).public());
        let flags =
            format!("--peers peers --identity {number}.json --primary {primary} --spares {spare}");
        Node::start(folder, &number.to_string(), own_address(number), 100, &flags).await
    };
    let stored = || std::fs::read_to_string(folder.join("3/takeover")).unwrap_or_default();
    let (_other, primary, spare) = (start(1).await, start(PRIMARY).await, start(SPARE).await);
    until_role(&primary, "member").await;

    spare.client.force_identity(key(PRIMARY).seed()).await.unwrap();
    until_role(&primary, "spare").await;
    until(async || !stored().trim().is_empty()).await;
    assert!(!stored().contains(&hex::encode(key(PRIMARY).seed())));
    drop(spare);
    let spare = start(SPARE).await;
    assert_eq!(spare.client.status().await.unwrap().identity, key(PRIMARY).public().to_string());
    until_role(&spare, "member").await;

    primary.client.force_identity(key(PRIMARY).seed()).await.unwrap();
    until(async || stored().split_whitespace().count() == 2).await;
    drop(spare);
    let spare = start(SPARE).await;
    assert_eq!(spare.client.status().await.unwrap().identity, key(SPARE).public().to_string());
}
