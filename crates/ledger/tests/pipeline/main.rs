//! The owners, the sequencer and the log together, on a simulated disk and clock.

mod ahead;
mod conflicts;
mod copies;
mod data_alone;
mod forgers;
mod lengths;
mod memory;
mod missed;
mod old_holes;
mod overlap;
mod pace;
mod pool;
mod remnants;
mod restart;
mod rig;
mod room;
mod rpc_tips;
mod saved_up;
mod scattered;
mod shares;
mod slot_lengths;
mod stalls;
mod start;
mod timers;
mod unloaded;
mod window;
