//! A node's word, signed with the key that it gives up, on the key that it goes on with. It is for observers
//! that were away at the switch.

use borsh::{BorshDeserialize, BorshSerialize};
use keelway_signature::{PublicKey, Signature, verify_strict};

use super::Endpoint;

const PREFIX: &[u8] = b"keelway next key of a node 1";

#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
struct Step {
    chain_version: u16,
    from: [u8; 32],
    to: [u8; 32],
    signature: Signature,
}

/// A node's last changes of key, the oldest first.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Succession(Vec<Step>);

impl Succession {
    const MOST_STEPS: usize = 8;

    /// The same, after a switch from `endpoint`'s key to `next`. A delegate names no key, since that
    /// would outlast its delegation.
    pub fn followed_by(mut self, endpoint: &Endpoint, next: PublicKey) -> Self {
        let (chain_version, from, to) = (endpoint.chain_version, endpoint.identity().0, next.0);
        if from != to && endpoint.delegation.is_none() {
            let signature = endpoint.signer.sign(&signed_text(chain_version, from, to));
            self.0.push(Step { chain_version, from, to, signature });
            self.0.drain(..self.0.len().saturating_sub(Self::MOST_STEPS));
        }
        self
    }

    /// Without what came before the node gave up one of `keys`.
    pub fn since(&self, keys: &[[u8; 32]]) -> Self {
        Self(self.0.iter().copied().skip_while(|it| !keys.contains(&it.from)).collect())
    }

    /// Whether signatures for that `chain`, or else for any, lead from one of the `trusted` keys to `key`.
    pub fn leads(&self, chain: Option<u16>, trusted: &[PublicKey], key: PublicKey) -> bool {
        let mut trusted = trusted.to_vec();
        for &Step { chain_version, from, to, signature } in self.0.iter().take(Self::MOST_STEPS) {
            if trusted.contains(&PublicKey(from))
                && chain.is_none_or(|it| it == chain_version)
                && verify_strict(
                    &PublicKey(from),
                    &signed_text(chain_version, from, to),
                    &signature,
                )
            {
                trusted.push(PublicKey(to));
            }
        }
        trusted.contains(&key)
    }

    /// The form in which it is stored.
    pub fn line(&self) -> String {
        hex::encode(borsh::to_vec(self).expect("a vector takes any write"))
    }

    /// Reads what [`Self::line`] gave.
    pub fn parse(line: &str) -> Option<Self> {
        borsh::from_slice(&hex::decode(line.trim()).ok()?).ok()
    }
}

fn signed_text(chain_version: u16, from: [u8; 32], to: [u8; 32]) -> Vec<u8> {
    [PREFIX, &chain_version.to_le_bytes(), &from, &to].concat()
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use keelway_signature::Keypair;

    use super::*;

    fn node(seed: u8, chain_version: u16) -> Endpoint {
        Endpoint::new(Arc::new(Keypair::from_seed([seed; 32])), chain_version)
    }

    fn key(seed: u8) -> PublicKey {
        node(seed, 7).identity()
    }

    fn through(seeds: &[u8]) -> Succession {
        let step = |all: Succession, it: &[u8]| all.followed_by(&node(it[0], 7), key(it[1]));
        seeds.windows(2).fold(Succession::default(), step)
    }

    fn leads(it: &Succession, from: u8, to: u8) -> bool {
        it.since(&[key(from).0]).leads(Some(7), &[key(from)], key(to))
    }

    #[test]
    fn each_of_the_last_keys_leads_to_the_present_one_even_after_a_return() {
        for seeds in [&[1, 2, 3][..], &[1, 2, 1, 2, 3], &[1, 2, 4, 2, 3], &[1, 3, 2, 3]] {
            let stored = Succession::parse(&through(seeds).line()).unwrap();
            assert!(seeds.iter().all(|&from| leads(&stored, from, 3)), "{seeds:?}");
        }
        let long = through(&Vec::from_iter(1..=20));
        assert!(leads(&long, 12, 20) && !leads(&long, 11, 20));
    }

    #[test]
    fn only_a_trusted_keys_signature_for_this_chain_and_that_key_counts() {
        let mut it = through(&[1, 2]);
        assert!(!it.leads(Some(7), &[key(3)], key(2)));
        assert!(!it.leads(Some(8), &[key(1)], key(2)));
        assert!(!leads(&it, 2, 1));
        it.0[0].to = key(3).0;
        assert!(!leads(&it, 1, 3));
    }
}
