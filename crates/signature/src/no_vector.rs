//! Stands in for the vector code on CPUs other than x86-64, which use the stock library.

use keelway_kernels::CpuPath;

use crate::{Check, PublicKey};

pub enum Engine {}

impl Engine {
    pub fn new(_: CpuPath, _table_budget_bytes: usize) -> Option<Self> {
        None
    }

    pub fn prepare(&self, _: &PublicKey) {
        match *self {}
    }

    pub fn table_bytes(&self) -> usize {
        match *self {}
    }

    pub fn verify(&self, _: &[Check], _verdicts: &mut [bool]) {
        match *self {}
    }
}
