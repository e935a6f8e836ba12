# 2114: a member at a dead member's address gets every fragment twice

Status: fixed

Found by a model testing clusters without a peer list, at 6c29d806.

**Trigger.** A member stops for good, and another moves to its address.

**How it showed.** It got 17,794 packets, and other members 8,932.

**Cause.** Peers kept the dead member at that address, and a relay sends to each member's.

**Fix.** When a key is proved at an address, any other member that was there has no address until it proves its key again. Keys that take turns are one node's, and stay. With a peer list, the operator's line stands.

**What would not do.** To let the newer record win the address. A liar could date its own far ahead, leave, and starve the next member there.

**Tests.** `an_address_gets_only_the_fragments_of_the_last_member_that_proved_its_key_there` fails without the fix. The script is `address_reused_doubles_stream.py`.
