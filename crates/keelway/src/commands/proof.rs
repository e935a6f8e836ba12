//! `keelway proof verify`: whether a `conflict` line's fragments show what it claims.

use std::fs::File;
use std::io::{self, Read, Write};
use std::path::{Path, PathBuf};
use std::process::ExitCode;

use anyhow::{Context, anyhow, ensure};
use base64::prelude::{BASE64_STANDARD, Engine};
use keelway_types::{ConflictKind, verify_proof};
use serde::Deserialize;

use super::chain::ChainArgs;

/// The longest proof takes 220 KB.
const MAX_FILE_BYTES: u64 = 1 << 20;

#[derive(clap::Args)]
pub struct Args {
    #[command(subcommand)]
    action: Action,
}

#[derive(clap::Subcommand)]
enum Action {
    /// Exit with 0 if the proof is valid, and with 1 if it is not
    Verify {
        /// A file with one `conflict` line, as `slot --proof`, `tail --json` or `replay --json` prints it. Use - for standard input
        file: PathBuf,
        #[command(flatten)]
        chain: ChainArgs,
    },
}

#[derive(Deserialize)]
struct Line {
    slot: u64,
    kind: String,
    #[serde(default)]
    proof: Vec<String>,
}

pub fn run(Args { action: Action::Verify { file, chain } }: Args) -> anyhow::Result<ExitCode> {
    let (slot, kind, proof) = read(&file).with_context(|| format!("proof {}", file.display()))?;
    let schedule = chain.load_schedule()?;
    let result = verify_proof(kind, slot, &proof, &schedule, chain.chain_version);
    let verdict = match (&result, schedule.leader(slot)) {
        // Either of the two leaders may be the liar.
        (Ok(()), Some(leader)) if kind != ConflictKind::ParentRoot => {
            format!("proven: {kind} in slot {slot}, by leader {leader}")
        }
        (Ok(()), _) => format!("proven: {kind} in slot {slot}, by its leader or its parent's"),
        (Err(_), _) if proof.is_empty() => {
            "not proven: only a slot's first conflict of each kind carries a proof".into()
        }
        (Err(why), _) => format!("not proven: {why}"),
    };
    writeln!(io::stdout(), "{verdict}")?;
    Ok(super::verdict(result.is_ok()))
}

fn read(path: &Path) -> anyhow::Result<(u64, ConflictKind, Vec<Vec<u8>>)> {
    let source: Box<dyn Read> =
        if path == "-" { Box::new(io::stdin()) } else { Box::new(File::open(path)?) };
    let mut bytes = Vec::new();
    source.take(MAX_FILE_BYTES + 1).read_to_end(&mut bytes)?;
    ensure!(bytes.len() as u64 <= MAX_FILE_BYTES, "over 1 MiB, far more than one conflict line");
    let text = str::from_utf8(&bytes).map_err(|_| anyhow!("not UTF-8 text; save it as UTF-8"))?;
    let Line { slot, kind, proof } = serde_json::from_str(text.trim_start_matches('\u{feff}'))
        .map_err(|error| anyhow!(keelway_signature::without_secrets(error)))
        .context("expected exactly one `conflict` line in JSON")?;

    let kinds = || ConflictKind::ALL.iter().map(|kind| kind.name()).collect::<Vec<_>>().join(", ");
    let kind = kind.parse().map_err(|_| anyhow!("kind {kind:?} is none of {}", kinds()))?;
    let decode = |(place, text)| {
        BASE64_STANDARD.decode(text).with_context(|| format!("fragment {place} is not base64"))
    };
    Ok((slot, kind, proof.iter().enumerate().map(decode).collect::<anyhow::Result<_>>()?))
}
