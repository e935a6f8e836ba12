//! The local server. It admits each call, and hands it to the feed or the node.

pub mod admission;
pub mod produce;
pub mod server;
pub mod service;
