# Each consumer's own gap

Partly superseded by [late-for-consumers.md](late-for-consumers.md): a block can now follow a gap, as `late`.

## Problem

Version 0.2.0 had only the log's `gap`, and a new log has nothing to say of the slots before it. So a consumer whose node was wiped, or that
brought another node's cursor or an old start slot, saw its stream jump ahead without a word. Two outside scenarios showed it on real nodes.
The simulator, once it judged gaps, found two more kinds: a rolled-back log's gap named slots that the consumer had, and a second log delivered
slots that the first had called a gap.

## Options

Only the last was built.

| Option | Why not |
| --- | --- |
| A new log logs one gap for everything before it | Every consumer of every new node gets a gap from slot 0, and it can't be taken back when the host then sets an older root |
| The subscription infers the log's reach from parent links and the window's tail | The tail is 0 for the first window of a run, and stays low during a fill. The gap would come a minute late |
| The log records its floor, and the cursor what its consumer is owed | chosen. The log accounts for every slot from the floor on. Below it, the subscription names what the consumer lacks, and closes those slots in the cursor, which makes the gap final on any log |

The floor is read from the end of the log when a subscription opens, and not from the records that it passes. An old record may name a floor
that the host's root has lowered since. It also puts the gap first, where a validator needs it.

## Which holes are named

A cursor's holes are skipped slots or missed ones, and it could not tell which.

- Naming every hole below the floor is always right, but one slot in twenty is skipped. Each wipe would give up to 95 gaps, though nothing was missed.
- Naming only holes with a known missing parent is wrong after a partition: unseen blocks may descend from a hole that this side's chain stepped over.
- So a consumer whose chain is whole across the floor gets no gap, and one whose chain is broken gets all its holes up to the break.

The first version took "broken" from blocks' parents alone. The simulator failed it in seeds 13, 137 and 190: the hole lay just under an abandoned
slot, whose parent is unknown. Now an `abandoned` or a `gap` also marks the slot below it. Of seeds 0 to 299, ten had silent holes before that and three after.
One of those three was traced, and its hole was above the floor, where the log answers.

Seeds 2819, 3819 and 3921 showed one more: a parent above the new log's floor, whose child only the old log had. The new log has no reason to name it, so the
subscription does, once it has left the window.

A hole with a missing parent is never forgotten to keep the cursor small. Otherwise an outage that is still being filled would count as delivered
after 95 newer holes. The parts are bounded at 128 marks and two hours.

## Old cursors

The new fields follow the old ones under the same checksum, so a cursor of 0.2.0 is simply one that ends early. It has no links, so on another log all its holes are suspect.

## `too_old`

The client can't turn `too_old` into a gap, since only the node can read a cursor. A cursor in the refusal's trailers was considered: it needs no request field, but
stock clients limit trailers to 8 KB. A flag in the request was simpler, and serves any language.
