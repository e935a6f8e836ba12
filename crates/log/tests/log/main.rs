//! The log against a model of what was committed.

mod copies;
mod crashes;
mod damage;
mod evidence;
mod format_3;
mod full_mounts;
mod in_flight;
mod limits;
mod model;
mod real_disk;
mod room;
mod temporary;
mod torn;
