# Types that keep a peer's word out of the log

## The problem

In 0.4.0 a peer's sets were checked by `proven_sets(images, root, Option<leader>)`. With no leader it checked only the hashes, on the idea that a caller's id
vouches for the bytes. But a late block's id is only a peer's word, and a parent's id only the word of the child's leader. The key was also looked up anew for each answer,
so loading an epoch in mid-fetch switched the check off. A script with a stock node and a schedule file of its own got a forged block to `fetch` and `--fill`.

## Options

| Option | Verdict |
| --- | --- |
| Refuse unscheduled slots at each caller | History did that already, and had the mid-fetch hole anyway. Three callers, three chances to forget. |
| Make `WholeSet` the checked type, and give log readers another | The same guarantee, but every reader of the log changes. |
| `SignedSet`, made only by recovery or by a check under a key | Chosen. The sequencer takes nothing else, on the live path too, where it costs nothing. |

A late block waits in a file, and must come back as signed sets. A second signature check would double its CPU, and an unchecked constructor would undo the type.
So a `SignedSet` gives a `SignedChecksum`, and only the same bytes restore it. Sets that a late block takes from the node's own log are checked, since 0.4.0 may have logged a forgery.
Sets that a caller reads from the log are not checked again, which is why a logged block needs no schedule.

`CheckedProof` keeps only the fragments that show the conflict. Before, the event named the highest set in a padded proof.

## Answers

`Reply::check` drops what was not asked for, and does not blame the peer for it. Refusing such answers would gain little, since a liar can as well say nothing,
and one wrong guess about what 0.4.0 sends would split a mixed cluster. Only a wrong kind, a false proof and a page that does not lead on are `Wrong`.
Making a listing a map by slot fixed three failing tests by itself: 256 repeats had counted as 256 holders, and as a full page.

## A second version of a late block

A leader's own node could offer another version first. The node logged it, stopped asking about the slot, and reported only `parent_root` against the honest child.
Refusing a version that a child does not name would let a lying child kill its parent. So the node logs it, and keeps the slot in its surveys while a child names another id.
That costs no further request, and the links are in each checkpoint, so it outlasts a restart. A child counts once its own slot is closed.
