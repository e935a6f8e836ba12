# 10121: heavy loss, or lying witnesses, double the bytes that a cluster sends

Status: open

**Trigger.** A cluster of 16 or more loses a tenth of its packets on every hop, or a third of the stake lies as witnesses.

**How it shows.** At round load the model's cost is 4.3 with that loss and 5.2 with those liars, where all 64 positions would cost 2.8. No block is lost.

**Cause.** A witness seems to lack a fragment if either that or the report was lost, which is then a fifth of the time. The bars of three and five accusers do not rise with the loss.
So honest relays are accused, and each gets an understudy. Liars get the same by accusing everyone.

**Why it stays.** The tree has it too: on 200 modelled nodes it costs 4.8 with that loss, and near relays 4.2. Bars that rose with the loss would let liars raise them, by withholding or accusing.

**Test.** `losing_a_tenth_on_every_hop_adds_few_bytes` is expected to fail.

```sh
keelway-model calm --proposers 16 --slot-ms 50 --block-bytes 10MB --upload 25Gbit --loss 10 --no-repair
```
