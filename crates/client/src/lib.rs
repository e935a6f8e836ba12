//! The gRPC protocol and a Rust client that resumes by itself.
