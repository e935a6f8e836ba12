//! The simulator of whole nodes is of use only while a seed repeats exactly.

use std::process::Command;

fn trace(seed: &str) -> String {
    let arguments = ["--first", seed, "--seeds", "1", "--trace"];
    let output = Command::new(env!("CARGO_BIN_EXE_nodes")).args(arguments).output().unwrap();
    String::from_utf8(output.stderr).unwrap()
}

#[test]
fn a_seed_gives_the_same_trace_twice_and_another_seed_another() {
    let first = trace("0");
    assert!(first.contains("holds block") && first.contains("the run's hash is"), "{first}");
    assert!(trace("0") == first);
    assert!(trace("1").lines().last() != first.lines().last());
}
