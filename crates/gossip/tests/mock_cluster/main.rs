//! The core against a mock cluster, in virtual time.

mod membership;
mod repair;
mod sim;
mod validator;
