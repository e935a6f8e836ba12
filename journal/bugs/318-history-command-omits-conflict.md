# 318: history command omits conflict

Status: open

**Found by** a model checking a record of clients' requests, on real processes of 38d7eb0. No fix has been tried. The cause is from reading, and its lines are those of that commit.

**Trigger.** `keelway history` gives a block of a slot with a conflict.

**How it shows.** It does not print the proof, which the API gives.

## The tester's record

- Kind: small. B8, docs/consuming.md History ("it comes with the block, in `conflict`", right under the command's usage).
- Got: a `block` line for an equivocated slot, with no sign of the conflict, with or without `--json`, and exit 0. The gRPC answer has it.
- Cause: keelway/src/commands/fetch.rs `describe` ignores `FetchedBlock::conflict`. Fix: print a `conflict` line, as `tail` does, so that `proof verify` can read it.
