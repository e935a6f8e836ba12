# 976: an observer goes on trusting a delegate that has been replaced

Status: fixed

Found by a model testing delegation.

**How it showed.** An observer named a member as `KEY@ADDR`, and a thief with that member's delegate's key answered there. The validator had delegated to a new key, and the observer's other upstream knew. Yet the observer took the thief's schedule, and delivered 18 of 20 blocks that the thief had signed.

**Cause.** A replacement spreads with the members' records, and an observer has none.

**Fix.** An observer whose trusted upstream is a delegate asks others whether that delegation has been replaced: at each call, before it takes new leaders, and every 10 s. It asks its other upstreams, and up to eight contacts that the upstream named. It keeps the earliest of those, since a thief would name nobody honest. The answer is signed by the member. It cuts the thief off, is stored, and lets any other upstream correct the leaders that came under that key.

**Test.** `an_observer_drops_a_replaced_delegate_for_good_and_lets_others_correct_its_leaders`, and `observer_trusts_stolen_key.py`.

**Cost.** Up to 15 short calls every 10 s for each upstream that is a delegate, and up to 1.5 s before its leaders are taken.

**What no design can fix.** An observer that can reach nobody but the thief sees just what it would see if there had been no theft. And until the validator replaces it, the stolen key is the delegate. Leaders that it gave for slots which no other upstream has stay until the new delegate is reached.
