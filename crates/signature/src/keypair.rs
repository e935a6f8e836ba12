//! Secret keys and their files.
//!
//! A keypair file is what `solana-keygen` writes: a JSON array of 64 numbers, the seed and then the
//! public key. No error or debug output quotes the secret.

use std::fs::{File, OpenOptions};
use std::io::{self, Read, Write};
use std::os::unix::fs::OpenOptionsExt;
use std::path::{Path, PathBuf};
use std::{fmt, fs};

use ed25519_dalek::SigningKey;

use crate::secrets::path_without_secret;
use crate::{PublicKey, Signature};

/// Far more than 64 numbers take in any layout.
const MAX_FILE_BYTES: u64 = 16 * 1024;

/// Signs for one identity. A host that keeps its key elsewhere implements this.
pub trait Signer: Send + Sync {
    /// The key that the signatures verify under.
    fn public(&self) -> PublicKey;
    /// Signs `message` with plain Ed25519.
    fn sign(&self, message: &[u8]) -> Signature;
    /// The member that it acts for. A host leaves this alone: the node sets it from a delegation.
    fn identity(&self) -> PublicKey {
        self.public()
    }
}

/// `None` if the signature does not verify, which is how a remote signer fails.
pub fn sign_checked(signer: &dyn Signer, message: &[u8]) -> Option<Signature> {
    Some(signer.sign(message)).filter(|it| crate::verify_strict(&signer.public(), message, it))
}

/// A secret key held in memory, and wiped when dropped.
#[derive(Clone)]
pub struct Keypair(SigningKey);

/// A keypair file that could not be read or written.
#[derive(Debug, thiserror::Error)]
#[error("keypair file {}: {cause}", path.display())]
pub struct KeypairError {
    /// The file, less any part that does not exist and may be a secret.
    pub path: PathBuf,
    /// What is wrong with it. Bad contents have the kind `InvalidData`.
    pub cause: io::Error,
}

impl Keypair {
    /// The keypair that `seed` stands for.
    pub fn from_seed(seed: [u8; 32]) -> Self {
        Self(SigningKey::from_bytes(&seed))
    }

    /// A new keypair, from a generator that the operating system seeds.
    pub fn generate() -> Self {
        Self::from_seed(rand::random())
    }

    /// Reads a keypair file.
    pub fn read(path: impl AsRef<Path>) -> Result<Self, KeypairError> {
        let path = path.as_ref();
        Self::read_file(path)
            .map_err(|cause| KeypairError { path: path_without_secret(path), cause })
    }

    /// Writes a keypair file that only its owner can read, and syncs it. Never replaces a file.
    pub fn write_new(&self, path: impl AsRef<Path>) -> Result<(), KeypairError> {
        let path = path.as_ref();
        self.write_file(path)
            .map_err(|cause| KeypairError { path: path_without_secret(path), cause })
    }

    /// The secret half, for [`Self::from_seed`].
    pub fn seed(&self) -> [u8; 32] {
        self.0.to_bytes()
    }

    /// The public half.
    pub fn public(&self) -> PublicKey {
        PublicKey(self.0.verifying_key().to_bytes())
    }

    /// Signs `message`.
    pub fn sign(&self, message: &[u8]) -> Signature {
        ed25519_dalek::Signer::sign(&self.0, message).to_bytes()
    }

    fn read_file(path: &Path) -> io::Result<Self> {
        let invalid = |cause: &str| io::Error::new(io::ErrorKind::InvalidData, cause);
        let mut text = Vec::new();
        File::open(path)?.take(MAX_FILE_BYTES).read_to_end(&mut text)?;
        if text.starts_with(b"\xff\xfe") || text.starts_with(b"\xfe\xff") {
            return Err(invalid("it is UTF-16; save it as UTF-8"));
        }
        let json = text.strip_prefix("\u{feff}".as_bytes()).unwrap_or(&text);
        let bytes: [u8; 64] = serde_json::from_slice::<Vec<u8>>(json)
            .ok()
            .and_then(|numbers| numbers.try_into().ok())
            .ok_or_else(|| invalid("expected a JSON array of 64 numbers from 0 to 255"))?;
        SigningKey::from_keypair_bytes(&bytes)
            .map(Self)
            .map_err(|_| invalid("its public half does not belong to its secret half"))
    }

    fn write_file(&self, path: &Path) -> io::Result<()> {
        let json = serde_json::to_vec(self.0.to_keypair_bytes().as_slice())?;
        let mut file = OpenOptions::new().write(true).create_new(true).mode(0o600).open(path)?;
        file.write_all(&json).and_then(|()| file.sync_all()).inspect_err(|_| {
            // Half a key would block the next try.
            let _ = fs::remove_file(path);
        })?;
        let folder = path.parent().filter(|folder| !folder.as_os_str().is_empty());
        File::open(folder.unwrap_or(Path::new(".")))?.sync_all()
    }
}

impl Signer for Keypair {
    fn public(&self) -> PublicKey {
        Keypair::public(self)
    }

    fn sign(&self, message: &[u8]) -> Signature {
        Keypair::sign(self, message)
    }
}

impl fmt::Debug for Keypair {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.debug_tuple("Keypair").field(&self.public()).finish()
    }
}
