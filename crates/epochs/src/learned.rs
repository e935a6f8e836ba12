//! The file with the changes of slot length and seats that a node had lost, and has taken from its peers.

use std::io;

use keelway_log::Disk;
use keelway_types::{SlotTiming, Steps};

use crate::file::{self, Content};

pub(crate) const FILE_NAME: &str = "changes.peers";

/// It has the form of an epoch without slots, which inherits the changes.
pub(crate) fn write(disk: &dyn Disk, chain_version: u16, changes: &[Steps; 2]) -> io::Result<()> {
    let [inherited_slot_ms, inherited_proposers] = changes.clone();
    let chain_version = chain_version.into();
    let content =
        Content { chain_version, inherited_slot_ms, inherited_proposers, ..Content::default() };
    file::write(disk, FILE_NAME, &content)
}

pub(crate) fn changes_in(content: Content) -> io::Result<[Steps; 2]> {
    let changes = [content.inherited_slot_ms, content.inherited_proposers];
    SlotTiming::from_steps(changes.clone()).map_err(io::Error::other)?;
    Ok(changes)
}
