//! `Produce`, called by a stock host that signs whatever it is offered, and by the Rust client.

use std::collections::BTreeMap;
use std::sync::Arc;

use bytes::Bytes;
use futures_util::stream::{self, BoxStream};
use futures_util::{StreamExt, TryStreamExt};
use keelway_client::{Client, Error, Leader, Parent, Piece, ProduceError};
use keelway_log::SimDisk;
use keelway_node::proto::keelway_client::KeelwayClient;
use keelway_node::proto::{
    BlockRef, Kind, MOST_BLOCK_BYTES, ProduceBegin, ProduceReply, ProduceRequest, SET_BYTES,
};
use keelway_node::{Keypair, Node};
use tokio::sync::mpsc;

use crate::rig::*;

/// As in the rig's blocks.
fn parent(slot: u64) -> (u64, [u8; 32]) {
    (slot - 500, [9; 32])
}

fn client(rig: &Rig) -> Client {
    Client::for_data_dir(&rig.settings.data_dir)
}

fn leader(rig: &Rig) -> Leader {
    Leader::new(client(rig), Arc::new(rig.leader.clone()), rig.folder.path().join("signed"))
}

async fn start(rig: &Rig) -> Node {
    let node = rig.start();
    wait_for(&node, |status| status.ready);
    node
}

fn begin(rig: &Rig, slot: u64) -> ProduceBegin {
    let (leader, (at, id)) = (rig.leader.public().0.to_vec().into(), parent(slot));
    let parent = Some(BlockRef { slot: at, id: id.to_vec().into() });
    ProduceBegin { slot, leader, parent, on_newest: false }
}

fn data(bytes: &[u8], end: bool) -> ProduceRequest {
    ProduceRequest { data: Bytes::copy_from_slice(bytes), end, ..Default::default() }
}

fn signing(key: &Keypair, roots: &[Bytes]) -> ProduceRequest {
    let signatures = roots.iter().map(|root| key.sign(root).to_vec().into()).collect();
    ProduceRequest { signatures, ..Default::default() }
}

/// One call of a stock host.
struct Call {
    requests: mpsc::UnboundedSender<ProduceRequest>,
    replies: BoxStream<'static, Result<ProduceReply, Error>>,
}

impl Call {
    async fn open(rig: &Rig, first: ProduceRequest) -> Self {
        let (requests, mut unsent) = mpsc::unbounded_channel();
        requests.send(first).unwrap();
        let mut stub = KeelwayClient::new(client(rig).channel().await.unwrap());
        let replies = stub.produce(stream::poll_fn(move |cx| unsent.poll_recv(cx))).await;
        Self { requests, replies: replies.unwrap().into_inner().err_into().boxed() }
    }

    async fn begin(rig: &Rig, slot: u64) -> Self {
        Self::open(rig, ProduceRequest { begin: Some(begin(rig, slot)), ..Default::default() })
            .await
    }

    fn send(&self, request: ProduceRequest) {
        _ = self.requests.send(request);
    }

    async fn next(&mut self) -> Result<ProduceReply, Error> {
        tokio::time::timeout(PATIENCE, self.replies.next()).await.unwrap().unwrap()
    }

    async fn roots(&mut self) -> Vec<Bytes> {
        loop {
            let roots = self.next().await.unwrap().roots;
            if !roots.is_empty() {
                return roots;
            }
        }
    }

    /// Signs every root, and returns those and the id, or the refusal's name and text.
    async fn finish(mut self, key: &Keypair) -> (Vec<Bytes>, Result<Bytes, String>) {
        let mut roots = Vec::new();
        loop {
            match self.next().await {
                Ok(reply) if !reply.id.is_empty() => return (roots, Ok(reply.id)),
                Ok(reply) => {
                    self.send(signing(key, &reply.roots));
                    roots.extend(reply.roots);
                }
                Err(Error::Refused(why)) => return (roots, Err(format!("{}: {why}", why.name()))),
                Err(other) => panic!("{other}"),
            }
        }
    }
}

/// Bug 12205.
#[tokio::test]
async fn a_parent_may_be_named_by_its_alpenglow_id() {
    use keelway_fragment::alpenglow::{Marker, Parent};
    let mut rig = Rig::new(1);
    rig.settings.rules = Some(keelway_types::Rules::Solana);
    let node = start(&rig).await;
    let produce = async |begin, bytes: &[u8]| {
        let request = ProduceRequest { begin: Some(begin), ..data(bytes, true) };
        let (_, id) = Call::open(&rig, request).await.finish(&rig.leader).await;
        <[u8; 32]>::try_from(&id.unwrap()[..]).unwrap()
    };
    let header = Marker::Header(Parent { slot: TIP - 10, id: [9; 32] }).to_bytes();
    let id = produce(begin(&rig, TIP - 9), &header).await;
    let ids = node.fetch_block(TIP - 9, id).await.unwrap().block.alpenglow.unwrap();
    let parent = Some(BlockRef { slot: TIP - 9, id: ids.id });
    let child = produce(ProduceBegin { parent, ..begin(&rig, TIP - 8) }, b"child").await;
    assert_eq!(node.fetch_block(TIP - 8, child).await.unwrap().block.parent_id[..], id);
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Crash {
    Host,
    Node,
    Power,
}

/// Each step is a reply: `accepted`, then four roots, then the id. The host crashes before or after it answers one.
#[tokio::test]
async fn a_crash_of_either_side_at_any_step_brings_no_second_root_and_loses_no_answered_block() {
    for crash in [Crash::Host, Crash::Node, Crash::Power] {
        let mut rig = Rig::new(1);
        rig.disk = Some(SimDisk::new(1));
        let mut node = start(&rig).await;
        for (slot, steps) in (TIP - 20..).zip(1..=12) {
            let (block, mut offered) = (rig.block(slot, 4), BTreeMap::new());
            let mut note = |number: usize, root: &Bytes| {
                let first = offered.entry(number).or_insert(root.clone());
                assert_eq!(first, root, "{crash:?} after {steps} steps");
            };
            let (mut call, mut pieces) =
                (Call::begin(&rig, slot).await, block.bytes.chunks(SET_BYTES));
            let (mut roots, mut was_answered) = (Vec::new(), false);
            for step in 0..steps {
                if step % 2 == 0 {
                    let reply = call.next().await.unwrap();
                    (roots, was_answered) = (reply.roots, !reply.id.is_empty());
                    roots.iter().for_each(|root| note(step / 2 - 1, root));
                } else {
                    call.send(signing(&rig.leader, &roots));
                    pieces.next().inspect(|it| call.send(data(it, it.len() < SET_BYTES)));
                }
            }
            if crash != Crash::Host {
                let disk = rig.disk.as_ref().unwrap();
                if crash == Crash::Power {
                    disk.crash_after(0);
                }
                tokio::task::spawn_blocking(|| drop(node)).await.unwrap();
                disk.power_loss();
                node = start(&rig).await;
            }
            drop(call);

            let mut again = async |bytes: &[u8]| {
                let call = Call::begin(&rig, slot).await;
                call.send(data(bytes, true));
                let (roots, outcome) = call.finish(&rig.leader).await;
                roots.iter().enumerate().for_each(|(number, root)| note(number, root));
                outcome
            };
            // Before the third step no root was seen, so any block may still be the first.
            let (other, same) = (again(&block.bytes[1..]).await, again(&block.bytes).await);
            assert!(steps < 3 || other.as_ref().unwrap_err().starts_with("already_begun"));
            assert!(other.is_err() || same.is_err());
            match same {
                Ok(id) => assert_eq!(id, block.id()[..]),
                Err(why) => {
                    let may_refuse = steps < 3 || (crash != Crash::Host && !was_answered);
                    assert!(
                        may_refuse && why.starts_with("already_begun"),
                        "{crash:?} {steps} {why}"
                    );
                }
            }
            assert_eq!(was_answered, steps > 10);
            assert_eq!(node.status().conflicts.values().sum::<u64>(), 0);
        }
    }
}

#[tokio::test]
async fn each_bad_call_is_refused_with_its_cause_and_harms_no_other() {
    let rig = Rig::new(1);
    let _node = start(&rig).await;
    let (good, stranger) = (rig.block(TIP, 3), Keypair::from_seed([2; 32]));
    let waiting = Call::begin(&rig, TIP).await;
    waiting.send(data(&good.bytes[..100], false));
    let logged = leader(&rig).produce(TIP - 9, None, "first").await.unwrap();

    let usual = begin(&rig, TIP - 8);
    let named = |slot, id: &[u8]| Some(BlockRef { slot, id: id.to_vec().into() });
    let begins = [
        (
            ProduceBegin { leader: stranger.public().0.to_vec().into(), ..usual.clone() },
            "is led by",
        ),
        (ProduceBegin { leader: "short".into(), ..usual.clone() }, "32 bytes"),
        (begin(&rig, TIP + 500), "outside the window"),
        (begin(&rig, TIP + 12), "not in the schedule"),
        (ProduceBegin { parent: named(TIP - 8, &logged), ..usual.clone() }, "65,535"),
        (ProduceBegin { parent: named(TIP - 9, &[1; 32]), ..usual.clone() }, "another id"),
        (ProduceBegin { parent: None, ..usual.clone() }, "name a parent"),
        (ProduceBegin { on_newest: true, ..usual.clone() }, "only one"),
    ];
    let begins =
        begins.map(|(it, cause)| (ProduceRequest { begin: Some(it), ..data(b"", true) }, cause));
    let with_begin = |request| ProduceRequest { begin: Some(usual.clone()), ..request };
    let others = [
        (data(b"no begin", true), "must have `begin`"),
        (with_begin(ProduceRequest { batch_ends: vec![4], ..data(b"abc", false) }), "batch_ends"),
        (with_begin(signing(&rig.leader, &[Bytes::new()])), "before its root"),
        (with_begin(data(&vec![0; 4 << 20], false)), "at most 4 MiB"),
        (
            with_begin(ProduceRequest {
                signatures: vec![Bytes::new(); 1 << 20],
                ..data(b"", false)
            }),
            "more signatures",
        ),
    ];
    for (request, cause) in begins.into_iter().chain(others) {
        let (roots, outcome) = Call::open(&rig, request).await.finish(&rig.leader).await;
        let why = outcome.unwrap_err();
        assert!(roots.is_empty() && why.starts_with("invalid") && why.contains(cause), "{why}");
    }
    let forged = Call::open(&rig, with_begin(data(b"abc", true))).await.finish(&stranger).await;
    assert!(forged.1.unwrap_err().starts_with("invalid: a signature is not"));
    let signed = Call::open(&rig, with_begin(data(b"abc", true))).await.finish(&rig.leader).await;
    assert_eq!(signed.1.as_ref(), Ok(&forged.0[0]));

    waiting.send(data(&good.bytes[100..], true));
    assert_eq!(waiting.finish(&rig.leader).await.1.unwrap(), good.id()[..]);
}

#[tokio::test]
async fn the_sets_before_a_bad_signature_go_out_and_the_same_call_finishes_the_block() {
    let rig = Rig::new(1);
    let node = start(&rig).await;
    let cases = [(0, 64), (0, 63), (5, 64), (5, 63), (17, 64), (27, 64), (29, 63)];
    for (slot, (bad, length)) in (TIP - 20..).zip(cases) {
        let (block, mut call) = (rig.block(slot, 30), Call::begin(&rig, slot).await);
        call.send(data(&block.bytes, true));
        let mut request = signing(&rig.leader, &call.roots().await);
        request.signatures[bad] = vec![1; length].into();
        call.send(request);
        assert!(call.finish(&rig.leader).await.1.unwrap_err().starts_with("invalid: a signature"));
        let end = 32 * bad as u32;
        if end > 0 {
            events_until(
                &node,
                |it| matches!(it, Kind::Range(it) if (it.slot, it.end) == (slot, end)),
            )
            .await;
        }
        let again = Call::begin(&rig, slot).await;
        again.send(data(&block.bytes, true));
        assert_eq!(again.finish(&rig.leader).await.1.unwrap(), block.id()[..]);
    }
}

#[tokio::test]
async fn a_call_ends_if_its_host_does_not_sign_or_its_slot_leaves_the_window() {
    let rig = Rig::new(1);
    let node = start(&rig).await;
    let (mut unsigned, mut idle) = (Call::begin(&rig, TIP).await, Call::begin(&rig, TIP - 1).await);
    unsigned.send(data(b"abc", true));
    unsigned.roots().await;
    idle.next().await.unwrap();
    assert!(unsigned.finish(&rig.leader).await.1.unwrap_err().starts_with("stalled"));
    leader(&rig).produce(TIP, Some(parent(TIP)), "abc").await.unwrap();
    node.set_tip(Some(TIP + 1000));
    assert!(idle.finish(&rig.leader).await.1.unwrap_err().starts_with("partly_taken"));
}

#[tokio::test]
async fn unsigned_bytes_are_bounded_and_a_host_that_signs_in_time_makes_the_largest_block() {
    let mut rig = Rig::new(1);
    rig.settings.memory_limit = keelway_node::settings::Size::mib(180);
    let _node = start(&rig).await;
    let (block, mut call) = (Bytes::from(vec![7; MOST_BLOCK_BYTES]), Call::begin(&rig, TIP).await);
    block.chunks(1 << 20).for_each(|piece| call.send(data(piece, false)));
    let refusal = loop {
        if let Err(refusal) = call.next().await {
            break refusal.to_string();
        }
    };
    assert!(refusal.contains("sign the roots"), "{refusal}");
    drop(call);
    leader(&rig).produce(TIP, Some(parent(TIP)), block).await.unwrap();
}

#[tokio::test]
async fn a_set_leaves_with_its_last_byte_and_batches_keep_their_ends() {
    let rig = Rig::new(1);
    let node = start(&rig).await;
    let (leader, (pieces, mut coming)) = (leader(&rig), mpsc::unbounded_channel());
    let producing =
        leader.produce_stream(TIP, None, stream::poll_fn(move |cx| coming.poll_recv(cx)));
    let giving = async {
        for (sets, (bytes, ends_batch)) in (1..).zip([(5, true), (SET_BYTES, false)]) {
            pieces.send(Piece { data: vec![1; bytes].into(), ends_batch }).unwrap();
            events_until(&node, |it| matches!(it, Kind::Range(it) if it.end == 32 * sets)).await;
        }
        // More than the client lets wait for signatures.
        (0..500).for_each(|_| pieces.send(Piece { data: "x".into(), ends_batch: true }).unwrap());
        pieces.send(Piece { data: "end".into(), ends_batch: false }).unwrap();
        drop(pieces);
    };
    let id = tokio::join!(producing, giving).0.unwrap();
    let block = client(&rig).blocks(TIP - 5).next().await.unwrap();
    let small = (1..=500).chain([503]).map(|end| 5 + SET_BYTES as u32 + end);
    assert_eq!((block.id, block.batch_ends), (id, [5].into_iter().chain(small).collect()));
    assert!(block.data.ends_with(b"xxend"));
}

#[tokio::test]
async fn the_clients_note_keeps_a_wiped_node_from_getting_a_second_block_signed() {
    let rig = Rig::new(1);
    let (node, leader) = (start(&rig).await, leader(&rig));
    let id = leader.produce(TIP, Parent::Newest, "one").await.unwrap();
    // The same call gives the same block, though the newest block below it has changed.
    leader.produce(TIP - 2, None, "late").await.unwrap();
    assert_eq!(leader.produce(TIP, Parent::Newest, "one").await.unwrap(), id);

    node.stop().unwrap();
    std::fs::remove_dir_all(&rig.settings.data_dir).unwrap();
    let node = start(&rig).await;
    let second = leader.produce(TIP, None, "two").await;
    assert!(matches!(second, Err(ProduceError::AlreadyBegun(_))), "{second:?}");
    let unwritable = Leader::new(client(&rig), Arc::new(rig.leader.clone()), "/proc/none");
    assert!(matches!(unwritable.produce(TIP + 1, None, "").await, Err(ProduceError::Note { .. })));
    assert_eq!(counted(&node.status()), 0);
}

async fn begin_with(rig: &Rig, begin: ProduceBegin, first: ProduceRequest) -> Call {
    Call::open(rig, ProduceRequest { begin: Some(begin), ..first }).await
}

/// Bug 12108.
#[tokio::test]
async fn no_root_is_offered_for_a_slot_of_which_a_fragment_has_come() {
    let rig = Rig::new(1);
    let mut node = start(&rig).await;
    let fragment = |slot, set: usize| rig.block(slot, 2).sets[set].fragments[0].clone();
    let assert_refused = |(roots, outcome): (Vec<Bytes>, Result<Bytes, String>)| {
        assert!(roots.is_empty() && outcome.unwrap_err().starts_with("already_begun"));
    };
    // It comes between the call's beginning and its first bytes.
    let mut call = Call::begin(&rig, TIP + 2).await;
    call.next().await.unwrap();
    rig.send(&node, &[fragment(TIP, 0), fragment(TIP + 1, 1), fragment(TIP + 2, 1)]);
    call.send(data(b"other", true));
    assert_refused(call.finish(&rig.leader).await);
    for _ in 0..2 {
        for slot in TIP..=TIP + 2 {
            let call = begin_with(&rig, begin(&rig, slot), data(b"other", true)).await;
            assert_refused(call.finish(&rig.leader).await);
        }
        assert_eq!(leader(&rig).may_lead().await.unwrap().slot, Some(TIP + 3));
        node.stop().unwrap();
        node = start(&rig).await;
    }
}

/// Bug 12505.
#[tokio::test]
async fn a_second_call_has_its_parent_checked_if_the_first_got_no_root() {
    let rig = Rig::new(1);
    let _node = start(&rig).await;
    let id = leader(&rig).produce(TIP, None, "one").await.unwrap();
    let on = |id: &[u8]| {
        let parent = Some(BlockRef { slot: TIP, id: id.to_vec().into() });
        ProduceBegin { parent, ..begin(&rig, TIP + 1) }
    };
    begin_with(&rig, on(&id), ProduceRequest::default()).await.next().await.unwrap();
    let (roots, outcome) =
        begin_with(&rig, on(&[1; 32]), data(b"two", true)).await.finish(&rig.leader).await;
    assert!(roots.is_empty() && outcome.unwrap_err().starts_with("invalid"));
    begin_with(&rig, on(&id), data(b"two", true)).await.finish(&rig.leader).await.1.unwrap();
}

/// Bug 12504.
#[tokio::test]
async fn a_first_block_names_no_slot_that_has_or_can_get_a_block() {
    let rig = Rig::new(1);
    let node = start(&rig).await;
    let first = |slot| ProduceBegin { parent: None, ..begin(&rig, slot) };
    let mut slow = begin_with(&rig, first(TIP), ProduceRequest::default()).await;
    slow.next().await.unwrap();
    for slot in [TIP + 1, TIP + 5] {
        let call = begin_with(&rig, first(slot), data(b"quick", true)).await;
        call.finish(&rig.leader).await.1.unwrap();
    }
    // Nothing below the first of these has a block, so the node could not even name a parent for it.
    for (slot, on_newest) in [(TIP - 1, true), (TIP + 4, false)] {
        let lower =
            begin_with(&rig, ProduceBegin { on_newest, ..first(slot) }, data(b"lower", true)).await;
        assert!(lower.finish(&rig.leader).await.1.unwrap_err().starts_with("already_begun"));
    }
    slow.send(data(b"slow", true));
    slow.finish(&rig.leader).await.1.unwrap();
    leader(&rig).produce(TIP + 6, Some(parent(TIP + 6)), "last").await.unwrap();
    let events = events_until(&node, is_block(TIP + 6)).await;
    assert!(!events.iter().any(|it| matches!(it, Kind::Conflict(_))));
}

#[tokio::test]
async fn a_damaged_note_makes_the_node_refuse_its_whole_window() {
    let rig = Rig::new(1);
    std::fs::create_dir(&rig.settings.data_dir).unwrap();
    std::fs::write(rig.settings.data_dir.join("begun-slots"), "7 0 1000\n1\n").unwrap();
    let _node = start(&rig).await;
    let (_, outcome) = Call::begin(&rig, TIP + 10).await.finish(&rig.leader).await;
    assert!(outcome.unwrap_err().starts_with("already_begun"));
}

#[tokio::test]
async fn each_turn_is_given_once_with_the_newest_block_also_across_a_restart() {
    let rig = Rig::new(1);
    let mut host = leader(&rig);
    let (turn, node) = tokio::join!(biased; host.next_turn(), start(&rig));
    assert_eq!(turn.map(|it| (it.slot, it.newest)).unwrap(), (TIP, None));
    let id = host.produce(TIP, None, "one").await.unwrap();

    node.stop().unwrap();
    let (node, mut host) = (start(&rig).await, leader(&rig));
    let answer = host.may_lead().await.unwrap();
    assert_eq!((answer.now, answer.slot), (false, Some(TIP + 1)), "{answer:?}");
    node.set_tip(Some(TIP + 7));
    let turn = host.next_turn().await.unwrap();
    assert_eq!((turn.slot, turn.newest), (TIP + 7, Some((TIP, id))));
    assert_eq!(host.may_lead().await.unwrap().slot, Some(TIP + 8));

    let stranger = Leader::new(client(&rig), Arc::new(Keypair::from_seed([2; 32])), "unused");
    assert_eq!(stranger.may_lead().await.unwrap().slot, None);
}

/// Bug 9612.
#[tokio::test]
async fn a_rotation_has_the_leaders_of_a_far_tip_once_set_tip_has_answered() {
    let mut rig = Rig::new(1);
    rig.settings.schedule.clear();
    rig.settings.rotation = vec![rig.leader.public().to_string().parse().unwrap()];
    let (node, host) = (start(&rig).await, leader(&rig));
    for tip in [10_000_000, 20_000_000, 30_000_000] {
        node.set_tip(Some(tip));
        assert_eq!(node.readiness(), Ok(()));
        assert_eq!(host.may_lead().await.unwrap().slot, Some(tip));
        host.produce(tip, Some(parent(tip)), "far").await.unwrap();
    }
}

#[tokio::test]
async fn a_node_that_lacks_the_current_epoch_says_that_it_does_not_know_yet() {
    let rig = Rig::new(1);
    let node = start(&rig).await;
    node.set_tip(Some(TIP + 100));
    let refusal = Call::begin(&rig, TIP + 100).await.finish(&rig.leader).await.1.unwrap_err();
    assert!(refusal.starts_with("catching_up: the node does not know the leader"), "{refusal}");
    let why_not = leader(&rig).may_lead().await.unwrap().why_not;
    assert!(why_not.contains("lacks the leader"), "{why_not}");
}

#[tokio::test]
async fn a_key_leads_each_of_its_seats_in_the_round_on_that_seats_newest_block() {
    let mut rig = Rig::new(1);
    rig.settings.proposers = vec!["4".parse().unwrap()];
    let (node, mut host) = (start(&rig).await, leader(&rig));
    let first = TIP / 4 * 4;
    let mut blocks = Vec::new();
    for slot in first..first + 8 {
        node.set_tip(Some(slot / 4 * 4));
        let turn = tokio::time::timeout(PATIENCE, host.next_turn()).await.unwrap().unwrap();
        // A seat's first block goes on from the newest of any seat.
        let parent = blocks.iter().nth_back(3).or(blocks.last()).copied();
        assert_eq!((turn.slot, turn.newest), (slot, parent));
        blocks.push((slot, host.produce(slot, Parent::Newest, "bytes").await.unwrap()));
    }
    let last = client(&rig).blocks(first + 7).next().await.unwrap();
    assert_eq!(last.parent_slot, first + 3);
}
