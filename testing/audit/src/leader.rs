//! The chain's leaders: a new key for each slot, honest unless told otherwise.

use std::path::Path;

use bytes::Bytes;
use ed25519_dalek::SigningKey;
use rand::{Rng, SeedableRng, rngs::SmallRng};
use rayon::prelude::*;
use serde_json::json;
use sha2::{Digest, Sha256};

use crate::record::{Conduct, MS, SLOT_US, SignedSlot, now_us};
use crate::wire::{Draft, Root};

const SCHEDULED_SLOTS: u64 = 10_000;
const FORK_EVERY: u64 = 31;
const HOARDED_SETS: usize = 1200;

pub const LIES: [&str; 8] = [
    "equivocation",
    "bad_set",
    "overlap",
    "parity_overlap",
    "chain",
    "past_end",
    "parent",
    "parent_root",
];

#[derive(Clone, Copy, clap::Args)]
pub struct Chain {
    /// Decides the keys, the blocks and the faults
    #[arg(long, default_value_t = 1)]
    pub seed: u64,
    /// When slot 0 started; the schedule lasts for 4,000 s from then
    #[arg(long)]
    pub genesis_unix_ms: u64,
    /// The slots that are sent early all have one leader. Two could rightly be taken for the tip.
    #[arg(skip)]
    pub one_early_leader: bool,
}

impl Chain {
    /// A chain that has been going for longer than any window.
    pub fn in_progress(seed: u64) -> Self {
        Self { seed, genesis_unix_ms: (now_us() - 1000 * SLOT_US) / MS, one_early_leader: false }
    }

    pub fn start_us(&self, slot: u64) -> u64 {
        self.genesis_unix_ms * MS + slot * SLOT_US
    }

    pub fn slot_at(&self, at_us: u64) -> u64 {
        at_us.saturating_sub(self.start_us(0)) / SLOT_US
    }

    pub fn key(&self, purpose: &str, number: u64) -> SigningKey {
        SigningKey::from_bytes(&Sha256::digest(format!("{} {purpose} {number}", self.seed)).into())
    }

    pub fn leader(&self, slot: u64) -> SigningKey {
        self.key("leader", if self.one_early_leader && slot % 10 == 9 { 9 } else { slot })
    }

    pub fn write_schedule(&self, path: &Path) -> std::io::Result<()> {
        self.write_schedule_from(0, path)
    }

    pub fn write_schedule_from(&self, first: u64, path: &Path) -> std::io::Result<()> {
        let entry = |slot| json!({"slot": slot, "leader": base58(&self.leader(slot))});
        let entries: Vec<_> = (first..SCHEDULED_SLOTS).into_par_iter().map(entry).collect();
        std::fs::write(path, json!({"epoch": 0, "leaderScheduleEntries": entries}).to_string())
    }
}

pub fn base58(key: &SigningKey) -> String {
    bs58::encode(key.verifying_key()).into_string()
}

pub struct Leaders {
    chain: Chain,
    rng: SmallRng,
    honest_sets: usize,
    mixed_shapes: bool,
    /// The newest honest block, which every later leader builds on.
    pub parent: Option<(u64, Root)>,
    /// For part of the time two branches grow side by side, and one of them then dies.
    pub forks: bool,
    rival: Option<(u64, Root)>,
}

impl Leaders {
    pub fn new(chain: Chain, honest_sets: usize, mixed_shapes: bool) -> Self {
        let rng = SmallRng::seed_from_u64(chain.seed);
        Self { chain, rng, honest_sets, mixed_shapes, parent: None, forks: false, rival: None }
    }

    /// What the slot's leader signs, and the fragments of each set.
    pub fn produce(&mut self, slot: u64, conduct: Conduct) -> (SignedSlot, Vec<Vec<Bytes>>) {
        if self.forks {
            match slot % FORK_EVERY {
                0..12 => self.rival = self.parent,
                _ if self.rival.is_some() && self.rng.random_bool(0.4) => {
                    std::mem::swap(&mut self.parent, &mut self.rival)
                }
                _ => {}
            }
        }
        let (parent_slot, parent_id) = self.parent.unwrap_or((slot - 1, [1; 32]));
        let mut drafts = self.drafts(slot, (slot - parent_slot) as u16, conduct);
        let lie = if let Conduct::Lie(kind) = conduct { kind } else { "" };
        let culprit = break_rule(lie, &mut drafts);
        let seed: u64 = self.rng.random();
        let coded: Vec<_> =
            drafts.par_iter().enumerate().map(|(at, draft)| draft.code(seed ^ at as u64)).collect();
        let key = self.chain.leader(slot);
        let (mut signed, mut fragments) = (SignedSlot { conduct, sets: Vec::new() }, Vec::new());
        for (at, set) in coded.into_iter().enumerate() {
            let chained_root = match lie {
                "chain" | "parent_root" if culprit == Some(at) => self.rng.random(),
                "equivocation" if culprit == Some(at) => signed.sets[at - 1].chained_root,
                _ => signed.sets.last().map_or(parent_id, |before| before.root),
            };
            let (mut truth, set) = set.seal(chained_root, &key);
            truth.culprit = culprit == Some(at);
            truth.starved_at = match conduct {
                Conduct::Withhold if at == 2 => Some(self.rng.random_range(1..32)),
                Conduct::Hoard => Some(31),
                Conduct::Early => Some(1),
                _ => None,
            };
            signed.sets.push(truth);
            fragments.push(set);
        }
        // A withheld block may have reached the next leader all the same.
        if conduct == Conduct::Honest || self.forks && conduct == Conduct::Withhold {
            self.parent = signed.sets.last().map(|last| (slot, last.root));
        }
        (signed, fragments)
    }

    fn drafts(&mut self, slot: u64, parent_offset: u16, conduct: Conduct) -> Vec<Draft> {
        let count = match conduct {
            Conduct::Honest => self.honest_sets,
            Conduct::Hoard => HOARDED_SETS,
            Conduct::Crumble(count) => count,
            Conduct::Withhold | Conduct::Early | Conduct::Sprawl | Conduct::Lie(_) => 4,
        };
        let (mut start, mut first_parity) = (0, 0);
        let next = |at| {
            let mut draft = Draft { first_parity, ..Draft::usual(slot, start, parent_offset) };
            draft.ends_block = at + 1 == count;
            if self.mixed_shapes && conduct == Conduct::Honest {
                (draft.k, draft.m) = (self.rng.random_range(1..=67), self.rng.random_range(1..=67));
                (draft.ragged, draft.resigned) = (true, draft.ends_block);
            }
            if let Conduct::Crumble(_) = conduct {
                (draft.k, draft.m) = (1, 1);
            }
            start += draft.k as u32;
            first_parity += draft.m as u32;
            draft
        };
        (0..count).map(next).collect()
    }
}

/// An honest block that builds on slot 0, so that it follows from the seed and its slot alone.
pub fn unchained_block(chain: Chain, sets: usize, slot: u64) -> (SignedSlot, Vec<Vec<Bytes>>) {
    let (rng, parent) = (SmallRng::seed_from_u64(chain.seed ^ (slot << 32)), Some((0, [1; 32])));
    Leaders { rng, parent, ..Leaders::new(chain, sets, false) }.produce(slot, Conduct::Honest)
}

/// Changes four honest sets to break one rule, and says which set is to blame.
/// The two lies about chained roots are told when the set is sealed.
fn break_rule(lie: &str, drafts: &mut Vec<Draft>) -> Option<usize> {
    match lie {
        "equivocation" => drafts.push(drafts[3]),
        "overlap" => drafts.push(Draft { start: 16, first_parity: 1000, ..drafts[0] }),
        "bad_set" => drafts[2].spoiled = true,
        "parity_overlap" => drafts[2].first_parity = 40,
        "parent" => drafts[2].parent_offset += 1,
        "past_end" => (drafts[2].ends_block, drafts[3].ends_block) = (true, false),
        _ => {}
    }
    match lie {
        "" => None,
        "parent_root" => Some(0),
        "past_end" => Some(3),
        "equivocation" | "overlap" => Some(4),
        _ => Some(2),
    }
}
