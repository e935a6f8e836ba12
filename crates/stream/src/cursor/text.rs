//! A cursor's text: postcard, a checksum and base64.
//!
//! Each release has added a part at the end, and reads past the parts that it does not know. So a
//! consumer can move between the nodes of a cluster while they are being upgraded.
//! The client's fill reads the text too, as far as the slots that ended without a block.

use std::{fmt, ops::RangeInclusive, str::FromStr, time::Duration};

use base64::prelude::{BASE64_URL_SAFE_NO_PAD, Engine};
use keelway_ancestry::{Debt, Doubt, SlotSet, Wanted};
use keelway_proto::{Refusal, runs, unfilled};
use keelway_types::SlotLength;
use serde::{Deserialize, Serialize, Serializer};

use super::chains::most_chains;
use super::leaders::Leaders;
use super::owed::MOST_DEBTS;
use super::watched::Change;
use super::{Backlog, Cursor, CursorWriter};

/// Names the format, and keeps a cursor from looking like a command-line flag.
pub(super) const PREFIX: &str = "k1.";
/// Room for 25,000 open slots.
const LONGEST_TEXT_BYTES: usize = 1 << 20;

/// Writes the runs that a function gives.
struct RunsOf<F>(F);

impl<F: Fn() -> I, I: Iterator<Item = RangeInclusive<u64>>> Serialize for RunsOf<F> {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        runs::serialize_runs(self.0(), serializer)
    }
}

/// Reads runs.
#[derive(Default, Deserialize)]
struct Slots(#[serde(with = "runs")] runs::Runs);

impl Slots {
    fn set(&self) -> SlotSet {
        let mut set = SlotSet::default();
        self.0.iter().for_each(|run| set.insert_slots(run.clone()));
        set
    }
}

/// Reads the next part. The inner `None` means that the text ends before it.
fn take<'a, T: Deserialize<'a>>(rest: &mut &'a [u8]) -> Option<Option<T>> {
    if rest.is_empty() {
        return Some(None);
    }
    let part;
    (part, *rest) = postcard::take_from_bytes(rest).ok()?;
    Some(Some(part))
}

impl Cursor {
    /// What the text has before the open slots.
    pub(super) fn place(&self) -> impl Serialize {
        (self.chain_version, self.mark, self.next_seq, self.unix_us, self.from_slot, self.backlog)
    }

    /// The runs of slots that ended without a block. They can be most of the text, and seldom change.
    pub(super) fn blockless_runs(&self) -> Vec<u8> {
        let runs = RunsOf(|| self.blockless.slots.iter().cloned());
        postcard::to_extend(&runs, Vec::new()).expect("every length is known")
    }

    /// Adds what the text has after the open slots.
    pub(super) fn append_endings(&self, bytes: Vec<u8>, blockless_runs: &[u8]) -> Vec<u8> {
        let (chain, blockless) = (&self.ancestry, &self.blockless);
        let (mut owed, mut timed, mut disputed) = (Vec::new(), Vec::new(), Vec::new());
        let mut ended = chain.ended().runs().peekable();
        for (slot, debt) in chain.owed() {
            while ended.next_if(|run| *run.end() < slot).is_some() {}
            let has_ended = ended.peek().is_some_and(|run| run.contains(&slot));
            owed.push(slot..=slot);
            timed.extend(debt.since.map(|_| slot..=slot));
            disputed.extend((debt.wanted == Wanted::Another && !has_ended).then_some(slot..=slot));
        }
        let parts = (
            (RunsOf(|| self.closed.runs()), RunsOf(|| chain.ended().runs()), &*self.conflicts),
            // The owed slots. A stored cursor may end before this part.
            (
                *self.owed_from,
                RunsOf(|| owed.iter().cloned()),
                RunsOf(|| timed.iter().cloned()),
                RunsOf(|| self.unavailable.runs()),
            ),
        );
        let mut bytes = postcard::to_extend(&parts, bytes).expect("every length is known");
        // The slots that ended without a block. A stored cursor may end before this part too.
        bytes.extend_from_slice(blockless_runs);
        let parts = (
            (
                chain.forgotten_below(),
                blockless.has_left_a_log,
                RunsOf(|| blockless.before_start.iter().cloned()),
            ),
            (
                RunsOf(|| disputed.iter().cloned()),
                RunsOf(|| chain.doubt().slots.runs()),
                chain.doubt().since.is_some(),
            ),
            &*self.moves,
        );
        let mut bytes = postcard::to_extend(&parts, bytes).expect("every length is known");
        let (lacked, reread) = (&blockless.lacked_at_start, self.moves.reread_until_unix_us);
        let has_chains_part = !self.chains.is_empty();
        let has_last_part =
            !lacked.is_empty() || reread > 0 || blockless.unlisted_below > 0 || has_chains_part;
        if has_last_part
            || self.refused.iter().any(|slots| !slots.is_empty())
            || !self.leaders.is_empty()
        {
            let refused = self.refused.each_ref().map(|slots| RunsOf(move || slots.runs()));
            bytes = postcard::to_extend(&(refused, &*self.leaders), bytes)
                .expect("every length is known");
        }
        if has_last_part {
            let part = (RunsOf(|| lacked.runs()), reread, blockless.unlisted_below);
            bytes = postcard::to_extend(&part, bytes).expect("every length is known");
        }
        if has_chains_part {
            bytes = postcard::to_extend(&*self.chains, bytes).expect("every length is known");
        }
        bytes.extend(self.unfilled_from.into_iter().flat_map(unfilled::part));
        bytes
    }

    /// Whether anything that [`Self::append_endings`] writes may have changed since the last call.
    /// The second answer is for [`Self::blockless_runs`] alone.
    pub(super) fn take_endings_change(&mut self) -> (bool, bool) {
        let blockless = self.blockless.take_change();
        let changes = [
            self.closed.take_change(),
            self.ancestry.take_change(),
            self.conflicts.take_change(),
            self.owed_from.take_change(),
            self.unavailable.take_change(),
            blockless,
            self.moves.take_change(),
            self.refused.take_change(),
            self.leaders.take_change(),
            self.chains.take_change(),
        ];
        (changes.iter().any(|&change| change != Change::Nothing), blockless != Change::Nothing)
    }

    fn decode(text: &str) -> Option<Self> {
        let bytes = BASE64_URL_SAFE_NO_PAD.decode(text).ok()?;
        let (mut rest, checksum) = bytes.split_last_chunk()?;
        (crc32fast::hash(rest).to_le_bytes() == *checksum).then_some(())?;
        let (rest, mut it) = (&mut rest, Self::new(0));
        (it.chain_version, it.mark, it.next_seq, it.unix_us, it.from_slot) = take(rest)??;
        let (closed, ended): (Slots, Slots);
        (it.backlog, *it.open, closed, ended, *it.conflicts) = take(rest)??;
        *it.closed = closed.set();
        closed.0.into_iter().chain(ended.0).for_each(|run| it.ancestry.note_ended(run));
        let (lowest, newest) = (it.ancestry.ended().first(), it.ancestry.ended().last());

        let owed: Option<(Option<u64>, Slots, Slots, Slots)> = take(rest)?;
        let blockless: Option<(Slots, u64, bool, Slots)> = take(rest)?;
        let doubts: Option<(Slots, Slots, bool)> = take(rest)?;
        it.unfilled_from = unfilled::take_from_end(rest);
        match take(rest)? {
            Some(moves) => *it.moves = moves,
            None => it.guess_moves(),
        }
        *it.refused = take::<[Slots; 3]>(rest)?.unwrap_or_default().map(|slots| slots.set());
        *it.leaders = Some(take(rest)?.unwrap_or_default()).filter(Leaders::is_valid)?;
        let (lacked, reread, unlisted_below): (Slots, u64, u64) = take(rest)?.unwrap_or_default();
        *it.chains = take(rest)?.unwrap_or_default();
        (it.chains.len() <= most_chains(SlotLength::MOST_SEATS) && it.chains.is_sorted())
            .then_some(())?;
        // Release 0.7.0 gave each subscription a name, which changes no event.
        take::<std::num::NonZeroU32>(rest)?;
        it.blockless.unlisted_below =
            if owed.is_some() { unlisted_below } else { newest.unwrap_or(0) };
        (it.blockless.lacked_at_start, it.moves.reread_until_unix_us) = (lacked.set(), reread);
        let (owed_from, owed, timed, unavailable) = owed.unwrap_or_else(|| {
            // This cursor does not list its owed slots, so any of its holes may hold a missing parent.
            let lowest = lowest.into_iter().chain(it.open.keys().copied()).min();
            let from = Some(it.from_slot).filter(|&slot| slot > 0).or(lowest);
            let holes = it.holes_in(from.unwrap_or(1)..=newest.unwrap_or(0));
            (
                from,
                Slots(holes.runs().next_back().into_iter().collect()),
                Slots::default(),
                Slots::default(),
            )
        });
        owed_from.inspect(|&slot| it.owe_from(slot));
        *it.unavailable = unavailable.set();
        it.restore_debts(&owed, &timed, doubts.as_ref().map(|(disputed, ..)| disputed));
        if let Some((_, doubted, is_timed)) = doubts {
            let since = is_timed.then_some(Duration::ZERO);
            it.ancestry.restore_doubt(Doubt { slots: doubted.set(), since });
        }
        it.is_of_older_version = blockless.is_none();
        if let Some((slots, forgotten_below, has_left_a_log, before_start)) = blockless {
            (it.blockless.slots, it.blockless.before_start) = (slots.0, before_start.0);
            it.blockless.has_left_a_log = has_left_a_log;
            it.ancestry.distrust_below(forgotten_below);
        } else {
            it.blockless.has_left_a_log = true;
            it.ancestry.distrust_below(newest.map_or(0, |slot| slot.saturating_add(1)));
            it.start_after(owed_from.and_then(|slot| slot.checked_sub(1)));
        }
        Some(it)
    }

    /// For a text that does not say when its consumer began. That was no later than its last event.
    fn guess_moves(&mut self) {
        self.lacks_moves = true;
        self.moves.began_unix_us = if self.from_slot == 0 { self.unix_us } else { 0 };
        if let Some(Backlog::Shared { until_seq, .. }) = self.backlog {
            self.moves.arrived_at_seq = until_seq;
        }
    }

    /// Cursors without a list of `disputed` slots name whole holes as owed. The slot above a hole stands for it.
    fn restore_debts(&mut self, owed: &Slots, timed: &Slots, disputed: Option<&Slots>) {
        for run in owed.0.iter() {
            let (last, above) = (*run.end(), run.end().saturating_add(1));
            let slots = match disputed {
                Some(_) => run.clone(),
                None if self.ancestry.ended().contains(above) => above..=above,
                None => last..=last,
            };
            for slot in slots.rev().take(2 * MOST_DEBTS) {
                let is_disputed = self.ancestry.ended().contains(slot)
                    || disputed.is_some_and(|slots| slots.0.contains(&slot));
                let is_timed = timed.0.overlaps(&disputed.map_or(run.clone(), |_| slot..=slot));
                let wanted = if is_disputed { Wanted::Another } else { Wanted::Any };
                self.ancestry
                    .restore_debt(slot, Debt { wanted, since: is_timed.then_some(Duration::ZERO) });
            }
            if self.ancestry.owed().len() > 2 * MOST_DEBTS {
                self.limit_debts();
            }
        }
    }
}

impl fmt::Display for Cursor {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(CursorWriter::default().text_of(&mut self.clone()))
    }
}

impl FromStr for Cursor {
    type Err = Refusal;

    fn from_str(text: &str) -> Result<Self, Refusal> {
        let refuse = |why| Refusal::BadCursor(format!("bad cursor: {why}"));
        if text.len() > LONGEST_TEXT_BYTES {
            return Err(refuse("it is longer than 1 MiB"));
        }
        let text = text.trim_matches(|c: char| c.is_whitespace() || c == '\u{feff}');
        let text =
            text.strip_prefix(PREFIX).ok_or_else(|| refuse("it does not start with \"k1.\""))?;
        Self::decode(text).ok_or_else(|| refuse("it was cut short or changed"))
    }
}

#[cfg(test)]
mod tests {
    use rand::{Rng, SeedableRng};

    use super::super::{Loss, OpenSlot};
    use super::*;

    /// A cursor after `slots` slots, every other one skipped, all the rest with conflicts, and half of those without a block.
    fn worn_cursor(slots: u64) -> Cursor {
        let mut cursor = Cursor { mark: u64::MAX, next_seq: 1 << 40, ..Cursor::new(7) };
        for slot in (400_000_000..400_000_000 + slots).step_by(2) {
            cursor.close_slots(slot..=slot);
            cursor.note_told(slot..=slot, slot % 4 == 0);
            cursor.note_conflict(slot, 0);
            cursor.stay_small();
            if slot % 1000 == 0 {
                cursor.leave_log();
            }
        }
        cursor.open.insert(500_000_000, OpenSlot::after(64, &[9; 32]));
        cursor
    }

    #[test]
    fn text_reads_back_as_people_save_it() {
        let cursor = worn_cursor(50);
        assert_eq!(cursor.to_string().parse(), Ok(cursor.clone()));
        assert_eq!(format!("\u{feff}{cursor}\r\n").parse(), Ok(cursor));
    }

    #[test]
    fn a_cursor_of_version_0_2_0_is_owed_every_hole_once_its_log_is_gone() {
        let ended = RunsOf(|| [10..=12, 15..=16, 18..=20].into_iter());
        // Its place, no backlog, no open or closed slot, and no conflict.
        let mut bytes =
            postcard::to_extend(&([7u8, 0, 0, 0, 0], [0u8; 3], ended, 0u8), Vec::new()).unwrap();
        bytes.extend(crc32fast::hash(&bytes).to_le_bytes());
        let mut cursor = Cursor::decode(&BASE64_URL_SAFE_NO_PAD.encode(bytes)).unwrap();
        cursor.leave_log();
        cursor.note_floor(20);
        assert_eq!(cursor.next_loss(), Some(Loss::Gap(13..=14)));
        cursor.close_slots(13..=14);
        assert_eq!(cursor.next_loss(), Some(Loss::Gap(17..=17)));
    }

    /// It had a gap of its own for slots 1001 to 1014, and then every block up to 1033.
    #[test]
    fn a_cursor_that_version_0_3_0_gave_has_its_place_and_doubts_its_own_gap() {
        let text = "k1.kiH1r-up0aCRg3c6xMb4_suKmQPpBwAAAekHDQHpByAAAekHAAAAD6ptrA";
        let mut cursor: Cursor = text.parse().unwrap();
        assert_eq!(
            (cursor.next_seq, cursor.ancestry.ended().runs().next()),
            (58, Some(1001..=1033))
        );
        let wants = |cursor: &Cursor| [1000, 1014, 1033, 1034].map(|slot| cursor.wants_block(slot));
        assert_eq!(wants(&cursor), [None, Some(true), Some(false), Some(false)]);
        cursor.doubt_old_gaps();
        assert_eq!(wants(&cursor), [None, Some(true), Some(true), Some(false)]);
    }

    #[test]
    fn a_cursor_says_from_which_slot_on_no_fill_has_used_it() {
        let mut cursor = Cursor::new(7);
        let mut subscribe = |may_fill, ended| {
            cursor = cursor.to_string().parse().unwrap();
            cursor.note_subscriber(may_fill);
            cursor.note_ended([ended]);
            unfilled::in_cursor(&cursor.to_string())
        };
        assert_eq!([subscribe(false, 1..=4), subscribe(false, 5..=6)], [Some(0); 2]);
        assert_eq!([subscribe(true, 7..=8), subscribe(false, 9..=9)], [None, Some(9)]);
    }

    #[test]
    fn size_does_not_grow_with_history() {
        assert!(worn_cursor(100_000).to_string().len() < 1250);
    }

    #[test]
    fn every_cut_and_every_changed_character_is_refused() {
        let text = worn_cursor(20).to_string();
        for at in 0..text.len() {
            let mut changed = text.clone();
            changed.replace_range(at..=at, if &text[at..=at] == "A" { "B" } else { "A" });
            for bad in [&text[..at], &changed] {
                assert!(matches!(bad.parse::<Cursor>(), Err(Refusal::BadCursor(_))), "{bad}");
            }
        }
    }

    #[test]
    fn any_body_with_a_right_checksum_is_refused_or_reads_back() {
        let mut rng = rand_chacha::ChaCha8Rng::seed_from_u64(2);
        let text = worn_cursor(20).to_string();
        let mut body = BASE64_URL_SAFE_NO_PAD.decode(&text[PREFIX.len()..]).unwrap();
        body.truncate(body.len() - 4);
        for _ in 0..20_000 {
            let mut bytes = body.clone();
            for _ in 0..rng.random_range(1..6) {
                bytes[rng.random_range(0..body.len())] = rng.random();
            }
            bytes.extend(crc32fast::hash(&bytes).to_le_bytes());
            if let Some(mut cursor) = Cursor::decode(&BASE64_URL_SAFE_NO_PAD.encode(bytes)) {
                cursor.leave_log();
                (cursor.is_of_older_version, cursor.lacks_moves) = (false, false);
                assert_eq!(cursor.to_string().parse(), Ok(cursor));
            }
        }
    }
}
