# 66: on a slow chain, a slot expires while the member is cut off

Status: fixed

Found by a model that checked a record of clients' requests (`expires_while_cut_off.py`).

## Cause

A cut stops the timers, but on a slow chain a slot's timer runs out while it is still in the window. It then expired on leaving the window, whatever the contact.

## The fix

The window says whether the timers stand still, and no slot expires for having left it meanwhile. Holding the window's `expire_below` back would also have changed what is closed and where a log begins.

## Tests and runs

`a_slot_whose_timer_ran_out_in_the_window_does_not_expire_during_a_cut`. The script passes.
Each new test was seen to fail with its defence taken out, and `testing/planted/faults.toml` has that fault.

## Cost

None. Such a slot expires as soon as a peer answers, so its block may come as `late`.
