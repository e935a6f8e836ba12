# One account for each slot

The work on bug [540](bugs/540-dear-honest-sets-past-the-cpu.md). Unless a table says otherwise, runs are single ones on a Zen 5 VM whose other cores were all compiling.
`KEELWAY_CPU=avx2` makes the node's one worker slow enough there to be short of time.

## What a trace showed

We printed the pool, the queue of reports and each slot's bytes every 25 ms. The bug's file had blamed the CPU. In its first row the packets never waited for 2 ms.

1. **A liar's drops closed the queue of reports to small sets.** Drops wait for their pace in a quarter of the queue, and the dearest slots had room only up to a quarter. So complete honest 2:2 sets were not recovered.
2. **Those sets then pinned every page.** Dropping the liars' sets gave no memory back, so the pool, which is measured from the resident size, fell from 65 to 17 MB. The honest slot's waiting sets passed an eighth of it, and its packets were put aside.
3. **Nothing could lie aside,** since the sets had filled the pool. A packet that was put aside was turned away in the same batch.
4. **With the worker short of time, the honest slot was the dearest.** Its sets have two packets and the liars' seven. Only the liars' sets never finish, and no rule looked at that.
5. **A set's age ran on the worker's clock.** If the wait in the sockets grew by 50 ms, a set whose second half came 100 ms later was dropped as old, with that half already in the socket. This is from reading, and a test shows it.
   It fits the bug's last row, which came with the fix that gave the worker more sets to open. That row did not fail in our runs, so we have no trace of it.

## The design

A slot is charged for the sets that it opens, for those that are dropped, and for what its unfinished ones hold. Its price divides that by its own packets plus the average slot's.
The second term is what lets one rule stand for two. Without it the price is the old cost for each packet, under which honest tiny sets always lose. With only it, 55 lying slots get 55 shares.

It replaced four rules: packets for each set by the growth of the wait, light slots, lone parity, and outrunning the drops. It also ranks the packets that are aside.
The rules for a pool that is 7/8 full of young sets, for sets that wait for recovery, for the host and for the queue of reports stay.

## Steps, and what each gave

| Step | Result |
| --- | --- |
| The account alone, for time and memory, with a drop at three times an opening | 55 slots that open sets in turn pushed out a young set, since each fresh slot is within its share. So the rule for lone fragments in a full pool stayed |
| Slots that are over their share stop before the pool is full | First row: 2 blocks of 4 lost, from 3 |
| **Drops don't count against a slot's room for reports** | First row: none lost. With AVX2, rows 2 and 3 lost 2 and 1 |
| Packets aside always have 1/32 of the pool | Honest lone fragments beside 280,000 lying ones a second pass in the model of the pool. Rows 2 and 3 lost 1 and 2 |
| **A drop costs six openings, held bytes count, and a cheap slot's packets come back at once** | Rows 2 and 3: 1 block lost in four runs. That run had six slow syncs |

The last three changes were not tried apart.

## Wrong guesses

- **Equal shares of time would do.** In the third row the honest slot opens nearly twice as many sets as each liar.
- **Putting packets aside is nearly free.** It needs fresh pages, which are dear in a VM. Honest 4:4 sets at 550,000 packets a second were recovered at 45,000 a second until the sockets were half full, and at 15,000 once they were put aside.
  So a slot with six packets for each set now gives way only when another slot is sending that gains by it.
- **A flood of new sets is known by its rate.** Once liars are held back, the rate is low and the pool still fills with their sets. It now goes by their number.

## Tests that changed

| Test | Change |
| --- | --- |
| `late_workers_put_off_only_lone_parity_that_finishes_no_set_and_is_no_duty` | Its rule is gone. Its promise, that such a block is not lost, is `late_workers_lose_no_block_whose_sets_are_opened_by_lone_parity` |
| `a_slot_whose_young_sets_wait_for_late_halves_opens_more_while_memory_is_short`, `a_slot_that_may_open_no_set_still_has_its_rival_version_reported` | They checked that memory was short by packets being turned away. Those now wait aside, so they check that fewer were accepted than sent |

## Relay duty

The rule for lone parity had spared a fragment that the node must relay, and the account did not. So an honest slot of small sets had its duty put aside once the workers were 2 ms late beside a cheaper slot.
A test showed 900 of 1,000 such fragments aside. Duty now passes the rule for time. A liar can send nothing but one node's duty, and all is duty on a node with a spare, so the slots
that are over their share get 1,024 recent openings between them. Only authentic fragments use those up.
`late_workers_put_off_no_relay_duty_of_an_expensive_slot_until_the_expensive_slots_pass_one_bound` failed without the exemption, and without the bound.
The old test also asserted that lone data, 1:1 sets and whole parity were never put off. The account treats those like any other opening, on purpose.
