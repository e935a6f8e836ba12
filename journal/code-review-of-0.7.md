# The code before 0.7.0: what was mended, and what stands

A review of 0.6.0 named large types, cycles of files, repeated logic and private words. Before this release, a model went through that list again. It also ran two searches over the tree:
for six or more like lines that were added since 0.6.0, and for `pub` items and dependencies that nothing names. It read the code that these pointed to, and not all new code.

## Mended

- A set became a `Range` in three places, and now does in one. The search for like lines gave 134 pairs. Of the first 60, the others are lists of constants, derives, flags and tests' set-up.
- `Subscription::without_cursors` went, since a replay now reads a transcript. So did three unused dependencies. The product reads two variables of its own, `KEELWAY_CPU` and `KEELWAY_STAMPS`, and neither is a trial's switch.
- A least life of zero meant a replay, which is now `is_replay`. `LedgerError::is_disk_full` was also true for a lack of descriptors, and is now `is_temporary`.
- Dear is now *expensive*, a bunch a *chunk*, and a shelf an *overflow*. Older entries of this journal keep the old words.
- Four comments were rewritten for a newcomer.

## What stands

| What | Why |
| --- | --- |
| The large types have grown: `Sequencer` from 37 fields to 42, `Core` from 27 to 35, `Owner` from 25 to 28, and `Window` from 19 to 24. | Splitting them moves the code that decides what is delivered, and there was no time to test that again. The owner, the sequencer and the cursor now have checks of their invariants. |
| Slots, event numbers and segments are all `u64`, and all times are `Duration`. | It would touch nearly every file. |
| Events other than ranges become messages in both `select.rs` and `transcript.rs`. | Each is one expression, and the first fills in what only a cursor knows. |
| `choose` in `select.rs` has 137 lines, and four more functions have over 100. | Not tried. |
| Ten types are called `Shared`, and 203 functions begin with `note_`. | Not tried. |
| Many comments are still too terse for a newcomer. | They need rewriting one by one. |

## Checked as a user

- The examples of 0.6.0 work unchanged: the Python one with its own check, and `embed`, `lead` and the quick start's reader, built in a project of their own. That found [bug 984](bugs/984-unoptimized-build-overflows-its-stack.md).
- Today's node runs on a config from 0.6.0's `init`. That release's `status`, `tail`, `fetch`, `history`, `reload` and `testnet lead` work with it.
  Its `slot`, `log verify` and `doctor` read the folder themselves, and say that they don't know format 4.
- No test resumed a cursor of 0.2.0 or 0.3.0 on a real node. Folders of both are now frozen, and two of this release.
- After `cargo install` from a git URL, `keelway testnet` and the quick start's three nodes ran from an empty folder. One step lacked a pause after a restart.
- An observer that was 3 s old showed "slots take 369 ms, but slot-ms is 400" on a chain of 400 ms. The pace is taken from as few as three stretches. That stands.
