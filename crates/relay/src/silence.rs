//! How a leader finds relays that answer probes but pass nothing on, without I/O.
//!
//! A relay sends each fragment to the leader too, so the leader knows when that echo is due. A relay
//! whose echoes are overdue is *silent*, and its fragments go to substitutes.
//!
//! A leader that steers tries a silent relay again now and then. Under any other, an honest relay that was
//! replaced still sends its position, once it has recovered the set. So a second echo of a position is its
//! relay's, and ends the silence.

use std::collections::VecDeque;
use std::time::Duration;

use foldhash::HashMap;
use keelway_backoff::Backoff;
use keelway_fragment::{Positions, SetKey};
use keelway_signature::PublicKey;

use crate::delivery_check::Verdict;
use crate::monitor::REPORT_GAP;
use crate::near::Standing;
use crate::route::fragment_id;

/// An echo may be this late: a relay gathers a run, and may first have to end a round.
const MARGIN: Duration = Duration::from_millis(30);
/// The same when no echo that was due later has come, as after a small block.
const LONG_MARGIN: Duration = Duration::from_millis(100);
/// A later echo of a set is of no use.
const WATCHED_FOR: Duration = Duration::from_secs(1);
const MOST_WATCHED: usize = 16_384;
/// A node forgets who was silent once it has not led for this long.
const REMEMBERED_FOR: Duration = Duration::from_secs(600);

/// Nothing can clear a relay while another sends its fragments too, so an accusation lasts for about a turn.
const HIDES_FOR: Duration = Duration::from_secs(2);
/// Each time that most monitors lack its fragment, a relay is left to the tree's duty for twice as long.
const SHUNNED: Backoff = Backoff { first: HIDES_FOR, longest: Duration::from_secs(64) };
/// A silent relay is tried again after twice as long each time, up to this.
const LONGEST_RETRY: Duration = Duration::from_secs(5);
/// An echo that is later than this shows that other leaders fill the relay's upload.
const USUAL_LATENESS: Duration = Duration::from_millis(6);

/// A place in [`Silence::relays`].
type Number = u16;
const NOBODY: Number = Number::MAX;

/// The member that a fragment has left for.
pub(crate) struct Carrier<'a> {
    pub identity: &'a PublicKey,
    pub round_trip: Duration,
    /// How long its listed upload takes to send one fragment to all members.
    pub copy_time: Duration,
}

#[derive(Default)]
struct Relay {
    /// When its upload will have carried all that it was given.
    busy_until: Duration,
    /// Of its first fragment since its last echo: when that was sent, and when its echo is due.
    unanswered: Option<(Duration, Duration)>,
    has_echoed: bool,
    /// Whether monitors had the last of its fragments that they have judged.
    is_seen: bool,
    last_sent_at: Duration,
    /// Until when its upload is probably full, going by its last echo.
    late_until: Duration,
    /// If monitors lacked its last fragments: the slot and run of the first, and when that was found.
    doubted: Option<((u64, u32), Duration)>,
    hides_until: Duration,
    /// From when, and for how long.
    shunned: (Duration, Duration),
}

impl Relay {
    fn is_retried(&self, now: Duration) -> bool {
        let silent_for = self.unanswered.map(|(since, _)| self.last_sent_at - since);
        silent_for.is_some_and(|it| now >= self.last_sent_at + it.min(LONGEST_RETRY))
    }
}

#[derive(Clone, Copy)]
struct Expected {
    /// Whose the position's first echo will be, and whose the second.
    from: [Number; 2],
    carrier: Number,
    /// When the first is due, after the set's first send.
    due_ms: u16,
}

const UNEXPECTED: Expected = Expected { from: [NOBODY; 2], carrier: NOBODY, due_ms: 0 };

struct Watched {
    /// Tells the set's echoes from a stranger's guess.
    tag: u64,
    sent_at: Duration,
    positions: Vec<Expected>,
    /// Those that have also gone to an understudy.
    doubled: Positions,
}

/// What a leader knows of its relays' echoes. A relay is heard until it is found silent.
#[derive(Default)]
pub(crate) struct Silence {
    numbers: HashMap<PublicKey, Number>,
    relays: Vec<Relay>,
    sets: HashMap<SetKey, Watched>,
    /// The keys of `sets`, oldest first.
    order: VecDeque<SetKey>,
    last_sent_at: Duration,
    /// Of the echoes that have come, the latest time at which one was sent, and at which one was due.
    /// Relays are judged by these and not by the clock alone, so that a leader whose own link or
    /// cores are behind blames nobody.
    heard: Option<(Duration, Duration)>,
}

impl Silence {
    /// Notes that a fragment has left for `carrier`, or for all members if there is none. `replaced`
    /// is its relay in the tree, if that is another member. Returns when its echo is due.
    pub fn on_sent(
        &mut self,
        (key, position, tag): (SetKey, u8, u64),
        carrier: Option<Carrier<'_>>,
        replaced: Option<&PublicKey>,
        now: Duration,
    ) -> Duration {
        self.last_sent_at = now;
        let replaced = replaced.map_or(NOBODY, |it| self.number(it));
        let (mut from, mut due) = ([replaced, NOBODY], now);
        if let Some(carrier) = carrier {
            from = [self.number(carrier.identity), replaced];
            if let Some(relay) = self.relays.get_mut(usize::from(from[0])) {
                relay.busy_until = relay.busy_until.max(now) + carrier.copy_time;
                due = relay.busy_until + carrier.round_trip;
                relay.unanswered.get_or_insert((now, due));
                relay.last_sent_at = now;
            }
        }
        let set = self.sets.entry(key).or_insert_with(|| {
            self.order.push_back(key);
            Watched { tag, sent_at: now, positions: Vec::new(), doubled: Positions::default() }
        });
        let (position, due_ms) = (usize::from(position), (due - set.sent_at).as_millis());
        set.positions.resize(set.positions.len().max(position + 1), UNEXPECTED);
        set.positions[position] =
            Expected { from, carrier: from[0], due_ms: due_ms.try_into().unwrap_or(u16::MAX) };
        due
    }

    /// Notes that the member's upload has been given work that brings no echo.
    pub fn add_backlog(&mut self, identity: &PublicKey, time: Duration, now: Duration) {
        let number = self.number(identity);
        if let Some(relay) = self.relays.get_mut(usize::from(number)) {
            relay.busy_until = relay.busy_until.max(now) + time;
        }
    }

    fn number(&mut self, identity: &PublicKey) -> Number {
        if self.relays.len() == usize::from(NOBODY) {
            return self.numbers.get(identity).copied().unwrap_or(NOBODY);
        }
        *self.numbers.entry(*identity).or_insert_with(|| {
            self.relays.push(Relay::default());
            (self.relays.len() - 1) as Number
        })
    }

    /// Notes that a fragment has gone to further members, so that its echo may be anyone's.
    pub fn on_rerouted(&mut self, key: SetKey, position: u8) {
        if let Some(expected) = self.expected(key, position) {
            *expected = UNEXPECTED;
        }
    }

    /// Notes that a fragment has also gone to an understudy, so that a second echo may be that one's.
    pub fn on_doubled(&mut self, key: SetKey, position: u8) {
        if let Some(expected) = self.expected(key, position) {
            expected.from[1] = NOBODY;
        }
        self.sets.entry(key).and_modify(|set| _ = set.doubled.insert(position));
    }

    /// Whether a fragment has an understudy, and an echo shows that the leader's link did not drop it.
    pub fn is_doubled_and_back(&self, key: SetKey, position: u8) -> bool {
        let set = self.sets.get(&key).filter(|set| set.doubled.contains(position));
        let expected = set.and_then(|set| set.positions.get(usize::from(position)));
        expected.is_some_and(|it| it.from[0] == NOBODY)
    }

    fn expected(&mut self, key: SetKey, position: u8) -> Option<&mut Expected> {
        self.sets.get_mut(&key)?.positions.get_mut(usize::from(position))
    }

    /// Notes that a fragment has come back. Returns false if the tag is not its set's.
    pub fn on_echo(&mut self, (key, position, tag): (SetKey, u8, u64), now: Duration) -> bool {
        let Some(set) = self.sets.get_mut(&key).filter(|set| set.tag == tag) else { return false };
        let Some(expected) = set.positions.get_mut(usize::from(position)) else { return true };
        let Expected { from: [from, next], due_ms, .. } = *expected;
        expected.from = [next, NOBODY];
        if let Some(relay) = self.relays.get_mut(usize::from(from)) {
            (relay.unanswered, relay.has_echoed) = (None, true);
            // A relay that is early must not make the others look late.
            let due = now.min(set.sent_at + Duration::from_millis(due_ms.into()));
            relay.late_until = now + (now - due).saturating_sub(USUAL_LATENESS).min(MARGIN);
            let (sent, heard) = self.heard.unwrap_or_default();
            self.heard = Some((sent.max(set.sent_at), heard.max(due)));
        }
        true
    }

    /// Notes what the monitors say of a fragment. A run leaves in one batch and a report has many runs,
    /// and either may be lost as one. So doubts count only if they last for two of each.
    pub fn on_verdict(&mut self, key: SetKey, position: u8, verdict: Verdict, now: Duration) {
        let expected = self.sets.get(&key).and_then(|set| set.positions.get(usize::from(position)));
        let Some(relay) = expected.and_then(|it| self.relays.get_mut(usize::from(it.carrier)))
        else {
            return;
        };
        let run = (key.slot, fragment_id(key, position).run());
        relay.is_seen = verdict == Verdict::Seen;
        match verdict {
            Verdict::Doubted | Verdict::Hidden => {
                let (first_run, since) = *relay.doubted.get_or_insert((run, now));
                if verdict == Verdict::Hidden || first_run != run && now >= since + 2 * REPORT_GAP {
                    relay.hides_until = now + HIDES_FOR;
                }
            }
            Verdict::Seen | Verdict::Unmonitored => relay.doubted = None,
        }
        let (since, lasts) = relay.shunned;
        if matches!(verdict, Verdict::Hidden | Verdict::Unmonitored) && now >= since + lasts {
            let is_repeat = now < since + 2 * SHUNNED.longest;
            relay.shunned = (now, SHUNNED.after(lasts * is_repeat.into()));
        }
    }

    /// How the member would do as a near relay. Only a fragment that `is_trial` goes to a silent one.
    pub fn standing(&self, identity: &PublicKey, is_trial: bool, now: Duration) -> Standing {
        let Some(relay) = self.relay(identity) else { return Standing::Untried(Duration::ZERO) };
        let backlog = relay.busy_until.max(relay.late_until).saturating_sub(now);
        match self.is_overdue(relay, now) {
            _ if now < relay.shunned.0 + relay.shunned.1 => Standing::Accused,
            true if is_trial && relay.is_retried(now) => Standing::Untried(backlog),
            true => Standing::Unfit,
            false if relay.is_seen => Standing::Proven(backlog),
            false => Standing::Untried(backlog),
        }
    }

    /// Whether a fragment that goes to the member will probably reach everyone.
    pub fn is_proven(&self, identity: &PublicKey, now: Duration) -> bool {
        self.relay(identity).is_some_and(|it| it.is_seen && !self.is_overdue(it, now))
    }

    /// Whether a silent member has waited long enough for another try.
    pub fn is_retried(&self, identity: &PublicKey, now: Duration) -> bool {
        self.relay(identity).is_some_and(|it| it.is_retried(now))
    }

    /// Whether the member has lately sent fragments to the leader that the monitors lacked.
    pub fn hides(&self, identity: &PublicKey, now: Duration) -> bool {
        self.relay(identity).is_some_and(|it| now < it.hides_until)
    }

    /// Whether any fragment has come back from the member.
    pub fn has_echoed(&self, identity: &PublicKey) -> bool {
        self.relay(identity).is_some_and(|it| it.has_echoed)
    }

    /// Whether the member's echoes are overdue.
    pub fn is_silent(&self, identity: &PublicKey, now: Duration) -> bool {
        self.relay(identity).is_some_and(|it| self.is_overdue(it, now))
    }

    fn is_overdue(&self, relay: &Relay, now: Duration) -> bool {
        relay.unanswered.zip(self.heard).is_some_and(
            |((sent_at, due), (heard_sent_at, heard_due))| {
                due + MARGIN < heard_due || sent_at <= heard_sent_at && due + LONG_MARGIN < now
            },
        )
    }

    /// How long the member's upload still needs for what it was given.
    pub fn backlog(&self, identity: &PublicKey, now: Duration) -> Duration {
        self.relay(identity).map_or(Duration::ZERO, |it| it.busy_until.saturating_sub(now))
    }

    fn relay(&self, identity: &PublicKey) -> Option<&Relay> {
        self.numbers.get(identity).map(|&it| &self.relays[usize::from(it)])
    }

    /// Whether any echo would still count.
    pub fn is_watching(&self) -> bool {
        !self.order.is_empty()
    }

    /// Forgets old sets, and after a long pause the relays too.
    pub fn expire(&mut self, now: Duration) {
        while let Some(key) = self.order.front()
            && (self.order.len() > MOST_WATCHED || self.sets[key].sent_at + WATCHED_FOR < now)
        {
            self.sets.remove(key);
            self.order.pop_front();
        }
        if self.last_sent_at + REMEMBERED_FOR < now {
            *self = Self::default();
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const MS: Duration = Duration::from_millis(1);
    const RELAYS: [PublicKey; 3] = [PublicKey([0; 32]), PublicKey([1; 32]), PublicKey([2; 32])];

    fn fragment(set: u32, position: usize) -> (SetKey, u8, u64) {
        (SetKey { slot: 7, index: 32 * set }, position as u8, 99)
    }

    /// Sets leave at their number's millisecond, and each relay's position is its number.
    fn send(silence: &mut Silence, set: u32, relay: usize, to: usize, round_trip_ms: u32) {
        let (identity, round_trip) = (&RELAYS[to], round_trip_ms * MS);
        let carrier = Carrier { identity, round_trip, copy_time: Duration::ZERO };
        let replaced = (to != relay).then_some(&RELAYS[relay]);
        silence.on_sent(fragment(set, relay), Some(carrier), replaced, set * MS);
    }

    fn silent(silence: &Silence, now_ms: u32) -> [bool; 3] {
        RELAYS.map(|it| silence.is_silent(&it, now_ms * MS))
    }

    /// At 60 ms, relay 0 is silent, 1 is heard, and 2 is far away.
    fn with_a_silent_relay() -> Silence {
        let mut silence = Silence::default();
        for (set, relay, round_trip_ms) in [(0, 0, 10), (0, 2, 200), (50, 1, 10)] {
            send(&mut silence, set, relay, relay, round_trip_ms);
        }
        silence.on_echo(fragment(50, 1), 60 * MS);
        silence
    }

    #[test]
    fn each_relay_gets_its_own_round_trip() {
        let silence = with_a_silent_relay();
        assert_eq!(silent(&silence, 60), [true, false, false]);
        assert_eq!(silent(&silence, 301), [true, false, true]);
    }

    #[test]
    fn a_leader_that_hears_nothing_or_all_late_blames_nobody() {
        let mut silence = Silence::default();
        (0..90).for_each(|set| send(&mut silence, set, set as usize % 3, set as usize % 3, 10));
        assert_eq!(silent(&silence, 900), [false; 3]);
        for set in 0..90 {
            silence.on_echo(fragment(set, set as usize % 3), (set + 900) * MS);
            assert_eq!(silent(&silence, set + 900), [false; 3]);
        }
    }

    #[test]
    fn a_slow_upload_gets_time_for_all_that_it_was_given() {
        let mut silence = Silence::default();
        for position in 0..3 {
            let carrier = Carrier { identity: &RELAYS[0], round_trip: MS, copy_time: 50 * MS };
            silence.on_sent(fragment(0, position), Some(carrier), None, Duration::ZERO);
            if position < 2 {
                silence.on_echo(fragment(0, position), Duration::ZERO);
            }
        }
        send(&mut silence, 150, 1, 1, 10);
        silence.on_echo(fragment(150, 1), 160 * MS);
        assert_eq!(silent(&silence, 160), [false; 3]);
    }

    #[test]
    fn only_its_own_echo_ends_a_relays_silence() {
        let mut silence = with_a_silent_relay();
        let (key, position, tag) = fragment(0, 0);
        silence.on_echo((key, position, !tag), 61 * MS);
        silence.on_rerouted(key, position);
        silence.on_echo((key, position, tag), 62 * MS);
        send(&mut silence, 70, 0, 1, 10);
        silence.on_echo(fragment(70, 0), 80 * MS);
        assert_eq!(silent(&silence, 80), [true, false, false]);
        silence.on_echo(fragment(70, 0), 90 * MS);
        assert_eq!(silent(&silence, 90), [false; 3]);
    }

    #[test]
    fn a_relay_is_proven_only_while_the_monitors_had_its_last_fragment() {
        let (mut silence, (key, position, _)) = (with_a_silent_relay(), fragment(50, 1));
        assert!(!silence.is_proven(&RELAYS[1], 60 * MS), "an echo proves nothing");
        for doubt in [Verdict::Doubted, Verdict::Hidden, Verdict::Unmonitored] {
            for verdict in [Verdict::Seen, doubt] {
                silence.on_verdict(key, position, verdict, 60 * MS);
                assert_eq!(silence.is_proven(&RELAYS[1], 60 * MS), verdict == Verdict::Seen);
            }
        }
    }

    #[test]
    fn silence_outlasts_the_sets_but_not_a_long_pause() {
        let mut silence = with_a_silent_relay();
        silence.expire(2000 * MS);
        assert!(!silence.is_watching() && silent(&silence, 2000)[0]);
        silence.expire(2 * REMEMBERED_FOR);
        assert!(!silence.is_silent(&RELAYS[0], 2 * REMEMBERED_FOR));
    }
}
