# 821: a member on two cores falls behind its ticketed packets in the largest flood

Status: fixed

Found by `keelway testnet --member 1 --node-cores 2 --consumer-cores 1 --attack bogus-wide --noise 4.8 --veth 2,3,4`.

**Trigger.** Full load on two cores, and senders that offer 2.4 million forgeries a second to a veth whose three receiving cores are nearly full.

**How it showed.** In three runs the node completed 4 of 12 blocks, and its ticketed queue dropped over 100,000 packets. 0.6.0 completed none.
The same flood on loopback cost nothing, and nor did a million a second through the veth, on another machine.

**Cause.** Full load and duty alone take 1.8 of the two cores, and a profile shows no further cost that stands out. Whenever the machine is a little slower, the sockets overflow. They drop long runs, so 5% of the packets cost half of the blocks.

**Tried.** Three changes in [short-of-cpu.md](../short-of-cpu.md#why-two-cores-behind-a-veth-lose-packets) gained nothing. Give a member four cores.
[Random drops before the overflow](../drops-in-runs.md) confirmed the cause on a lone node, and saved most of its blocks. They also drop packets that the sockets would have ridden out, so they were taken back. They were not run behind a veth.

**Test.** `peak_load_beside_liars.py cores=1` shows the cause on a lone node. The flood's senders need over 20 quiet cores.

## Against the promise

The contract gives full load four cores, and peak load eight. The script sends one core about 430,000 packets a second, which is over three times its part of peak load. So it is outside every promise of load.
The promise on tickets names no count of cores, so the row stays for that.

With the fix of [4401](4401-overload-spoils-every-block.md), the script's node finished 16 of 32 blocks where one beside it finished 4. Its `overload` events add up to the kernel's count. The flood behind a veth was not run again.

## With the ring and the sieve

The script's node now takes 0.6 to 0.7 of its core, and finished all 32 blocks in two runs. The build before [the ring](../ring.md) finished 17 on the same machine, with 500,000 drops at its sockets.
The member's flood behind a veth cost no block in three runs, on 1.5 cores. It cost the earlier build none on that machine either, so only the script shows the gain. A node without the ring's rights still needs the cores that it did.
