# Cursors hold the consumer's whole position

## Problem

A consumer must get each event once, each slot from index 0, and no mix of two versions of a block. A
sequence number does that on one log. After a wipe or a rollback the same number names another event, and
the new log may hold another version of a slot that the consumer is halfway through.

## Options

These were weighed on paper; only the last was built.

| Option | Why not |
| --- | --- |
| The cursor is a mark and a number. The Rust client tracks slots and sends them after a change of log | Every other client would have to rebuild that logic, and a consumer that saved only the cursor would lose the positions in its own crash |
| The node stores each consumer's position | It is wiped with the log |
| The cursor carries the positions | chosen: the logic is written once, and a cursor works on any node |

The Python example has no code for a change of log, and its check passes through a wipe in mid-block.

## Keeping it small

A cursor is 79 characters with one open slot, and under 1,000 after 100,000 slots of which every other was
skipped and all the rest had conflicts. Encoding did not show in a profile of the API thread at 214,000
packets a second (base64: 0.6% of that thread).

- The first design had one set of ended slots, with its oldest holes filled to bound it. That skips in
  silence: a slot repaired late, in a filled hole, looks delivered. So there are two sets. `ended` filters
  nothing, since one log never ends a slot twice. It becomes the filter `closed` only when the log changes.
- A root is cut to 20 bytes. With 10, a leader could find two versions with one prefix in 2^40 tries.
- Open slots are bounded only by the window. `replay` has none, and was quadratic: 3.7 s against about
  0.8 s with 5,000 open slots. It can now ask for no cursors.

## Cases that shaped the rules

| Case | Rule |
| --- | --- |
| The log has the cursor's mark, but that run now ends earlier | Resume at the run's end; the consumer has had all before it |
| The log lacks the mark | Read its metas from the start. Slots and conflicts go by the cursor. `restart`, `drop`, `overload` and `gap` of earlier runs go by time, so a wrong clock can repeat or hide one of those, and nothing else |
| The new log never sees a slot that the consumer has open | No record will ever say so. The node passes the window's tail in, and the slot is `lost` when it falls behind it |
| A range is kept, but its set's bytes were trimmed | `too_old`. Abandoning the slot would keep the stream alive, but would report a block that the log completed as abandoned |
| A start at the oldest segment of a full log | At full load that segment goes within 0.3 s, so the default start would often be overtaken. It leaves out 1/32 of the log |
| The connection breaks before the first event of a live start | The first batch is sent at once, with a cursor, even if empty |

## Do the tests notice?

Six faults were planted, one at a time. Four were caught: trusting a number past the mark's run, never
orphaning open slots, serving slots whose head was trimmed, and filtering by `ended`. Two were not:

- Not checking a range's chained root. The range before it normally gives the other version away, unless
  that one was trimmed.
- Not checking what the new log had trimmed. A slot that straddled the cut raised the same error.

Each now has its own test, which fails with the fault in place.

## Trimming that overtakes a backlog

A live start reads back to the oldest open slot, and a changed log is read again from its oldest segment. Both
read where trimming happens. A review found two faults there, each shown first by a test in `rereading.rs`:

- A live consumer got `too_old` when an old open slot was trimmed, though it was owed nothing else of that part.
- The first fix for changed logs stepped over a trim but kept a half-read slot as sound. If the slot's end was
  in the trimmed part, the consumer never heard how it ended.

One rule, `Cursor::step_over_trim`, now serves both backlogs, and both an open subscription and a resume. The slots
that the trim cuts into become orphans. Abandoning them on the spot was not built: a consumer that resumed between
two of those events would have needed the same mark in its cursor anyway.
