//! Sockets, frames and the tasks that serve them. Nothing here knows what a call means.

pub mod connection;
pub mod frame_ends;
pub mod request_body;
pub mod tasks;
pub mod threads;
