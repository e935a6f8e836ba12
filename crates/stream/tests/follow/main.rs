//! `Follow`: its state machine alone, and on the logs of nodes that fail.

mod consumer;
mod gate;
mod logs;
mod pace;
#[path = "../subscription/rig.rs"]
mod rig;

use keelway_stream::proto;
