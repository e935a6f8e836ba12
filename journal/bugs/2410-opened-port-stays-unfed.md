# 2410: an observer whose port was closed stays unfed for as long again

Status: fixed

Found by a model testing observers.

**How it showed.** The UDP port was opened after 51 s. No fragment came for 52 s more, and `status` still blamed the firewall.

**Cause.** The secret was sent only at renewals whose number is a power of two.

**Fix.** It is also sent at every 16th, which is each 3.2 s.

**Test.** `a_port_that_opens_late_is_challenged_within_16_renewals`, and `opened_port_stays_unfed.py`.

**Cost.** A caller can have up to three datagrams of 24 bytes a second sent to a port of its own address, by sending 50 larger messages.
