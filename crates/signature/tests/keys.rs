//! Keypair files and the text form of public keys.

use std::fs;
use std::os::unix::fs::PermissionsExt;

use keelway_signature::{Keypair, ParseKeyError, PublicKey, verify_strict};

#[test]
fn a_written_keypair_is_private_reads_back_and_is_never_replaced() {
    let folder = tempfile::tempdir().unwrap();
    let (path, keypair) = (folder.path().join("identity.json"), Keypair::from_seed([7; 32]));
    keypair.write_new(&path).unwrap();
    assert_eq!(fs::metadata(&path).unwrap().permissions().mode() & 0o777, 0o600);
    let numbers: Vec<u8> = serde_json::from_slice(&fs::read(&path).unwrap()).unwrap();
    assert_eq!(numbers, [[7; 32], keypair.public().0].concat());

    assert_eq!(
        Keypair::generate().write_new(&path).unwrap_err().cause.kind(),
        std::io::ErrorKind::AlreadyExists
    );
    assert!(verify_strict(
        &keypair.public(),
        b"text",
        &Keypair::read(&path).unwrap().sign(b"text")
    ));
}

#[test]
fn files_from_editors_read_the_same_and_bad_ones_name_the_cause() {
    let folder = tempfile::tempdir().unwrap();
    let (path, public) =
        (folder.path().join("identity.json"), Keypair::from_seed([7; 32]).public());
    let json = serde_json::to_string_pretty(&[[7; 32], public.0].concat()).unwrap();
    fs::write(&path, format!("\u{feff}{}\r\n", json.replace('\n', "\r\n"))).unwrap();
    assert_eq!(Keypair::read(&path).unwrap().public(), public);

    let mismatched = serde_json::to_vec(&[[8; 32], public.0].concat()).unwrap();
    let bad_files: [(&[u8], _); 5] = [
        (b"", "64 numbers"),
        (b"[1,2,3]", "64 numbers"),
        (b"\"a secret\"", "64 numbers"),
        (b"\xff\xfe[\0", "UTF-16"),
        (&mismatched, "does not belong"),
    ];
    for (contents, cause) in bad_files {
        fs::write(&path, contents).unwrap();
        let message = Keypair::read(&path).unwrap_err().to_string();
        assert!(message.contains("identity.json") && message.contains(cause), "{message}");
        assert!(!message.contains("a secret"));
    }
}

#[test]
fn public_keys_are_base58() {
    assert_eq!(PublicKey([0; 32]).to_string(), "1".repeat(32));
    let key = Keypair::from_seed([1; 32]).public();
    assert_eq!(serde_json::to_string(&key).unwrap(), format!("\"{key}\""));
    assert_eq!(serde_json::from_str::<PublicKey>(&format!("\"{key}\"")).unwrap(), key);
    for text in ["".into(), "0OIl".into(), "1".repeat(31), "1".repeat(33), "z".repeat(1 << 20)] {
        assert_eq!(text.parse::<PublicKey>(), Err(ParseKeyError));
    }
}
