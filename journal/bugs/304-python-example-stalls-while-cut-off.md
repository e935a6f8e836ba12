# 304: python example stalls while cut off

Status: open

**Found by** a model checking a record of clients' requests, on real processes of 38d7eb0. No fix has been tried. The cause is from reading, and its lines are those of that commit.

**Trigger.** The Python example needs History while its node is cut off or busy.

**How it shows.** It stores nothing meanwhile, and loses what the log trims.

## The tester's record

- Kind: lost data, stall. A12, and the example's own "Kill this program or the node at any moment and start it again: no block is lost".
- Trigger: ordinary faults. The example has an unread `gap`, `expired` or `lost` (here it was down for 7 s, in which one unfinished slot expired), and its node reaches no peer (here the other of two members is down). The node goes on logging and delivering the leaders' blocks.
- Got: the example stores nothing for as long as the peer is down ("waiting: cut off ..."). The log trims meanwhile, and 47 or 48 blocks that the node had delivered are lost to it for ever. `tail --fill` beside it, stopped and started at the same times, lacks none.
- Runs: 3 of 3. Control (no unfinished slot): lacks none. In random runs (seeds 201, 405, 602) the same stall came from `busy`, for 30 to 60 s on a calm cluster: see bug 319.
- Cause: examples/python/read_blocks.py `apply` and `apply_batch` call History (and FetchBlock) inside the batch's transaction, and any refusal undoes the batch, which then comes again.
- Fix: on `catching_up` or `busy`, `note_missing` the slots and go on. `ask_again` then gets them. The same for `fetch_late`.

## The script

It uses the rigs of the shared fault scripts, and has yet to be ported to testing/known-issues, so CI does not run it.

```python
"""python_example_stalls_while_cut_off.py KEELWAY [control=1]        (needs grpcio-tools and KEELWAY_SRC)

The example is killed for a few seconds, in which its node logs that an unfinished slot has expired. The node's peer goes down, and the example is started again.
The node goes on logging the leaders' blocks. The example must store them (A12: "no block is lost"), as `tail --fill` beside it does. Control: no unfinished slot.
"""
import sqlite3
from more_rig import *

async def case(net):
    net.flags = dict(window_behind=12, log_limit="4MiB"); nodes = a, b = net.members(2); keys = [Key(f"leader{i}") for i in range(3)]; net.schedule(lambda slot: keys[slot % 3]); await net.start(nodes)
    db, out = net.folder / "blocks.db", net.folder / "out"
    example = lambda: subprocess.Popen([sys.executable, "-B", "-u", Path(os.environ["KEELWAY_SRC"]) / "examples/python/read_blocks.py", a.data, db], stdout=out.open("a"), stderr=subprocess.STDOUT)
    stored = lambda: {slot for slot, in sqlite3.connect(db).execute("SELECT slot FROM blocks")}
    async def chain():
        while True: await net.at(slot := net.tip() + 1); net.send([f for one in net.block(slot, sets=5).sets for f in one.fragments], nodes)
    process, log, fill = example(), Consumer(a, name="log"), Consumer(a, fill=True); lead = asyncio.ensure_future(chain())
    assert await until(lambda: out.read_text().count("block ") > 3, 30); process.kill(); await fill.stop()
    lead.cancel(); await net.at(slot := net.tip() + 1); half = Block(net.leader[slot], slot, net.head)
    if not opt("control", 0): net.send(half.sets[0].fragments, nodes)
    lead = asyncio.ensure_future(chain()); await until(lambda: slot in log.abandoned(), 9)
    await b.stop(); net.say("the peer is down, and the example starts again"); process = example(); fill.begin(a); await sleep(opt("down", 35))
    net.say("the example has", spans(stored()), "and says", out.read_text().splitlines()[-1][:100]); await b.start(); await sleep(8); lead.cancel(); await sleep(25)
    lost = set(log.blocks) - stored(); net.say("in the end the node has given", spans(log.blocks), "; the fill lacks", spans(set(log.blocks) - set(fill.blocks)), "; the example lacks", spans(lost))
    return lost
main(case)
```
