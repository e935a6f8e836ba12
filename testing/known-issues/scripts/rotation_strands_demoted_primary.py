"""One of four members fails over, so its old primary is a spare with the member's key. At an
epoch's turn the member rotates
its key, and the spare gets the new `primary` and a reload, as docs/moving.md says. Exit 1 if the
spare does not follow the new key 9 s later, or if it is not ready or lacks blocks in the next
epoch.
The control does the same with a peer list, which drops the old key at that second turn.
"""

from rigs.basics import CONTROL, sleep, within
from rigs.blocks import Key
from rigs.cluster import User, main
from rigs.commands import gets_role, report, why_not_ready
from rigs.joining import Epochs, cluster, member


async def case(net):
    *others, demoted = cluster(net, 4)
    old, new = demoted.key, Key("new")
    active = member(net, "spare", demoted, primary=old.text)
    demoted.flags |= dict(spares=active.key.text, config=demoted.folder / "keelway.toml")
    demoted.flags["config"].write_text("")
    epochs = Epochs(
        net,
        30,
        lambda epoch: {key: 10 for key in [n.key for n in others] + [old if epoch < 1 else new]},
        lambda slot: others[slot // 2 % 3].key,
    )
    turn = epochs.first(1)
    lines = [f"{n.key.text} {n.host}:8002 10\n" for n in others] + [
        f"{new.text} {active.host}:8002 10@{turn}\n",
        f"{old.text} {demoted.host}:8002 10 none@{turn}\n",
    ]
    if CONTROL:
        (net.folder / "peers.txt").write_text("".join(lines))
        for n in net.nodes:
            n.flags["entrypoint"] = None
    await net.start(net.nodes)
    user = User(demoted, "--from-slot", net.tip() + 1)
    net.lead(others)
    assert await active.set_identity(old) and await gets_role(demoted, "spare", 6)
    await net.at(turn)
    assert await active.set_identity(new)
    new.write(active.flags["identity"])
    demoted.flags["config"].write_text(f'primary = "{new.text}"\n')
    assert await demoted.call("Reload")
    await net.at(epochs.first(2) - 8)
    it = await report(demoted)
    follows = it["member"]["member_identity"] == new.text
    net.say(
        "late in the first epoch it follows the",
        "new" if follows else "old",
        "key;",
        it["repaired_sets"],
        "sets came by repair",
    )
    await net.at(epochs.first(2))
    if CONTROL:
        (net.folder / "peers.txt").write_text("".join(lines[:-1]))
        for n in net.nodes:
            assert await n.call("Reload")
    await sleep(8)
    wanted = set(net.signed)
    await within(lambda: wanted <= set(user.blocks), 15)
    net.say(
        "ready:", await demoted.ready(), await why_not_ready(demoted), "|", user.account(wanted)
    )
    return not follows or not await demoted.ready() or not wanted <= set(user.blocks)


main(case)
