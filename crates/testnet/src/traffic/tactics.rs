//! Forgers who hear the leader's feed before the node does, and shape their packets after it.

use keelway_fragment::{SetKey, offset};
use rand::Rng;
use serde::{Deserialize, Serialize};

use super::Forger;

/// Past the headers, and before the chained root of any fragment.
const PAYLOAD: std::ops::Range<usize> = 89..900;

/// One way to make forgeries hard to tell from a real set.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, clap::ValueEnum)]
#[serde(rename_all = "kebab-case")]
pub enum Tactic {
    /// Real fragments with changed bytes, 2 ms before their set
    EarlyCopies,
    /// The same while the real set is arriving
    OpenCopies,
    /// Trees of 8 under the real signature, with a false root, 2 ms before the set
    FalseTrees,
    /// Trees of 32 under the real signature, which are enough to recover a false set
    WholeTrees,
    /// Changed copies of the block's last set alone, half of them with only half of its signature
    OneThread,
    /// 32 changed copies under each new signature, which look like a second version of the set
    FalseVersions,
    /// Fragments that each claim to be a whole set of 1:1, half of them under the real signature
    FalseShapes,
}

impl Tactic {
    /// How far ahead of the leader's first packet of a set its forgeries are sent.
    pub fn head_start_us(self, rng: &mut impl Rng) -> i64 {
        match self {
            Self::OpenCopies => -rng.random_range(0..5000),
            Self::OneThread => i32::MAX.into(),
            _ => 2000,
        }
    }
}

impl Forger {
    /// Fills `out` with forgeries of the set that has this key and these fragments. None is authentic.
    pub fn imitate(
        &mut self,
        tactic: Tactic,
        key: SetKey,
        real: &[Vec<u8>],
        out: &mut Vec<Vec<u8>>,
    ) {
        let signature = &real[0][..offset::VARIANT];
        let count = match tactic {
            Tactic::WholeTrees | Tactic::FalseVersions => 32,
            _ => 8,
        };
        if matches!(tactic, Tactic::FalseTrees | Tactic::WholeTrees) {
            self.siblings(key, count, out);
            return out.iter_mut().for_each(|it| it[..signature.len()].copy_from_slice(signature));
        }
        let mut false_signature = [0; offset::VARIANT];
        self.sign_falsely(&mut false_signature);
        let first = self.rng.random_range(0..real.len());
        out.resize_with(count.into(), Vec::new);
        for (turn, bytes) in out.iter_mut().enumerate() {
            let position = match tactic {
                // Only a parity fragment states a shape.
                Tactic::FalseShapes => real.len() - 1,
                _ => (first + turn) % real.len(),
            };
            real[position].clone_into(bytes);
            // A new word each time, so that no two have one root.
            let changed = self.rng.random_range(PAYLOAD);
            let word = (self.rng.random::<u64>() | 1).to_le_bytes();
            bytes[changed..].iter_mut().zip(word).for_each(|(byte, mask)| *byte ^= mask);
            match tactic {
                Tactic::FalseVersions => bytes[..offset::VARIANT].copy_from_slice(&false_signature),
                Tactic::OneThread if turn % 2 == 1 => {
                    self.rng.fill(&mut bytes[32..63]);
                }
                Tactic::FalseShapes => {
                    bytes[offset::VARIANT] = 0x61;
                    bytes[offset::K..][..6].copy_from_slice(&[1, 0, 1, 0, 0, 0]);
                    if turn % 2 == 1 {
                        self.sign_falsely(bytes);
                    }
                }
                _ => {}
            }
        }
    }
}
