# Leads that nobody has followed

Three models that tested 38d7eb0 saw these and had no time for them. The scripts that they name were not kept.

## From the operator's tools

- Once, after random failovers in a list of one member, one node gave no `gap` where two others did.

## From the record of clients' requests

- While the host is silent (also just after a start), one early signer moved Status's tip 8 slots past the chain, across others' turns (seed 2002 of the old checker). docs/outages.md says "only across their own turns". No wrong event came of it.
- Once, on overloaded cores, the Python example lacked the last 25 blocks of fill_under_load.py 25 s after the chain's end. With 55 s it lacked none.

## From the core

- Under 1,200 old packets a second, old conflicts came 10 s late, or only after the flood.
- In one run under load, blocks never came after cuts longer than every log. Trimming is the likely cause, but that was not confirmed.

## From the tests of later fixes

Models saw these on later builds, up to ae3b22f.

- A connected consumer got `too_old` amid the ranges of a slot that stayed open through a 12 s cut, in 2 of 2 runs. The log had 8 MiB and the blocks 1 MB, which is below the advised size. 0.5.0 does it too. No control was run.
- In a list of one member whose new key's line is at the spare's address, the member is unready ("cut off") until the new key runs there. 0.5.0 does it too.
- Two members on two cores each, at full load, completed no block for 80 s after one restarted. It needs a run on 12 cores. [Smaller runs](catching-up-by-measured-room.md#against-a-control) did not show it.
- `keelway slot` on a running node once said `open` just after a gap.
- A lone member that is replaced on an empty folder, at an unlisted address, is never found by its spares.

## Tests that a reviewer found weaker

- The simulator's host submits again whenever all sets hold over 3/4 of the pool. That would hide a refusal that strangers' sets caused.
- Since bug 301, the 695 runs of `a_parent_that_a_look_has_not_found_is_not_forgotten_among_many_skipped_slots` overflow nothing. It should resume from its cursor before the loop, and its planted fault should name it again.
- The wipe test of `forgetting.rs` watches a few slots after the fork, where the script that it replaces watched 80.

## From the last runs on 4d727de

- One of three runs of `churn:11` had a p99 of 56 ms.
- Only a spare holds a version of a block that no child names. Its member's History gives it, but a peer's does not, since a member asks its spares only about empty slots for peers (one run; left of bug 390).
- `tail` got a `gap`, switched the fill on 6 s later, and never got that block, which a member kept (one run of two). The manual does not say whether earlier gaps are filled.

## After the slot length, `Follow` and the RPC

Models that tested or wrote these parts named the following. None has a script.

- The stream gave `late` for a block that was partly trimmed, in 4 of 99 recorded runs. By reading, that is no fault: a trim that overtakes a late block ends it before its `late` is logged, so the block was whole then.
  A consumer can read the event after a later trim. It still needs the id to ask peers, and the manual says so. The records were not looked at again.
- A reload to shorter slots enlarges the window on the old plan of memory.
- Attack 12.29 of the search delays the relay by 477 ms, before the smaller sets and after.
- Attack 21.30 of the search delays the consumer by 57 ms, against a bound of 50, before the shards and after.
- No test always sees a job that is answered before its state is durable.

## After repair began to yield

- Two members that share two full cores had a p99 of 140 ms with no fault, against 20 to 50 ms on 0.6.0 ([one run](where-catching-up-takes-its-time.md#near-the-cpus-limit)).

## After one sync, early ranges and records

Models that tested or wrote these parts named the following. None has a script.

- If making a segment's file hangs for over 2 s, early ranges wait too.
- In one run of bug 792's script, the member proved a conflict that the script did not expect, and its followers never got the other version.
- The audit's `splits`, mixed with 0.6.0, once broke its check `fetch`. Three later runs did not.
- A wrong `advertise` shows only as the role `joining`.
- The book of records is not in the memory plan. It is a few MB at 2,500 members, by estimate.
- Bug 415's script with `late=3` fails if its sender stalls. Its consumer is under a segment from the trim.

## After tickets, lanes, observers and the one entrance

Models that tested or wrote these parts named the following. None has a script. [The review of keys](review-of-keys.md) has more.

- Five of the simulator's pinned seeds pass without the fixes that they were pinned for, and the other nine are unchecked. Any change of behaviour moves a seed's course, so each needs a direct test.
- Bug 528 was closed by measurement, with no traced cause. Bug 89 was closed with logs in memory, and not tried again on one shared disk.
- Looking up one old slot among tiny blocks took 6 ms, against 4 on 0.6.0, on a busy machine.

## Before 0.7.0

Models that tested or wrote these parts named the following. None has a script.

- An observer that was 3 s old said "slots take 369 ms, but slot-ms is 400" on a chain of 400 ms.
- A node that was catching up waited 10 s for a liar, and did not call again an honest peer that had been down for a second (seed 14953 at 6c29d806).
- Observers got their first blocks up to 9 s late while the RPCs of all members lagged.
- Bug 540's script with `k=2 rate=100000 sets=1200` lost blocks in three of five runs of 6c29d806, on a machine so busy that its senders were 96 to 184 ms late. That is probably bug 932.
- The audit's `big-blocks --shorten 6` failed `caught-up` in its one run on a busy machine, with a log that is below the advised size. The node had logged those blocks in time and then trimmed them, which the check excuses if ranges fill four fifths of the limit. They filled about 810 MiB of 1,024, where it asks for 819.
  Nobody has checked whether the log should have kept more. `cluster --shorten 8 --window-behind 40` and `sized-log --shorten 6 --window-behind 25` each passed once, in 75 s. At eed8c2cf, `load-wipes` had fetches refused as `busy`, and `load` failed on speed on a busy machine.
- At eed8c2cf, four scripts of bugs 82, 244 and 540 failed beside the simulator. They were not run again on a quiet machine.

## From recorded runs under random faults

None of these was traced.

- With `--rpc`, the History of a member that led no slot of an epoch once denied a kept block.
- A spare with a log of 4 MiB stayed at "0 slots to go" for 22 s, and a liar kept a member there for 36 s.
- Sets stayed torn after power cuts, but only in runs where peers may never have had them.
- Beside a liar that is slow or lists blocks falsely, History took over 25 s. A member that was cut off once took 54 s to refuse it.
- An unready spare's proof had not reached three members after 38 s.
- Just after its member was cut off, an observer's History once named a gap where the member refused.

## From the clients

All but the first three are by reading, and none was traced.

- At 64 to 256 kbit/s, `tail --fill` moves three times a late block's bytes, and read_blocks.py drops a sound connection with "ping timeout". Both finish, so no promise is broken.
- On busy cores, `examples_on_slow_link.py` twice got no Ok for a small submission, for which it waits 3 s. In 18 more runs it did not happen.
- An embedded host's descriptors rose from 18 to 20 in 60 restarts.
- With `owners = 1` and a key file, the API shares the peers' thread. A `Signer` that the host gives later, with `set_identity`, can then stop the API as in bug 5604.
- The node signs a new record of its own under the directory's lock, so a `Signer` that hangs just then may hold up `Status`.
- A `Signer` that fails at a start can't open a sealed takeover. The node logs an error, and runs under its configured key.
- An embedded `Follower` that moves to another runtime never repeats a search that the old runtime cancelled.

## From the fixes of those runs' finds

- `late_sets_at_least_memory.py own_k=4 sets=3000 rate=200000` lost a block in one of six runs of f0e872fd, on a busy machine.
- By reading, a submitted or fetched set is not checked against a leader that was corrected while it waited for room. The ledger refuses it, but the owner then forgets its whole slot.
- By reading, an observer whose upstream is unready may move to a thief that has not been replaced yet, and a stranger's repeated `Seek` may crowd out real ones.
- By reading, a History call that is under way when its member is paused for over 3 s may give up the spare, whose lease ends just as the member resumes. A member that was paused or cut off during another's move may deny that one's blocks until its next greeting.

## From later recorded runs, and the operator's tools

None of these was traced.

- Catching up once took 12 s more after a narrow link was freed.
- An early signer with a third of the slots once moved an observer's tip.
- History lacked old blocks after wipes in four runs. Lost logs or epochs would explain that.
- Cursors of 0.2.0 gave the same events in another order.
- Followers of a wiped observer once lacked up to five blocks, which may have been forks.

## After `Produce`, Solana's rules and the three answers

Models that wrote or tested these parts named the following. None was traced.

- In 1 of 17 failovers, a validator led nothing for 12 s after `set-identity`.
- Nothing names a `rotation` that differs between nodes.
- `wait-restart --best` accepts a gap of 0.8 s, and the counts of own slots begin anew at a restart.
- On a machine with no idle core, a restarted member once took 9 s to catch up with two slots.
- By reading, History gives a block without its conflict if no holder can read the proof for 5 s.
- A peer list or delegation from a pipe is read twice if the start has to wait for its port.
- The Rust client's `Blocks` has no bound on the bytes of blocks that wait for a parent.
- After a partition, a node surveys its partners in every round trip for as long as it lacks a disputed parent.

## After the sieve, seats and Solana's gossip

Models that wrote or tested these parts named the following. None was traced.

- While the sieve samples a flood of copies, a 2:2 set whose signature is copied may show one position, and get no check.
- After an overload, up to 38,000 packets were still uncounted a second later. One of five runs with early ranges had a p99 of 82 ms.
- A seat whose first block came a round after another seat's once got a lasting `missing`, and a gap in `history --chain`.
- By reading, a wiped node that gets only later epochs, none with `proposers`, assumes one seat.
- The Python and TypeScript example validators follow only one seat's blocks. A 0.7.0 observer of a chain with seats is not told to upgrade in those words.
- With many parents whose chains were broken, an observer's History took 67 s.
- By reading, a Solana leader's listed addresses get about 800 bytes a second of gossip without ever answering.
- With a lagging RPC and no Turbine, repair from validators once stood still until Turbine was back.
- An observer that starts together with its upstream warns that the upstream's fragments did not come.
- `filter-link` takes a link that is not Ethernet without a word.
