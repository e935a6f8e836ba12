//! Who a client is, and how much memory and how many connections and calls it may hold.

pub mod client;
pub mod fetches;
pub mod memory;
pub mod quota;
pub mod seats;
