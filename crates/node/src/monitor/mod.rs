//! What a node says about itself: its status, its metrics and its periodic log line.

mod chain;
mod descent;
pub mod halt;
mod history;
pub mod http;
mod metrics;
mod slots;
pub mod status;
pub mod summary;
mod turn;

pub use chain::WAIT_PAST_SLOT;
pub use history::History;
pub use turn::paced_timing;

/// Lines that the process could not write. Whoever writes them counts here, for the status.
pub static LOST_LOG_LINES: std::sync::atomic::AtomicU64 = std::sync::atomic::AtomicU64::new(0);
