//! One call's block: bytes become roots, and signatures become fragments.

use std::collections::VecDeque;
use std::sync::Arc;

use bytes::Bytes;
use keelway_fragment::{
    BlockEncoder, BlockPlan, END_OF_BLOCK, EncodedSet, PARITY_BYTES, Root, SetKey, SetPlan,
    Signature,
};
use keelway_proto::{MOST_BLOCK_BYTES, MOST_SETS, Refusal};

use crate::begun::Attempt;
use crate::cutter::{Cut, Cutter, SHAPE};

/// What the call's roots must agree with.
pub enum Known {
    /// Those that other calls have offered.
    Offered(Arc<Attempt>),
    /// The id of the slot's whole block in the log. Each root covers the one before, so only the last is compared.
    Logged(Root),
}

/// A set with the host's signature, which is not checked.
pub struct Signed {
    plan: SetPlan,
    payload: Vec<u8>,
    pub root: Root,
    pub signature: Signature,
}

impl Signed {
    pub fn encode(&self) -> EncodedSet {
        self.plan.encode_signed(&self.payload, self.signature)
    }
}

pub struct Production {
    block: BlockPlan,
    known: Known,
    cutter: Cutter,
    encoder: BlockEncoder,
    sets: usize,
    /// The sets that wait for a signature. Their fragments take 2.5 times the memory, so those are made again.
    unsigned: VecDeque<(SetPlan, Vec<u8>, Root)>,
    id: Option<Root>,
}

impl Production {
    pub fn new(plan: BlockPlan, known: Known) -> Self {
        let (cutter, unsigned) = Default::default();
        let encoder = BlockEncoder::new(plan);
        Self { block: plan, known, cutter, encoder, sets: 0, unsigned, id: None }
    }

    /// Takes the next piece, once [`Self::cut_set`] has used up the last.
    pub fn push(&mut self, data: Bytes, batch_ends: &[u32], end: bool) -> Result<(), Refusal> {
        self.cutter.push(data, batch_ends, end)
    }

    /// Makes one set, and adds its root to `to_sign` unless the log has the block. False if it needs more bytes.
    /// See [`Node::knows_set_from`](crate::Node::knows_set_from) for the second argument.
    pub fn cut_set(
        &mut self,
        to_sign: &mut Vec<Root>,
        knows_set_from: impl FnOnce(SetKey) -> bool,
    ) -> Result<bool, Refusal> {
        let Some(Cut { payload, flags }) = self.cutter.next() else { return Ok(false) };
        let (number, is_last) = (self.sets, flags == END_OF_BLOCK);
        if number == MOST_SETS - 1 && !is_last {
            return Err(Refusal::Invalid(format!(
                "a block has at most {MOST_SETS} sets, which hold {MOST_BLOCK_BYTES} bytes, and \
                 each batch ends a set"
            )));
        }
        let plan = self.encoder.plan(SHAPE, flags);
        let root = self.encoder.root_to_sign(&plan, &payload);
        match &self.known {
            Known::Offered(attempt)
                if attempt.admits(self.block, (number, root), || knows_set_from(plan.key)) =>
            {
                self.unsigned.push_back((plan, payload, root));
                to_sign.push(root);
            }
            Known::Logged(id) if !is_last || *id == root => {}
            Known::Offered(_) | Known::Logged(_) => {
                return Err(Refusal::AlreadyBegun(format!(
                    "slot {} was begun elsewhere, or with other bytes, batch ends or another parent, and a \
                     second block would be an equivocation",
                    self.block.slot
                )));
            }
        }
        self.sets += 1;
        self.id = is_last.then_some(root);
        Ok(true)
    }

    /// The oldest unsigned set with this signature.
    pub fn sign(&mut self, signature: &[u8]) -> Result<Signed, Refusal> {
        let signature = Signature::try_from(signature).map_err(|_| {
            Refusal::Invalid(format!("a signature is 64 bytes, not {}", signature.len()))
        })?;
        let (plan, payload, root) = (self.unsigned.pop_front())
            .ok_or_else(|| Refusal::Invalid("a signature came before its root was sent".into()))?;
        Ok(Signed { plan, payload, root, signature })
    }

    pub fn awaits_signature(&self) -> bool {
        !self.unsigned.is_empty()
    }

    /// The most that the unsigned sets can take, with the fragments of up to so many `signed` ones.
    pub fn bytes_with(&self, signed: usize) -> usize {
        let signed = signed.min(self.sets);
        self.unsigned.len() * SHAPE.capacity(false) + signed * SHAPE.total() * PARITY_BYTES
    }

    /// The block's id, once the host owes nothing more.
    pub fn id(&self) -> Option<Root> {
        self.id.filter(|_| self.unsigned.is_empty())
    }
}

#[cfg(test)]
mod tests {
    use keelway_fragment::{Keypair, MAX_DATA_INDICES};

    use super::*;
    use crate::begun::Begun;

    const PLAN: BlockPlan =
        BlockPlan { chain_version: 7, slot: 9, parent_offset: 2, parent_id: [5; 32] };

    fn offer(
        plan: BlockPlan,
        known: Known,
        block: &[u8],
    ) -> (Production, Vec<Root>, Option<Refusal>) {
        let (mut production, mut roots) = (Production::new(plan, known), Vec::new());
        production.push(Bytes::copy_from_slice(block), &[], true).unwrap();
        let last = std::iter::repeat_with(|| production.cut_set(&mut roots, |_| false))
            .find(|it| *it != Ok(true));
        (production, roots, last.unwrap().err())
    }

    fn attempt() -> Arc<Attempt> {
        Begun::default().begin(PLAN.slot, [0; 16]).unwrap()
    }

    #[test]
    fn the_fragments_are_those_that_the_leaders_own_encoder_makes() {
        let key = Keypair::from_seed([1; 32]);
        for size in [0, 1, 28_768, 28_769, 30_816, 30_817, 100_000] {
            let block = vec![3; size];
            let (mut production, roots, _) = offer(PLAN, Known::Offered(attempt()), &block);
            assert_eq!(production.id(), None);
            let sets = roots.iter().map(|root| production.sign(&key.sign(root)).unwrap().encode());
            assert!(sets.eq(BlockEncoder::new(PLAN).finish(&key, SHAPE, &block)), "{size}");
            assert_eq!(production.id().as_ref(), roots.last());
            assert!(production.sign(&[0; 64]).is_err());
        }
    }

    #[test]
    fn a_second_call_gets_the_same_roots_or_none() {
        let (attempt, block) = (attempt(), vec![3; 100_000]);
        let again = |plan, block: &[u8]| {
            let (_, roots, refusal) = offer(plan, Known::Offered(attempt.clone()), block);
            (roots, refusal.map(|it| it.name()))
        };
        let (roots, _) = again(PLAN, &block);
        assert_eq!(again(PLAN, &block), (roots.clone(), None));
        let refused = |sets: usize| (roots[..sets].to_vec(), Some("already_begun"));
        assert_eq!(again(PLAN, &block[..70_000]), refused(2));
        assert_eq!(again(PLAN, &[4; 100_000]), refused(0));
        assert_eq!(again(BlockPlan { parent_offset: 1, ..PLAN }, &block), refused(0));

        let id = *roots.last().unwrap();
        let (production, roots, _) = offer(PLAN, Known::Logged(id), &block);
        assert_eq!((production.id(), roots), (Some(id), vec![]));
        let (production, roots, refusal) = offer(PLAN, Known::Logged(id), &block[1..]);
        assert_eq!(
            (production.id(), roots, refusal.unwrap().name()),
            (None, vec![], "already_begun")
        );
    }

    #[test]
    fn the_largest_block_fills_every_index() {
        assert_eq!(MOST_SETS * usize::from(SHAPE.k), MAX_DATA_INDICES as usize);
        let block = vec![0; MOST_BLOCK_BYTES + 1];
        let (_, roots, refusal) = offer(PLAN, Known::Offered(attempt()), &block[1..]);
        assert_eq!((roots.len(), refusal), (MOST_SETS, None));
        assert_eq!(offer(PLAN, Known::Offered(attempt()), &block).2.unwrap().name(), "invalid");
    }
}
