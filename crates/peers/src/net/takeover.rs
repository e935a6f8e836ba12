//! A takeover in the form in which a node stores it.

use keelway_signature::{Keypair, PublicKey, Signer, sign_checked};
use sha2::{Digest, Sha256};

const SEAL_PREFIX: &[u8] = b"keelway sealed identity 1";

/// The file is one block of two such halves.
const COPY_BYTES: usize = 2048;

/// A node's last takeover.
#[derive(Clone, Copy)]
pub struct Takeover {
    /// The member's key.
    pub identity: PublicKey,
    /// See [`Role::Member`](super::Role::Member).
    pub number: u64,
    sealed_seed: Option<[u8; 32]>,
}

impl Takeover {
    /// A takeover by a node whose config has the key `configured`. Only one with a `seed` outlasts a restart.
    pub fn new(
        identity: PublicKey,
        number: u64,
        seed: Option<[u8; 32]>,
        configured: &dyn Signer,
    ) -> Self {
        let seed = seed.filter(|_| identity != configured.public());
        Self {
            identity,
            number,
            sealed_seed: seed.and_then(|seed| seal(seed, identity, configured)),
        }
    }

    /// Reads what [`Self::line`] gave.
    pub fn parse(line: &str) -> Option<Self> {
        let mut words = line.split_whitespace();
        let (identity, number) = (words.next()?.parse().ok()?, words.next()?.parse().ok()?);
        let sealed_seed = words.next().map(hex::FromHex::from_hex).transpose().ok()?;
        words.next().is_none().then_some(Self { identity, number, sealed_seed })
    }

    /// The key that was taken over, if the config still has the key that sealed it.
    pub fn keypair(&self, configured: &dyn Signer) -> Option<Keypair> {
        let keypair = Keypair::from_seed(seal(self.sealed_seed?, self.identity, configured)?);
        (keypair.public() == self.identity).then_some(keypair)
    }

    /// Whether it holds a sealed key.
    pub fn has_key(&self) -> bool {
        self.sealed_seed.is_some()
    }

    /// The same without the sealed key.
    pub fn without_key(self) -> Self {
        Self { sealed_seed: None, ..self }
    }

    /// What is left of it once the node has given way.
    pub fn given_up(self) -> Self {
        Self { number: 0, ..self.without_key() }
    }

    /// The identity, the number and, if the config names another key, the identity's sealed secret.
    pub fn line(self) -> String {
        let sealed = self.sealed_seed.map(hex::encode).unwrap_or_default();
        format!("{} {} {sealed}", self.identity, self.number)
    }

    /// A file that holds `line` twice, each time with a checksum. So neither damage in one place nor
    /// a torn write loses it.
    pub fn file_with(line: &str) -> String {
        format!("{:width$}\n", with_checksum(line), width = COPY_BYTES - 1).repeat(2)
    }

    /// The line in such a file, or in one of 0.5.0 or earlier, which has only the line. `None` if it is damaged.
    pub fn line_in(file: &[u8]) -> Option<&str> {
        let sound = file.chunks(COPY_BYTES).find_map(|copy| {
            let line = str::from_utf8(copy.split(|byte| *byte == b'\n').next()?).ok()?;
            copy.starts_with(with_checksum(line).as_bytes()).then_some(line)
        });
        sound.or(Self::bare_line_in(file))
    }

    /// The line, if the file is one of 0.5.0 or earlier.
    pub fn bare_line_in(file: &[u8]) -> Option<&str> {
        let only = str::from_utf8(file).ok()?.strip_suffix('\n');
        only.filter(|line| !line.contains('\n')).map(str::trim)
    }
}

fn with_checksum(line: &str) -> String {
    format!("{line}\nchecksum {}", hex::encode(&Sha256::digest(line)[..8]))
}

/// Seals a seed, or opens a sealed one, so that a copy of the data folder gives no key away. The pad
/// comes from a signature that only `configured` can make, and is never used for another identity.
fn seal(seed: [u8; 32], identity: PublicKey, configured: &dyn Signer) -> Option<[u8; 32]> {
    let pad = Sha256::digest(sign_checked(configured, &[SEAL_PREFIX, &identity.0].concat())?);
    Some(std::array::from_fn(|byte| seed[byte] ^ pad[byte]))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_signer_that_fails_seals_no_key() {
        struct Failing;
        impl Signer for Failing {
            fn public(&self) -> PublicKey {
                Keypair::from_seed([2; 32]).public()
            }

            fn sign(&self, _: &[u8]) -> [u8; 64] {
                [0; 64]
            }
        }
        let taken = Keypair::from_seed([1; 32]);
        assert!(!Takeover::new(taken.public(), 1, Some(taken.seed()), &Failing).has_key());
    }

    #[test]
    fn a_file_outlasts_any_flipped_bit_and_a_cut_one_never_reads_as_another() {
        let [taken, own] = [1, 2].map(|it| Keypair::from_seed([it; 32]));
        let line = Takeover::new(taken.public(), 1234, Some(taken.seed()), &own).line();
        let file = Takeover::file_with(&line).into_bytes();
        for bit in 0..8 * file.len() {
            let mut damaged = file.clone();
            damaged[bit / 8] ^= 1 << (bit % 8);
            assert_eq!(Takeover::line_in(&damaged), Some(&*line));
        }
        assert!(
            (0..file.len()).all(|cut| Takeover::line_in(&file[..cut]).is_none_or(|it| it == line))
        );
    }

    #[test]
    fn the_files_of_earlier_releases_are_read() {
        let line = format!("{} 1234", Keypair::from_seed([1; 32]).public());
        for (file, line) in [
            (format!("{line}\n"), &*line),
            (format!("{line:4095}\n"), &line),
            (format!("{:4095}\n", ""), ""),
        ] {
            assert_eq!(Takeover::line_in(file.as_bytes()), Some(line));
        }
    }
}
