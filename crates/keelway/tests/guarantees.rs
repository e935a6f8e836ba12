//! The page of promises names tests. This keeps those names real.

use std::fs;
use std::path::Path;

fn sources_under(path: &Path) -> String {
    match fs::read_dir(path) {
        Ok(entries) => entries.map(|entry| sources_under(&entry.unwrap().path())).collect(),
        Err(_) if path.extension().is_some_and(|end| end == "rs") => {
            fs::read_to_string(path).unwrap()
        }
        Err(_) => String::new(),
    }
}

#[test]
fn every_test_that_the_guarantees_name_exists() {
    let root = Path::new(env!("CARGO_MANIFEST_DIR")).join("../..");
    let page = fs::read_to_string(root.join("docs/internals/promises.md")).unwrap();
    let in_testing = ["model", "sim", "testnet"].map(|name| root.join("testing").join(name));
    let sources =
        sources_under(&root.join("crates")) + &in_testing.map(|it| sources_under(&it)).concat();
    let last_cells = page.lines().filter_map(|row| row.strip_suffix(" |")?.rsplit('|').next());
    let quoted = last_cells.flat_map(|cell| cell.split('`').skip(1).step_by(2));
    // One word, or words with hyphens, name a fuzz target or a check of the audit.
    let tests: Vec<_> = quoted.filter(|name| name.contains('_') && !name.contains(' ')).collect();
    let exists = |name: &str| {
        sources.contains(&format!("fn {name}()"))
            || root.join(format!("testing/fuzz/src/bin/{name}.rs")).exists()
    };
    let missing: Vec<_> = tests.iter().filter(|name| !exists(name)).collect();
    assert!(tests.len() > 80 && missing.is_empty(), "of {}: {missing:?}", tests.len());
}
