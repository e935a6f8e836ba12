//! Every container and link type gives the same datagrams, and broken files say what is wrong.

use std::io::Write;
use std::net::SocketAddr;
use std::time::Duration;

use etherparse::{PacketBuilder, VlanId};
use flate2::{Compression, write::GzEncoder};
use keelway_capture::{Batch, Cause, Reader, Tally, Writer};
use keelway_fragment::{BlockEncoder, BlockPlan, Keypair, Shape};

const ETHERNET: u16 = 1;
const RAW_IP: u16 = 101;
const WIFI: u16 = 105;
const SECONDS: u32 = 1_800_000_000;

struct Outcome {
    datagrams: Vec<(Duration, SocketAddr, Vec<u8>)>,
    tally: Tally,
    failure: Option<Cause>,
}

impl Outcome {
    fn payloads(&self) -> Vec<&[u8]> {
        self.datagrams.iter().map(|(.., payload)| &payload[..]).collect()
    }
}

fn read(bytes: &[u8]) -> Outcome {
    let mut file = tempfile::NamedTempFile::new().unwrap();
    file.write_all(bytes).unwrap();
    let (mut datagrams, mut tally, mut batch) = (Vec::new(), Tally::default(), Batch::default());
    let result = Reader::open(file.path()).and_then(|mut reader| {
        while reader.read(&mut batch, 2)? {
            datagrams.extend(batch.iter().map(|d| (d.unix_time, d.source, d.payload.to_vec())));
        }
        tally = reader.tally();
        Ok(())
    });
    let failure = result.err().map(|error| {
        assert!(error.to_string().contains(file.path().to_str().unwrap()), "{error}");
        error.cause
    });
    Outcome { datagrams, tally, failure }
}

fn ipv4(payload: &[u8]) -> Vec<u8> {
    let mut packet = Vec::new();
    let udp = PacketBuilder::ipv4([192, 0, 2, 1], [192, 0, 2, 2], 9).udp(7, 8);
    udp.write(&mut packet, payload).unwrap();
    packet
}

fn ethernet(ip: &[u8]) -> Vec<u8> {
    [&[0; 12][..], &[8, 0], ip].concat()
}

fn words(big_endian: bool, words: &[u32]) -> Vec<u8> {
    words.iter().flat_map(|w| if big_endian { w.to_be_bytes() } else { w.to_le_bytes() }).collect()
}

/// Two 16-bit fields as the word that puts them in this order.
fn pair(big_endian: bool, first: u16, second: u16) -> u32 {
    let (high, low) = if big_endian { (first, second) } else { (second, first) };
    u32::from(high) << 16 | u32::from(low)
}

fn pcap_in(big_endian: bool, magic: u32, link: u32, frames: &[Vec<u8>]) -> Vec<u8> {
    let mut file = words(big_endian, &[magic, pair(big_endian, 2, 4), 0, 0, 65_535, link]);
    for frame in frames {
        file.extend(words(big_endian, &[SECONDS, 5, frame.len() as u32, frame.len() as u32]));
        file.extend(frame);
    }
    file
}

fn pcap(link: u16, frames: &[Vec<u8>]) -> Vec<u8> {
    pcap_in(false, 0xa1b2_c3d4, link.into(), frames)
}

/// One section, with an interface that counts nanoseconds for each frame.
fn pcapng(big_endian: bool, frames: &[(u16, Vec<u8>)]) -> Vec<u8> {
    let block = |kind: u32, head: &[u32], tail: &[u8]| {
        let mut body = [&words(big_endian, head), tail].concat();
        body.resize(body.len().next_multiple_of(4), 0);
        let length = words(big_endian, &[body.len() as u32 + 12]);
        [words(big_endian, &[kind]), length.clone(), body, length].concat()
    };
    let mut file = block(0x0a0d_0d0a, &[0x1a2b_3c4d, pair(big_endian, 1, 0), !0, !0], &[]);
    let stamp = u64::from(SECONDS) * 1_000_000_000 + 5;
    for (interface, (link, frame)) in (0..).zip(frames) {
        let head = [pair(big_endian, *link, 0), 0, pair(big_endian, 9, 1)];
        file.extend(block(1, &head, &[9, 0, 0, 0, 0, 0, 0, 0]));
        let length = frame.len() as u32;
        file.extend(block(
            6,
            &[interface, (stamp >> 32) as u32, stamp as u32, length, length],
            frame,
        ));
    }
    file
}

fn gzip(bytes: &[u8]) -> Vec<u8> {
    let mut encoder = GzEncoder::new(Vec::new(), Compression::none());
    encoder.write_all(bytes).unwrap();
    encoder.finish().unwrap()
}

#[test]
fn every_container_gives_the_same_datagram() {
    let frame = ethernet(&ipv4(b"odd"));
    for big_endian in [false, true] {
        let frames = std::slice::from_ref(&frame);
        let with_checksum = [[&frame[..], &[0xff; 4]].concat()];
        let files = [
            (pcap_in(big_endian, 0xa1b2_c3d4, 1, frames), 5_000),
            (pcap_in(big_endian, 0xa1b2_3c4d, 1, frames), 5),
            (pcap_in(big_endian, 0xa1b2_3c4d, 0x2400_0001, &with_checksum), 5),
            (pcapng(big_endian, &[(ETHERNET, frame.clone())]), 5),
        ];
        for (file, nanos) in files {
            let time = Duration::new(SECONDS.into(), nanos);
            let wanted = [(time, "192.0.2.1:7".parse().unwrap(), b"odd".to_vec())];
            assert_eq!(read(&file).datagrams, wanted);
            assert_eq!(read(&gzip(&file)).datagrams, wanted);
        }
    }
}

#[test]
fn every_link_type_gives_the_payload() {
    let ip = ipv4(b"payload");
    let mut tagged_twice_ipv6 = Vec::new();
    PacketBuilder::ethernet2([0; 6], [0; 6])
        .double_vlan(VlanId::try_new(1).unwrap(), VlanId::try_new(2).unwrap())
        .ipv6([1; 16], [2; 16], 9)
        .udp(7, 8)
        .write(&mut tagged_twice_ipv6, b"payload")
        .unwrap();
    let frames = [
        (ETHERNET, [ethernet(&ip), vec![0; 11]].concat()),
        (ETHERNET, tagged_twice_ipv6),
        (RAW_IP, ip.clone()),
        (0, [&[2, 0, 0, 0], &ip[..]].concat()),
        (113, [&[0xfe; 14][..], &[8, 0], &ip].concat()),
        (113, [&[0; 14][..], &[0x81, 0, 0, 5, 8, 0], &ip].concat()),
        (276, [&[8, 0][..], &[0; 18], &ip].concat()),
    ];
    for (link, frame) in &frames {
        assert_eq!(read(&pcap(*link, std::slice::from_ref(frame))).payloads(), [b"payload"]);
    }
    assert_eq!(read(&pcapng(false, &frames)).payloads(), [b"payload"; 7]);
}

#[test]
fn joined_pcapng_files_keep_their_own_interfaces() {
    let first = pcapng(false, &[(RAW_IP, ipv4(b"a"))]);
    let second = pcapng(true, &[(ETHERNET, ethernet(&ipv4(b"b")))]);
    assert_eq!(read(&[first, second].concat()).payloads(), [b"a", b"b"]);
}

#[test]
fn what_is_not_a_whole_datagram_is_counted() {
    let mut tcp = Vec::new();
    PacketBuilder::ipv4([1; 4], [2; 4], 9).tcp(1, 2, 3, 4).write(&mut tcp, b"tcp").unwrap();
    let mut ip_fragment = ipv4(b"first half");
    ip_fragment[6] = 0x20;
    let snapped = ipv4(b"snapped")[..32].to_vec();
    let frames = [
        (RAW_IP, tcp),
        (RAW_IP, ip_fragment),
        (RAW_IP, snapped),
        (WIFI, ipv4(b"")),
        (RAW_IP, vec![]),
    ];
    let outcome = read(&pcapng(false, &frames));
    assert_eq!(outcome.payloads(), [b"snap"]);
    let wanted = Tally {
        unsplit: 0,
        frames: 5,
        datagrams: 1,
        snapped: 1,
        ip_fragments: 1,
        unknown_link: 1,
        cut_off: false,
    };
    assert_eq!(outcome.tally, wanted);
    assert_eq!(wanted.warnings().len(), 3);
}

#[test]
fn a_file_cut_anywhere_in_its_last_frame_gives_the_others_and_says_so() {
    let frames = [ipv4(b"a"), ipv4(b"b"), ipv4(b"c"), ipv4(b"d")];
    let plain = pcap(RAW_IP, &frames);
    let gzip_trailer_bytes = 8;
    let zipped = gzip(&plain);
    let files = [&plain, &pcapng(false, &frames.map(|frame| (RAW_IP, frame)))[..]];
    for file in files.into_iter().chain([&zipped[..zipped.len() - gzip_trailer_bytes]]) {
        for missing in 6..44 {
            let outcome = read(&file[..file.len() - missing]);
            assert_eq!(outcome.payloads(), [b"a", b"b", b"c"], "{missing} bytes missing");
            assert!(outcome.tally.cut_off && outcome.failure.is_none());
        }
    }
    assert!(!read(&plain).tally.cut_off);
}

#[test]
fn damage_comes_after_what_precedes_it() {
    let mut file = pcap(RAW_IP, &[ipv4(b"a")]);
    file.resize(300 << 10, 0xff);
    let outcome = read(&file);
    assert_eq!(outcome.payloads(), [b"a"]);
    assert!(matches!(outcome.failure, Some(Cause::Damaged { frames: 1, .. })));
}

#[test]
fn other_files_are_named() {
    let cause = |bytes: &[u8]| read(bytes).failure.unwrap();
    assert!(matches!(cause(b""), Cause::Empty));
    assert!(matches!(cause(b"12:00:00 IP 192.0.2.1.7 > ..."), Cause::NotACapture));
    assert!(matches!(cause(&gzip(b"text")), Cause::NotACapture));
    assert!(matches!(cause(&[0x28, 0xb5, 0x2f, 0xfd, 0]), Cause::Compressed("zstd")));
    assert!(matches!(cause(&pcap(ETHERNET, &[])[..20]), Cause::HeaderCutOff));
    let joined = pcap(RAW_IP, &[ipv4(b"a")]).repeat(2);
    assert!(matches!(cause(&joined), Cause::Joined { frames: 1 }));
    assert!(matches!(cause(&pcap(WIFI, &[])), Cause::LinkType(name) if name == "IEEE802_11"));
}

#[test]
fn one_wrong_byte_spoils_at_most_what_follows() {
    let frames = [ethernet(&ipv4(b"a")), ethernet(&ipv4(b"b"))];
    let files = [
        (pcap(ETHERNET, &frames[..1]).len(), pcap(ETHERNET, &frames)),
        (
            pcapng(false, &[(ETHERNET, frames[0].clone())]).len(),
            pcapng(false, &frames.map(|frame| (ETHERNET, frame))),
        ),
    ];
    for (first_frame_end, file) in files {
        for (at, mask) in (0..file.len()).flat_map(|at| [(at, 0x04), (at, 0xff)]) {
            let mut spoiled = file.clone();
            spoiled[at] ^= mask;
            let outcome = read(&spoiled);
            assert!(at < first_frame_end || outcome.payloads()[0] == b"a", "byte {at}");
        }
    }
}

#[test]
fn what_is_written_reads_back() {
    let datagrams = vec![
        (Duration::new(9, 1), "192.0.2.1:1".parse().unwrap(), vec![7; 1228]),
        (Duration::new(8, 2), "[2001:db8::1]:2".parse().unwrap(), vec![]),
    ];
    let mut writer = Writer::new(Vec::new()).unwrap();
    for (time, source, payload) in &datagrams {
        writer.write(*time, *source, payload).unwrap();
    }
    assert_eq!(read(&writer.finish().unwrap()).datagrams, datagrams);
}

/// Bug 8012.
#[test]
fn datagrams_that_the_kernel_has_joined_come_one_by_one() {
    let plan = BlockPlan { chain_version: 7, slot: 9, parent_offset: 1, parent_id: [0; 32] };
    let leader = Keypair::from_seed([1; 32]);
    let set = BlockEncoder::new(plan).finish(&leader, Shape::STANDARD, &[5; 20_000]).next();
    let fragments = set.unwrap().fragments;
    let read_joined = |datagrams: &[Vec<u8>]| {
        read(&pcap_in(false, 0xa1b2_c3d4, RAW_IP.into(), &[ipv4(&datagrams.concat())]))
    };
    // Nothing, a nonce, a ticket, a permit with a ticket, and the padding of data to the size of parity.
    for trailer in [0, 4, 12, 20, 25] {
        let all = fragments.iter().map(|it| [&it.to_vec()[..], &vec![0xA5; trailer]].concat());
        let all = Vec::from_iter(all);
        let (data, parity) = all.split_at(32);
        let junk = vec![0; data[0].len()];
        for datagrams in [
            data.to_vec(),
            parity[..2].to_vec(),
            [&parity[..1], &data[..1]].concat(),
            [&parity[..3], &[vec![1; 64]]].concat(),
            vec![junk.clone(), junk, data[0].clone(), data[1].clone()],
        ] {
            let outcome = read_joined(&datagrams);
            assert_eq!(outcome.payloads(), datagrams, "a trailer of {trailer}");
            assert_eq!(outcome.tally.datagrams, datagrams.len() as u64);
            assert_eq!(outcome.tally.warnings(), [""; 0]);
        }
    }
    let long = read_joined(&[fragments[0].to_vec(), vec![0xA5; 3000]]);
    assert_eq!((long.datagrams.len(), long.tally.warnings().len()), (1, 1));
}
