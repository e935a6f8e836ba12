//! Carries repair's calls for images, by the connections for transfers.
//!
//! A request takes several turns of threads at both ends, whatever its size. So where seats make many small
//! blocks, one request carries the calls for many slots. That only gains speed: a slot that the answer leaves
//! out is asked for alone, and each reply is checked against its own call.

use std::io;
use std::ops::Range;
use std::time::Duration;

use bytes::Bytes;
use keelway_fragment::WholeSet;
use keelway_peers::checked::{CheckedAnswer, CheckedReply};
use keelway_peers::{Answer, MAX_REQUEST_SLOTS, Reply, Request};
use keelway_pool::Queue;
use keelway_signature::PublicKey;
use keelway_transfer::FIRST_PATIENCE;
use keelway_transfer::links::{Query, Room};

use super::fetcher::{OVERSHOOT, image_bytes};
use super::{Host, Service};
use crate::{Leaders, REQUEST_INDICES};

/// A step's calls go in at least so many requests, which keeps each short on a slow link.
const LEAST_REQUESTS: usize = 4;

/// A call for [`Request::Images`].
pub(super) struct ImagesCall {
    pub id: u64,
    pub slot: u64,
    pub indices: Range<u32>,
}

impl ImagesCall {
    fn request(&self) -> Request {
        Request::Images { slot: self.slot, indices: self.indices.clone() }
    }
}

/// Divides one step's calls to a peer among requests.
pub(super) fn group(calls: Vec<ImagesCall>, seats: u64) -> Vec<Vec<ImagesCall>> {
    let indices = |calls: &[ImagesCall]| calls.iter().map(|it| it.indices.len()).sum::<usize>();
    let most_indices = indices(&calls).div_ceil(LEAST_REQUESTS).min(REQUEST_INDICES as usize);
    let most_slots = if seats > 1 { MAX_REQUEST_SLOTS } else { 1 };
    let mut groups = Vec::<Vec<ImagesCall>>::new();
    for call in calls {
        let has_room = |group: &&mut Vec<ImagesCall>| {
            group.len() < most_slots
                && indices(group) + call.indices.len() <= most_indices
                && group.iter().all(|other| other.slot != call.slot)
        };
        match groups.last_mut().filter(has_room) {
            Some(group) => group.push(call),
            None => groups.push(vec![call]),
        }
    }
    groups
}

impl<H: Host> Service<H> {
    /// Makes one request for these calls, and checks the answer away from live work. Also returns the
    /// calls that must be made again, each alone.
    pub(super) async fn fetch_images(
        &self,
        peer: PublicKey,
        calls: Vec<ImagesCall>,
        patience: Duration,
    ) -> io::Result<(Vec<CheckedReply>, Room, Vec<ImagesCall>)> {
        let request = match &calls[..] {
            [call] => call.request(),
            _ => Request::ManyImages {
                parts: calls.iter().map(|it| (it.slot, it.indices.clone())).collect(),
            },
        };
        let indices = calls.iter().map(|it| it.indices.len()).sum::<usize>();
        let most_bytes = image_bytes(indices + 2 * OVERSHOOT);
        let patience = patience.max(FIRST_PATIENCE);
        let query = Query { request, patience, most_bytes, excess: None };
        let (answer, room) = self.links.call(peer, query).await?;
        let chain = self.parts.host.chain();
        let check = move || {
            let (replies, left_out) = check(answer, calls, &chain);
            (replies, room, left_out)
        };
        Ok(keelway_pool::run(Queue::Host, check).await)
    }
}

/// Images share their answer's memory until they are logged. If most of that is junk, they are copied out.
fn check(
    answer: Answer,
    calls: Vec<ImagesCall>,
    leaders: &impl Leaders,
) -> (Vec<CheckedReply>, Vec<ImagesCall>) {
    let answer = answer.into_parts().0;
    let bytes =
        if let Answer::Chain(images) = &answer { images.iter().map(Bytes::len).sum() } else { 0 };
    let (answered, left_out) = divide(answer, calls);
    let check_all = |own: fn(&Bytes) -> Bytes| {
        Vec::from_iter(answered.iter().map(|(call, answer)| {
            let answer = match answer {
                Answer::Chain(images) => Answer::Chain(images.iter().map(own).collect()),
                other => other.clone(),
            };
            Reply { id: call.id, answer }.check(&call.request(), leaders)
        }))
    };
    let replies = check_all(Bytes::clone);
    let sets = replies.iter().flat_map(|reply| match &reply.answer {
        CheckedAnswer::Sets(sets) => &sets[..],
        _ => &[],
    });
    let signed_bytes: usize = sets.map(|set| set.image().len()).sum();
    match (1..bytes / 2).contains(&signed_bytes) {
        true => (check_all(|image| Bytes::copy_from_slice(image)), left_out),
        false => (replies, left_out),
    }
}

/// Gives each call its part of the answer. Of several calls, it returns apart those whose part falls short.
fn divide(
    answer: Answer,
    mut calls: Vec<ImagesCall>,
) -> (Vec<(ImagesCall, Answer)>, Vec<ImagesCall>) {
    if calls.len() == 1 {
        return (vec![(calls.remove(0), answer)], calls);
    }
    let Answer::Chain(images) = answer else { return (Vec::new(), calls) };
    let mut sets = images.into_iter().map_while(|it| WholeSet::from_image(it).ok()).peekable();
    let (mut answered, mut left_out) = (Vec::new(), Vec::new());
    for call in calls {
        let own =
            Vec::from_iter(std::iter::from_fn(|| sets.next_if(|it| it.key().slot == call.slot)));
        if own.last().is_some_and(|last| last.end() == call.indices.end) {
            answered.push((call, Answer::Chain(own.iter().map(WholeSet::image).collect())));
        } else {
            left_out.push(call);
        }
    }
    (answered, left_out)
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use keelway_fragment::{
        BlockEncoder, BlockPlan, Fragment, Keypair, Schedule, Shape, SignedSet,
    };

    use super::*;
    use crate::local::Chain;

    fn call(slot: u64, indices: u32) -> ImagesCall {
        ImagesCall { id: slot, slot, indices: 0..indices }
    }

    /// The image of a block with one set of 32 indices, signed by the key with this seed.
    fn image(slot: u64, seed: u8) -> Bytes {
        let key = Keypair::from_seed([seed; 32]);
        let plan = BlockPlan { chain_version: 7, slot, parent_offset: 1, parent_id: [0; 32] };
        let set = BlockEncoder::new(plan).finish(&key, Shape::STANDARD, b"block").next().unwrap();
        let fragments =
            Vec::from_iter(set.fragments.iter().map(|it| Fragment::parse(it, 7).unwrap()));
        let mut verifier = keelway_signature::Verifier::new(0);
        let set = SignedSet::of_fragments(
            &fragments,
            &key.public(),
            &mut verifier,
            &mut Default::default(),
        );
        set.unwrap().image()
    }

    fn chain() -> Chain {
        let leaders = (0..10).map(|slot| (slot, Keypair::from_seed([1; 32]).public()));
        Chain { schedule: Arc::new(Schedule::from_leaders(leaders)), version: 7 }
    }

    #[test]
    fn only_a_chain_with_seats_joins_calls_and_within_the_limits_of_a_request() {
        let sizes = |indices, seats| {
            let groups = group((0..300).map(|slot| call(slot, indices)).collect(), seats);
            Vec::from_iter(groups.iter().map(Vec::len))
        };
        assert_eq!(sizes(2, 1), [1; 300]);
        assert_eq!(sizes(2, 16), [64, 64, 64, 64, 44]);
        assert_eq!(sizes(100, 16), [2; 150]);
    }

    #[test]
    fn a_slot_that_a_joint_answer_leaves_out_or_cuts_short_is_asked_for_alone() {
        let calls = vec![call(1, 32), call(2, 32), call(3, 64), call(4, 32)];
        let answer = Answer::Chain(vec![image(1, 1), image(3, 1), image(4, 2)]);
        let (replies, left_out) = check(answer, calls, &chain());
        assert_eq!(Vec::from_iter(left_out.iter().map(|it| it.slot)), [2, 3]);
        assert_eq!(Vec::from_iter(replies.iter().map(|it| it.id)), [1, 4]);
        assert!(matches!(&replies[0].answer, CheckedAnswer::Sets(sets) if sets.len() == 1));
        assert!(matches!(replies[1].answer, CheckedAnswer::Unsigned));

        let (replies, left_out) =
            check(Answer::CatchingUp, vec![call(1, 32), call(2, 32)], &chain());
        assert_eq!((replies.len(), left_out.len()), (0, 2));
    }

    #[test]
    fn a_small_set_does_not_keep_a_liars_junk_in_memory() {
        let image = image(1, 1);
        let mut frame = Bytes::from([&image[..], &[0; 100_000]].concat());
        let answer = Answer::Chain(vec![frame.split_to(image.len()), frame.clone()]);
        let (replies, _) = check(answer, vec![call(1, 32)], &chain());
        assert!(
            matches!(&replies[0].answer, CheckedAnswer::Sets(sets) if sets[0].image() == image)
        );
        assert!(frame.is_unique());
    }
}
