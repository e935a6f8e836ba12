//! The tokens, certificates and keys of the API over TCP, as both of its ends read them from files.

use std::fmt;
use std::fs::File;
use std::io::{self, Read};
use std::ops::RangeInclusive;
use std::path::Path;
use std::str::FromStr;

use rustls_pki_types::pem::PemObject;
use rustls_pki_types::{CertificateDer, PrivateKeyDer};
use sha2::{Digest, Sha256};
use tonic::codegen::http::HeaderValue;

const TOKEN_CHARS: RangeInclusive<usize> = 16..=1024;
/// Room for every public root certificate, several times.
const LARGEST_FILE_BYTES: usize = 1 << 20;

/// A bearer token. It has no printed form.
#[derive(Clone, PartialEq, Eq)]
pub struct Token {
    header: HeaderValue,
    digest: [u8; 32],
}

impl Token {
    /// Reads a file that holds only the token. An error names the file, and never what is in it.
    pub fn read(path: impl AsRef<Path>) -> io::Result<Self> {
        read_credential(path.as_ref(), str::parse)
    }

    /// The value of a call's `authorization` header.
    pub fn header(&self) -> &HeaderValue {
        &self.header
    }

    /// Whether an `authorization` header shows this token. Digests are compared, so the time taken
    /// says nothing of how much of a guess was right.
    pub fn is_shown_by(&self, header: &[u8]) -> bool {
        header.split_at_checked("Bearer ".len()).is_some_and(|(scheme, shown)| {
            scheme.eq_ignore_ascii_case(b"Bearer ") && Sha256::digest(shown)[..] == self.digest
        })
    }
}

impl FromStr for Token {
    type Err = String;

    /// White space around the token is ignored.
    fn from_str(text: &str) -> Result<Self, String> {
        let text = text.trim();
        if !TOKEN_CHARS.contains(&text.len()) || !text.bytes().all(|it| it.is_ascii_graphic()) {
            let (least, most) = TOKEN_CHARS.into_inner();
            return Err(format!(
                "a token is one word of {least} to {most} ASCII characters; `openssl rand -hex 32` makes one"
            ));
        }
        let mut header = HeaderValue::try_from(format!("Bearer {text}")).expect("it is ASCII");
        header.set_sensitive(true);
        Ok(Self { header, digest: Sha256::digest(text).into() })
    }
}

impl fmt::Debug for Token {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        out.write_str("Token(..)")
    }
}

/// Reads the certificates of a PEM file, which must have at least one.
pub fn read_certificates(path: &Path) -> io::Result<Vec<CertificateDer<'static>>> {
    read_credential(path, |text| {
        let all = Result::<Vec<_>, _>::from_iter(CertificateDer::pem_slice_iter(text.as_bytes()));
        let why = "it holds no whole certificate in PEM form (-----BEGIN CERTIFICATE-----)";
        all.ok().filter(|all| !all.is_empty()).ok_or(why.into())
    })
}

/// Reads the first private key of a PEM file.
pub fn read_private_key(path: &Path) -> io::Result<PrivateKeyDer<'static>> {
    read_credential(path, |text| {
        // The library's own error may quote a line of the key.
        PrivateKeyDer::from_pem_slice(text.as_bytes()).map_err(|_| {
            match text.contains("ENCRYPTED") {
                true => {
                    "the key has a passphrase; `openssl pkey -in FILE -out NEW` removes it".into()
                }
                false => {
                    "it holds no whole private key in PEM form (-----BEGIN PRIVATE KEY-----)".into()
                }
            }
        })
    })
}

/// Gives a file's text to `parse`. Errors name the file.
fn read_credential<T>(path: &Path, parse: impl FnOnce(&str) -> Result<T, String>) -> io::Result<T> {
    let invalid = |why: &str| io::Error::new(io::ErrorKind::InvalidInput, why);
    let read = || {
        let mut bytes = Vec::new();
        File::open(path)?.take(LARGEST_FILE_BYTES as u64 + 1).read_to_end(&mut bytes)?;
        if bytes.len() > LARGEST_FILE_BYTES {
            return Err(invalid("it is larger than 1 MiB"));
        }
        let text = str::from_utf8(&bytes).ok().filter(|text| !text.contains('\0'));
        let text = text.ok_or_else(|| invalid("it is not UTF-8 text; convert UTF-16 or DER"))?;
        parse(text.trim_start_matches('\u{feff}')).map_err(|why| invalid(&why))
    };
    read().map_err(|error| {
        let name = path.to_string_lossy();
        let name = if may_be_secret(&name) && !path.exists() { "(name hidden)" } else { &name };
        io::Error::new(error.kind(), format!("file {name}: {error}"))
    })
}

/// People paste a token or a key where its file's name belongs.
fn may_be_secret(name: &str) -> bool {
    let is_random =
        |word: &str| word.len() >= *TOKEN_CHARS.start() && word.contains(char::is_numeric);
    name.ends_with('=') || name.split(['/', '.']).any(is_random)
}

#[cfg(test)]
mod tests {
    use super::*;

    const SECRET: &str = "0123456789abcdef0123";

    #[test]
    fn only_the_whole_token_counts() {
        let token: Token = format!(" {SECRET}\r\n\n").parse().unwrap();
        let is_shown = |header: String| token.is_shown_by(header.as_bytes());
        assert!(is_shown(format!("Bearer {SECRET}")) && is_shown(format!("bearer {SECRET}")));
        let wrong = [format!("Bearer {SECRET}0"), format!("Bearer {}", &SECRET[..19])];
        assert!(!wrong.into_iter().chain(["", "Bearer ", SECRET].map(Into::into)).any(is_shown));
    }

    #[test]
    fn no_error_or_debug_text_has_the_token() {
        let texts = [
            format!("{:?}", SECRET.parse::<Token>()),
            format!("{SECRET}\n{SECRET}").parse::<Token>().unwrap_err(),
            Token::read(Path::new("/etc/keelway").join(SECRET)).unwrap_err().to_string(),
        ];
        assert!(!texts.concat().contains(SECRET), "{texts:?}");
        assert!(Token::read("read.token").unwrap_err().to_string().contains("read.token"));
    }
}
