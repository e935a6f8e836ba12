//! Lets an upstream's datagrams pass ahead of strangers', as members' do among each other.

use std::sync::Arc;
use std::time::SystemTime;

use keelway_peers::net::Directory;
use keelway_signature::PublicKey;
use keelway_tickets::{Circle, Keyring, Party, TicketKey, TicketSecret};
use parking_lot::Mutex;

/// The node's keyring, under whichever key the node has now.
pub struct Tickets {
    keyring: Arc<Keyring>,
    pub(super) directory: Arc<Directory>,
    pub(super) chain_version: u16,
    /// It takes a signature to make.
    own_key: Mutex<Option<([PublicKey; 2], TicketKey)>>,
}

impl Tickets {
    /// For the node that `directory` describes.
    pub fn new(keyring: Arc<Keyring>, directory: Arc<Directory>, chain_version: u16) -> Self {
        Self { keyring, directory, chain_version, own_key: Mutex::default() }
    }

    pub(super) fn own_key(&self) -> TicketKey {
        let (signer, mut own) =
            (self.directory.placement().borrow().signer.clone(), self.own_key.lock());
        let keys = [signer.identity(), signer.public()];
        own.take_if(|it| it.0 != keys);
        own.get_or_insert_with(|| (keys, TicketSecret::of(&*signer).key())).1
    }

    pub(super) fn set(&self, circle: Circle, parties: Vec<Party>) {
        let signer = self.directory.placement().borrow().signer.clone();
        let unix = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default();
        self.keyring.set((&*signer, self.chain_version), circle, parties, unix);
    }
}
