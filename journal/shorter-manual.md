# A manual that is not a specification

**Problem.** Each fix had added its rule to the page of the feature that it touched, so the manual had 75,800 words and nothing said which a user could skip. The page on consuming gave a client's retry pauses beside the meaning of a `gap`.
The README began with schedule files, did not say who Keelway is for, and was 45% known issues.

| Words, by `wc -w` | At first | After moving whole pages | After the rewrite |
| --- | --- | --- | --- |
| README and `docs/` | 75,800 | 36,200 | 20,400 |
| `docs/internals/` | | 39,500 | 43,800 |
| Changelog | 7,500 | 7,500 | 2,000 |

The internals grew by three pages, with 6,000 words, that came out of the users' pages. Their older pages shrank by 1,700. Features that came later add to all three counts.

## What went where

A sentence stayed on a user's page only if a user would act on it or rely on it.

| Kind | Example | Now in |
| --- | --- | --- |
| Exact rules that only explain | what a cursor remembers, which of two nodes wins | `docs/internals/` |
| Tuning constants | the price of a packet, a handshake's patience | only the source, which already had them with their reasons |
| Second copies of a reference | flags, request fields, the embedded node's methods, each alert's delay | only `--help`, the proto, rustdoc and `alerts.yml` |
| Old versions | what 0.6.0 ignores | the changelog, or nowhere if nobody can meet it |
| Open bugs that were written as limits | 20, 34, 96, 242, 272, 351 | only the known issues. "One leader can't hurt another" lost its exception |
| Each old release's list of fixes | | `journal/bugs` and the git history. The upgrade steps stayed |

## Options

| Option | Outcome |
| --- | --- |
| Only move whole pages | Done first. It left 36,200 words, and the pages still led with `Subscribe` and files |
| Shorten every sentence | Not tried again. [An earlier manual](plain-manual.md) was short in that way, and only its author could read it |
| Teach one way: `--rpc`, `--entrypoint` and `Follow` | Chosen. `Subscribe`, schedule files and peer lists each keep one page or section. The examples `embed` and `validator` now follow too |

## What the rewrite found

- The limits still described bug 271, which was fixed. A limit that stands for a bug is not removed with it, which is one more reason to keep bugs out of the limits.
- The steps for the package set up a lone node on schedule files, which no operator wants any more.
- A model ran the quick start, the toy validators and the README's commands on real processes, with a mock RPC. A real testnet slot went in by UDP and came out as its block and 15 batches of entries. The steps with `sudo` and `systemctl` were not run, and no newcomer has read the result.
