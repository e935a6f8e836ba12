//! An observer is a node without stake. Its upstreams send it fragments and answer its repair, and
//! nobody asks it for anything unless it is an upstream in turn.
//!
//! An observer keeps one connection to each upstream, on which it says every 200 ms which [`Stripes`] it
//! wants. Its place, its fragments and its right to repair all last as long as that connection.
//!
//! [`Chooser`] picks the upstreams and deals out the stripes, and [`Audit`] tells it who delivers. Neither
//! does I/O, so the network model runs them too. [`net`] has both ends of the connection.
//!
//! The driver asks the chooser [whom to call](Chooser::calls), and ends each call in [`Chooser::on_answer`] or
//! [`Chooser::on_failure`]. It hangs up on any node that has answered and is not among the [links](Chooser::links).
//! Nothing proves what an upstream says of its own speed, which is why the audit counts what really comes.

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
