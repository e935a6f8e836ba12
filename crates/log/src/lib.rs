//! A segmented, checksummed log with group commit.

mod error;
mod position;

pub use error::LogError;
pub use position::Position;
