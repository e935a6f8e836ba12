# 528: forgeries in pairs delay delivery more than on 0.5.0

Status: open

Found by a model that compared 0.6.0 with 0.5.0.

**Trigger.** Full load and 500,000 forgeries a second in pairs, on four 2.1 GHz cores with AVX2.

**How it showed.** The p99 of delivery was 67 and 88 ms. In turn, 0.5.0 gave 37 and 42.

**Cause.** Not traced.

**Test.** None in CI, since it is a matter of speed. `bench/node.py groups --siblings 2` is the nearest case.
