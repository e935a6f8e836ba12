//! Holds the kernel's program, and a reader of sockets, to [`Rules::judge`].

use keelway_fragment::{DATA_BYTES, Fragment, PARITY_BYTES, offset, peek_key};
use keelway_intake::{Counters, Outcome, Permit};
use keelway_ring::{DATAGRAM_BYTES, Verdict};
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};

use super::*;

/// With no duplicate kept for the sample.
fn rigs() -> impl Iterator<Item = Rig> {
    Rig::both(1).inspect(|rig| rig.port.rules.set_sample_level(63))
}

fn with(packet: &[u8], at: usize, field: &[u8]) -> Vec<u8> {
    let mut packet = packet.to_vec();
    packet[at..][..field.len()].copy_from_slice(field);
    packet
}

pub fn resized(packet: &[u8], len: usize) -> Vec<u8> {
    packet.iter().copied().chain(std::iter::repeat(9)).take(len).collect()
}

impl Rig {
    /// Lists the set that the packet names, with its signature.
    pub(super) fn finish(&self, packet: &[u8]) {
        let finished = &self.port.rules.finished;
        let signature = packet.first_chunk().unwrap();
        finished.insert(peek_key(packet).unwrap(), signature, finished.forgettings());
    }

    /// Checks that the datagrams are kept or counted as the rules say. Returns how many were kept, junk and duplicates.
    fn check_sent(&mut self, datagrams: &[Vec<u8>], send: impl Fn(&Self)) -> [usize; 3] {
        let (mut kept, mut counts) = (Vec::new(), self.port.filtered());
        let (before, sent) = (counts, counts.packets() + datagrams.len() as u64);
        for datagram in datagrams {
            match self.port.rules.judge(datagram) {
                Verdict::Keep => kept.push(&datagram[..datagram.len().min(DATAGRAM_BYTES)]),
                Verdict::Junk => counts[Outcome::Malformed] += 1,
                Verdict::Duplicate(_) => counts[Outcome::Duplicate] += 1,
            }
        }
        send(self);
        let got = self.read_until(|port, got| port.filtered().packets() + got.len() as u64 >= sent);
        let mut got = Vec::from_iter(got.iter().map(|it| &it.bytes[..]));
        got.sort_unstable();
        kept.sort_unstable();
        assert!(got == kept, "{} were kept, and the rules keep {}", got.len(), kept.len());
        assert_eq!((self.port.filtered(), self.port.drops()), (counts, 0));
        let rise = |outcome| (counts[outcome] - before[outcome]) as usize;
        [kept.len(), rise(Outcome::Malformed), rise(Outcome::Duplicate)]
    }

    pub(super) fn check(&mut self, datagrams: &[Vec<u8>]) -> [usize; 3] {
        let each = datagrams.chunks(50).map(|some| {
            self.check_sent(some, |rig| some.iter().for_each(|datagram| rig.send(datagram)))
        });
        each.fold([0; 3], |sum, counts| std::array::from_fn(|at| sum[at] + counts[at]))
    }

    /// The kernel itself has filtered all that was, and copied all the rest.
    fn assert_kernel_did_it(&self) {
        let status = self.port.filter_status();
        let by_kernel = if self.has_ring() { self.port.filtered().packets() } else { 0 };
        assert_eq!((status.filtered_packets, status.overflows), (by_kernel, 0));
    }
}

#[test]
fn datagrams_of_every_length_are_judged_by_the_rules() {
    let set = fragments(5);
    let lengths = || (0..=1500).chain([3000, 9000, 60_000]);
    for mut rig in rigs() {
        let mut check =
            |packet: &[u8]| rig.check(&Vec::from_iter(lengths().map(|it| resized(packet, it))));
        let all = lengths().count();
        assert_eq!(check(&message(1, 5)), [all - 4, 4, 0]);
        assert_eq!(check(&set[0]), [all - DATA_BYTES, DATA_BYTES, 0]);
        rig.finish(&set[0]);
        for (packet, size) in [(&set[0], DATA_BYTES), (&set[63], PARITY_BYTES)] {
            let datagrams = Vec::from_iter(lengths().map(|it| resized(packet, it)));
            // A permit may follow, with or without a ticket.
            assert_eq!(rig.check(&datagrams), [2, size, all - size - 2]);
            let has_permit = |it: &Vec<u8>| it.get(size..).and_then(Permit::after).is_some();
            assert_eq!(
                rig.check(&Vec::from_iter(datagrams.into_iter().filter(has_permit))),
                [2, 0, 0]
            );
        }
        rig.assert_kernel_did_it();
    }
}

#[test]
fn every_value_of_every_header_byte_is_judged_by_the_rules() {
    let set = fragments(5);
    for mut rig in rigs() {
        rig.finish(&set[0]);
        for packet in [&set[3], &resized(&set[3], PARITY_BYTES), &set[40]] {
            for at in offset::VARIANT..offset::PARITY_SHARD {
                let altered = Vec::from_iter((0..=255).map(|byte| with(packet, at, &[byte])));
                assert!(rig.check(&altered)[2] > 0);
            }
        }
        rig.assert_kernel_did_it();
    }
}

#[test]
fn headers_at_the_limits_of_the_format_are_judged_by_the_rules() {
    fn near(random: &mut StdRng, limits: &[u64]) -> [u8; 8] {
        let limit = limits[random.random_range(0..limits.len())];
        limit.wrapping_add_signed([0, 0, 0, -1, 1][random.random_range(0..5)]).to_le_bytes()
    }
    let draw = |random: &mut StdRng| {
        let (k, m) = (random.random_range(1..=67_u64), random.random_range(1..=67_u64));
        let (k, m) = (k >> random.random_range(0..2) | 1, [m, 67, 1][random.random_range(0..3)]);
        let height = u64::from((k + m).next_power_of_two().ilog2());
        let kind = [0x60, 0x70, 0x90, 0xb0][random.random_range(0..4)];
        let (set, j) = ([0, 900, 65_536 - k][random.random_range(0..3)], m - 1);
        let mut packet = resized(&[], PARITY_BYTES);
        random.fill(&mut packet[..64]);
        let mut put = |at: usize, bytes: usize, limits: &[u64]| {
            packet[at..][..bytes].copy_from_slice(&near(random, limits)[..bytes]);
        };
        put(offset::VARIANT, 1, &[kind + height]);
        put(offset::SLOT, 8, &[0, 3, 1 << 40, 1 << 47]);
        put(offset::SET_INDEX, 4, &[set]);
        if kind >= 0x90 {
            put(offset::INDEX, 4, &[set, set + 66, set + (1 << height), 65_535]);
            put(offset::PARENT_OFFSET, 2, &[0, 1, 3]);
            put(offset::FLAGS, 1, &[0, 0x40, 0x80, 0xc0]);
            put(offset::SIZE, 2, &[88, 1171 - 20 * height - 2 * (kind & 0x20)]);
        } else {
            put(offset::INDEX, 4, &[j, 131_072 - m + j]);
            put(offset::K, 2, &[k]);
            put(offset::M, 2, &[m]);
            put(offset::J, 2, &[0, j]);
        }
        with(&packet, offset::CHAIN_VERSION, &CHAIN.to_le_bytes())
    };
    for mut rig in rigs() {
        let (mut random, mut duplicates) = (StdRng::seed_from_u64(1), [0; 2]);
        for packet in (0..20_000).map(|_| draw(&mut random)) {
            rig.finish(&packet);
            let is_data = packet[offset::VARIANT] >> 7;
            duplicates[usize::from(is_data)] += rig.check(&[packet])[2];
        }
        assert!(duplicates.iter().all(|&count| count > 500), "{duplicates:?}");
    }
}

#[test]
fn each_datagram_of_a_batch_is_judged_by_itself() {
    let (finished, open) = (fragments(5), fragments(6));
    let kinds = [&finished[1], &open[1], &vec![0; 9], &finished[40], &message(2, 9), &open[40]];
    for mut rig in rigs() {
        rig.finish(&finished[0]);
        for (size, count) in [(1228, 50), (1203, 7), (1211, 7), (1400, 9), (1344, 3), (3, 64)] {
            for (first, last) in [1, 4, 1202, 1203, size].into_iter().enumerate() {
                let each = kinds.iter().cycle().skip(first).take(count);
                let mut batch = Vec::from_iter(each.map(|it| resized(it, size)));
                batch[count - 1].truncate(last);
                rig.check_sent(&batch, |rig| rig.send_batch(&batch));
            }
        }
        rig.assert_kernel_did_it();
        // The program leaves the rest of so long a batch to the socket. Before Linux 6.9, none can be sent.
        let batch = Vec::from_iter((0..100).map(|fill| message(fill, 50)));
        setsockopt(&rig.sender, sockopt::UdpGsoSegment, &50).unwrap();
        if rig.sender.send(&batch.concat()).is_ok() {
            assert_eq!(rig.check_sent(&batch, |_| {}), [100, 0, 0]);
        }
    }
}

#[test]
fn a_second_root_and_a_forgotten_slot_get_through() {
    let set = fragments(5);
    let block = BlockPlan { chain_version: CHAIN, slot: 5, parent_offset: 1, parent_id: [1; 32] };
    let plan = BlockEncoder::new(block).plan(Shape::STANDARD, 0);
    let second = encode_set(&keypair(0), &plan, &[]).fragments;
    for mut rig in rigs() {
        let finished = rig.port.finished_sets();
        rig.finish(&set[0]);
        assert_eq!([rig.check(&set), rig.check(&second)], [[0, 0, 64], [64, 0, 0]]);
        let altered = Vec::from_iter((32..56).map(|at| with(&set[0], at, &[!set[0][at]])));
        assert_eq!(rig.check(&altered), [24, 0, 0]);

        finished.forget(6);
        assert_eq!(rig.check(&set), [0, 0, 64]);
        // A worker has found the set finished, but lists it only after its slot's leader has changed.
        let (since, first) = (finished.forgettings(), Fragment::parse(&set[0], CHAIN).unwrap());
        finished.forget(5);
        finished.insert(first.key(), first.signature(), since);
        assert_eq!(rig.check(&set), [64, 0, 0]);
        rig.finish(&second[0]);
        assert_eq!([rig.check(&set), rig.check(&second)], [[64, 0, 0], [0, 0, 64]]);
    }
}

#[test]
fn a_full_table_drops_no_packet_of_another_set_even_with_the_same_signature() {
    let parity = &fragments(5)[32];
    let of_set = |slot: u64, index: u32| {
        let packet = with(parity, offset::SLOT, &slot.to_le_bytes());
        with(&packet, offset::SET_INDEX, &index.to_le_bytes())
    };
    for mut rig in rigs() {
        // Many more than the table has places.
        (0..300_000).for_each(|it| rig.finish(&of_set(it / 1000, 2 * (it % 1000) as u32)));
        let mut check = |slot, first: u32| {
            rig.check(&Vec::from_iter((0..1000).map(|it| of_set(slot, first + 2 * it))))
        };
        assert!(check(299, 0)[2] > 900);
        for (slot, first) in [(299, 1), (300, 0), (299 + 1024, 0), (299 + (1 << 48), 0)] {
            assert_eq!(check(slot, first), [1000, 0, 0]);
        }
    }
}

#[test]
fn junk_shows_that_the_port_is_reached_unless_it_is_short() {
    for mut rig in rigs() {
        let mut send = |len| (rig.check(&[vec![0; len]]), rig.port.last_traffic().is_some());
        assert_eq!([send(63), send(64)], [([0, 1, 0], false), ([0, 1, 0], true)]);
    }
}

#[test]
fn junk_that_the_kernel_counts_is_a_flood_by_its_rate_even_after_a_pause() {
    for (since_ms, waited_ms, is_flood) in [(10, 0, true), (1500, 1500, false)] {
        let Some(mut rig) = Rig::on("127.0.0.1:0", lone(1), true) else { return };
        rig.port.tend(Duration::from_secs(1), Default::default);
        (0..500).for_each(|_| rig.send_batch(&vec![vec![0]; 60]));
        rig.read_until(|port, _| port.filtered().packets() == 30_000);
        let now = Duration::from_millis(1000 + since_ms);
        rig.port.guard.note_wait(Queue::Open, Duration::from_millis(waited_ms));
        rig.port.tend(now, Default::default);
        assert_eq!(rig.port.flood_status(now).is_flooded, is_flood);
    }
}

#[test]
fn packets_that_were_turned_away_are_a_flood_only_if_that_was_for_want_of_a_check() {
    for unchecked in [0, 30_000] {
        let (rig, mut counters) = (Rig::both(1).next().unwrap(), Counters::default());
        (counters[Outcome::TurnedAway], counters.unchecked) = (30_000, unchecked);
        let now = Duration::from_millis(1010);
        rig.port.tend(Duration::from_secs(1), Default::default);
        rig.port.tend(now, || counters);
        assert_eq!(rig.port.flood_status(now).is_flooded, unchecked > 0);
    }
}

#[test]
fn junk_that_a_reader_filters_shows_how_long_it_has_waited() {
    let mut rig = Rig::on("127.0.0.1:0", lone(1), false).unwrap();
    // The kernel begins to stamp arrivals only a moment after the first socket has asked for that.
    let mut is_stamped = || {
        rig.send(&message(1, 5));
        let sent = std::time::SystemTime::UNIX_EPOCH.elapsed().unwrap();
        rig.receive(1)[0].received_unix <= sent
    };
    while !is_stamped() {}
    rig.port.tend(Duration::from_secs(1), Default::default);
    (0..200).for_each(|_| rig.send_batch(&vec![vec![0]; 60]));
    // They are a flood unless they have waited 10 ms, and a longer sleep only excuses more.
    std::thread::sleep(Duration::from_millis(50));
    rig.read_until(|port, _| port.filtered().packets() == 12_000);
    let now = Duration::from_millis(1010);
    rig.port.tend(now, Default::default);
    assert!(!rig.port.flood_status(now).is_flooded);
}

#[test]
fn sets_that_the_node_watches_are_never_filtered() {
    let (own, other) = (fragments(5), fragments(6));
    for mut rig in rigs() {
        rig.port.rules.finished.except(|key| key.slot == 5);
        [&own, &other].iter().for_each(|set| rig.finish(&set[0]));
        assert_eq!([rig.check(&own), rig.check(&other)], [[64, 0, 0], [0, 0, 64]]);
    }
}

#[test]
fn duplicates_in_the_sample_are_kept_and_the_others_are_counted_by_slot() {
    let packets = Vec::from_iter((1..=32).flat_map(fragments));
    for mut rig in rigs() {
        packets.iter().for_each(|it| rig.finish(it));
        for level in [0, 1, 3] {
            rig.port.rules.set_sample_level(level);
            let (kept, expected) = (rig.check(&packets)[0], packets.len() >> level);
            assert!(kept.abs_diff(expected) <= expected / 2 * usize::from(level > 0), "{kept}");
        }
        rig.port.rules.set_sample_level(63);
        rig.port.take_duplicates(|_, _| {});
        assert_eq!(rig.check(&vec![packets[0].clone(); 5000])[2], 5000);
        let mut counts = Vec::new();
        rig.port.take_duplicates(|slot, count| counts.push((slot, count)));
        assert!(matches!(counts[..], [(1, 4000..6000)]), "{counts:?}");
    }
}
