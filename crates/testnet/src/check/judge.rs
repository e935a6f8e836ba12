//! The thread that does what is too slow for a consumer that is being timed: it checks roots and
//! proofs, and writes the records and the consumers' bookmarks.

use std::collections::BTreeMap;
use std::fs::File;
use std::io::{BufWriter, Write};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::mpsc::{Receiver, RecvTimeoutError};
use std::time::{Duration, Instant};

use anyhow::Context;
use keelway_client::proto::Conflict;
use keelway_fragment::Schedule;
use keelway_types::verify_proof;
use parking_lot::Mutex;

use super::consumer::Bookmark;
use crate::blocks::KnownSlot;
use crate::plan::Plan;
use crate::record::Record;
use crate::report::Tally;
use crate::run::Run;

/// What a power cut can make the checker forget. It reads those events again.
const SAVE_EVERY: Duration = Duration::from_millis(250);

pub(crate) enum Note {
    Record(Record),
    /// A consumer is through a batch. Each range has its set's number, and its root and chained root.
    Batch {
        node: usize,
        ranges: Vec<(Arc<KnownSlot>, usize, Vec<u8>)>,
        bookmark: Option<Box<Bookmark>>,
    },
    Proof {
        node: usize,
        conflict: Conflict,
        /// Whether it came to the node's own consumer, which is owed every conflict.
        counts: bool,
    },
    /// Nothing more will be noted.
    End,
}

/// One process's records, and the bookmarks of its consumers.
pub(crate) struct Files {
    records: BufWriter<File>,
    bookmarks_path: PathBuf,
    pub bookmarks: BTreeMap<usize, Bookmark>,
    has_new_bookmarks: bool,
}

impl Files {
    /// Starts a new file of records in `dir`, and reads the bookmarks that an earlier process left.
    pub fn open(dir: &Path, plan: &Plan, name: &str) -> anyhow::Result<Self> {
        std::fs::create_dir_all(dir)?;
        let prefix = format!("{name}-");
        let (file, _) =
            tempfile::Builder::new().prefix(&prefix).suffix(".jsonl").tempfile_in(dir)?.keep()?;
        let bookmarks_path = dir.join(format!("{name}-{}.bookmarks", plan.start_unix_ms));
        let bookmarks = match std::fs::read(&bookmarks_path) {
            Err(error) if error.kind() == std::io::ErrorKind::NotFound => BTreeMap::new(),
            text => serde_json::from_slice(&text?)
                .with_context(|| bookmarks_path.display().to_string())?,
        };
        let mut files = Self {
            records: BufWriter::new(file),
            bookmarks_path,
            bookmarks,
            has_new_bookmarks: false,
        };
        files.write(&Tally::header(plan))?;
        files.save()?;
        File::open(dir)?.sync_all()?;
        Ok(files)
    }

    fn write(&mut self, record: &Record) -> anyhow::Result<()> {
        serde_json::to_writer(&mut self.records, record)?;
        Ok(self.records.write_all(b"\n")?)
    }

    /// Records first, so that no bookmark is ever past a lost record.
    fn save(&mut self) -> anyhow::Result<()> {
        self.records.flush()?;
        self.records.get_ref().sync_data()?;
        if std::mem::take(&mut self.has_new_bookmarks) {
            let next = self.bookmarks_path.with_extension("next");
            let mut file = File::create(&next)?;
            file.write_all(&serde_json::to_vec(&self.bookmarks)?)?;
            file.sync_data()?;
            std::fs::rename(next, &self.bookmarks_path)?;
        }
        Ok(())
    }
}

/// Runs until [`Note::End`].
pub(crate) fn judge(
    run: &Run,
    notes: Receiver<Note>,
    tally: &Mutex<Tally>,
    mut files: Option<Files>,
) -> anyhow::Result<()> {
    let (schedule, mut saved) = (run.plan.schedule(), Instant::now());
    loop {
        let record = match notes.recv_timeout(SAVE_EVERY) {
            Ok(Note::Record(record)) => Some(record),
            Ok(Note::Proof { node, conflict, counts }) => {
                Some(check_proof(run, &schedule, node, conflict))
                    .filter(|record| counts || matches!(record, Record::Violation { .. }))
            }
            Ok(Note::Batch { node, ranges, bookmark }) => {
                if let Some((files, bookmark)) = files.as_mut().zip(bookmark) {
                    files.bookmarks.insert(node, *bookmark);
                    files.has_new_bookmarks = true;
                }
                ranges
                    .iter()
                    .find_map(|(known, set, roots)| check_roots(run, node, known, *set, roots))
            }
            Err(RecvTimeoutError::Timeout) => None,
            Ok(Note::End) | Err(RecvTimeoutError::Disconnected) => break,
        };
        if let Some(files) = &mut files {
            record.iter().try_for_each(|record| files.write(record))?;
            // On one machine nothing resumes, and a sync would disturb the disk that is being timed.
            if !run.plan.is_local() && saved.elapsed() >= SAVE_EVERY {
                files.save()?;
                saved = Instant::now();
            }
        }
        record.into_iter().for_each(|record| tally.lock().add(record));
    }
    files.as_mut().map_or(Ok(()), Files::save)
}

fn check_roots(
    run: &Run,
    node: usize,
    known: &KnownSlot,
    set: usize,
    roots: &[u8],
) -> Option<Record> {
    let (root, chained_root) = known.signed(run).roots[set];
    (roots != [root, chained_root].as_flattened()).then(|| {
        let (slot, index) = (known.plan.slot, known.plan.sets[set].index);
        Record::Violation {
            node,
            what: format!("slot {slot}: the roots at index {index} are not the leader's"),
        }
    })
}

fn check_proof(run: &Run, schedule: &Schedule, node: usize, conflict: Conflict) -> Record {
    let Conflict { slot, kind, proof, .. } = conflict;
    let verify = || {
        anyhow::Ok(verify_proof(
            kind.parse()?,
            slot,
            &proof,
            schedule,
            run.plan.chain.chain_version,
        )?)
    };
    match verify() {
        Ok(()) => Record::Conflict { node, slot, kind },
        Err(error) => Record::Violation {
            node,
            what: format!("slot {slot}: the proof of {kind} fails: {error}"),
        },
    }
}
