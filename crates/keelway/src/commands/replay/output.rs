//! The two threads that take a replay's events: one prints them, and one writes block files.

use std::io::{self, BufWriter, Write};
use std::sync::mpsc::{self, Receiver, SyncSender};
use std::thread::{self, JoinHandle};

use keelway_client::{Event, Kind, Printer, Style};
use keelway_stream::{Transcript, archive::Archive};

use super::block_files::BlockFiles;

/// Each is about 512 KiB. This many cover the sync of a 40 MB block file.
const BATCHES_AHEAD: usize = 64;

pub struct Output {
    workers: Vec<Worker>,
    first_seq: u64,
    blocks: u64,
}

struct Worker {
    batches: SyncSender<Vec<Event>>,
    thread: JoinHandle<anyhow::Result<()>>,
}

impl Output {
    /// Events before `first_seq` are an earlier run's. They go into blocks, but are not printed.
    pub fn start(style: Style, first_seq: u64, mut files: BlockFiles, archive: Archive) -> Self {
        let printer = Worker::start(move |batches| Ok(print(batches, style, first_seq)?));
        let writer = Worker::start(move |batches| {
            batches.into_iter().flatten().filter_map(|event| event.kind).try_for_each(|kind| {
                match kind {
                    Kind::Late(late) => files.take_late(&late, &archive),
                    kind => files.take(&kind),
                }
            })
        });
        Self { workers: vec![printer, writer], first_seq, blocks: 0 }
    }

    /// Takes all that is durable. It waits if a thread is behind, and fails if one has failed.
    pub fn take_from(&mut self, events: &mut Transcript) -> anyhow::Result<()> {
        loop {
            match events.read()? {
                batch if batch.is_empty() => return Ok(()),
                batch => self.send(batch)?,
            }
        }
    }

    fn send(&mut self, events: Vec<Event>) -> anyhow::Result<()> {
        let new = events.iter().filter(|event| event.seq >= self.first_seq);
        self.blocks += new
            .filter(|event| matches!(event.kind, Some(Kind::Block(_) | Kind::Late(_))))
            .count() as u64;
        match self.workers.iter().all(|worker| worker.batches.send(events.clone()).is_ok()) {
            true => Ok(()),
            false => self.finish().map(drop),
        }
    }

    /// Waits until all is written, and gives the number of this run's blocks.
    pub fn finish(&mut self) -> anyhow::Result<u64> {
        let results: Vec<_> = self.workers.drain(..).map(Worker::finish).collect();
        results.into_iter().collect::<anyhow::Result<()>>().map(|()| self.blocks)
    }
}

/// After an error elsewhere, what is durable is still printed, and unfinished files are removed.
impl Drop for Output {
    fn drop(&mut self) {
        let _ = self.finish();
    }
}

impl Worker {
    fn start(
        work: impl FnOnce(Receiver<Vec<Event>>) -> anyhow::Result<()> + Send + 'static,
    ) -> Self {
        let (batches, receiver) = mpsc::sync_channel(BATCHES_AHEAD);
        Self { batches, thread: thread::spawn(|| work(receiver)) }
    }

    fn finish(self) -> anyhow::Result<()> {
        drop(self.batches);
        self.thread.join().expect("a panic ends the process")
    }
}

fn print(batches: Receiver<Vec<Event>>, style: Style, first_seq: u64) -> io::Result<()> {
    let (mut printer, mut out) = (Printer::new(style), BufWriter::new(io::stdout()));
    for batch in batches {
        for event in batch {
            match event.seq >= first_seq {
                true => printer.print(&event, &mut out)?,
                // The printer needs a block's earlier ranges for its hash.
                false => printer.print(&event, &mut io::sink())?,
            }
        }
        out.flush()?;
    }
    Ok(())
}
