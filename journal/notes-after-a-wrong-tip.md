# Notes of begun slots after a wrong tip

## The problem

The node and the host each note the slots that were begun, and must forget old ones safely. Both took "256 noted slots are higher" to mean "may have been forgotten". So 256 turns under a clock that was ahead blocked every slot up to that time, which is bug 12501.

The host can't tell a clock that has come back from one that has gone back wrongly. So each note must know where it has forgotten nothing.

## The node

One process owns `begun-slots`. Slots that leave its list of 256 join 32 runs. To make room it fills the gap that is narrowest for its distance from the present slot.

Filling the narrowest gap would refuse a seat's slot that comes just after its neighbours'. Sparing the widest few would give their places to old outages for good.

## The host

Several programs share the folder, in three languages, without a lock, since Node has none. Programs that follow the earlier four steps may be among them. They delete all but the 512 highest files and leave no record.

So the old rule stays, and applies within groups. Two facts keep it safe:

- A file is deleted only below 512 others of its group, and only the top group is split, below at most 191. So over 256 higher files stay in the group of any deleted slot. Joining groups only adds to them.
- The list of groups is stored as the file of slot 0. A program that knows no groups deletes that whenever it deletes anything, which joins all groups.

`no_jumps_and_no_program_that_knows_none_get_a_slot_signed_twice` holds the rule to that over 200 seeds, half of them beside a program that knows no groups. It runs one claim at a time.

| Option, not built | Why not |
| --- | --- |
| Files that name the forgotten ranges | An earlier program deletes without writing one. A listing can also miss a range while it is replaced |
| Allow a slot if any file is lower | A refused claim leaves its file, which would vouch for the slots above it |
| Keep many more files | It only moves the limit, and each claim lists them all |

## A wrong first version

At first any group could be split. A model testing the fix split one group twice, which left 212 files above a deleted slot, and a wiped node got that slot signed again. No release had that.
To count the files that a split leaves would not do, since refused claims add files below the deleted slots.

## Left open

While the notes of one wrong tip lie ahead, a second, shorter jump of 256 turns blocks the slots that it has passed.

An earlier client deletes highest first, so the list goes last. If it dies in between, a slot that it has deleted could be signed again. That takes two releases on one key, a jump, that crash, a wiped node, and a request for a slot that is over 512 turns old.
