//! Reading a node's log: subscriptions, cursors and look-ups by slot.
