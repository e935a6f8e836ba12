//! Checks a block backwards from its id, without I/O.
//!
//! The id is the last set's root, and each set names the root before it. So every set is checked
//! against a root that is already trusted, whoever sent it, and sets can come from several sources.
//!
//! Under Solana's rules the id may be Alpenglow's, and the chain may have breaks. A set that no trusted root
//! names is then a *guess*, which stands only if the whole block gives the id that is sought.

use bytes::Bytes;
use keelway_fragment::alpenglow::{Alpenglow, Edges, Naming};
use keelway_fragment::running_root::RunningRoot;
use keelway_fragment::{Root, SignedSet, WholeSet};
use keelway_signature::PublicKey;
use keelway_types::{Claim, ConflictKind, MAX_SETS_PER_SLOT, Rules};
use rangemap::RangeSet;

/// What the ids of a block need of one set.
#[derive(Debug)]
struct Added {
    index: u32,
    root: Root,
    chained_root: Root,
    bytes: u32,
    edges: Edges,
}

/// Holds the sets of a block to the [rules](ConflictKind) between them. It keeps none of their bytes.
#[derive(Debug)]
pub struct BlockCheck {
    chain_version: u16,
    slot: u64,
    pub(crate) id: Root,
    rules: Rules,
    /// The set that was added last.
    front: Option<Claim>,
    sets: usize,
    parity: RangeSet<u32>,
    is_broken: bool,
    /// The roots that are still wanted, if it checks only a stretch of a block.
    stretch: Option<Vec<Root>>,
    /// Under Solana's rules, last first.
    added: Vec<Added>,
    has_guess: bool,
    has_break: bool,
    /// Known once the block is whole.
    alpenglow: Option<(u64, Alpenglow)>,
}

impl BlockCheck {
    /// Starts with nothing, under Keelway's rules.
    pub fn new(chain_version: u16, slot: u64, id: Root) -> Self {
        Self {
            chain_version,
            slot,
            id,
            rules: Rules::Keelway,
            front: None,
            sets: 0,
            parity: RangeSet::new(),
            is_broken: false,
            stretch: None,
            added: Vec::new(),
            has_guess: false,
            has_break: false,
            alpenglow: None,
        }
    }

    /// Wants only the sets with these roots, of a block that was checked before.
    pub fn of_stretch(chain_version: u16, slot: u64, roots: Vec<Root>) -> Self {
        let last_root = roots.last().copied().unwrap_or_default();
        Self { stretch: Some(roots), ..Self::new(chain_version, slot, last_root) }
    }

    /// Call it before any set is added.
    pub fn under(self, rules: Rules) -> Self {
        Self { rules, ..self }
    }

    /// The root to ask for next. `None` once the block is whole, or known to break a rule.
    pub fn wanted_root(&self) -> Option<Root> {
        // A chained root may name no set at all, so after one break it asks on from a set that it has.
        let known = self.front.filter(|_| self.has_break);
        self.next_root().map(|root| known.map_or(root, |front| front.root))
    }

    fn next_root(&self) -> Option<Root> {
        match (&self.stretch, &self.front) {
            _ if self.is_broken => None,
            (Some(roots), _) => roots.last().copied(),
            (None, None) => Some(self.id),
            (None, Some(front)) => (front.key.index > 0).then_some(front.chained_root),
        }
    }

    /// Adds `set`, whose bytes must give its root, if it is the next one needed and fits the sets
    /// after it. If it is needed and does not fit, no source can have a better one but for a guess.
    pub fn add(&mut self, set: &WholeSet) -> bool {
        self.add_or_guess(set, false)
    }

    /// As [`Self::add`], and takes a guess too if both the caller and [`Self::may_guess`] allow it.
    pub fn add_or_guess(&mut self, set: &WholeSet, allows_guess: bool) -> bool {
        let Some(next_root) = self.next_root() else { return false };
        let claim = Claim::of_whole(set);
        let is_in_place = match &self.front {
            None => set.ends_block() || self.stretch.is_some(),
            Some(next) => claim.end() == next.key.index,
        };
        let is_ours = (set.chain_version(), set.key().slot) == (self.chain_version, self.slot);
        if claim.root != next_root {
            if !(allows_guess && self.may_guess() && is_in_place && is_ours) {
                return false;
            }
            self.has_break |= self.front.is_some();
            self.has_guess = true;
        }
        let parity = set.coding().first_parity..set.coding().parity_end();
        let conflict = self.front.and_then(|next| ConflictKind::between(&claim, &next, self.rules));
        self.is_broken = !(is_in_place && is_ours)
            || conflict.is_some_and(ConflictKind::abandons)
            || self.parity.overlaps(&parity)
            || self.sets == MAX_SETS_PER_SLOT;
        if self.is_broken {
            return false;
        }
        self.sets += 1;
        self.parity.insert(parity);
        self.front = Some(claim);
        if let Some(roots) = &mut self.stretch {
            roots.pop();
        } else if self.rules == Rules::Solana {
            self.note_for_ids(set);
        }
        true
    }

    fn note_for_ids(&mut self, set: &WholeSet) {
        let (index, root, chained_root) = (set.key().index, *set.root(), *set.chained_root());
        let (bytes, edges) = (set.payload_len() as u32, Edges::of(set));
        self.added.push(Added { index, root, chained_root, bytes, edges });
        if index == 0 {
            let (mut naming, mut id) = (Naming::default(), RunningRoot::default());
            for set in self.added.iter().rev() {
                naming.push(set.index, &set.root, set.bytes, set.edges);
                id.push(&set.chained_root, &set.root);
            }
            self.alpenglow = naming.finish();
            self.is_broken =
                id.0 != Some(self.id) && self.alpenglow.is_none_or(|(_, ids)| ids.id != self.id);
        }
    }

    /// Whether it can take a set that no trusted root names. A last root names only an unbroken chain.
    pub fn may_guess(&self) -> bool {
        self.rules == Rules::Solana
            && self.stretch.is_none()
            && (self.has_guess || self.front.is_none())
    }

    /// Whether its sets may be another version's. Its failure then says nothing of the block that is sought.
    pub fn has_guess(&self) -> bool {
        self.has_guess
    }

    /// Whether it has added the set with this root, under Solana's rules.
    pub fn has(&self, root: &Root) -> bool {
        self.added.iter().any(|set| set.root == *root)
    }

    /// A check of the same block that has nothing yet.
    pub fn anew(&self) -> Self {
        Self::new(self.chain_version, self.slot, self.id).under(self.rules)
    }

    /// Whether its sets can make no valid block with the id.
    pub fn is_broken(&self) -> bool {
        self.is_broken
    }

    /// The slot and id of the parent that the first set names, if the block is whole.
    pub fn parent(&self) -> Option<(u64, Root)> {
        let first = self.front.as_ref().filter(|front| front.key.index == 0 && !self.is_broken)?;
        Some((first.parent_slot()?, first.chained_root))
    }

    /// The parent's slot and the ids of a whole block with an Alpenglow header.
    pub fn alpenglow(&self) -> Option<(u64, Alpenglow)> {
        self.alpenglow
    }
}

/// The sets in a peer's answer, for as long as each ends where the last began and `leader` signed them.
pub fn adjacent_sets(images: Vec<Bytes>, leader: PublicKey) -> Vec<SignedSet> {
    let mut start = None;
    let adjacent = images.into_iter().map_while(|image| {
        let set = WholeSet::from_image(image).ok()?;
        start.replace(set.key().index).is_none_or(|start| start == set.end()).then_some(set)
    });
    SignedSet::check_all(adjacent.collect(), &leader)
}

/// The sets in a peer's answer, for as long as they chain back from `root` and `leader` signed them.
///
/// A set is rebuilt only once its claimed root is the right one, so a liar wastes one at most.
pub fn proven_sets(
    images: Vec<Bytes>,
    mut root: Root,
    leader: PublicKey,
) -> impl Iterator<Item = SignedSet> {
    let chained = images.into_iter().map_while(move |image| {
        let set = WholeSet::from_image(image).ok().filter(|set| *set.root() == root)?;
        root = *set.chained_root();
        Some(set)
    });
    SignedSet::check_all(chained.collect(), &leader).into_iter()
}
