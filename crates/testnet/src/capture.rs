//! Writes the testnet's traffic to a pcap file, for `keelway replay`, `keelway bench core` and other receivers.

use std::collections::VecDeque;
use std::net::SocketAddr;
use std::path::PathBuf;
use std::time::Duration;

use anyhow::Context;
use keelway_fragment::Shape;
use serde::Serialize;

use crate::traffic::{
    Chain, FULL_BOGUS_PER_S, FULL_SLOT, Forger, Seed, SetIndices, Shapes, Weather,
};
use crate::{CHAIN_VERSION, source_address};

/// Leaders in a node's default window.
const WINDOW_SLOTS: u64 = 167;
const FIRST_SLOT: u64 = 1000;
/// With 1,024 sets a block stays below index 32,768, where Solana's receivers stop.
const SETS_PER_BLOCK: u32 = 1024;
/// The time that such a block takes at the full rate of 1,299 sets a slot.
const BLOCK_SPAN: Duration =
    Duration::from_nanos(FULL_SLOT.as_nanos() as u64 * SETS_PER_BLOCK as u64 / 1299);
const EPOCH: Duration = Duration::from_secs(1_800_000_000);

/// What a capture holds.
#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub enum Traffic {
    /// 32:32 sets with loss, duplicates and delay
    Honest,
    /// The same as at peak load, where each fragment comes 2.4 times
    Copies,
    /// Only bogus set keys, spread over the leaders of 167 slots
    Forged,
    /// Both: 300,000 packets a second
    Full,
    /// Sets of every shape, with loss, duplicates and delay
    Mixed,
    /// 32:32 sets without parity, each fragment once
    DataOnly,
}

/// Options of `keelway testnet capture`.
#[derive(Debug, clap::Args)]
pub struct Options {
    /// What to write
    pub traffic: Traffic,
    /// Folder for fragments.pcap and schedule.json; made if missing
    #[arg(long, value_name = "DIR")]
    pub out: PathBuf,
    /// Length, in blocks of 1,024 sets: each is 0.32 s of full load, and up to 125 MB
    #[arg(long, default_value_t = 3, value_parser = clap::value_parser!(u32).range(1..=1000))]
    pub blocks: u32,
    /// Gives the keys, the bytes and the losses
    #[arg(long, default_value_t = 1)]
    pub seed: u64,
}

/// What was written.
#[derive(Debug, Default, Serialize)]
pub struct Written {
    /// The chain version to give a receiver.
    pub chain_version: u16,
    /// All packets.
    pub packets: usize,
    /// Those with a bogus key.
    pub forged: usize,
    /// Sets that can be recovered.
    pub sets: usize,
    /// Blocks that can be completed.
    pub blocks: usize,
}

/// Writes the capture and its schedule.
pub fn write(options: &Options) -> anyhow::Result<Written> {
    let block_bytes = SETS_PER_BLOCK as usize * Shape::STANDARD.capacity(false);
    let slots = FIRST_SLOT..FIRST_SLOT + u64::from(options.blocks);
    let (shapes, weather) = match options.traffic {
        Traffic::Copies => (Shapes::Even, Weather::PEAK),
        Traffic::Mixed => (Shapes::Mixed, Weather::FULL),
        Traffic::DataOnly => (Shapes::DataOnly, Weather::CALM),
        _ => (Shapes::Even, Weather::FULL),
    };
    let chain =
        Chain { shapes, ..Chain::honest(Seed(options.seed), CHAIN_VERSION, slots, block_bytes) };
    let out = &options.out;
    std::fs::create_dir_all(out).with_context(|| format!("can't make {}", out.display()))?;
    let schedule = chain.schedule(FIRST_SLOT - WINDOW_SLOTS..=chain.slots.end - 1);
    schedule.write_file(out.join("schedule.json"))?;
    let path = out.join("fragments.pcap");
    keelway_capture::Writer::create(&path)
        .and_then(|writer| write_packets(writer, &chain, weather, options.traffic))
        .with_context(|| format!("can't write {}", path.display()))
}

fn write_packets(
    mut writer: keelway_capture::Writer,
    chain: &Chain,
    weather: Weather,
    traffic: Traffic,
) -> std::io::Result<Written> {
    let mut written = Written { chain_version: chain.chain_version, ..Written::default() };
    let mut signer = chain.signer();
    let mut forger = Forger::new(chain.seed, chain.chain_version, 0, 1);
    let mut waiting: VecDeque<(Duration, u16, Vec<u8>)> = VecDeque::new();
    for (number, slot) in (0..).zip(chain.slots.clone()) {
        let start = BLOCK_SPAN * number;
        let block = (traffic != Traffic::Forged).then(|| signer.sign(slot)).flatten();
        if let Some(block) = block {
            let timeline =
                weather.timeline(&block.plan, BLOCK_SPAN, &mut chain.seed.rng("weather", slot));
            waiting.extend(timeline.packets.iter().map(|packet| {
                let at = start + Duration::from_micros(packet.at_us.into());
                (at, packet.source, block.fragment(packet.set, packet.position).to_vec())
            }));
            written.sets += block.sets.len();
            written.blocks += 1;
        }
        if matches!(traffic, Traffic::Forged | Traffic::Full) {
            let count = (BLOCK_SPAN * FULL_BOGUS_PER_S).as_secs() as u32;
            for step in 0..count {
                // In slots without real sets, so that no receiver can skip one as a late copy.
                let slots = FIRST_SLOT - WINDOW_SLOTS..=FIRST_SLOT - 1;
                let (key, mut bytes) = (forger.fresh_key(slots, SetIndices::Aligned), Vec::new());
                forger.bogus(key, &mut bytes);
                waiting.push_back((start + BLOCK_SPAN * step / count, forger.source(), bytes));
            }
            written.forged += count as usize;
        }
        waiting.make_contiguous().sort_by_key(|(at, ..)| *at);
        let is_last = slot + 1 == chain.slots.end;
        while let Some((at, source, bytes)) =
            waiting.pop_front_if(|(at, ..)| is_last || *at < start + BLOCK_SPAN)
        {
            writer.write(EPOCH + at, SocketAddr::from((source_address(source), 9000)), &bytes)?;
            written.packets += 1;
        }
    }
    writer.finish()?;
    Ok(written)
}
