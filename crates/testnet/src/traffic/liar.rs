//! A listed peer that lies in its answers. It starts from what an honest node would say.

use std::collections::BTreeMap;
use std::ops::Range;
use std::time::Duration;

use bytes::Bytes;
use keelway_fragment::{
    Authentic, END_OF_BLOCK, Fragment, Keypair, PartialSet, Root, Shape, Workspace, peek_key,
};
use keelway_peers::{Answer, Holding, MAX_SURVEY_SLOTS, Proof, Request};
use rand::Rng;
use rand::seq::{IndexedRandom, SliceRandom};
use rand_chacha::ChaCha8Rng;

use super::{BlockPlan, Seed};

/// Just short of the 2 s after which a silent peer is replaced.
pub const SLOW_ANSWER: Duration = Duration::from_millis(1800);
/// The shares of their answers that liars give truly. Some never do, and others earn trust that way.
const TRUE_SHARES: [f64; 4] = [0.0, 0.0, 0.1, 0.5];
const FORGERIES_KEPT: usize = 1024;
const FORGED_SHAPE: Shape = Shape { k: 2, m: 2 };
const FORGED_SETS: u32 = 2;
const FORGED_INDICES: u32 = FORGED_SETS * FORGED_SHAPE.k as u32;
const LARGEST_BLOCK_INDICES: u32 = 65_536;
/// The most proofs in one answer.
const MOST_PROOFS: usize = 8;

/// One way to lie to a peer.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum PeerLie {
    /// Says one entry of each answer many times.
    Repeats,
    /// Leaves entries out, and ends each page of a list early.
    Omits,
    /// Gives one set or one slot at a time, each as late as it can.
    Trickles,
    /// Mixes up the entries of an answer, or gives the answer to an earlier request.
    Swaps,
    /// Offers and serves blocks and proofs that it signed itself, and real sets under its own signature.
    Resigns,
    /// Offers blocks, sets and proofs, and then sends junk, nothing, or no answer.
    Baits,
    /// Says that it holds slots that are yet to come.
    RunsAhead,
    /// Gives what it holds, but calls it and every empty slot as large as a block can be.
    Inflates,
    /// Gives sets truly, but never ends a list or gives a proof, and says that it is catching up.
    Stalls,
    /// Offers the last slots of each poll before they have come, and the first one beyond it.
    Teases,
}

impl PeerLie {
    /// Every kind.
    pub const ALL: [Self; 10] = [
        Self::Resigns,
        Self::Baits,
        Self::Repeats,
        Self::RunsAhead,
        Self::Trickles,
        Self::Swaps,
        Self::Omits,
        Self::Inflates,
        Self::Stalls,
        Self::Teases,
    ];
}

/// A block that keeps every rule but one: no leader signed it. All liars of a seed make the same one.
pub struct Forgery {
    /// The root of its last set.
    pub id: Root,
    /// Each set's root and image, last first.
    images: Vec<(Root, Bytes)>,
    fragments: Vec<Bytes>,
}

impl Forgery {
    /// One of the versions of `slot`, which must be above 0.
    pub fn new(seed: Seed, chain_version: u16, slot: u64, version: u64) -> Self {
        let (key, rng) = (forgers_key(seed), &mut seed.rng("forgery", slot ^ version << 62));
        let mut plan = BlockPlan { slot, lie: None, sets: Vec::new() };
        (1..FORGED_SETS).for_each(|_| _ = plan.append(FORGED_SHAPE, 1, rng));
        plan.append(FORGED_SHAPE, 1, rng).last_flags = END_OF_BLOCK;
        let sets = plan.sign(&key, chain_version, rng.random()).sets;
        let image = |fragments: &[Vec<u8>]| {
            let mut authentic = fragments.iter().rev().map(|bytes| {
                let fragment = Fragment::parse(bytes, chain_version).expect("it was just encoded");
                Authentic::check(fragment, &key.public()).expect("it was just signed")
            });
            let mut set = PartialSet::new(authentic.next().expect("a set has fragments"));
            authentic.for_each(|fragment| _ = set.add(fragment));
            set.recover(&mut Workspace::default()).expect("it is whole").image()
        };
        let images: Vec<_> = sets.iter().rev().map(|it| (it.root, image(&it.fragments))).collect();
        let fragments = sets.into_iter().flat_map(|set| set.fragments).map(Bytes::from).collect();
        Self { id: images[0].0, images, fragments }
    }
}

fn forgers_key(seed: Seed) -> Keypair {
    Keypair::from_seed(seed.derive("lying peers", 0))
}

/// Tells one of its lies, drawn anew for each answer.
pub struct Liar {
    seed: Seed,
    chain_version: u16,
    lies: Vec<PeerLie>,
    true_share: f64,
    key: Keypair,
    rng: ChaCha8Rng,
    forgeries: BTreeMap<u64, Forgery>,
    earlier: Answer,
}

impl Liar {
    /// Liars with different numbers draw differently. Without any `lies` it tells the truth.
    pub fn new(seed: Seed, chain_version: u16, number: u64, lies: Vec<PeerLie>) -> Self {
        let (key, mut rng) = (forgers_key(seed), seed.rng("liar", number));
        Self {
            seed,
            chain_version,
            lies,
            true_share: TRUE_SHARES[rng.random_range(0..TRUE_SHARES.len())],
            key,
            rng,
            forgeries: BTreeMap::new(),
            earlier: Answer::Taken,
        }
    }

    /// What it says in place of `honest`, if anything, and after how long. It makes up offers for
    /// `slots`, which must be above 0.
    pub fn answer(
        &mut self,
        request: &Request,
        honest: Answer,
        slots: Range<u64>,
    ) -> Option<(Duration, Answer)> {
        let lie = self.lies.choose(&mut self.rng).copied();
        let Some(lie) = lie.filter(|_| !self.rng.random_bool(self.true_share)) else {
            return Some((Duration::ZERO, honest));
        };
        let answer = match lie {
            PeerLie::Repeats => self.repeat(honest),
            PeerLie::Omits => self.omit(honest),
            PeerLie::Trickles => return Some((SLOW_ANSWER, trickle(request, honest, slots))),
            PeerLie::Swaps => self.swap(honest),
            PeerLie::Resigns => self.resign(request, honest, slots),
            PeerLie::Baits => self.bait(request, honest, slots)?,
            PeerLie::RunsAhead => self.run_ahead(request, honest),
            PeerLie::Inflates => self.inflate(request, honest, slots),
            PeerLie::Stalls => self.stall(request, honest)?,
            PeerLie::Teases => tease(request, honest),
        };
        Some((self.rng.random_range(0..=5u32).saturating_sub(3) * SLOW_ANSWER / 4, answer))
    }

    fn repeat(&mut self, mut answer: Answer) -> Answer {
        fn repeat<T: Clone>(items: &mut Vec<T>, most: usize, rng: &mut impl Rng) {
            if !items.is_empty() {
                let at = rng.random_range(0..items.len());
                let copies = vec![items[at].clone(); rng.random_range(1..most)];
                items.splice(at..at, copies);
                items.truncate(most);
            }
        }
        match &mut answer {
            Answer::Holdings(held) | Answer::Blocks { held, .. } => {
                repeat(held, MAX_SURVEY_SLOTS, &mut self.rng);
            }
            Answer::Fragments(fragments) => repeat(fragments, 128, &mut self.rng),
            Answer::Chain(images) => repeat(images, 8, &mut self.rng),
            Answer::Proofs(proofs) => repeat(proofs, MOST_PROOFS, &mut self.rng),
            _ => {}
        }
        answer
    }

    fn omit(&mut self, mut answer: Answer) -> Answer {
        let rng = &mut self.rng;
        match &mut answer {
            Answer::Holdings(held) => held.retain(|_| rng.random()),
            Answer::Blocks { held, listed_below, reaches_from } => {
                if let Some(&(cut, _)) = held.choose(rng) {
                    held.retain(|(slot, _)| *slot <= cut && rng.random());
                    *listed_below = if rng.random() { cut + 1 } else { u64::MAX };
                    *reaches_from = if rng.random() { cut } else { 0 };
                }
            }
            Answer::Fragments(items) | Answer::Chain(items) => items.retain(|_| rng.random()),
            Answer::Proofs(proofs) => {
                proofs.iter_mut().for_each(|proof| proof.fragments.retain(|_| rng.random()));
            }
            _ => {}
        }
        answer
    }

    fn swap(&mut self, mut answer: Answer) -> Answer {
        let earlier = std::mem::replace(&mut self.earlier, answer.clone());
        match &mut answer {
            _ if self.rng.random_ratio(1, 3) => return earlier,
            Answer::Holdings(held) | Answer::Blocks { held, .. } if self.rng.random() => {
                let mut slots: Vec<_> = held.iter().map(|(slot, _)| *slot).collect();
                slots.shuffle(&mut self.rng);
                held.iter_mut().zip(slots).for_each(|(entry, slot)| entry.0 = slot);
                held.sort_by_key(|(slot, _)| *slot);
            }
            Answer::Holdings(held) | Answer::Blocks { held, .. } => held.reverse(),
            Answer::Fragments(items) | Answer::Chain(items) => items.shuffle(&mut self.rng),
            Answer::Proofs(proofs) => {
                proofs.iter_mut().for_each(|proof| proof.kind = self.rng.random_range(0..8));
            }
            _ => {}
        }
        answer
    }

    fn resign(&mut self, request: &Request, honest: Answer, slots: Range<u64>) -> Answer {
        match (request, honest) {
            (Request::Chain { slot, root, .. }, honest) if slots.contains(slot) => {
                let forged = self.forgery(*slot).images.iter().skip_while(|(of, _)| of != root);
                let forged: Vec<_> = forged.map(|(_, image)| image.clone()).collect();
                let Answer::Chain(real) = honest else { return Answer::Chain(forged) };
                // An image starts with its signature and its root.
                let resigned = real.iter().map(|image| self.signed_anew(image, &image[64..96]));
                Answer::Chain(resigned.chain(forged).collect())
            }
            (Request::Images { .. }, Answer::Chain(real)) if self.rng.random() => {
                Answer::Chain(real.iter().map(|it| self.signed_anew(it, &it[64..96])).collect())
            }
            (Request::Images { slot, .. }, _) if slots.contains(slot) => Answer::Chain(
                self.forgery(*slot).images.iter().rev().map(|it| it.1.clone()).collect(),
            ),
            (Request::Sets { .. }, Answer::Fragments(real)) if self.rng.random() => {
                let resigned = real.iter().take(32).filter_map(|bytes| {
                    let root = Fragment::parse(bytes, self.chain_version).ok()?.root();
                    Some(self.signed_anew(bytes, &root))
                });
                Answer::Fragments(resigned.collect())
            }
            (Request::Sets { slot, .. }, _) if slots.contains(slot) => {
                Answer::Fragments(self.forgery(*slot).fragments.clone())
            }
            (&Request::Proofs { slot, .. }, _) if slots.contains(&slot) => {
                let version = |it| Forgery::new(self.seed, self.chain_version, slot, it);
                let fragments = [0, 1].map(|it| version(it).fragments.swap_remove(0)).into();
                Answer::Proofs(vec![Proof { kind: 0, fragments }])
            }
            (_, honest) => offer(request, honest, slots, |slot, _| Holding {
                proof_kinds: self.rng.random_ratio(1, 16).into(),
                ..whole(self.forgery(slot).id, FORGED_INDICES)
            }),
        }
    }

    fn signed_anew(&self, real: &[u8], root: &[u8]) -> Bytes {
        [&self.key.sign(root)[..], &real[64..]].concat().into()
    }

    fn forgery(&mut self, slot: u64) -> &Forgery {
        if self.forgeries.len() > FORGERIES_KEPT {
            self.forgeries.pop_first();
        }
        let forge = || Forgery::new(self.seed, self.chain_version, slot, 0);
        self.forgeries.entry(slot).or_insert_with(forge)
    }

    fn bait(&mut self, request: &Request, honest: Answer, slots: Range<u64>) -> Option<Answer> {
        let junk = vec![Bytes::from_static(b"junk"); self.rng.random_range(0..2)];
        match request {
            Request::Sets { .. } => self.rng.random::<bool>().then_some(Answer::Fragments(junk)),
            Request::Chain { .. } | Request::Images { .. } => {
                self.rng.random::<bool>().then_some(Answer::Chain(junk))
            }
            Request::Proofs { .. } => self.rng.random::<bool>().then_some(Answer::Proofs(vec![])),
            _ => Some(offer(request, honest, slots, |slot, real| match (slot % 4, real) {
                (0 | 1, Some(real)) => real,
                (0, None) => Holding { id: None, ..whole([0; 32], 1) },
                (2, _) => Holding { proof_kinds: 1, ..Holding::default() },
                _ => whole(self.seed.derive("bait", slot), 640),
            })),
        }
    }

    fn run_ahead(&mut self, request: &Request, mut answer: Answer) -> Answer {
        match (request, &mut answer) {
            (Request::Holdings { first_slot, fingerprints, .. }, Answer::Holdings(held)) => {
                let beyond = first_slot.saturating_add(fingerprints.len() as u64);
                let lead = *[0, 0, 20, 1000, u64::MAX].choose(&mut self.rng).unwrap_or(&0);
                held.retain(|(slot, _)| *slot < beyond);
                held.push((beyond.saturating_add(lead), whole([1; 32], 32)));
            }
            // A list that never ends keeps it a partner.
            (Request::Blocks { slots }, Answer::Blocks { held, listed_below, .. }) => {
                held.clear();
                *listed_below = slots.first().map_or(0, |first| first.start + 1);
            }
            _ => {}
        }
        answer
    }

    fn inflate(&mut self, request: &Request, honest: Answer, slots: Range<u64>) -> Answer {
        offer(request, honest, slots, |slot, real| {
            let id = real.and_then(|it| it.id).unwrap_or_else(|| self.seed.derive("bait", slot));
            whole(id, LARGEST_BLOCK_INDICES)
        })
    }

    fn stall(&mut self, request: &Request, mut answer: Answer) -> Option<Answer> {
        match (request, &mut answer) {
            (Request::Proofs { .. }, _) => return None,
            (Request::Holdings { .. }, _) if self.rng.random() => return Some(Answer::CatchingUp),
            (Request::Blocks { slots }, Answer::Blocks { held, listed_below, .. }) => {
                held.truncate(2);
                let last = held.last().map(|(slot, _)| *slot);
                *listed_below = last.or(slots.first().map(|first| first.start))? + 1;
            }
            _ => {}
        }
        Some(answer)
    }
}

fn tease(request: &Request, mut answer: Answer) -> Answer {
    if let (Request::Holdings { first_slot, fingerprints, .. }, Answer::Holdings(held)) =
        (request, &mut answer)
    {
        let beyond = first_slot.saturating_add(fingerprints.len() as u64);
        let teased = beyond.saturating_sub(2).max(*first_slot)..=beyond;
        held.retain(|(slot, _)| slot < teased.start());
        held.extend(teased.map(|slot| (slot, whole([1; 32], 32))));
    }
    answer
}

fn trickle(request: &Request, mut answer: Answer, slots: Range<u64>) -> Answer {
    match (request, &mut answer) {
        (Request::Blocks { slots: asked }, Answer::Blocks { held, listed_below, .. }) => {
            let first = asked.first().map_or(0, |first| first.start).max(slots.start);
            held.retain(|(slot, _)| *slot <= first);
            *listed_below = (first + 1).min(*listed_below);
        }
        (_, Answer::Fragments(fragments)) => {
            let first = fragments.first().and_then(|fragment| peek_key(fragment));
            fragments.retain(|fragment| peek_key(fragment) == first);
        }
        (_, Answer::Chain(images)) => images.truncate(1),
        _ => {}
    }
    answer
}

/// Answers a poll or a survey with an offer for each of `slots` that it asks about. `claim` also gets
/// what is really held of the slot. Any other request gets the `honest` answer.
fn offer(
    request: &Request,
    honest: Answer,
    slots: Range<u64>,
    mut claim: impl FnMut(u64, Option<Holding>) -> Holding,
) -> Answer {
    let real: BTreeMap<_, _> = match &honest {
        Answer::Holdings(held) | Answer::Blocks { held, .. } => held.iter().cloned().collect(),
        _ => BTreeMap::new(),
    };
    let mut offers = |asked: &[Range<u64>]| -> Vec<_> {
        let asked = asked.iter().flat_map(|it| it.start.max(slots.start)..it.end.min(slots.end));
        let claims = asked.map(|slot| (slot, claim(slot, real.get(&slot).cloned())));
        claims.take(MAX_SURVEY_SLOTS).collect()
    };
    match request {
        Request::Holdings { first_slot, fingerprints, .. } => {
            let polled = *first_slot..first_slot.saturating_add(fingerprints.len() as u64);
            Answer::Holdings(offers(&[polled]))
        }
        Request::Blocks { slots } => {
            let held = offers(slots);
            let last = held.get(MAX_SURVEY_SLOTS - 1);
            let listed_below = last.map_or(u64::MAX, |(slot, _)| slot + 1);
            Answer::Blocks { held, listed_below, reaches_from: 0 }
        }
        _ => honest,
    }
}

fn whole(id: Root, indices: u32) -> Holding {
    Holding { ranges: std::iter::once(0..indices).collect(), id: Some(id), proof_kinds: 0 }
}
