"""Three members with epochs of 16 s. One byte of the next epoch's file goes bad on the running
entrypoint, and its host gives
that epoch again. A fourth validator has stake from the epoch after that, whose file is sound. It
starts once that epoch has begun.
Exit 1 if it can't join within 12 s. The control damages nothing.
"""

from rigs.basics import CONTROL, until, within
from rigs.cluster import main
from rigs.commands import report, why_not_ready
from rigs.joining import Epochs, cluster


async def case(net):
    first, *_, joiner = nodes = cluster(net, 4)
    epochs = Epochs(
        net, 40, lambda epoch: {n.key: 10 for n in nodes if n is not joiner or epoch >= 2}
    )
    await net.start(nodes[:3])
    net.lead(nodes[:3])
    path = first.data / "epochs" / f"{epochs.first(1)}.host"
    assert epochs.of(net.tip()) == 0
    with path.open("r+b") as file:
        file.seek(60)
        byte = file.read(1)[0]
        file.seek(60)
        file.write(bytes([byte ^ (not CONTROL)]))
    await net.at(epochs.first(1) + 10)
    before = path.read_bytes()
    net.say(
        "SetEpoch again:",
        "Ok" if await first.call("SetEpoch", epochs.message(1)) not in (None, False) else "refused",
        "; file rewritten:",
        path.read_bytes() != before,
    )
    await net.at(epochs.first(2))
    assert await joiner.start()
    # A member is not ready without the leaders of its window, so its host gives past epochs too.
    for epoch in (0, 1):
        await until(lambda it=epoch: joiner.call("SetEpoch", epochs.message(it)), 10)
    has_joined = await within(joiner.ready, 12)
    it = await report(first)
    net.say("joiner: ready", has_joined, "|", await why_not_ready(joiner))
    net.say(
        "the entrypoint's findings:",
        [(f["name"], f["detail"]) for f in it["findings"] if f["name"] != "schedule"],
    )
    return not has_joined


main(case)
