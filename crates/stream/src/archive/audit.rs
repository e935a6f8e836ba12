//! Checks one segment at a time, so that several threads can share a log.

use std::ops::AddAssign;

use bytes::Bytes;
use keelway_fragment::{Schedule, WholeSet, running_root};
use keelway_ledger::{Checkpoint, LedgerError, decode_record};
use keelway_log::{Entry, LogError, LogReader, Position};
use keelway_types::{Claim, Event, ProofError, Record, SlotSet, decode_fragments, verify_proof};

/// What a check found.
#[derive(Debug, Default)]
pub struct Audit {
    /// Records whose checksums hold.
    pub records: u64,
    /// The bytes in their blobs.
    pub blob_bytes: u64,
    /// Sets that give their root, signed by their slot's leader.
    pub sets: u64,
    /// Proofs that show their conflict.
    pub proofs: u64,
    /// Sets and proofs whose leader is not in the schedule.
    pub unscheduled: u64,
    /// Sets and proofs that another key signed than their slot's leader. A node does not use them.
    pub by_other_keys: u64,
    /// The slots of those.
    pub slots_of_other_keys: SlotSet,
    /// The sets that were being written at a crash, and that have not come again. Each names a file and an offset.
    pub torn: Vec<String>,
    /// Each names a file and an offset.
    pub faults: Vec<String>,
}

impl AddAssign for Audit {
    fn add_assign(&mut self, other: Self) {
        self.records += other.records;
        self.blob_bytes += other.blob_bytes;
        self.sets += other.sets;
        self.proofs += other.proofs;
        self.unscheduled += other.unscheduled;
        self.by_other_keys += other.by_other_keys;
        other.slots_of_other_keys.runs().for_each(|run| self.slots_of_other_keys.insert_slots(run));
        self.torn.extend(other.torn);
        self.faults.extend(other.faults);
    }
}

impl Audit {
    /// Keeps the error as a fault, unless a running node has just trimmed that part.
    fn passed<T>(&mut self, outcome: Result<T, impl Into<LedgerError>>) -> Option<T> {
        match outcome.map_err(Into::into) {
            Ok(value) => return Some(value),
            Err(LedgerError::Log(LogError::Trimmed { .. })) => {}
            Err(LedgerError::Log(torn @ LogError::Torn { .. })) => self.torn.push(torn.to_string()),
            Err(error) => self.faults.push(error.to_string()),
        }
        None
    }

    /// Checks every checksum in the segment, and shows each record's blob, if sound, to `visit`.
    fn read(
        &mut self,
        reader: &LogReader,
        segment: u64,
        mut visit: impl FnMut(&mut Self, &Entry, Option<Bytes>),
    ) -> Option<()> {
        self.passed(reader.check_segment(segment));
        self.passed(reader.checkpoint(segment));
        let mut next = Position::start_of(segment);
        while next.segment() == segment {
            let page = self.passed(reader.entries(next, 4096))?;
            for entry in page.entries.iter().filter(|entry| entry.position.segment() == segment) {
                let blob = self.passed(reader.blob(entry.position));
                self.records += u64::from(blob.is_some());
                self.blob_bytes += blob.as_ref().map_or(0, Bytes::len) as u64;
                visit(self, entry, blob);
            }
            next =
                if page.entries.is_empty() { Position::start_of(segment + 1) } else { page.next };
        }
        Some(())
    }

    fn note_other_key(&mut self, slot: u64) {
        self.by_other_keys += 1;
        self.slots_of_other_keys.insert(slot);
    }

    /// Checks a blob against its record and the schedule.
    fn judge(
        &mut self,
        record: &Record,
        blob: Bytes,
        schedule: &Schedule,
        chain_version: u16,
    ) -> Result<(), String> {
        match *record {
            Record::Set(logged) | Record::LateSet { set: logged, logged_at: None } => {
                let set = WholeSet::from_image(blob).map_err(|error| error.to_string())?;
                let slot = set.key().slot;
                if Claim::of_whole(&set) != logged.claim || set.chain_version() != chain_version {
                    return Err("the set is not the one that its record describes".into());
                }
                match schedule.leader(slot) {
                    Some(leader) if set.is_signed_by(leader) => self.sets += 1,
                    Some(leader) if !set.root_is_signed_by(leader) => self.note_other_key(slot),
                    Some(_) => return Err(format!("a set of slot {slot} does not give its root")),
                    None => self.unscheduled += 1,
                }
            }
            Record::Event { event: Event::Conflict { slot, kind, .. }, .. } if !blob.is_empty() => {
                let proof = decode_fragments(&blob).map_err(|error| error.to_string())?;
                match verify_proof(kind, slot, &proof, schedule, chain_version) {
                    Ok(()) => self.proofs += 1,
                    Err(ProofError::Unscheduled(_)) => self.unscheduled += 1,
                    Err(ProofError::NotAuthentic(_)) => self.note_other_key(slot),
                    Err(why) => return Err(format!("a proof fails: {why}")),
                }
            }
            _ => {}
        }
        Ok(())
    }
}

/// Checks every checksum in a segment of any log.
pub fn audit_checksums(reader: &LogReader, segment: u64) -> Audit {
    let mut audit = Audit::default();
    audit.read(&reader.holding(segment), segment, |_, _, _| {});
    audit
}

/// Checks a segment of a node's log: checksums, signatures, proofs, the numbering of events, and
/// that each range names a set with its root.
pub fn audit_segment(reader: &LogReader, segment: u64, schedule: &Schedule) -> Audit {
    let (mut audit, reader) = (Audit::default(), &reader.holding(segment));
    let first_seq =
        |segment| Checkpoint::read(reader, segment).map(|checkpoint| checkpoint.sequencer.next_seq);
    let mut next_seq = audit.passed(first_seq(segment));
    let fault_at = |position, why| format!("{}: {why}", reader.damaged(position));

    let read = audit.read(reader, segment, |audit, entry, blob| {
        let Some(record) = audit.passed(decode_record(entry)) else { return };
        let mut faults =
            Vec::from_iter(blob.and_then(|blob| {
                audit.judge(&record, blob, schedule, reader.chain_version()).err()
            }));
        if let Record::Event { seq, event, .. } = record {
            if let Some(expected) = next_seq.replace(seq + 1).filter(|&expected| expected != seq) {
                faults.push(format!("event {seq} stands where {expected} should"));
            }
            // A set that can't be read is reported where it is.
            if let Event::Range { root, chained_root, set, .. } = event
                && let Ok(blob) = reader.blob(set)
                && !WholeSet::from_image(blob)
                    .is_ok_and(|set| running_root::is_of(&set, &chained_root, &root))
            {
                faults.push(format!("event {seq} names a set with another root"));
            }
        }
        audit.faults.extend(faults.into_iter().map(|why| fault_at(entry.position, why)));
    });

    if let (Some(()), Some(expected), Ok(seq)) = (read, next_seq, first_seq(segment + 1))
        && seq != expected
    {
        audit.faults.push(fault_at(
            Position::start_of(segment + 1),
            format!("it starts at event {seq}, not {expected}"),
        ));
    }
    audit
}
