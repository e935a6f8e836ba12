# 63: one liar keeps an owed slot from ending

Status: fixed

Found by a model testing with a listed peer that lies (`liar_holds_gap_back.py`). No `gap` had come after seven windows.

## Cause

One true old block made a partner believed until it failed an offer, and it could put that off by trickling junk. Meanwhile it held every hole that it had not listed yet.

## The fix

A partner's hold is renewed only for 4 s after its last checked bytes, and live sets don't keep up the credit for old ones. Time does not count in which the node is catching up or has no room for answers.
A peer that goes on giving true old sets still holds what it offers, as the promise to end no slot while a delivering partner offers it demands.

## Tests and runs

`a_partner_that_has_stopped_delivering_holds_no_slot_open`. The script passes.
Each new test was seen to fail with its defence taken out, and `testing/planted/faults.toml` has that fault.

## Cost

A slot that waits behind a block from a very slow holder can end first, and then comes as `late`.
