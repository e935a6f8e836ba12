//! Tells the changes of a list that an import made from those that an operator planned. They look
//! alike, so comments in the list name the slots of the imports, and the rotations of either kind.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::Context;
use keelway_peers::Peer;
use keelway_signature::{PublicKey, without_secrets};

use super::epochs::Epochs;
use super::rotations::{Rotation, rotations_in};

const COMMENT: &str = "# Imported at slots:";
const KEYS_COMMENT: &str = "# Imported as new identities:";
const PLANS_COMMENT: &str = "# Planned rotations:";

pub struct Imports {
    slots: BTreeSet<u64>,
    new_keys: BTreeSet<PublicKey>,
    /// The old key for each planned new one. An import can change both the stake and the address that paired them.
    plans: BTreeMap<PublicKey, PublicKey>,
}

impl Imports {
    pub fn in_comments_of(list: &str) -> anyhow::Result<Self> {
        let plan = |word: &str| {
            let (old, new) = word.split_once('>')?;
            new.parse().ok().zip(old.parse().ok())
        };
        Ok(Self {
            slots: words_after(COMMENT, list, |word| word.parse().ok())?,
            new_keys: words_after(KEYS_COMMENT, list, |word| word.parse().ok())?,
            plans: words_after(PLANS_COMMENT, list, plan)?,
        })
    }

    pub fn slots(&self) -> &BTreeSet<u64> {
        &self.slots
    }

    pub fn after(&self, slot: u64) -> impl Iterator<Item = u64> {
        self.slots.iter().copied().filter(move |it| *it > slot)
    }

    pub fn rotations(&self, peers: &[Peer]) -> Vec<Rotation> {
        rotations_in(peers, &self.plans)
    }

    /// The rotations in `peers` that no import made.
    pub fn planned(&self, peers: &[Peer]) -> Vec<Rotation> {
        self.rotations(peers).into_iter().filter(|it| !self.new_keys.contains(&it.new)).collect()
    }

    /// Takes every rotation in the finished list for an import's, unless it was `planned`.
    pub fn note_rotations(&mut self, peers: &[Peer], planned: &[Rotation]) {
        self.plans = planned.iter().map(|it| (it.new, it.old)).collect();
        self.new_keys = self.rotations(peers).iter().map(|it| it.new).collect();
        self.plans.retain(|new, _| self.new_keys.remove(new));
    }

    /// Returns the imports that this one replaces. Its stakes hold until its epoch ends, so any that
    /// follow it in that epoch were a mistake. If the `epochs` are not known, any may be the next one's.
    pub fn add(&mut self, slot: u64, epochs: Option<Epochs>) -> BTreeSet<u64> {
        let follows = |it: &u64| *it > slot && epochs.is_some_and(|all| *it < all.end_of(slot));
        let replaced = self.slots.extract_if(.., follows).collect();
        self.slots.insert(slot);
        replaced
    }

    /// The lines for a list whose stakes change at these slots. An import from `newest` on is named even
    /// if it changed nothing, since its stakes must outlast a later import for an earlier slot.
    pub fn comment(&self, change_slots: &BTreeSet<u64>, newest: u64) -> String {
        let is_named = |it: &&u64| **it >= newest || **it > 0 && change_slots.contains(it);
        let slots: String = self.slots.iter().filter(is_named).map(|it| format!(" {it}")).collect();
        let keys: String = self.new_keys.iter().map(|key| format!(" {key}")).collect();
        let plans: String = self.plans.iter().map(|(new, old)| format!(" {old}>{new}")).collect();
        let lines = [(COMMENT, slots), (KEYS_COMMENT, keys), (PLANS_COMMENT, plans)];
        let lines = lines.into_iter().filter(|it| !it.1.is_empty());
        lines.map(|(comment, words)| format!("{comment}{words}\n")).collect()
    }
}

/// Any blanks may part a comment's words, as they may those of a peer's line.
fn words_after<T, All: FromIterator<T>>(
    comment: &str,
    list: &str,
    parse: impl Fn(&str) -> Option<T>,
) -> anyhow::Result<All> {
    let lines =
        list.split(['\n', '\r']).map(|line| Vec::from_iter(line.split_whitespace()).join(" "));
    let ends = Vec::from_iter(lines.filter_map(|it| Some(it.split_once(comment)?.1.to_owned())));
    let words = ends.iter().flat_map(|end| end.split('#').take(1)).flat_map(str::split_whitespace);
    let bad =
        |word| format!("the list has {word:?} after `{comment}`; correct or remove that word");
    words.map(|word| parse(word).with_context(|| without_secrets(bad(word)))).collect()
}
