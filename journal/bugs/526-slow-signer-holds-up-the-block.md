# 526: a slow signer holds up the leader's whole block

Status: fixed

**Found by** a model that read 0.6.0's relay.

**How it showed.** With a signer that takes 5 ms and one dead member, the leader's blocks were 49 to 819 ms late.

**Cause.** The thread that sends every fragment also signed the permits, one for each position of a run.

**Fix.** A thread of its own signs them, and is given no more than it can sign in 50 ms. Any other fragment stays with its relay, or with the leader if the duty is its own.
A round waits for its permits only if they should take under 2 ms, and then for at most 20 ms.

**What failed.** At first no round waited. On a local network the substitutes then recovered the set before their permits came, and took none. `a_block_needs_no_repair_when_most_relays_are_dead` caught that.

**Test.** `a_signer_that_hangs_holds_up_only_the_fragments_that_need_a_permit`.

**What is left.** A slow signer still replaces few relays: 200 positions of runs a second at 5 ms. The erasure code covers the others, up to half of the duty. Permits that need no signature would end that.
