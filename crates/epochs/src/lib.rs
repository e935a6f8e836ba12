//! The epochs that a node gets from its host, an RPC or an upstream: leaders, stakes and slot lengths.
//!
//! Each is one file in the data folder's `epochs/`. [`Epochs`] is what those files hold, as a value.
//! [`Epochs::plan`] checks a new epoch against it, and [`Addition::store`] makes that epoch durable.
//! Stakes are needed once in an epoch, so they stay on the disk until [`Epoch::read`].
//!
//! A start [loads](Epochs::load) the folder, and leaves out any bad file, since its source can give it again. A crash
//! during a store leaves all of the epoch or none of it.

mod epoch;
mod file;
mod learned;
mod room;
mod store;
mod votes;

pub use epoch::{Epoch, Source, has_exact_stakes, leaders_of};
pub use room::{MOST_EPOCHS, Room};
pub use store::{Addition, Epochs, Refused};
pub use votes::{Standing, Votes, digest};

/// The epochs' folder within a data folder.
pub const EPOCH_FOLDER: &str = "epochs";
