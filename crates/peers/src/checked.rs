//! Peers' answers, checked against the requests that they answer.
//!
//! Any listed peer may lie. A connection passes each reply through [`Reply::check`], which alone
//! can build the types here, so the code behind it never sees what it did not ask for. That a peer
//! holds a block is still only its claim.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::ops::{Deref, Range};

use bytes::Bytes;
use keelway_fragment::{MAX_SHARDS, Root, SignedSet, WholeSet, peek_key};
use keelway_signature::PublicKey;
use keelway_types::CheckedProof;

use crate::message::{Answer, Call, Holding, MAX_ANSWER_RANGES, Proof, Reply, Request};

/// Beside the polled slots, a peer names its newest block, its newest proof, and an old proof.
/// An asker that needs the first two can do without the third.
const MOST_UNPOLLED: usize = 2;

/// What checks need to know of slots' leaders.
pub trait Leaders {
    /// The slot's scheduled leader.
    fn leader(&self, slot: u64) -> Option<PublicKey>;
    /// Whether `packet` is a fragment that the slot's leader signed.
    fn is_authentic(&self, slot: u64, packet: &[u8]) -> bool;
    /// The first of these sets of `slot`, for as long as they are of this chain and its leader
    /// signed them. It costs as much as encoding them.
    fn check_sets(&self, _slot: u64, _sets: Vec<WholeSet>) -> Vec<SignedSet> {
        Vec::new()
    }
    /// The part of the proof that shows its kind of conflict in the slot, if any does.
    fn check_proof(&self, _slot: u64, _proof: &Proof) -> Option<CheckedProof> {
        None
    }
}

/// A [`Reply`] that was held against its call.
#[derive(Clone, Debug)]
pub struct CheckedReply {
    /// The call's number.
    pub id: u64,
    /// What the peer says.
    pub answer: CheckedAnswer,
}

/// An [`Answer`] of the kind that its request calls for, less whatever was not asked for.
#[derive(Clone, Debug)]
pub enum CheckedAnswer {
    /// The peer is not ready, or can't tell just now.
    CatchingUp,
    /// For a poll: the polled slots, and at most two others.
    Holdings(Offers),
    /// The same, from a peer that says more. See [`Answer::List`].
    List {
        /// As in [`Self::Holdings`].
        offers: Offers,
        /// Each seat's newest block.
        heads: Vec<(u64, Root)>,
        /// Whether the peer had caught up.
        is_ready: bool,
    },
    /// For a survey.
    Blocks(Page),
    /// For a request for sets.
    Fragments(Fragments),
    /// For a request for images: those before the first that is wrong.
    Sets(Vec<SignedSet>),
    /// For a request for images: the first is not of this chain, or the slot's leader did not sign it.
    Unsigned,
    /// One for each kind that was asked for.
    Proofs(Vec<CheckedProof>),
    /// The peer took a proof.
    Taken,
    /// It is of another kind, has a false proof or lacks one, or is a page that does not lead on.
    Wrong,
}

/// What a peer says that it holds, by slot. Of a slot that it named twice, the last entry is kept.
#[derive(Clone, Debug, Default)]
pub struct Offers(BTreeMap<u64, Holding>);

impl Deref for Offers {
    type Target = BTreeMap<u64, Holding>;

    fn deref(&self) -> &Self::Target {
        &self.0
    }
}

impl IntoIterator for Offers {
    type Item = (u64, Holding);
    type IntoIter = std::collections::btree_map::IntoIter<u64, Holding>;

    fn into_iter(self) -> Self::IntoIter {
        self.0.into_iter()
    }
}

/// The first part of a peer's list of blocks.
#[derive(Clone, Debug)]
#[non_exhaustive]
pub struct Page {
    /// Only slots that were asked about, and that lie below `listed_below`.
    pub held: Offers,
    /// Their whole blocks. A slot has several if the peer's spares hold other versions than it does.
    pub blocks: BTreeSet<(u64, Root)>,
    /// Where to ask on from, or `u64::MAX` if all is told. It lies past the first slot asked about.
    pub listed_below: u64,
    /// The peer says that its log has trimmed no slot from this one on.
    pub reaches_from: u64,
    /// See [`Answer::Partial`].
    pub unreachable: u32,
    /// See [`Answer::Partial`].
    pub is_cut_off: bool,
}

/// Packets of which none names a set that was not asked for. The workers check their signatures.
#[derive(Clone, Debug, Default)]
pub struct Fragments(Vec<Bytes>);

impl From<Fragments> for Vec<Bytes> {
    fn from(fragments: Fragments) -> Self {
        fragments.0
    }
}

impl Reply {
    /// Holds the reply against its call's `request`. Sets for a [`Request::Chain`] need their
    /// leader's key, so they go to their draft and are wrong here.
    pub fn check(self, request: &Request, leaders: &impl Leaders) -> CheckedReply {
        let answer = check(request, self.answer, leaders).unwrap_or(CheckedAnswer::Wrong);
        CheckedReply { id: self.id, answer }
    }
}

fn check(request: &Request, answer: Answer, leaders: &impl Leaders) -> Option<CheckedAnswer> {
    Some(match (request, answer.into_parts().0) {
        (_, Answer::CatchingUp | Answer::Unknown) => CheckedAnswer::CatchingUp,
        (Request::TakeProof(_), Answer::Taken) => CheckedAnswer::Taken,
        (Request::Holdings { first_slot, fingerprints, .. }, answer) => {
            let polled = *first_slot..first_slot.saturating_add(fingerprints.len() as u64);
            match answer {
                Answer::Holdings(held) => CheckedAnswer::Holdings(Offers::check(polled, held)),
                Answer::List { held, heads, is_ready } => {
                    CheckedAnswer::List { offers: Offers::check(polled, held), heads, is_ready }
                }
                _ => return None,
            }
        }
        (Request::Blocks { slots }, answer) => CheckedAnswer::Blocks(Page::check(slots, answer)?),
        (Request::Sets { slot, indices, .. }, Answer::Fragments(mut fragments)) => {
            let starts = indices.start.saturating_sub(MAX_SHARDS as u32 - 1)..indices.end;
            // One that is too short to name a set is left for the workers to count as malformed.
            fragments.retain(|bytes| {
                peek_key(bytes).is_none_or(|set| set.slot == *slot && starts.contains(&set.index))
            });
            CheckedAnswer::Fragments(Fragments(fragments))
        }
        (Request::Images { slot, indices }, Answer::Chain(images)) => {
            // Sets that don't overlap cost no more to check than the request allows for.
            let mut end = 0;
            let sets = images.into_iter().map_while(|image| {
                let set = WholeSet::from_image(image).ok().filter(|set| set.key().slot == *slot)?;
                let is_next = std::mem::replace(&mut end, set.end()) <= set.key().index;
                (is_next && set.key().index < indices.end && indices.start < end).then_some(set)
            });
            let sets = Vec::from_iter(sets);
            let (has_any, signed) = (!sets.is_empty(), leaders.check_sets(*slot, sets));
            match has_any && signed.is_empty() {
                true => CheckedAnswer::Unsigned,
                false => CheckedAnswer::Sets(signed),
            }
        }
        (&Request::Proofs { slot, kinds }, Answer::Proofs(proofs)) => {
            let by_kind = BTreeMap::from_iter(proofs.iter().map(|proof| (proof.kind, proof)));
            let asked = (0..u8::BITS as u8).filter(|kind| kinds >> kind & 1 == 1);
            let checked = asked.map(|kind| leaders.check_proof(slot, by_kind.get(&kind)?));
            CheckedAnswer::Proofs(checked.collect::<Option<_>>()?)
        }
        _ => return None,
    })
}

impl Offers {
    fn check(polled: Range<u64>, held: Vec<(u64, Holding)>) -> Self {
        let (mut offers, others): (BTreeMap<_, _>, BTreeMap<_, _>) =
            held.into_iter().partition(|(slot, _)| polled.contains(slot));
        if let Some(&excess) = offers.keys().nth(crate::MAX_OFFERED_SLOTS) {
            offers.split_off(&excess);
        }
        offers.extend(others.into_iter().rev().take(MOST_UNPOLLED));
        let mut left = MAX_ANSWER_RANGES;
        for held in offers.values_mut() {
            // A whole block is one range.
            held.ranges.truncate(if held.id.is_some() { 1 } else { 1 + left });
            held.ranges.shrink_to_fit();
            left -= held.ranges.len().saturating_sub(1);
        }
        Self(offers)
    }
}

impl Page {
    /// The page in the answer to a [`Request::Blocks`] for the `asked` slots, if it leads on.
    pub fn check(asked: &[Range<u64>], answer: Answer) -> Option<Self> {
        let is_cut_off = matches!(answer, Answer::Partial { is_cut_off: true, .. });
        let (answer, unreachable) = answer.into_parts();
        let Answer::Blocks { mut held, listed_below, reaches_from } = answer else { return None };
        let is_asked = |slot: &u64| {
            let run = asked.get(asked.partition_point(|run| run.end <= *slot));
            *slot < listed_below && run.is_some_and(|run| run.contains(slot))
        };
        held.retain(|(slot, _)| is_asked(slot));
        let blocks = held.iter().filter_map(|(slot, held)| Some((*slot, held.id?))).collect();
        let held = Offers(BTreeMap::from_iter(held));
        let page = Self { held, blocks, listed_below, reaches_from, unreachable, is_cut_off };
        (listed_below > asked.first()?.start).then_some(page)
    }
}

/// The calls on one connection that have no reply yet, oldest first.
#[derive(Debug, Default)]
pub struct OpenCalls(VecDeque<Call>);

impl OpenCalls {
    /// Notes a call that is being sent.
    pub fn push(&mut self, call: Call) {
        self.0.push_back(call);
    }

    /// The call that the next reply is to.
    pub fn oldest(&self) -> Option<&Call> {
        self.0.front()
    }

    /// `None` if the reply is not to the oldest open call, as replies come in order.
    pub fn check(&mut self, reply: Reply, leaders: &impl Leaders) -> Option<CheckedReply> {
        let call = self.0.pop_front_if(|call| call.id == reply.id)?;
        Some(reply.check(&call.request, leaders))
    }
}
