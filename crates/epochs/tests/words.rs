//! The rule for RPCs that disagree, in seeded runs on a simulated disk.

use std::collections::{BTreeMap, BTreeSet};

use keelway_epochs::{Epochs, Evidence, RpcNotes, Source, Standing, Verdict, Words};
use keelway_log::SimDisk;
use keelway_proto::SetEpochRequest;
use keelway_types::SlotTiming;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

const RPC: Source = Source::Rpc { genesis: [5; 32] };
const RIGHT: u64 = 1;

/// What the test knows of one epoch.
#[derive(Default)]
struct Record {
    in_force: Option<u64>,
    /// Each RPC's replies, in order.
    replies: BTreeMap<String, Vec<u64>>,
    /// Those of a node that never restarts.
    words: Option<Words>,
}

impl Record {
    fn naming<'a>(&self, named: &'a [String], leaders: Option<u64>) -> Vec<&'a String> {
        let names =
            |rpc: &&String| self.replies.get(*rpc).is_some_and(|it| it.last() == leaders.as_ref());
        named.iter().filter(names).collect()
    }

    /// Whether the replies or the setting tell against the only RPC that has been wrong, if there is one.
    fn shows_the_truth(&self, named: &[String]) -> bool {
        let heard = Vec::from_iter(named.iter().filter_map(|it| self.replies.get(it)));
        let is_wrong = |&place: &usize| heard[place].iter().any(|&it| it != RIGHT);
        match Vec::from_iter((0..heard.len()).filter(is_wrong))[..] {
            [] => true,
            [0] if heard.len() == 2 => BTreeSet::from_iter(heard[0]).len() > 1,
            [_] => heard.len() > 1,
            _ => false,
        }
    }
}

struct Node {
    disk: SimDisk,
    epochs: Epochs,
    named: Vec<String>,
}

impl Node {
    fn hear(&mut self, epoch: u64, rpc: &str, leaders: u64, by: &Evidence) -> (u64, Words) {
        let stored = self.epochs.given_by(RPC, epoch);
        let mut words = stored.map_or(Words::of(rpc, leaders), |it| it.words.clone().unwrap());
        let keeps = words.hear(&self.named, rpc, leaders, by) == Verdict::Keep;
        let kept = stored.filter(|_| keeps).map(|it| it.leaders.leader(epoch).unwrap().0);
        let key = kept.unwrap_or([leaders as u8; 32]);
        let (request, timing) = (SetEpochRequest::new(epoch, [key], []), SlotTiming::default());
        let notes = RpcNotes { words: Some(words.clone()), displaced: None };
        let planned = self.epochs.plan_anew(RPC, request, notes, 0, &timing);
        let addition = planned.unwrap().unwrap();
        addition.store(&self.disk).unwrap();
        self.epochs = addition.after;
        (key[0].into(), words)
    }

    fn restart(&mut self) {
        self.disk.power_loss();
        self.epochs = Epochs::load(&self.disk, 7);
    }
}

fn check(node: &mut Node, record: &mut Record, reply: (u64, String, u64), by: &Evidence) {
    let (epoch, rpc, leaders) = reply;
    let (after, words) = node.hear(epoch, &rpc, leaders, by);
    let (before, named) = (record.in_force.replace(after), &node.named);
    record.replies.entry(rpc.clone()).or_default().push(leaders);
    let unstopped = record.words.get_or_insert(Words::of(&rpc, leaders));
    unstopped.hear(named, &rpc, leaders, by);
    assert_eq!(*unstopped, words, "a restart changed a verdict");

    let givers = record.naming(named, before);
    let expected = match by {
        Evidence::Settled => before.or(Some(leaders)),
        _ if givers.is_empty() => Some(leaders),
        Evidence::OnTrial => before,
        Evidence::Lull { is_explained: true, .. } => Some(leaders),
        Evidence::Lull { silent, .. } if givers.iter().all(|it| silent.contains(it)) => {
            Some(leaders)
        }
        _ if leaders == RIGHT || before == Some(RIGHT) => {
            record.shows_the_truth(named).then_some(RIGHT)
        }
        _ => None,
    };
    assert_eq!(expected.unwrap_or(after), after, "{rpc} in {named:?}, {by:?}, {words:?}");
    let agree = named.iter().filter(|it| words.standing(named, it) == Standing::InForce);
    assert_eq!(Vec::from_iter(agree), record.naming(named, Some(after)));
}

/// An RPC that is down or fails a call gives no reply. One that hangs or lags gives an old one.
fn run(seed: u64) {
    let (mut draw, disk) = (ChaCha8Rng::seed_from_u64(seed), SimDisk::new(seed));
    let named = Vec::from_iter((0..=seed % 3).map(|it| format!("rpc {it}")));
    let mut node = Node { epochs: Epochs::load(&disk, 7), disk, named };
    let (mut wrong, mut down) = (BTreeMap::new(), BTreeSet::new());
    let (mut current, mut calls, mut records) = (0, Vec::new(), BTreeMap::new());
    for step in 0..400 {
        let rpc = node.named.choose(&mut draw).unwrap().clone();
        match draw.random_range(0..40) {
            0 => current += 1,
            1 | 2 => _ = wrong.insert(rpc, draw.random_range(2..4)),
            3..=5 => _ = wrong.remove(&rpc),
            6 => _ = down.insert(rpc),
            7 | 8 => _ = down.remove(&rpc),
            9 | 10 => {
                let place = draw.random_range(0..=node.named.len());
                match draw.random_range(0..4) {
                    0 => node.named.insert(place, format!("added {step}")),
                    1 if node.named.len() > 1 => node.named.retain(|it| *it != rpc),
                    _ => {}
                }
                calls.clear();
                node.restart();
            }
            11..=25 if !down.contains(&rpc) => {
                let leaders = *wrong.get(&rpc).unwrap_or(&RIGHT);
                calls.push((current + draw.random_range(0..2), rpc, leaders));
            }
            26.. if !calls.is_empty() => {
                let reply = calls.remove(draw.random_range(0..calls.len()));
                let silent = down.iter().cloned().collect();
                let by = match draw.random_range(0..10) {
                    0 => Evidence::Settled,
                    1 => Evidence::OnTrial,
                    2..=4 => Evidence::Lull { is_explained: draw.random_ratio(1, 3), silent },
                    _ => Evidence::None,
                };
                check(&mut node, records.entry(reply.0).or_default(), reply, &by);
            }
            _ => {}
        }
    }
}

#[test]
fn one_wrong_rpc_never_prevails_where_the_replies_or_the_setting_tell_against_it() {
    (0..300).for_each(run);
}

#[test]
fn an_rpc_that_was_mended_outranks_one_that_turns_wrong_later() {
    let named = ["a", "b"].map(String::from);
    for [mended, other] in [["a", "b"], ["b", "a"]] {
        let mut words = Words::of(other, RIGHT);
        for (rpc, leaders) in [(mended, RIGHT), (mended, 2), (mended, RIGHT), (other, 2)] {
            assert_eq!(words.hear(&named, rpc, leaders, &Evidence::None), Verdict::Keep);
        }
    }
}

#[test]
fn an_rpcs_first_word_is_no_change_from_an_assumed_one() {
    let named = ["a", "b"].map(String::from);
    let mut words = Words::assumed("a", 2);
    assert_eq!(words.hear(&named, "a", RIGHT, &Evidence::None), Verdict::Replace);
    assert_eq!(words.hear(&named, "b", 2, &Evidence::None), Verdict::Keep);

    let mut words = Words::assumed("a", RIGHT);
    for (rpc, leaders) in [("b", RIGHT), ("a", RIGHT), ("a", 2)] {
        assert_eq!(words.hear(&named, rpc, leaders, &Evidence::None), Verdict::Keep);
    }
}
