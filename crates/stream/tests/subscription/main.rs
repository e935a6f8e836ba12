//! Subscriptions over logs that the production pipeline wrote.

mod changed_log;
mod rig;
mod same_log;
