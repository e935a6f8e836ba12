//! Walks the records of a pcap or pcapng file.

use std::fs::File;
use std::io::{self, BufRead, BufReader, Read, Seek};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use pcap_file::pcap::{PcapHeader, PcapTsResolution};
use pcap_file::pcapng::{Block, PcapNgReader};
use pcap_file::{DataLink, Endianness};

use crate::frame::{Content, Link};
use crate::source::{Format, Source};
use crate::{Batch, Cause, Datagram, Error, offload};

/// The bits of a pcap header's link type above these describe the frames' checksums.
const LINK_TYPE_MASK: u32 = 0xffff;
/// Just over libpcap's longest, so that a wrong length is not taken for a cut-off file.
const LONGEST_FRAME_BYTES: usize = 257 << 10;
const TOO_LONG: &str = "a record claims to be longer than any frame";
/// This is damage even if the file ends inside the record.
const OVER_ORIGINAL: &str = "a record claims to be longer than its frame was on the wire";
const PCAP_MAGICS: [u32; 2] = [0xa1b2_c3d4, 0xa1b2_3c4d];

/// What a capture has held so far.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Tally {
    /// Frames of every kind.
    pub frames: u64,
    /// UDP datagrams, all of which were handed out.
    pub datagrams: u64,
    /// Datagrams whose payload the snap length cut short.
    pub snapped: u64,
    /// Payloads that go on long after their first fragment, with no other to be found.
    pub unsplit: u64,
    /// IP fragments of UDP datagrams, which are not put together.
    pub ip_fragments: u64,
    /// Frames from pcapng interfaces whose link type is not supported.
    pub unknown_link: u64,
    /// Whether the file ended inside a record.
    pub cut_off: bool,
}

impl Tally {
    /// One sentence for each way in which the capture gave less than its maker may expect.
    pub fn warnings(&self) -> Vec<String> {
        let Self { frames, datagrams, snapped, unsplit, ip_fragments, unknown_link, cut_off } =
            *self;
        [
            cut_off.then(|| format!("cut off after frame {frames}; all whole frames were read")),
            (snapped > 0).then(|| {
                format!("the snap length cut {snapped} datagrams short; record with `tcpdump -s 0`")
            }),
            (unsplit > 0).then(|| {
                format!(
                    "{unsplit} frames may hold several datagrams, but only their first fragment was \
                     found; record with `ethtool -K LINK gro off`"
                )
            }),
            (ip_fragments > 0).then(|| format!("skipped {ip_fragments} IP fragments")),
            (unknown_link > 0)
                .then(|| format!("skipped {unknown_link} frames of an unsupported link type")),
            (datagrams == 0).then(|| format!("none of its {frames} frames is a UDP datagram")),
        ]
        .into_iter()
        .flatten()
        .collect()
    }

    fn sort(&mut self, link: Option<Link>, unix_time: Duration, frame: &[u8], batch: &mut Batch) {
        self.frames += 1;
        match link.map(|link| link.content(frame)) {
            Some(Content::Udp { source, payload, snapped }) => {
                self.snapped += u64::from(snapped);
                let mut push = |payload| {
                    self.datagrams += 1;
                    batch.push(Datagram { unix_time, source, payload });
                };
                if let Some(length) = offload::segment_bytes(payload) {
                    payload.chunks(length).for_each(push);
                } else {
                    push(payload);
                    self.unsplit += u64::from(offload::may_be_joined(payload));
                }
            }
            Some(Content::IpFragment) => self.ip_fragments += 1,
            Some(Content::Other) => {}
            None => self.unknown_link += 1,
        }
    }
}

enum Records {
    Pcap { reader: BufReader<Source>, header: PcapHeader, link: Link, frame: Vec<u8> },
    PcapNg { reader: PcapNgReader<Source>, last_unix_time: Duration },
}

/// Streams the UDP datagrams of one capture file, which may be a pipe.
pub struct Reader {
    path: PathBuf,
    /// Shares its offset with the handle that is being read.
    file: File,
    records: Option<Records>,
    source_ended: Arc<AtomicBool>,
    /// Held back until the datagrams before it have been handed out.
    failure: Option<Cause>,
    tally: Tally,
}

impl Reader {
    /// Opens a capture and checks its header.
    pub fn open(path: impl AsRef<Path>) -> Result<Self, Error> {
        let path = path.as_ref();
        Self::try_open(path).map_err(|cause| Error { path: path.into(), cause })
    }

    fn try_open(path: &Path) -> Result<Self, Cause> {
        let file = File::open(path)?;
        let (source, format) = Source::open(file.try_clone()?)?;
        let source_ended = source.ended();
        let bad_header = |error: &dyn std::error::Error| match source_ended.load(Ordering::Relaxed)
        {
            true => Cause::HeaderCutOff,
            false => cause_of(error, 0),
        };
        let records = match format {
            Format::Pcap => {
                let (mut reader, mut bytes) =
                    (BufReader::with_capacity(LONGEST_FRAME_BYTES, source), [0; 24]);
                reader.read_exact(&mut bytes).map_err(|error| bad_header(&error))?;
                let (_, header) =
                    PcapHeader::from_slice(&bytes).map_err(|error| bad_header(&error))?;
                let link_type = u32::from(header.datalink) & LINK_TYPE_MASK;
                let link_type = DataLink::from(link_type);
                let link =
                    Link::of(link_type).ok_or_else(|| Cause::LinkType(format!("{link_type:?}")))?;
                Records::Pcap { reader, header, link, frame: Vec::new() }
            }
            Format::PcapNg => Records::PcapNg {
                reader: PcapNgReader::new(source).map_err(|error| bad_header(&error))?,
                last_unix_time: Duration::ZERO,
            },
        };
        let (path, records, tally) = (path.into(), Some(records), Tally::default());
        Ok(Self { path, file, records, source_ended, failure: None, tally })
    }

    /// Replaces the batch's contents with further frames, until it has `max_datagrams`, and says whether
    /// there were any. Damage is reported only after everything before it has been handed out.
    pub fn read(&mut self, batch: &mut Batch, max_datagrams: usize) -> Result<bool, Error> {
        batch.clear();
        while batch.len() < max_datagrams
            && let Some(records) = &mut self.records
        {
            match records.next(&mut self.tally, batch) {
                Some(Ok(())) => continue,
                Some(Err(Cause::Damaged { frames, detail })) if detail == OVER_ORIGINAL => {
                    self.failure = Some(Cause::Damaged { frames, detail });
                }
                Some(Err(_)) if self.source_ended.load(Ordering::Relaxed) => {
                    self.tally.cut_off = true;
                }
                Some(Err(cause)) => self.failure = Some(cause),
                None => {}
            }
            self.records = None;
        }
        match self.failure.take_if(|_| batch.is_empty()) {
            Some(cause) => Err(Error { path: self.path.clone(), cause }),
            None => Ok(!batch.is_empty()),
        }
    }

    /// What the capture has held so far.
    pub fn tally(&self) -> Tally {
        self.tally
    }

    /// How much of the file has been read, from 0 to 1. A pipe has no answer.
    pub fn fraction_read(&self) -> Option<f64> {
        let offset = (&self.file).stream_position().ok()?;
        let bytes = self.file.metadata().ok()?.len();
        (bytes > 0).then(|| offset as f64 / bytes as f64)
    }
}

impl Records {
    /// Reads one record, or gives `None` at a clean end.
    fn next(&mut self, tally: &mut Tally, batch: &mut Batch) -> Option<Result<(), Cause>> {
        let frames = tally.frames;
        match self {
            // By hand, since the library does not show the head of a record that it can't finish.
            Self::Pcap { reader, header, link, frame } => {
                match reader.fill_buf() {
                    Ok([]) => return None,
                    Ok(_) => {}
                    Err(error) => return Some(Err(cause_of(&error, frames))),
                }
                let record = read_record(reader, header, frame, frames);
                Some(record.map(|unix_time| tally.sort(Some(*link), unix_time, frame, batch)))
            }
            Self::PcapNg { reader, last_unix_time } => {
                let result = reader.next_block()?.map(|(block, state)| {
                    let (interface, unix_time, frame) = match &block {
                        Block::EnhancedPacket(p) => (p.interface_id, p.timestamp, &p.data),
                        Block::Packet(p) => (p.interface_id.into(), p.timestamp, &p.data),
                        Block::SimplePacket(p) => (0, *last_unix_time, &p.data),
                        _ => return,
                    };
                    *last_unix_time = unix_time;
                    let interface = state.interfaces().get(interface as usize);
                    let link = interface.and_then(|interface| Link::of(interface.linktype));
                    tally.sort(link, unix_time, frame, batch);
                });
                Some(result.map_err(|error| cause_of(&error, frames)))
            }
        }
    }
}

/// Reads the record after so many `frames` of a pcap file into `frame`, and gives its time.
fn read_record(
    reader: &mut impl Read,
    header: &PcapHeader,
    frame: &mut Vec<u8>,
    frames: u64,
) -> Result<Duration, Cause> {
    let mut head = [[0; 4]; 4];
    reader.read_exact(head.as_flattened_mut()).map_err(|error| cause_of(&error, frames))?;
    let [seconds, ticks, captured, original] = head.map(match header.endianness {
        Endianness::Big => u32::from_be_bytes,
        Endianness::Little => u32::from_le_bytes,
    });
    if captured == 0 && PCAP_MAGICS.contains(&seconds) {
        return Err(Cause::Joined { frames });
    } else if captured as usize > LONGEST_FRAME_BYTES {
        return Err(Cause::Damaged { frames, detail: TOO_LONG.into() });
    }
    frame.resize(captured as usize, 0);
    reader.read_exact(frame).map_err(|error| match (1..captured).contains(&original) {
        true => Cause::Damaged { frames, detail: OVER_ORIGINAL.into() },
        false => cause_of(&error, frames),
    })?;
    let tick_ns = match header.ts_resolution {
        PcapTsResolution::MicroSecond => 1_000,
        PcapTsResolution::NanoSecond => 1,
    };
    Ok(Duration::from_secs(seconds.into()) + Duration::from_nanos(u64::from(ticks) * tick_ns))
}

/// Names a parser's error, on the assumption that the file's bytes have not run out.
fn cause_of(mut error: &dyn std::error::Error, frames: u64) -> Cause {
    let mut detail = error.to_string();
    while let Some(source) = error.source() {
        detail = match source.downcast_ref::<io::Error>() {
            Some(io) if io.kind() == io::ErrorKind::UnexpectedEof => TOO_LONG.into(),
            _ => source.to_string(),
        };
        error = source;
    }
    Cause::Damaged { frames, detail }
}
