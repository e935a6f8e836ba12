//! A Keelway node as a library: sockets, threads and settings.

pub mod settings;

pub use settings::{Settings, SettingsArgs, SettingsError};
