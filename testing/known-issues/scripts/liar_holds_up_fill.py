"""Four members. A new one's consumer fills 12 blocks from before its log began, all of which two
honest members hold. The fourth
lists a made-up block in each of `lies` skipped slots among them, and gives none.
Exit 1 if the fill lacks an honest block after `patience` seconds. In the control that member
lists nothing.

Options: lies=1 how=silent|busy patience=60
"""

from rigs.basics import CONTROL, now, opt, within
from rigs.chains import chain_to, leaders
from rigs.cluster import Consumer, main
from rigs.mock_peer import CATCHING_UP, Mock, Whole, serve


async def case(net):
    leaders(net, 4)
    net.flags = dict(window_behind=8, owners=1, log_limit="64MiB")
    node, *holders, liar = net.members(4)
    false = {}

    async def script(request, link):
        if request.kind == "Blocks" and link.peer == node.key.public:
            return serve(false, request)
        if request.kind == "Chain" and request.slot in false:
            return dict(silent=None, busy=CATCHING_UP)[opt("how", "silent")]
        return serve({}, request)

    await Mock(liar, script).start()
    await net.start(holders)
    first = net.tip() + 2
    skipped = range(first + 2, first + 2 + opt("lies", 1))
    wanted = set(range(first, skipped.stop + 10)) - set(skipped)
    chain_to(net, lambda slot: None if slot in skipped else [node, *holders])
    if not CONTROL:
        false |= {slot: Whole(liar.key, slot, None) for slot in skipped}
    await net.at(max(wanted) + 14)
    await net.start([node])
    fill, began = Consumer(node, "--from-slot", first, fill=True), now()
    await within(lambda: wanted <= set(fill.blocks), opt("patience", 60))
    net.say(f"after {now() - began:.0f} s,", fill.account(wanted))
    assert (await node.command("fetch", skipped.stop, net.signed[skipped.stop].id))[0] == 0
    return not wanted <= set(fill.blocks)


main(case)
