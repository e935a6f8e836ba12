//! Subscribers and followers, and the feed that wakes them when the log has grown.

pub mod ended_below;
pub mod feed;
pub mod follower;
pub mod frames;
pub mod latency;
pub mod progress;
pub mod subscriber;
