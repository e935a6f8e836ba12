//! A seeded simulator for the production core and log.
