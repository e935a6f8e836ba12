//! The way into the ledger thread.
//!
//! No report may be lost and no owner may wait, so the bound works at the source: while the bytes
//! that are not yet durable exceed it, owners open no new set. They also take only a bounded number of
//! fragments for the sets that are open, so little more can come.

use std::sync::atomic::{AtomicUsize, Ordering::SeqCst};
use std::time::Duration;

use keelway_ledger::Ledger;
use keelway_reassembly::Report;
use parking_lot::{Condvar, Mutex};

/// Runs on the ledger thread, once the reports that came before it are durable.
pub type Job = Box<dyn FnOnce(&mut Ledger) + Send>;

#[derive(Default)]
pub struct Work {
    pub reports: Vec<Report>,
    pub jobs: Vec<Job>,
    /// Nothing more will come.
    pub closed: bool,
}

pub struct LedgerQueue {
    work: Mutex<Work>,
    changed: Condvar,
    unlogged_bytes: AtomicUsize,
    limit_bytes: usize,
}

impl LedgerQueue {
    pub fn new(limit_bytes: usize) -> Self {
        Self {
            work: Mutex::default(),
            changed: Condvar::new(),
            unlogged_bytes: 0.into(),
            limit_bytes,
        }
    }

    /// Takes all of `reports`.
    pub fn push(&self, reports: &mut Vec<Report>) {
        if !reports.is_empty() {
            self.unlogged_bytes.fetch_add(reports.iter().map(Report::bytes).sum(), SeqCst);
            self.work.lock().reports.append(reports);
            self.changed.notify_one();
        }
    }

    /// Drops the job if the queue is closed.
    pub fn push_job(&self, job: Job) {
        let mut work = self.work.lock();
        if !work.closed {
            work.jobs.push(job);
            self.changed.notify_one();
        }
    }

    pub fn close(&self) {
        self.work.lock().closed = true;
        self.changed.notify_one();
    }

    /// Moves everything into the empty `taken`, waiting up to `patience` for there to be anything.
    pub fn take(&self, taken: &mut Work, patience: Duration) {
        let mut work = self.work.lock();
        let is_idle =
            |work: &mut Work| work.reports.is_empty() && work.jobs.is_empty() && !work.closed;
        self.changed.wait_while_for(&mut work, is_idle, patience);
        taken.closed = work.closed;
        std::mem::swap(&mut *work, taken);
    }

    /// Sleeps for `time`, or until the queue is closed. Returns whether it is.
    pub fn closes_within(&self, time: Duration) -> bool {
        let mut work = self.work.lock();
        self.changed.wait_while_for(&mut work, |work| !work.closed, time);
        work.closed
    }

    /// Reports of this size are now durable. Returns whether that ended a saturation.
    pub fn release(&self, bytes: usize) -> bool {
        let before = self.unlogged_bytes.fetch_sub(bytes, SeqCst);
        (before - bytes..before).contains(&self.limit_bytes)
    }

    pub fn unlogged_bytes(&self) -> usize {
        self.unlogged_bytes.load(SeqCst)
    }

    pub fn is_saturated(&self) -> bool {
        self.unlogged_bytes() > self.limit_bytes
    }

    /// How much of the bound is in use. Above 1, packets are turned away.
    pub fn fullness(&self) -> f32 {
        self.unlogged_bytes() as f32 / self.limit_bytes as f32
    }
}
