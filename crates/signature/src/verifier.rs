//! Checks batches of signatures over 32-byte messages.

use crate::{PublicKey, Signature, verify_strict};

/// One signature to check.
#[derive(Clone, Copy, Debug)]
pub struct Check<'a> {
    /// Who should have signed.
    pub key: &'a PublicKey,
    /// What should have been signed.
    pub message: &'a [u8; 32],
    /// The signature.
    pub signature: &'a Signature,
}

/// Checks signatures in batches. Clones share their tables and the budget for them.
#[derive(Clone, Debug)]
pub struct Verifier {
    verdicts: Vec<bool>,
}

impl Verifier {
    /// A verifier whose tables take at most `table_budget_bytes`.
    pub fn new(_table_budget_bytes: usize) -> Self {
        Self { verdicts: Vec::new() }
    }

    /// One verdict for each check, in order, each the same as [`verify_strict`] gives.
    pub fn verify(&mut self, checks: &[Check]) -> &[bool] {
        self.verdicts.clear();
        self.verdicts.extend(
            checks.iter().map(|check| verify_strict(check.key, check.message, check.signature)),
        );
        &self.verdicts
    }
}
