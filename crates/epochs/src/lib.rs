//! The epochs that a node gets from its host, an RPC or an upstream: leaders, stakes and slot lengths.
//!
//! Each is one file in the data folder's `epochs/`. [`Epochs`] is what those files hold, as a value.
//! [`Epochs::plan`] checks a new epoch against it, and [`Addition::store`] makes that epoch durable.
//! Stakes are needed once in an epoch, so they stay on the disk until [`Epoch::read`].

mod epoch;
mod file;
mod store;
mod votes;

pub use epoch::{Epoch, Source, has_exact_stakes, leaders_of};
pub use store::{Addition, Epochs, MOST_EPOCHS};
pub use votes::{Standing, Votes, digest};

/// The epochs' folder within a data folder.
pub const EPOCH_FOLDER: &str = "epochs";
