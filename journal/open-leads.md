# Leads that nobody has followed

Three models that tested 38d7eb0 saw these and had no time for them. The scripts that they name were not kept.

## From the operator's tools

- The new build still calls itself 0.5.0, so `status` can't show who is upgraded.
- Once, after random failovers in a list of one member, one node gave no `gap` where two others did.

## From the record of clients' requests

- While the host is silent (also just after a start), one early signer moved Status's tip 8 slots past the chain, across others' turns (seed 2002 of the old checker). docs/outages.md says "only across their own turns". No wrong event came of it.
- Once, on overloaded cores, the Python example lacked the last 25 blocks of fill_under_load.py 25 s after the chain's end. With 55 s it lacked none.

## From the core

- Under 1,200 old packets a second, old conflicts came 10 s late, or only after the flood.
- In one run under load, blocks never came after cuts longer than every log. Trimming is the likely cause, but that was not confirmed.
