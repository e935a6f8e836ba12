"""An observer names a member as its upstream. Whoever has taken that member's machine, and so its
delegate's key, gives the observer a false schedule and a block under it.

  how=replaced  the validator has delegated to a new key, as the observer's other upstream knows
  how=ended     the delegation has ended, but the thief's peer list had named a next key before

Exit 1 if the observer's consumer gets that block.
"""

from rigs.basics import CONTROL, opt, sleep, within
from rigs.blocks import Key, flat
from rigs.chains import write_schedule
from rigs.cluster import Consumer, Node, main
from rigs.commands import delegate


async def case(net):
    net.flags |= dict(owners=1, log_limit="64MiB", observers=1)
    ends, thief = opt("how", "replaced") == "ended", Key("thief")
    stolen, honest, third = net.members(3)
    net.schedule(lambda _: honest.key)
    last_slot = net.tip() + 25 if ends else 4000
    delegate(stolen, stolen.key, last_slot)
    if ends:
        stolen.flags["peers"] = stolen.folder / "peers.txt"
        stolen.flags["peers"].write_text(
            f"{stolen.key.text} {stolen.host}:8002 100 none@{last_slot + 1}\n"
            f"{thief.text} {stolen.host}:8002 100@{last_slot + 1}\n"
            f"{honest.key.text} {honest.host}:8002 100\n"
            f"{third.key.text} {third.host}:8002 100\n"
        )
    await net.start([stolen, honest, third])
    named = [f"{it.key.text}@{it.host}:8002" for it in (stolen, honest)]
    observer = Node(net, "observer", upstream=named, schedule=None, peers=None, identity=None)
    await net.start([observer])
    user = Consumer(observer)
    if ends:
        assert net.tip() < last_slot
        await net.at(last_slot + 5)
        stolen.flags |= dict(identity=thief.write(stolen.folder / "thief.json"), delegation=None)
    else:
        new = Node(net, "new", stolen.key)
        net.cut([stolen], [honest, third, new])
        delegate(new, stolen.key, last_slot)
        await net.start([new])
        await sleep(5)

    await stolen.stop()
    if not CONTROL:
        net.leader = dict.fromkeys(net.leader, thief)
    write_schedule(net, stolen.folder / "schedule.json", 0, 4000)
    await stolen.start(schedule=stolen.folder / "schedule.json")
    net.leader = dict.fromkeys(net.leader, thief)
    for _ in range(20):
        await net.at(slot := net.tip() + 1)
        net.send(flat(net.block(slot)), [observer])
    has_false_block = await within(lambda: user.blocks, 1)
    net.say("false blocks:", len(user.blocks))
    assert has_false_block or await observer.ready(), (observer.folder / "log").read_text()
    return has_false_block


main(case)
