"""With an early follower on a slow disk, a commit begins while the seal before it is being
written. Consumers get its `block`.
The node is killed, and one bit of that seal is damaged. The commit itself and its witness are
sound.

  flush=100  milliseconds for each flush
  control=1  the same bit is damaged in the commit after the seal

Exit 1 if the node starts, and has lost the block or gives its numbers to other events. A start
that refuses the log is right too.
"""

from rigs.basics import CONTROL, now, opt, sleep, until, within
from rigs.chains import leaders, send_next
from rigs.cluster import Node, main
from rigs.commands import said, starts, verify
from rigs.disks import Drive
from rigs.log_files import commit_heads, flip, mark_of, segments
from rigs.readers import Reader
from rigs.torn_sets import wrap_log


async def case(net):
    leaders(net, 4)
    net.flags |= dict(log_limit="16MiB")
    node, flush = Node(net, "n0"), opt("flush", 100)
    with Drive(node, 64) as drive:
        await net.start([node])
        await wrap_log(net, [node])
        first = net.tip() + 1
        early, tail = (
            Reader(node, "follow", "--early", "--from-slot", first),
            Reader(node, "tail", "--from-slot", first),
        )
        drive.tell("flush", 1000 * flush)
        await send_next(net, [node], 10, sets=1, k=2)
        for _ in range(20):
            block = net.block(slot := max(net.tip(), net.head.slot) + 1, sets=2)
            net.send(block.sets[0].fragments, [node])
            seen = await within(lambda: tail.of(slot, "range"), 5)
            await sleep(seen[0]["at"] + 0.5 + flush / 2000 - now())
            net.send(block.sets[1].fragments, [node])
            await until(lambda: tail.has(block) and early.has(block), 5)
            await node.stop()
            path, at = next(
                (it, at)
                for it in segments(node)[-2:]
                if (at := it.read_bytes().rfind(mark_of(block.sets[1]))) >= 0
            )
            *before, last = [it for it in commit_heads(path) if it[0] < at]
            if before and before[-1][1] == 36 and last[2] == 4096:
                break
            await net.start([node])
            await send_next(net, [node], 10, sets=1, k=2)
        else:
            raise AssertionError("no commit overlapped a seal")
        early.stop()
        tail.stop()
        flip(path, (last if CONTROL else before[-1])[0] + 3)
        net.say(
            "the consumer had",
            [(e["seq"], e["event"]) for e in tail.of(slot)],
            "; `log verify` exits",
            verify(node).returncode,
        )
        if not await starts(node):
            return False
        print(*said(node, "discarding"), sep="\n")
        code, _, error = await node.command("fetch", slot, block.id)
        net.say("fetch exits", code, error)
        again = Reader(node, "tail", "--from-slot", slot)
        net.send(block.sets[1].fragments, [node])
        await within(lambda: again.has(block), 5)
        again.stop()
        old, new = ([(e["seq"], e["event"]) for e in it.of(slot)] for it in (tail, again))
        net.say("once the set has come again, the log has", new)
        return code != 0 or old != new


main(case)
