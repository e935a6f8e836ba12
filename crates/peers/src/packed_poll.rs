//! A short encoding of a poll of many slots.
//!
//! A [`Request::Holdings`] has 4 bytes for each slot, which is 84 kB for a window of 16 seats. Here empty slots
//! take no room, and a run of whole blocks shares one fingerprint, so that window takes about 4 kB.
//! If a run differs, the answer names all that the peer holds of it.

use std::iter::repeat_n;
use std::ops::Range;

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;

use crate::message::{Call, MAX_POLL_SLOTS, Request, encode};

/// Stands in a decoded poll for each slot of a run but the last. No real fingerprint is even, except 0.
const JOINED: u32 = 2;
const LONGEST_RUN: u8 = 64;
/// A shorter poll is small enough as it is.
const LEAST_SLOTS: usize = 1024;

/// A [`Call`] with a poll. It is decoded as an ordinary one, whose fingerprints [`Self::runs()`] reads.
#[derive(Debug, BorshSerialize, BorshDeserialize)]
pub struct PackedPoll {
    id: u64,
    /// Where a [`Call`] has the kind of its request.
    tag: u8,
    first_slot: u64,
    salt: u64,
    slots: u32,
    runs: Vec<Run>,
}

#[derive(Debug, BorshSerialize, BorshDeserialize)]
struct Run {
    empty_before: u16,
    slots: u8,
    fingerprint: u32,
}

impl PackedPoll {
    /// The first version of the peer protocol that has it.
    pub const SINCE: u16 = 6;
    const TAG: u8 = u8::MAX;

    /// Encodes `call`, if it is a long poll and this makes it shorter. Only slots that `may_join` share a
    /// fingerprint. They should be those that most peers hold alike.
    pub fn encode(call: &Call, may_join: impl Fn(u64) -> bool) -> Option<Bytes> {
        let Request::Holdings { first_slot, salt, ref fingerprints } = call.request else {
            return None;
        };
        (LEAST_SLOTS..=MAX_POLL_SLOTS).contains(&fingerprints.len()).then_some(())?;
        let (mut runs, mut empty_before, mut is_open) = (Vec::<Run>::new(), 0, false);
        for (slot, &fingerprint) in (first_slot..).zip(fingerprints) {
            let joins = fingerprint != 0 && may_join(slot);
            match runs.last_mut() {
                _ if fingerprint == 0 => empty_before += 1,
                Some(run) if joins && is_open && run.slots < LONGEST_RUN => {
                    run.slots += 1;
                    run.fingerprint = combine([run.fingerprint, fingerprint]);
                }
                _ => {
                    runs.push(Run { empty_before, slots: 1, fingerprint });
                    empty_before = 0;
                }
            }
            is_open = joins;
        }
        let slots = fingerprints.len() as u32;
        let packed = encode(&Self { id: call.id, tag: Self::TAG, first_slot, salt, slots, runs });
        (packed.len() < size_of_val(&fingerprints[..])).then(|| packed.into())
    }

    pub(crate) fn is_in(frame: &[u8]) -> bool {
        frame.get(size_of::<u64>()) == Some(&Self::TAG)
    }

    /// `None` if it is malformed, or covers too many slots.
    pub(crate) fn decode(frame: &[u8]) -> Option<Call> {
        let Self { id, first_slot, salt, slots, runs, .. } = borsh::from_slice(frame).ok()?;
        let slots = Some(slots as usize).filter(|&it| it <= MAX_POLL_SLOTS)?;
        let mut fingerprints = Vec::with_capacity(slots);
        for run in runs {
            let (empty, joined) = (run.empty_before.into(), run.slots.checked_sub(1)?.into());
            (fingerprints.len() + empty + joined < slots).then_some(())?;
            fingerprints.extend(repeat_n(0, empty).chain(repeat_n(JOINED, joined)));
            fingerprints.push(run.fingerprint);
        }
        fingerprints.resize(slots, 0);
        Some(Call { id, request: Request::Holdings { first_slot, salt, fingerprints } })
    }

    /// The places in a received poll that share a fingerprint, and that fingerprint. A poll that was not packed has
    /// one for each slot.
    pub fn runs(fingerprints: &[u32]) -> impl Iterator<Item = (Range<usize>, u32)> {
        let mut end = 0;
        fingerprints.split_inclusive(|&it| it != JOINED).map(move |run| {
            end += run.len();
            (end - run.len()..end, run[run.len() - 1])
        })
    }

    /// Whether slots with these `own` fingerprints are as the asker's run.
    pub fn matches(own: impl IntoIterator<Item = u32>, of_run: u32) -> bool {
        combine(own) == of_run
    }
}

/// Adds up all bits but the lowest, which stays set. So one fingerprint is left as it is.
fn combine(fingerprints: impl IntoIterator<Item = u32>) -> u32 {
    fingerprints.into_iter().fold(1, |sum, it| sum.wrapping_add(it & !1))
}
