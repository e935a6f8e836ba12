//! Keeps the node's keyring in step with its key, its members and its spares.

use keelway_peers::net::Directory;
use keelway_tickets::Circle;

use crate::core::Core;

/// Call it whenever the placement has changed.
pub fn follow(core: &Core, directory: &Directory) {
    directory.keyring.get_or_init(|| core.port.keyring.clone());
    let signer = directory.placement().borrow().signer.clone();
    let (own, parties) =
        ((&*signer, core.settings.chain_version), directory.parties(core.window().tip));
    core.port.keyring.set(own, Circle::Members, parties, core.now().unix);
    core.port.update_program();
}
