# 3004: a restart of its upstream strands an observer for good

Status: fixed

Found by a model testing the changes of 0.7.0.

**How it showed.** While its upstream was down, the observer found a relative with one of its keys, which refused it. It never tried the named address again, even after a restart. No release had the fault.

**Cause.** Any node that proved a key became the upstream, and was stored, before it had given a place. Others were tried only if that one could not be reached.

**Fix.** A node becomes the upstream only by a welcome. One that refuses, or that was found elsewhere and stays unready for 10 s, comes last for the next 5 s.

**Test.** `an_observer_goes_back_to_its_upstream_from_a_relative_that_refuses_it`, and `observer_strays_from_upstream.py` in its four ways.
