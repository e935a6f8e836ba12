# 58: one liar stops an outage's fill with false sizes

Status: fixed

Found by a model testing with a listed peer that lies.

## How it showed

Blocks that honest peers held never came. In `false_size_ends_fill.py` one offer of 65,536 indices ended the fill. In `liar_stops_outage_fill.py` the liar left requests open for slots of that size,
and no other slot was ever asked for.

## Causes

The budget gave up the rest of an outage when one claimed size did not fit, summed the claimed sizes of all slots with an open request, and stopped the whole lane at the first refusal.
A request could stay open for ever, because a reply could skip older calls, and any answer renewed the partner's one deadline.

## The fix

- A claimed size decides about that offer alone. If it can't fit it is dropped, and the next slot is tried. The same holds for late blocks, where one false size also blocked all others.
- Open requests count with the indices that they ask for, which the allowance bounds.
- The rest of an outage is left to History only once the room is less than the mean of its logged blocks.
- A reply that is not to the oldest open call ends the connection. Every poll, survey and request has 10 s of its own, less the time in which this node held answers up.

Never ending an outage, and only dropping offers, was considered. Each survey then offers the same slots again, and the outage either never lapses or gets a new budget every 10 s.

## Tests and runs

`a_false_size_costs_an_outage_none_of_its_blocks` and `a_partner_that_leaves_one_call_open_is_replaced_whatever_else_it_answers`. A test of `OpenCalls` asserted that a reply may skip calls, and now asserts that it may not.
The first version of the test of sizes passed without the fix, because all true blocks were asked for before the false one was judged. Both scripts pass.
Each new test was seen to fail with its defence taken out, and `testing/planted/faults.toml` has that fault.

## Cost

A fill can pass half of the log by the unasked rest of the blocks that are under way. Near the limit, a smaller block can take the place of an older one. Every release answers calls in order, so the protocol is the same.

## What the fix broke

A model testing it found that an outage whose later blocks are larger than its first got a second half of the log. Each large offer was dropped, nothing was left to History, and after 10 s the outage was forgotten.
An outage that has spent over half of its budget and then refuses a block is now remembered. Leaving its rest to History instead would have let one false size cost the blocks of a holder that is away.
`an_outage_whose_later_blocks_are_larger_gets_no_second_budget_after_a_pause` failed before that.
