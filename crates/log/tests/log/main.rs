//! The log against a model of what was committed.

mod crashes;
mod damage;
mod limits;
mod model;
mod real_disk;
