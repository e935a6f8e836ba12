//! What the feed tells each open subscriber and follower as the window moves.

/// The arguments for `Subscription::expire_below`, `Subscription::abandon_below` and `Subscription::run_parent_timer`.
#[derive(Clone, Copy, Default)]
pub(crate) struct EndedBelow {
    pub expired: u64,
    pub parent_timer: keelway_stream::ParentTimer,
    pub abandoned: u64,
    /// Counts the calls of [`Feed::heartbeat`].
    pub heartbeat: u64,
}
