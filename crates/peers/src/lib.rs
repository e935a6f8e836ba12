//! Relay, repair, catching up and fetch by id.
