"""A new member on a slow link reads eight old blocks, with skipped slots between them.

Exit 1 if History says that the node is cut off, though its three peers are up. With judge=gap,
exit 1 if it names a gap for a block that they hold. The control has no limit. Options: rate=128kbit
"""

from rigs.basics import CONTROL, opt
from rigs.blocks import Key
from rigs.cluster import main


async def case(net):
    net.flags = dict(window_behind=10, owners=1, log_limit="64MiB")
    (*old, new), absent = net.members(4), Key("absent")
    net.schedule(lambda slot: absent if slot % 2 else old[slot // 2 % 3].key)
    await net.start(old)
    first = net.tip() + 2
    for end, shape in [(first + 16, dict(sets=2, k=32)), (first + 36, dict(sets=1, k=1))]:
        leading = net.lead(old, **shape)
        await net.at(end)
        leading.cancel()
    await net.start([new])
    await net.at(net.tip() + 10)
    if not CONTROL:
        net.throttle([new], opt("rate", "128kbit"))
    code, lines, errors = await new.command("history", first, first + 14, patience=140)
    denied = [it["first_slot"] for it in lines if it.get("reason") == "not_found" and it["id"]]
    net.say(
        f"from {first}, it gave {len(lines)} lines, denied {denied}, and exited {code}:", errors
    )
    return denied if opt("judge", "") == "gap" else "cut off" in str(errors)


main(case)
