//! Tests of the public interface, on the CPU path that `KEELWAY_CPU` selects.

mod alpenglow;
mod bad_sets;
mod forgeries;
mod format;
mod recovery;
mod schedule;
mod support;
