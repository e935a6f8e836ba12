//! Keeps secret keys out of error messages. A parser quotes what it can't read, and the file that it was
//! given may be a keypair file.

use std::path::{Path, PathBuf};

/// A public key has at most 44 characters. A secret has 64 or more in hex, and a keypair 86 in base58.
const LONGEST_WORD: usize = 60;
/// In base58 or base64, a secret without its public half is as short as a public key.
const SHORTEST_SECRET: usize = 43;
const HIDDEN: &str = "...";
/// How serde quotes the first number of a list that should have held something else.
const WRONG_NUMBER: &str = "invalid type: integer `";

/// A parser's message without its long words and lists of numbers.
pub fn without_secrets(message: impl ToString) -> String {
    let (message, mut shown) = (message.to_string(), String::new());
    let mut rest = message.as_str();
    while let Some(first) = rest.chars().next() {
        let run = |is_in: fn(char) -> bool| rest.split(|it| !is_in(it)).next().unwrap_or_default();
        let word = run(|it| it.is_ascii_alphanumeric() || "+/".contains(it));
        let list = run(|it| it.is_ascii_digit() || "[, ".contains(it));
        let secret = if first == '[' && list.contains(',') {
            list
        } else if word.len() > LONGEST_WORD || shown.ends_with(WRONG_NUMBER) {
            word
        } else {
            ""
        };
        shown += if secret.is_empty() { &rest[..first.len_utf8()] } else { HIDDEN };
        rest = &rest[secret.len().max(first.len_utf8())..];
    }
    shown
}

/// The path of a keypair file or a delegation, as an error may show it. What does not exist of it may be the key itself,
/// pasted in the path's place. No form of a key has a dot.
pub fn path_without_secret(path: &Path) -> PathBuf {
    let found = path.ancestors().find(|it| it.symlink_metadata().is_ok()).unwrap_or(Path::new(""));
    match path.strip_prefix(found).unwrap_or(path).to_string_lossy() {
        rest if rest.is_empty() => path.into(),
        rest if rest.len() >= SHORTEST_SECRET && !rest.contains('.') => found.join(HIDDEN),
        rest => found.join(without_secrets(rest)),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn public_keys_and_addresses_stay_and_keypairs_go() {
        let kept = format!("é {} at \"[2001:db8::1]:80\"", crate::PublicKey([255; 32]));
        assert_eq!(without_secrets(&kept), kept);
        let keypair = bs58::encode([7; 64]).into_string();
        assert_eq!(without_secrets(format!("\"{keypair}\" or [1, 2,3]")), "\"...\" or ...]");
    }
}
