//! A leader that signs whatever the fuzzer likes, so that inputs get past the signature check.

use std::sync::{Arc, LazyLock};

use arbitrary::Arbitrary;
use keelway_fragment::{
    Authentic, Coding, END_OF_BLOCK, EncodedSet, Fragment, Keypair, Offer, PartialSet, Root,
    Schedule, SetKey, SetPlan, Shape, Stage, Verifier, Workspace, encode_set_with, offset,
};
use keelway_intake::{Load, Origin, Packet};
use keelway_ledger::{Ledger, LedgerError, LedgerSettings, Pipeline, PipelineSettings};
use keelway_log::{Options, SimDisk};
use keelway_types::{MemoryLimits, Now, Window};

pub const CHAIN: u16 = 7;
pub const SLOTS: u8 = 4;

pub static LEADER: LazyLock<Keypair> = LazyLock::new(|| Keypair::from_seed([1; 32]));
pub static SCHEDULE: LazyLock<Arc<Schedule>> = LazyLock::new(|| {
    Arc::new(Schedule::from_leaders((0..SLOTS.into()).map(|slot| (slot, LEADER.public()))))
});

/// One set. Its numbers are small, so that sets often meet.
#[derive(Arbitrary, Debug)]
pub struct AnySet {
    slot: u8,
    index: u8,
    first_parity: u8,
    k: u8,
    m: u8,
    parent_offset: u8,
    ends_block: bool,
    resigned: bool,
    /// Which earlier set it chains to.
    chained: u8,
    /// Before coding or after, a position, an offset past the signature, and the bits to flip.
    lie: Option<(bool, u8, u8, u8)>,
}

impl AnySet {
    pub fn sign(&self, earlier: &[EncodedSet]) -> EncodedSet {
        let size = |n: u8| if n < 240 { n % 5 + 1 } else { n % 67 + 1 };
        let shape = Shape { k: size(self.k), m: size(self.m) };
        let chained = earlier.iter().rev().nth(usize::from(self.chained % 4));
        let plan = SetPlan {
            chain_version: CHAIN,
            key: SetKey { slot: (self.slot % SLOTS).into(), index: (self.index % 12).into() },
            coding: Coding { shape, first_parity: (self.first_parity % 16).into() },
            parent_offset: (self.parent_offset % 3).into(),
            chained_root: chained.map_or(Root::default(), |set| set.root),
            last_flags: if self.ends_block { END_OF_BLOCK } else { 0 },
            resigned: self.resigned,
        };
        encode_set_with(&*LEADER, &plan, b"block bytes", |stage, position, bytes| {
            if let Some((before_coding, at, past_signature, bits)) = self.lie
                && before_coding == (stage == Stage::BeforeCoding)
                && position == at % (shape.k + shape.m)
            {
                bytes[offset::VARIANT + usize::from(past_signature % 40)] ^= bits;
            }
        })
    }
}

/// Places in some bytes, each with the bits to flip there.
#[derive(Arbitrary, Debug)]
pub struct Flips(Vec<(u16, u8)>);

impl Flips {
    pub fn applied_to(&self, bytes: &[u8]) -> Vec<u8> {
        let mut flipped = bytes.to_vec();
        self.0.iter().for_each(|&(at, bits)| flipped[usize::from(at) % bytes.len()] ^= bits);
        flipped
    }
}

/// The set as a peer sends it in a transfer. `None` if its lie keeps it from being recovered.
pub fn image_of(set: &EncodedSet, flips: &Flips) -> Option<Vec<u8>> {
    let mut fragments = (set.fragments.iter())
        .map(|bytes| Authentic::check(Fragment::parse(bytes, CHAIN).ok()?, &LEADER.public()));
    let mut partial = PartialSet::new(fragments.next()??);
    for fragment in fragments {
        matches!(partial.add(fragment?), Offer::Added).then_some(())?;
    }
    partial.is_recoverable().then_some(())?;
    Some(flips.applied_to(&partial.recover(&mut Workspace::default()).ok()?.image()))
}

/// A worker and a ledger, with little memory and a small log.
pub fn start(disk: &SimDisk, log_bytes: u64) -> Result<Pipeline, LedgerError> {
    let memory = MemoryLimits { set_bytes: 200_000, ..MemoryLimits::default() };
    let settings =
        LedgerSettings { log: Options::new(CHAIN, log_bytes), memory, mark: disk.steps() };
    let ledger =
        Ledger::open(Arc::new(disk.clone()), settings, Window::EVERYTHING, Now::default())?;
    let settings = PipelineSettings {
        chain_version: CHAIN,
        schedule: SCHEDULE.clone(),
        window: Window::EVERYTHING,
        memory,
        verifier: Verifier::new(0),
        relay: Some(Arc::new(|_, _| true)),
    };
    Ok(Pipeline::new(settings, ledger))
}

pub fn feed<'a>(pipeline: &mut Pipeline, packets: impl IntoIterator<Item = &'a Vec<u8>>, now: Now) {
    let packet =
        |bytes: &'a Vec<u8>| Packet { bytes, origin: Origin::Host, received_unix: now.unix };
    pipeline.ingest(&packets.into_iter().map(packet).collect::<Vec<_>>(), now, Load::Normal);
}

/// A disk with a few blocks on it, one of them unfinished, over several segments.
pub fn written_disk() -> SimDisk {
    let disk = SimDisk::new(1);
    let mut pipeline = start(&disk, 1 << 20).expect("a new disk");
    for slot in 1..u64::from(SLOTS) {
        let plan = keelway_fragment::BlockPlan {
            chain_version: CHAIN,
            slot,
            parent_offset: 1,
            parent_id: [0; 32],
        };
        let sets = keelway_fragment::BlockEncoder::new(plan);
        for set in sets.finish(&*LEADER, Shape { k: 8, m: 8 }, &[5; 40_000]).take(3 + slot as usize)
        {
            feed(&mut pipeline, &set.fragments, Now::default());
            pipeline.books.commit(Now::default()).expect("a healthy disk");
        }
    }
    disk
}
