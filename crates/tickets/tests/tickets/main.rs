//! Secrets and keyrings, through the crate's public interface.

mod keyring;
mod secrets;
