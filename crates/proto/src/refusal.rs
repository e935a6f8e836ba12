//! Why a node refused a call, and how that crosses gRPC: a status code, a message for people, and
//! the trailer `keelway-error` for programs.

use tonic::{Code, Status};

const NAME_TRAILER: &str = "keelway-error";
const OLDEST_SEQ_TRAILER: &str = "keelway-oldest-seq";
const OLDEST_SLOT_TRAILER: &str = "keelway-oldest-slot";
const UNREACHABLE_TRAILER: &str = "keelway-unreachable-peers";

/// Why a block was not found.
#[derive(Clone, Debug, Default, PartialEq, Eq, thiserror::Error)]
#[error("{why}")]
pub struct NotFound {
    /// A whole message for people.
    pub why: String,
    /// How many peers gave no usable answer, and so may have the block.
    pub unreachable_peers: u32,
}

impl From<String> for NotFound {
    fn from(why: String) -> Self {
        Self { why, unreachable_peers: 0 }
    }
}

impl From<&str> for NotFound {
    fn from(why: &str) -> Self {
        why.to_owned().into()
    }
}

/// Why a node refused a call or ended a stream. Each text is a whole message for people.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[non_exhaustive]
pub enum Refusal {
    /// The node does not yet hold what its peers do.
    #[error("{0}")]
    CatchingUp(String),
    /// A bound was reached, such as the one on subscribers.
    #[error("{0}")]
    Busy(String),
    /// The node is stopping.
    #[error("the node is stopping")]
    Stopping,
    /// Events that the consumer has not had were trimmed.
    #[error(
        "the log no longer reaches back that far: its oldest event is {oldest_seq}, \
         and it holds every slot from {oldest_slot} on"
    )]
    TooOld {
        /// The oldest event that can be served.
        oldest_seq: u64,
        /// The lowest slot that a subscription can start from.
        oldest_slot: u64,
    },
    /// The cursor is from a chain with another version.
    #[error("{0}")]
    OtherChain(String),
    /// The log can't be read at the place that the text names.
    #[error("{0}")]
    DamagedLog(String),
    /// The cursor is not one that a node gave out.
    #[error("{0}")]
    BadCursor(String),
    /// Neither the log nor any peer that answered has that block.
    #[error("{0}")]
    NotFound(NotFound),
    /// The request, or a file that it made the node read, is wrong. Nothing changed.
    #[error("{0}")]
    Invalid(String),
    /// The change is in force, but the disk has not taken it, so a restart may undo it. The node
    /// goes on trying to store it. An epoch is in force only once it is stored, so give that again.
    #[error("{0}")]
    NotStored(String),
    /// The node has not taken all of the call's fragments, but may have taken and relayed some.
    #[error("{0}")]
    PartlyTaken(String),
    /// The slot was begun with other bytes, or with roots that are no longer known. To sign could be to equivocate.
    #[error("{0}")]
    AlreadyBegun(String),
    /// The host has kept the node waiting for too long.
    #[error("{0}")]
    Stalled(String),
    /// A call over TCP has no token, or one that the node does not know.
    #[error("{0}")]
    BadToken(String),
    /// The caller's token, or the port that it has called, does not allow this call.
    #[error("{0}")]
    Forbidden(String),
}

impl Refusal {
    /// Whether the same call may succeed later.
    pub fn is_temporary(&self) -> bool {
        matches!(
            self,
            Self::CatchingUp(_)
                | Self::Busy(_)
                | Self::Stopping
                | Self::NotStored(_)
                | Self::Stalled(_)
        )
    }

    /// The value of the `keelway-error` trailer.
    pub fn name(&self) -> &'static str {
        self.name_and_code().0
    }

    fn name_and_code(&self) -> (&'static str, Code) {
        match self {
            Self::CatchingUp(_) => ("catching_up", Code::Unavailable),
            Self::Busy(_) => ("busy", Code::ResourceExhausted),
            Self::Stopping => ("stopping", Code::Unavailable),
            Self::TooOld { .. } => ("too_old", Code::OutOfRange),
            Self::OtherChain(_) => ("other_chain", Code::FailedPrecondition),
            Self::DamagedLog(_) => ("damaged_log", Code::DataLoss),
            Self::BadCursor(_) => ("bad_cursor", Code::InvalidArgument),
            Self::NotFound(_) => ("not_found", Code::NotFound),
            Self::Invalid(_) => ("invalid", Code::InvalidArgument),
            Self::NotStored(_) => ("not_stored", Code::Unavailable),
            Self::PartlyTaken(_) => ("partly_taken", Code::Aborted),
            Self::AlreadyBegun(_) => ("already_begun", Code::FailedPrecondition),
            Self::Stalled(_) => ("stalled", Code::DeadlineExceeded),
            Self::BadToken(_) => ("bad_token", Code::Unauthenticated),
            Self::Forbidden(_) => ("forbidden", Code::PermissionDenied),
        }
    }

    /// The refusal that a status carries. `None` means that it came from the transport.
    pub fn from_status(status: &Status) -> Option<Self> {
        let trailer = |key| status.metadata().get(key)?.to_str().ok();
        let text = status.message().to_owned();
        Some(match trailer(NAME_TRAILER)? {
            "catching_up" => Self::CatchingUp(text),
            "busy" => Self::Busy(text),
            "stopping" => Self::Stopping,
            "too_old" => Self::TooOld {
                oldest_seq: trailer(OLDEST_SEQ_TRAILER)?.parse().ok()?,
                oldest_slot: trailer(OLDEST_SLOT_TRAILER)?.parse().ok()?,
            },
            "other_chain" => Self::OtherChain(text),
            "damaged_log" => Self::DamagedLog(text),
            "bad_cursor" => Self::BadCursor(text),
            "not_found" => {
                let count = trailer(UNREACHABLE_TRAILER).and_then(|it| it.parse().ok());
                Self::NotFound(NotFound { why: text, unreachable_peers: count.unwrap_or(0) })
            }
            "not_stored" => Self::NotStored(text),
            "partly_taken" => Self::PartlyTaken(text),
            "already_begun" => Self::AlreadyBegun(text),
            "stalled" => Self::Stalled(text),
            "bad_token" => Self::BadToken(text),
            "forbidden" => Self::Forbidden(text),
            _ => Self::Invalid(text),
        })
    }
}

impl From<Refusal> for Status {
    fn from(refusal: Refusal) -> Self {
        let (name, code) = refusal.name_and_code();
        let mut status = Self::new(code, refusal.to_string());
        let trailers = status.metadata_mut();
        trailers.insert(NAME_TRAILER, tonic::metadata::MetadataValue::from_static(name));
        if let Refusal::NotFound(NotFound { unreachable_peers, .. }) = refusal {
            trailers.insert(UNREACHABLE_TRAILER, unreachable_peers.into());
        }
        if let Refusal::TooOld { oldest_seq, oldest_slot } = refusal {
            trailers.insert(OLDEST_SEQ_TRAILER, oldest_seq.into());
            trailers.insert(OLDEST_SLOT_TRAILER, oldest_slot.into());
        }
        status
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_refusal_survives_the_wire() {
        let with_text = [
            Refusal::CatchingUp,
            Refusal::Busy,
            Refusal::OtherChain,
            Refusal::DamagedLog,
            Refusal::BadCursor,
            Refusal::Invalid,
            Refusal::NotStored,
            Refusal::PartlyTaken,
            Refusal::AlreadyBegun,
            Refusal::Stalled,
            Refusal::BadToken,
            Refusal::Forbidden,
        ];
        let others = [
            Refusal::NotFound(NotFound { why: "why".into(), unreachable_peers: 2 }),
            Refusal::Stopping,
            Refusal::TooOld { oldest_seq: 5, oldest_slot: u64::MAX },
        ];
        for refusal in with_text.map(|make| make("why".into())).into_iter().chain(others) {
            assert_eq!(Refusal::from_status(&refusal.clone().into()), Some(refusal));
        }
        assert_eq!(Refusal::from_status(&Status::unavailable("broken pipe")), None);
    }
}
