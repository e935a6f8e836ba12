//! Checks batches of signatures over 32-byte messages.
//!
//! A verdict depends only on its own check: not on the CPU path, the rest of the batch or the tables.

use std::fmt;
use std::sync::Arc;

use keelway_kernels::CpuPath;

use crate::vector::Engine;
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

impl Check<'_> {
    pub(crate) fn verify_alone(&self) -> bool {
        verify_strict(self.key, self.message, self.signature)
    }
}

/// Checks signatures in batches. Clones share their tables and the budget for them.
///
/// Keys that are checked often get a table of 48 KiB, which makes their checks several times as
/// cheap. Nothing is allocated for tables until traffic calls for it. 9 MiB holds the tables of
/// 167 leaders. If many more keys are in use, all get smaller tables.
#[derive(Clone)]
pub struct Verifier {
    engine: Option<Arc<Engine>>,
    verdicts: Vec<bool>,
}

impl Verifier {
    /// A verifier on the process's CPU path, whose tables take at most `table_budget_bytes`.
    pub fn new(table_budget_bytes: usize) -> Self {
        Self::with_path(CpuPath::active(), table_budget_bytes)
    }

    /// A verifier on `path`, or on the best path below it that this CPU can run.
    pub fn with_path(path: CpuPath, table_budget_bytes: usize) -> Self {
        Self { engine: Engine::new(path, table_budget_bytes).map(Arc::new), verdicts: Vec::new() }
    }

    /// One verdict for each check, in order, each the same as [`verify_strict`] gives.
    pub fn verify(&mut self, checks: &[Check]) -> &[bool] {
        self.verdicts.clear();
        match &self.engine {
            Some(engine) => {
                self.verdicts.resize(checks.len(), false);
                engine.verify(checks, &mut self.verdicts);
            }
            None => self.verdicts.extend(checks.iter().map(Check::verify_alone)),
        }
        &self.verdicts
    }

    /// Gives the keys tables before traffic calls for them, as far as the budget has room. It takes up to
    /// 0.4 ms for each, and they may repeat.
    pub fn prepare<'a>(&self, keys: impl Iterator<Item = &'a PublicKey>) {
        if let Some(engine) = &self.engine {
            engine.prepare(keys);
        }
    }

    /// The bytes of the tables that this verifier and its clones have now.
    pub fn table_bytes(&self) -> usize {
        self.engine.as_ref().map_or(0, |engine| engine.table_bytes())
    }
}

impl fmt::Debug for Verifier {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter
            .debug_struct("Verifier")
            .field("table_bytes", &self.table_bytes())
            .finish_non_exhaustive()
    }
}
