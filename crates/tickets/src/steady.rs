//! Gives a node one [`TicketSecret`](crate::TicketSecret) for each run, whatever its signer does.

use std::sync::{Arc, OnceLock};

use keelway_signature::{PublicKey, Signature, Signer, verify_strict};
use ring::rand::{SecureRandom, SystemRandom};
use zeroize::Zeroizing;

use crate::secret::SECRET_PREFIX;

/// Asks a signer only once for the signature behind the secret. Some sign differently each time, and
/// the node's record would then name another ticket key than it uses.
pub struct SteadySigner {
    signer: Arc<dyn Signer>,
    for_secret: OnceLock<Zeroizing<Signature>>,
}

impl SteadySigner {
    /// All other messages go straight to `signer`.
    pub fn new(signer: Arc<dyn Signer>) -> Self {
        Self { signer, for_secret: OnceLock::new() }
    }
}

impl Signer for SteadySigner {
    fn public(&self) -> PublicKey {
        self.signer.public()
    }

    fn sign(&self, message: &[u8]) -> Signature {
        if !message.starts_with(SECRET_PREFIX) {
            return self.signer.sign(message);
        }
        **self.for_secret.get_or_init(|| {
            let mut signature = Zeroizing::new(self.signer.sign(message));
            // A remote signer can't report a failure, and its zeros would be a secret that anyone knows.
            if !verify_strict(&self.public(), message, &signature) {
                SystemRandom::new().fill(&mut *signature).expect("the system has random bytes");
            }
            signature
        })
    }
}
