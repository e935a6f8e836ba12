# Running the start pages in CI

**Problem.** The start pages are what a newcomer copies from, and nothing ran them. One test in Rust ran commands like the quick start's, so the page and the test could drift apart. The page also waited with `sleep 2`, which a busy machine outlasts.

**Options.**

| Option | Verdict |
| --- | --- |
| Repeat the commands in a test | It was in place, and does not notice a change to the page. |
| Join a page's code blocks into one script, and check its exit code | Not built. `follow` never ends, `status` can run before the node is up, and the shown output goes unchecked. |
| Compare the output exactly | Not built. Keys, slots, ids and times differ in every run. |
| Run each `console` command in one bash, and look for each shown line, with numbers and keys masked | Chosen: `testing/manual/check.py`. |

The page itself says what to wait for. `status` and `doctor` are repeated until they print the shown lines, and a command that ends in `^C` is stopped once it has. Lines may come in any order, since no slot waits for another.
The pages that join a chain name its addresses by shell variables, which the check points at a mock RPC and one real member.

**What it can't see.** Masked numbers hide a wrong count, such as `0 of 3 connected`. So each page also reads a block at another node than the one that led it. `sh` blocks are not run: those are installs, examples with made-up addresses, and the README's test commands, which other checks run.

**Results.** The five pages take 29 s. They passed 20 runs of 20, four at a time on three cores beside six spinning programs. Six broken pages each failed: a wrong flag, a wrong line of output, a node that was never started, a failing `cmp`, a missing `--entrypoint`, and a page without commands.

**A wrong guess.** The first plan for the quick start wiped a node, and read the old blocks straight back. A reader who pauses for a minute would have seen nothing, because a wiped node catches up only on its window. The page now adds a block first, so the older ones come as its ancestors. That was run once with a pause of 70 s.
