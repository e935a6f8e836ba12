//! Subscriptions over logs that the production pipeline wrote.

mod ancestors;
mod changed_log;
mod forgetting;
mod gaps;
mod late;
mod moving;
mod no_skips;
mod rereading;
mod rig;
mod same_log;
mod seats;
mod starts;
mod too_old;
