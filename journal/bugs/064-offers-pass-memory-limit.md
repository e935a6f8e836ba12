# 64: liars' offers take the node past `memory-limit`

Status: fixed

Found by a model testing with listed peers that lie (`offers_pass_memory_limit.py`). Three of them took a node past 256 MiB in 97 s.

## Cause

An offer could have an id and 32,768 ranges, and offers with an id, or behind the window, were kept without a bound.

## The fix

The check of a poll's answer keeps one range for an offer with an id, and 8,192 further ranges in all, as an honest answer has. A partner's offers, late offers and debt are each cut to 17,408 slots,
and past 32,768 ranges the older ones keep their first range. Capacity is counted and not length, since trimming an offer frees nothing.
Refusing such answers would have been as safe, but cutting them can't misjudge another release.

## Tests and runs

`a_poll_keeps_no_more_ranges_than_an_honest_answer_has` and `what_is_kept_of_a_partners_offers_is_bounded`. The script passes.
Each new test was seen to fail with its defence taken out, and `testing/planted/faults.toml` has the first fault.

## Cost

None for honest peers. By arithmetic a liar can still take a few MB while it is a partner.
