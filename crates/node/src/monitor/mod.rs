//! What a node says about itself: its status, its metrics and its periodic log line.

mod histogram;
mod history;
pub mod http;
mod metrics;
pub mod status;
pub mod summary;

use histogram::Histogram;
pub use history::History;
