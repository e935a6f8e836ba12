# 97: fragments are relayed again after a crash

Status: limit

It was a known limit of 0.5.0, found by a model reading the code. Both parts are now stated limits.

**Trigger.** Fragments of an unfinished set come again after a restart, or nodes see different parts of a slot of over 16,384 sets.

**How it showed.** They are passed on twice. One node says `too_many_sets`, and another `expired`.

**Cause.** What was relayed was noted only in memory. `too_many_sets` has no proof that a node could pass on.

## A clean restart

Up to 0.7.0, a stop wrote the marks of the slots that had an unfinished set to the file `relayed`. That covered no crash, and bred bugs of its own, so it is gone. The promise is now for one run of the node.

## A crash

A send and its note are two steps, and a crash can come between them. A crash just before a send and one just after it leave the same state, so the next run must either risk a repeat or risk leaving the fragment out. No design avoids both.
To choose the second, a node must make each note durable before it sends. Such a write took 0.2 ms, and 4 ms at p99, on a busy machine. The options are all worse than a duplicate, which the receiver counts and drops:

| Option | Why not |
| --- | --- |
| Sync the marks before each round | Every hop would wait for the disk, and a stalled disk would stop the node's duty |
| After a crash, pass on nothing of the sets or slots that may have been open | A `forward-to` address would lose those blocks |
| Write the marks before each round, without a sync | A stalled file system still stops the duty, and a power cut still loses them |
| Keep the marks in a mapped file, which needs no call | In a trial outside the node, one store to such a page waited for all 2 s of a frozen ext4. A power cut still loses them |
| Keep the marks in shared memory | It outlasts a kill, but not a power cut or a new container, and it is state outside the data folder |

So three promises can't all hold. Let the disk stall for 1 s, which the contract allows. A fragment that comes then must leave within 50 ms, and the power fails before the stall ends.
The disk is now the same as if that fragment had never come. If it comes after the restart, the node must pass it on in the one run, and must not in the other. `forward-to` is plain UDP, so the receiver can't be asked.

The [forwarder](../one-entrance.md) makes the same choice. After a crash it repeats up to a second of a large backlog, and does not lose the rest.

Each run still passes an index on at most once, so loops die out.

## The two reasons

Every node abandons such a slot, as the contract asks. A node that got all the sets whole logs one past the limit, so its peers come to `too_many_sets` by repair.
If the sets never complete, the only evidence is one fragment of each of 16,385 sets, about 20 MB. A node that they did not reach sees the same as for a smaller unfinished slot, so `expired` is all that it can truly say.
Passing that evidence on takes a new request in the peer protocol, and lets a liar move 20 MB to every member for each slot. It was not built.

**Test.** `relays_again_after_restart.py how=kill`, in testing/known-issues/scripts. CI runs it and expects it to fail. No script shows that nodes differ on too_many_sets.
