# 970: an observer whose upstreams all withhold gets nothing for half a minute

Status: fixed

**Found by** the network model, before any release: once, 30 sampled sets had not come 15 s after the last. The fault was the product's.

**How it showed.** Among 24 real observers, the one whose eight upstreams began to withhold waited 24 s for its next block. It then got all of them. Other runs of the model lacked no set, but had waits of up to 17.5 s.

**Cause.** With no set at all there is nothing to audit, so the observer could not tell withholders from an idle chain, and tried one new upstream every 2 s. Nor did it call a node again within 30 s, the entrypoint included.

**Fix.** Each node says whether fragments come to it. A starved observer that hears so gives up its upstreams ever faster, and one without a new node to try calls the old ones again after 1 s.
The first part alone mended the model, and left the real observer at 24 s. With both it waits 3.7 s, and 4.2 s if 16 of the 24 withhold.

**Test.** `observer_among_withholders.py`, in testing/known-issues/scripts, and `an_observer_whose_upstreams_all_withhold_soon_finds_one_that_does_not`.
