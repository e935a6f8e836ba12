//! Why a read of the log stopped, and what the consumer is told of it.

use keelway_ledger::{Checkpoint, LedgerError};
use keelway_log::{LogError, LogReader, Position};
use keelway_proto::Refusal;

pub(crate) enum Fault {
    /// A reader that is kept off the disk has to go there.
    NeedsDisk,
    /// A segment went while it was being read.
    Overtaken,
    /// The log no longer holds all that the consumer needs. The event at `seq`, if any, is no use either.
    Trimmed {
        seq: u64,
    },
    Refused(Refusal),
}

impl From<LogError> for Fault {
    fn from(error: LogError) -> Self {
        match error {
            LogError::NotInMemory => Self::NeedsDisk,
            LogError::Trimmed { .. } => Self::Overtaken,
            error if error.is_temporary() => Self::Refused(Refusal::Busy(error.to_string())),
            error => Self::Refused(Refusal::DamagedLog(error.to_string())),
        }
    }
}

impl From<LedgerError> for Fault {
    fn from(error: LedgerError) -> Self {
        match error {
            LedgerError::Log(error) => error.into(),
            error => Self::Refused(Refusal::DamagedLog(error.to_string())),
        }
    }
}

impl Fault {
    pub fn is_damage(&self) -> bool {
        matches!(self, Self::Refused(Refusal::DamagedLog(_)))
    }

    /// For a consumer that needs events from before the segment that [`oldest_checkpoint`] gave. If that
    /// passed over a damaged one, they may still be there, and a later read may succeed.
    pub fn lacking_before(log: &LogReader, oldest: u64) -> Self {
        match log.segments().start {
            kept if kept < oldest => log.damaged(Position::start_of(kept)).into(),
            _ => Self::Trimmed { seq: 0 },
        }
    }

    /// May read the disk, to name the oldest position kept.
    pub fn into_refusal(self, log: &LogReader) -> Refusal {
        let unservable_seq = match self {
            Self::Refused(refusal) => return refusal,
            Self::Trimmed { seq } => seq,
            Self::Overtaken | Self::NeedsDisk => 0,
        };
        match oldest_checkpoint(log) {
            Ok((_, Checkpoint { sequencer: trimmed, .. })) => Refusal::TooOld {
                oldest_seq: trimmed.next_seq.max(unservable_seq + 1),
                oldest_slot: trimmed.highest_begun().map_or(0, |slot| slot.saturating_add(1)),
            },
            Err(error) => Refusal::DamagedLog(error.to_string()),
        }
    }
}

/// The oldest segment, and the checkpoint that tells what was trimmed before it. Without that checkpoint
/// no consumer can start in the segment, so it then counts as trimmed.
pub(crate) fn oldest_checkpoint(log: &LogReader) -> Result<(u64, Checkpoint), LedgerError> {
    let mut oldest = 0;
    loop {
        let kept = log.segments();
        oldest = kept.start.max(oldest);
        match Checkpoint::read(log, oldest) {
            Err(LedgerError::Log(LogError::Trimmed { .. })) => {}
            Err(error) if error.is_damage() && oldest + 1 < kept.end => oldest += 1,
            checkpoint => return Ok((oldest, checkpoint?)),
        }
    }
}
