//! What must hold of every consumer's events, whatever was lost and whoever was killed.

use std::collections::{BTreeMap, HashMap, HashSet};

use crate::findings::{Findings, hold};
use crate::proto::{self, event::Kind, subscribe_request::Start};
use crate::record::{Conduct, Disk, Got, Life, MOST_SETS, Record, Role, Seen, SignedSet, Slots};
use crate::wire::authentic_root;

/// A node's number, and the run that began its log.
type Log = (usize, usize);
/// Every event that any consumer got, by log and `seq`.
type Logs<'a> = BTreeMap<(Log, u64), &'a Got>;

pub fn check(record: &Record, findings: &mut Findings) {
    let slots = record.sent.slots.iter();
    let signed =
        slots.flat_map(|(&slot, it)| it.sets.iter().map(move |set| ((slot, &set.root[..]), set)));
    let (signed, mut logs) = (signed.collect(), Logs::new());
    for (who, home, life) in super::consumers(record) {
        let mut reader = Reader {
            who,
            record,
            node: home.unwrap_or(0),
            life,
            signed: &signed,
            logs: &mut logs,
            findings,
            log: None,
            log_changed: false,
            last_seq: None,
            slots: BTreeMap::new(),
            ended: life.endings(),
        };
        life.entries.iter().for_each(|entry| reader.read(&entry.seen));
        reader.finish();
    }
}

struct Reader<'a, 'b> {
    who: String,
    record: &'a Record,
    node: usize,
    life: &'a Life,
    signed: &'b HashMap<(u64, &'a [u8]), &'a SignedSet>,
    logs: &'b mut Logs<'a>,
    findings: &'b mut Findings,
    log: Option<Log>,
    log_changed: bool,
    last_seq: Option<u64>,
    slots: BTreeMap<u64, Slot<'a>>,
    /// By the end of its life.
    ended: Slots,
}

#[derive(Default)]
struct Slot<'a> {
    sets: Vec<&'a SignedSet>,
    ended: bool,
    /// A conflict that abandons an open slot has been reported.
    doomed: bool,
    proven: HashSet<&'a str>,
}

impl<'a> Reader<'a, '_> {
    fn read(&mut self, seen: &'a Seen) {
        match seen {
            Seen::Opened { run, log_changed } => self.opened(*run, *log_changed),
            Seen::Moved { node } => self.node = *node,
            Seen::Drained | Seen::Fetched(_) => {}
            Seen::Refused { name, oldest_slot, oldest_seq } => {
                self.refused(name, *oldest_slot, *oldest_seq);
            }
            Seen::Event(got) => {
                self.sequence(got);
                match &got.kind {
                    Some(Kind::Range(range)) => self.range(got, range),
                    Some(Kind::Block(block)) => self.block(got, block),
                    Some(Kind::Abandoned(abandoned)) => self.abandoned(got, abandoned),
                    Some(Kind::Conflict(conflict)) => self.conflict(got, conflict),
                    Some(Kind::Drop(drop)) => self.dropped(got, drop),
                    _ => {}
                }
            }
        }
    }

    fn opened(&mut self, run: usize, log_changed: bool) {
        let node = &self.record.nodes[self.node];
        let (who, log) = (&self.who, (self.node, node.log_of(run)));
        let before = self.log.replace(log).unwrap_or(log);
        let wiped = || node.runs[before.1 + 1..log.1 + 1].iter().any(|run| run.disk == Disk::Empty);
        // A snapshot may hold all that a slow consumer has read, so it need not be noticed.
        let kept = match log_changed {
            true => before != log,
            false => before.0 == log.0 && !wiped(),
        };
        if log_changed || before != log {
            hold!(self.findings, "log-changed", kept, "{who}: {log_changed} in run {run}");
        }
        if log_changed {
            (self.log_changed, self.last_seq) = (true, None);
        }
    }

    fn refused(&mut self, name: &str, oldest_slot: Option<u64>, oldest_seq: Option<u64>) {
        let (who, last_seq) = (&self.who, self.last_seq);
        if name != "too_old" {
            let kept = name == "stopping" || name == "catching_up" && self.record.nodes.len() > 1;
            return hold!(self.findings, "refusals", kept, "{who} was refused: {name}");
        }
        let node = &self.record.nodes[self.node];
        let same_log = self.log == Some((self.node, node.log_of(node.runs.len() - 1)));
        let unread = oldest_seq > last_seq.filter(|_| same_log).map(|seq| seq + 1);
        let refusable = self.life.role != Role::Prompt && !self.life.role.accepts_trims();
        let kept = oldest_slot.is_some() && unread && refusable;
        let named = (oldest_slot, oldest_seq);
        hold!(self.findings, "too-old", kept, "{who} at {last_seq:?} was told {named:?}");
    }

    fn sequence(&mut self, got: &'a Got) {
        let (who, log) = (&self.who, self.log.unwrap_or_default());
        if let (Start::FromSlot(from), Some(slot)) = (&self.life.start, got.slot()) {
            hold!(self.findings, "from-slot", slot >= *from, "{who} from {from} got {got}");
        }
        if got.seq == 0 {
            let cut_short = self.log_changed || self.life.role.accepts_trims();
            let own = match (&got.kind, &self.life.start) {
                (Some(Kind::Abandoned(it)), Start::Live(_)) if it.reason == "lost" => true,
                (Some(Kind::Abandoned(it)), _) if it.reason == "conflict" => self.log_changed,
                (Some(Kind::Abandoned(it)), _) => {
                    let is_trim =
                        it.reason == "lost" && self.life.accepts_trim_of(it.slot, self.record);
                    is_own(&it.reason) && (cut_short || is_trim)
                }
                (Some(Kind::Gap(_)), _) => cut_short || self.life.role != Role::Prompt,
                _ => false,
            };
            return hold!(self.findings, "gapless", own, "{who} got {got}");
        }
        let whole = self.life.role == Role::Prompt && !self.log_changed;
        let last = self.last_seq.replace(got.seq).or(whole.then_some(0));
        if let Some(last) = last {
            let kept = if whole { got.seq == last + 1 } else { got.seq > last };
            hold!(self.findings, "gapless", kept, "{who} got {got} after #{last}");
            for (_, skipped) in self.logs.range((log, last + 1)..(log, got.seq.max(last + 1))) {
                let reading = |slot| self.slots.get(&slot).is_some_and(|it| !it.sets.is_empty());
                let wanted = skipped.slot().is_some_and(|slot| match self.life.start {
                    Start::FromSlot(from) => slot >= from,
                    _ => reading(slot),
                });
                let named = skipped.slot().is_some_and(|slot| {
                    match self.life.accepts_trim_of(slot, self.record) {
                        true => self.ended.contains(slot),
                        false => self.ended.in_gap(slot),
                    }
                });
                let kept = !wanted || self.log_changed || named;
                hold!(self.findings, "no-skip", kept, "{who} was not given {skipped}");
            }
        }
        if let Some(other) = self.logs.insert((log, got.seq), got) {
            let same = match (&got.kind, &other.kind) {
                // Each consumer gets only the part of a gap that it lacks.
                (Some(Kind::Gap(_)), Some(Kind::Gap(_))) => got.unix_us == other.unix_us,
                // One for which the slot has ended gets a `block` as `late`.
                (
                    Some(Kind::Late(late)),
                    Some(Kind::Late(proto::Late { id, .. }) | Kind::Block(proto::Block { id, .. })),
                )
                | (Some(Kind::Block(proto::Block { id, .. })), Some(Kind::Late(late))) => {
                    (&late.id, got.unix_us) == (id, other.unix_us)
                }
                // Whether it may be a repeat depends on the cursor.
                (Some(Kind::Conflict(one)), Some(Kind::Conflict(two))) => {
                    let one = proto::Conflict { maybe_had: two.maybe_had, ..one.clone() };
                    (&one, got.unix_us) == (two, other.unix_us)
                }
                (Some(Kind::Drop(one)), Some(Kind::Drop(two))) => {
                    let one = proto::DroppedSet { maybe_had: two.maybe_had, ..one.clone() };
                    (&one, got.unix_us) == (two, other.unix_us)
                }
                (Some(Kind::Overload(one)), Some(Kind::Overload(two))) => {
                    let one = proto::Overload { maybe_had: two.maybe_had, ..*one };
                    (&one, got.unix_us) == (two, other.unix_us)
                }
                (Some(Kind::Restart(_)), Some(Kind::Restart(_))) => got.unix_us == other.unix_us,
                _ => other == got,
            };
            hold!(self.findings, "same-seq", same, "{who} got {got}, another {other}");
        }
    }

    fn range(&mut self, got: &Got, range: &proto::Range) {
        let who = &self.who;
        let signed = self
            .signed
            .get(&(range.slot, &range.root[..]))
            .copied()
            .filter(|set| is_exact(set, got, range));
        hold!(self.findings, "exact-bytes", signed.is_some(), "{who} got {got}");
        let Some(set) = signed else { return };
        let is_deliverable = may_deliver(self.conduct(range.slot), set);
        let slot = self.slots.entry(range.slot).or_default();
        let next = slot.sets.last().map_or(0, |last| last.end);
        hold!(self.findings, "in-order", set.start == next, "{who} got {got}, not index {next}");
        let chained = slot.sets.last().is_none_or(|last| last.root == set.chained_root);
        hold!(self.findings, "no-splice", chained || set.start != next, "{who} got {got}");
        hold!(self.findings, "one-ending", !slot.ended, "{who} got {got} after the slot's end");
        let clean = (!slot.doomed || self.log_changed) && is_deliverable;
        hold!(self.findings, "no-conflicted", clean, "{who} got {got}");
        slot.sets.push(set);
    }

    fn block(&mut self, got: &Got, block: &proto::Block) {
        let sets = &self.slots.entry(block.slot).or_default().sets;
        let whole = is_whole(sets, block);
        hold!(self.findings, "whole-block", whole, "{} got {got}", self.who);
        self.end(got, block.slot);
    }

    fn abandoned(&mut self, got: &Got, abandoned: &proto::Abandoned) {
        let earned = has_cause(&abandoned.reason, self.conduct(abandoned.slot));
        // An earlier log may have given the conflict, and not its `abandoned`.
        let is_doomed = self.slots.get(&abandoned.slot).is_some_and(|slot| slot.doomed);
        let is_carried = abandoned.reason == "conflict" && self.log_changed && is_doomed;
        let kept = earned && (is_carried || is_own(&abandoned.reason) == (got.seq == 0));
        hold!(self.findings, "no-accusation", kept, "{} got {got}", self.who);
        self.end(got, abandoned.slot);
    }

    fn end(&mut self, got: &Got, slot: u64) {
        let ended = std::mem::replace(&mut self.slots.entry(slot).or_default().ended, true);
        hold!(self.findings, "one-ending", !ended, "{} got a second ending, {got}", self.who);
    }

    fn conflict(&mut self, got: &Got, conflict: &'a proto::Conflict) {
        let (who, kind) = (&self.who, &*conflict.kind);
        if self.conduct(conflict.slot) == Some(Conduct::Sprawl) {
            // It breaks several rules, with no one set to blame. `proof-command` checks the proofs.
            return self.slots.entry(conflict.slot).or_default().doomed = true;
        }
        let earned = matches!(self.conduct(conflict.slot), Some(Conduct::Lie(lie)) if lie == kind);
        hold!(self.findings, "no-accusation", earned, "{who} got {got}");
        let slot = self.slots.entry(conflict.slot).or_default();
        slot.doomed |= kind != "parent_root";
        let first = slot.proven.insert(kind) && self.life.role == Role::Prompt;
        if first || !conflict.proof.is_empty() {
            let kept = self.proves(conflict);
            hold!(self.findings, "proofs", kept, "{who} got {got}, which shows nothing");
        }
    }

    /// Every fragment is authentic, and they include the guilty set and what it contradicts.
    fn proves(&self, conflict: &proto::Conflict) -> bool {
        let culprit = self.record.sent.slots.get(&conflict.slot);
        let culprit = culprit.and_then(|slot| slot.sets.iter().find(|set| set.culprit));
        let Some(culprit) = culprit else { return false };
        let slots = [conflict.slot, culprit.parent_slot];
        let keys = slots.map(|slot| self.record.chain.leader(slot));
        let root = |fragment: &Vec<u8>| keys.iter().find_map(|key| authentic_root(fragment, key));
        let roots: Option<HashSet<_>> = conflict.proof.iter().map(root).collect();
        let enough = |roots: &HashSet<_>| match &*conflict.kind {
            "bad_set" => conflict.proof.iter().collect::<HashSet<_>>().len() >= 32,
            _ => roots.len() >= 2,
        };
        roots.is_some_and(|roots| roots.contains(&culprit.root) && enough(&roots))
    }

    fn dropped(&mut self, got: &Got, drop: &proto::DroppedSet) {
        let mut sets = self.record.sent.slots.get(&drop.slot).into_iter().flat_map(|it| &it.sets);
        let real = sets.any(|set| {
            set.start == drop.set
                && set.starved_at.is_none_or(|sent| drop.held <= sent)
                && drop.needed.is_none_or(|k| k == set.end - set.start)
        });
        hold!(self.findings, "no-accusation", real, "{} got {got}", self.who);
    }

    fn finish(self) {
        let (prompt, drained) = (self.life.role == Role::Prompt, self.life.is_drained());
        let due =
            |slot: &Slot| prompt && slot.doomed || (prompt || drained) && !slot.sets.is_empty();
        for (number, slot) in self.slots.iter().filter(|(_, slot)| due(slot)) {
            hold!(
                self.findings,
                "one-ending",
                slot.ended || self.ended.in_gap(*number),
                "{}: slot {number} never ended",
                self.who
            );
        }
    }

    fn conduct(&self, slot: u64) -> Option<Conduct> {
        Some(self.record.sent.slots.get(&slot)?.conduct)
    }
}

/// Whether only this consumer gets an `abandoned` with that reason.
fn is_own(reason: &str) -> bool {
    matches!(reason, "diverged" | "lost")
}

/// Whether a range is this set, of which enough was sent.
pub(super) fn is_exact(set: &SignedSet, got: &Got, range: &proto::Range) -> bool {
    (set.start, set.end, set.parent_slot) == (range.start, range.end, range.parent_slot)
        && (set.bytes, set.digest) == (got.bytes, got.digest)
        && (&set.root[..], &set.chained_root[..]) == (&range.root, &range.chained_root)
        && set.batch_ends == range.batch_ends
        && set.starved_at.is_none()
}

/// A guilty set may come only if it is sound beside the earlier sets of its own version.
pub(super) fn may_deliver(conduct: Option<Conduct>, set: &SignedSet) -> bool {
    !set.culprit || matches!(conduct, Some(Conduct::Lie("equivocation" | "parent_root")))
}

pub(super) fn is_whole(sets: &[&SignedSet], block: &proto::Block) -> bool {
    sets.first().zip(sets.last()).is_some_and(|(first, last)| {
        last.ends_block
            && last.root[..] == block.id
            && (first.parent_slot, &first.chained_root[..]) == (block.parent_slot, &block.parent_id)
            && sets.iter().map(|set| set.bytes as u64).sum::<u64>() == block.bytes
    })
}

/// Whether what the leader did lets its slot be abandoned for this reason.
pub(super) fn has_cause(reason: &str, conduct: Option<Conduct>) -> bool {
    match (reason, conduct) {
        ("expired" | "lost", Some(_)) => true,
        ("conflict", Some(Conduct::Lie(kind))) => kind != "parent_root",
        ("conflict", Some(Conduct::Sprawl)) => true,
        ("too_many_sets", Some(Conduct::Crumble(count))) => count > MOST_SETS,
        ("diverged", Some(Conduct::Lie(kind))) => kind == "equivocation",
        _ => false,
    }
}
