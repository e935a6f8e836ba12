# 2205: one upstream's fast clock makes `follow --live` skip blocks

Status: fixed

Found by a model testing observers.

**How it showed.** `fast_upstream_moves_present.py`. The second upstream's clock was 45 s fast. The follower never gave the blocks of those 45 s, which the observer logged on time.

**Cause.** The highest tip of any trusted upstream wins, and a live call started there.

**Fix.** That of [bug 2204](2204-a-live-follower-starts-at-a-wrong-tip.md), since an upstream's tip takes the same way as an RPC's. The observer's tip may still be the higher one, but it only widens the window.

**Tests.** Those of bug 2204, and the script in both its forms.
