"""An observer that starts with a new folder on a full disk must wait for room, as others do.

control=1: it has an `identity`, so it makes no key of its own.
"""

from rigs.basics import CONTROL, opt, until, within
from rigs.cluster import main
from rigs.commands import has_ended, last_said, said
from rigs.disks import fill_disk, free_disk, give_disk
from rigs.observers import Observer, keyed, lone_upstream


async def case(net):
    upstream = lone_upstream(net, "upstream", owners=1, log_limit="64MiB")
    net.schedule(lambda slot: upstream.key)
    observer = Observer(net, "observer", upstream=keyed(upstream), owners=1, log_limit="64MiB")
    if CONTROL:
        observer.flags["identity"] = observer.key.write(observer.folder / "key.json")
    give_disk(observer, 128, opt("fs", "tmpfs"))
    await net.start([upstream])
    observer.data.mkdir()
    fill_disk(observer)
    await observer.start(wait=0)
    await until(lambda: has_ended(observer) or said(observer, "waits"), 20)
    free_disk(observer)

    async def is_settled():
        return has_ended(observer) or await observer.ready()

    await within(is_settled, 20)
    net.say("exit code:", observer.process.poll(), last_said(observer))
    return not await observer.ready()


main(case)
