//! An observer is a node without stake. Its upstreams send it fragments and answer its repair, and
//! nobody asks it for anything unless it is an upstream in turn.
//!
//! An observer keeps one connection to each upstream, on which it says every 200 ms which [`Stripes`] it
//! wants. Its place, its fragments and its right to repair all last as long as that connection.
//!
//! [`Chooser`] picks the upstreams and deals out the stripes, and [`Audit`] tells it who delivers. Neither
//! does I/O, so the network model runs them too. [`net`] has both ends of the connection.

mod address;
mod audit;
mod chooser;
pub mod leaders;
pub mod message;
pub mod net;

pub use address::Upstream;
pub use audit::{Audit, Tally};
pub use chooser::{Chooser, Link, Quality};
pub use keelway_relay::Stripes;
