//! `keelway replay`: a capture through the pipeline and the log of a node.
//!
//! One thread reads the capture, this one reassembles and commits, and two more hash and print the
//! durable events and write block files. The log is stopped cleanly only once every block file is
//! in place, so the run after a kill or an error knows to write them all again.

mod block_files;
mod output;
mod progress;

use std::collections::BTreeMap;
use std::io::{self, Write};
use std::path::{Path, PathBuf};
use std::process::ExitCode;
use std::sync::{Arc, mpsc};
use std::thread;

use keelway_capture::{Batch, Reader, Tally};
use keelway_client::Style;
use keelway_intake::{Counters, Outcome};
use keelway_ledger::{LOG_FOLDER, Ledger, LedgerSettings};
use keelway_log::{Disk, Options, RealDisk, Rules, segment_bytes};
use keelway_node::{Settings, settings::Size};
use keelway_sequencer::SlotStatus;
use keelway_stream::{Transcript, archive::Archive};
use keelway_types::{Event, Now, Record, SlotSet, Window};
use serde::Serialize;

use super::chain::ChainArgs;
use super::playback::{self, MEMORY, Playback};
use block_files::BlockFiles;
use output::Output;
use progress::Progress;

const PACKETS_PER_READ: usize = 1024;
const READS_AHEAD: usize = 4;

#[derive(clap::Args)]
pub struct Args {
    /// A pcap or pcapng file, plain or gzipped. Use /dev/stdin to read a pipe
    capture: PathBuf,
    #[command(flatten)]
    chain: ChainArgs,
    /// The folder for the log. A later run with the same folder continues that log
    #[arg(long, value_name = "DIR")]
    data_dir: PathBuf,
    /// The folder for the SLOT.block files. It is created if necessary
    #[arg(long, value_name = "DIR")]
    out: PathBuf,
    /// The most disk space that the log may use. Without this flag the limit is 16GiB, and an existing log that is larger is refused
    #[arg(long, value_name = "SIZE")]
    log_limit: Option<Size>,
    /// The rules for valid blocks
    #[arg(long, value_name = "NAME", default_value_t)]
    rules: Rules,
    /// Print one JSON object on each line
    #[arg(long)]
    json: bool,
}

#[derive(Serialize)]
#[serde(tag = "event", rename = "summary")]
struct Summary {
    packets: u64,
    outcomes: BTreeMap<&'static str, u64>,
    recoveries: u64,
    blocks: u64,
    cut_off: bool,
}

struct Replay {
    playback: Playback<Ledger>,
    events: Transcript,
    output: Output,
}

pub fn run(args: Args) -> anyhow::Result<ExitCode> {
    // Inputs first, so that a mistyped name leaves no folder behind.
    let reader = Reader::open(&args.capture)?;
    let mut replay = Replay::open(&args)?;
    let ending = replay.play(reader)?;
    let (counters, blocks) = replay.finish()?;

    let tally = ending?;
    playback::warn_about(&args.capture, tally);
    hint_at_wrong_flags(&counters, &args.capture);
    let summary = Summary {
        packets: counters.packets(),
        outcomes: playback::outcomes(&counters),
        recoveries: counters.recoveries,
        blocks,
        cut_off: tally.cut_off,
    };
    let line = if args.json { serde_json::to_string(&summary)? } else { describe(&summary) };
    writeln!(io::stdout(), "{line}")?;
    Ok(ExitCode::SUCCESS)
}

impl Replay {
    fn open(args: &Args) -> anyhow::Result<Self> {
        let (schedule, chain_version) = (args.chain.load_schedule()?, args.chain.chain_version);
        let block_files = BlockFiles::new(&args.out)?;
        let disk = Arc::new(RealDisk::open(args.data_dir.join(LOG_FOLDER))?);
        let log = Options {
            rules: args.rules,
            ..Options::new(chain_version, log_limit(args, &*disk)?.0)
        };
        let settings = LedgerSettings { log, memory: MEMORY, mark: rand::random() };
        let mut ledger =
            Ledger::start_at(disk, settings, Window::EVERYTHING, &schedule, Now::default())?;
        // After a crash a replay reads every set again, and it has no peers to mend one.
        ledger.write_commit_copies(keelway_log::Syncs::Two);
        let opening = ledger.commit(Now::default())?;
        let style = if args.json { Style::Json } else { Style::Human };

        let events = opening.iter().filter_map(|logged| match logged.record {
            Record::Event { seq, event, .. } => Some((seq, event)),
            _ => None,
        });
        let (sequencer, log) = (ledger.sequencer(), ledger.log().reader());
        let first_seq = events.clone().next().map_or(sequencer.next_seq(), |(seq, _)| seq);
        let segment = opening.first().map_or(log.end(), |logged| logged.position).segment();
        // The files of slots that go on need their earlier ranges. After a crash, every file is made again.
        let goes_on =
            |slot| sequencer.status(slot) == SlotStatus::Open || sequencer.is_block_torn(slot);
        let open = sequencer.tracked_slots().filter(|&slot| goes_on(slot));
        let mut going_on = SlotSet::default();
        open.chain(events.clone().filter_map(|(_, it)| it.slot()))
            .for_each(|it| going_on.insert(it));
        let has_crashed = events.clone().any(|(_, event)| matches!(event, Event::Restart));
        let earlier = (!has_crashed).then_some(going_on);

        let mut events =
            Transcript::open(log.clone(), ledger.signers(), (segment, first_seq), earlier)?;
        let archive = Archive::new(log).checked_by(ledger.signers());
        let mut output = Output::start(style, first_seq, block_files, archive);
        output.take_from(&mut events)?;
        let playback = Playback::new(Arc::new(schedule), chain_version, ledger)?;
        Ok(Self { playback, events, output })
    }

    /// The inner error is damage in the capture, after which the run still ends in good order.
    fn play(&mut self, reader: Reader) -> anyhow::Result<Result<Tally, keelway_capture::Error>> {
        let (reads, reading) = read_ahead(reader);
        let mut progress = Progress::new();
        for (batch, fraction_read) in reads {
            let mut packets = &playback::packets(&batch)[..];
            while !packets.is_empty() {
                self.playback.step(&mut packets, playback::STEP_PACKETS);
                if self.playback.pipeline.books.commit_is_due() {
                    self.commit()?;
                }
            }
            if progress.advance(batch.len(), fraction_read) {
                // Events keep coming even if the capture has few sets in much other traffic.
                self.commit()?;
            }
        }
        Ok(reading.join().expect("a panic ends the process"))
    }

    /// Gives the counters and the number of blocks that this run completed.
    fn finish(mut self) -> anyhow::Result<(Counters, u64)> {
        self.playback.finish_work();
        self.playback.pipeline.shut_down(self.playback.now);
        self.commit()?;
        let blocks = self.output.finish()?;
        let Playback { pipeline, now } = &mut self.playback;
        pipeline.books.stop();
        pipeline.books.commit(*now)?;
        Ok((pipeline.counters(), blocks))
    }

    /// Events are read back before each trim, so that none can overtake them.
    fn commit(&mut self) -> anyhow::Result<()> {
        let Playback { pipeline, now } = &mut self.playback;
        let mut read = || self.output.take_from(&mut self.events);
        while pipeline.books.has_pending() {
            pipeline.books.commit_and_read(*now, &mut read)?;
        }
        read()
    }
}

/// The log may be a node's, with a far higher limit. Only the user's own flag may cut that down.
fn log_limit(args: &Args, disk: &dyn Disk) -> anyhow::Result<Size> {
    if let Some(limit) = args.log_limit {
        return Ok(limit);
    }
    let (limit, folder) = (Settings::default().log_limit, args.data_dir.display());
    anyhow::ensure!(
        segment_bytes(disk)? <= limit.0,
        "the log in {folder} is larger than the default limit of {limit}, so a replay would delete \
         its oldest part; give --log-limit, such as that of the node whose log it is"
    );
    Ok(limit)
}

type Reading = thread::JoinHandle<Result<Tally, keelway_capture::Error>>;

/// Each batch comes with how much of the file has been read.
fn read_ahead(mut reader: Reader) -> (mpsc::Receiver<(Batch, Option<f64>)>, Reading) {
    let (sender, receiver) = mpsc::sync_channel(READS_AHEAD);
    let reading = thread::spawn(move || {
        loop {
            let mut batch = Batch::default();
            let more = reader.read(&mut batch, PACKETS_PER_READ)?;
            if !more || sender.send((batch, reader.fraction_read())).is_err() {
                return Ok(reader.tally());
            }
        }
    });
    (receiver, reading)
}

fn hint_at_wrong_flags(counters: &Counters, capture: &Path) {
    let hints = [
        (Outcome::WrongChainVersion, "are for another chain version; check --chain-version"),
        (Outcome::Unscheduled, "are for slots that the schedule lacks; check --schedule"),
        (Outcome::BadSignature, "are not signed by the scheduled leader; check --schedule"),
    ];
    let authentic = [Outcome::Accepted, Outcome::Duplicate].map(|outcome| counters[outcome]);
    if authentic == [0, 0]
        && let Some((outcome, hint)) = hints.iter().max_by_key(|(outcome, _)| counters[*outcome])
        && let count @ 1.. = counters[*outcome]
    {
        let capture = capture.display();
        let _ =
            writeln!(io::stderr(), "keelway: no packet of {capture} was accepted: {count} {hint}");
    }
}

fn describe(Summary { packets, outcomes, recoveries, blocks, .. }: &Summary) -> String {
    let rows = outcomes.iter().map(|(name, count)| format!("\n{count:>12} {name}"));
    format!(
        "\n{blocks} blocks and {recoveries} sets from {packets} packets{}",
        rows.collect::<String>()
    )
}
