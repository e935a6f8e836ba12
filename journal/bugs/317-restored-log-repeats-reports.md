# 317: restored log repeats reports

Status: open

**Found by** a model checking a record of clients' requests, on real processes of 38d7eb0. No fix has been tried. The cause is from reading, and its lines are those of that commit.

**Trigger.** A consumer resumes on a restored log, leaves before it has read it again, and returns.

**How it shows.** A `restart` or `drop` repeats without `maybe_had`.

## The tester's record

- Kind: wrong answer, small. B9, E5, E8, A8, SPEC 4 ("any other event that may be a repeat says so too"). What is left of row 37.
- Trigger: a node is restored from a copy that predates its last start. The consumer resumes there, and leaves for another node before it has read the old part of the log again (a long log takes many batches). Later it comes back.
- Got: the same `restart` (same `seq` and time) twice, `maybe_had` false. In random run seed 200 also a `drop`. Right: not at all, or with `maybe_had`.
- Runs: 3 of 3. Control (it reads to the end before it leaves): once.
- Cause: stream/src/cursor/moves.rs `change_log`. `logs_left` keeps only (mark, next_seq), so `Backlog::Shared` is lost on leaving. On the return `is_rest_new` is true, and nothing filters or doubts the rest.
  By reading, the same happens with no change of log at all: a cursor that is in the shared part of a clone is taken by the original as its own (start.rs `at_cursor`), with the clone's `until_seq`.
- Fix: don't note a log in `logs_left` as "read up to here, the rest is new" while a `Shared` backlog is unfinished (keep the backlog's bounds with the entry, or set `has_forgotten_a_log`).

## The script

It uses the rigs of the shared fault scripts, and has yet to be ported to testing/known-issues, so CI does not run it.

```python
"""restored_log_repeats_reports.py KEELWAY [control=1]        (needs grpcio-tools and KEELWAY_SRC)

A consumer has read a's `restart`. Then a is restored from a copy. The consumer resumes on a, saves the first batch's cursor, fails over to b, and returns.
It must not get that `restart` again without `maybe_had` (B9, E5, E8, A8). Control: it reads a to its end before it fails over.
"""
import record_check as rc
from more_rig import *

async def case(net):
    rc.load_proto(net.folder); pb = rc.pb
    net.flags = dict(window_behind=40); a, b = net.members(2); net.schedule(lambda slot: [a, b][slot % 2].key); await net.start([a, b]); events, cursor = [], None
    async def read(node, is_brief=False):
        nonlocal cursor; got = []
        async with rc.channel(node) as ch:
            try:
                async for batch in ch.unary_stream("/keelway.v1.Keelway/Subscribe", pb.SubscribeRequest.SerializeToString, pb.EventBatch.FromString)(pb.SubscribeRequest(cursor=cursor), timeout=3):
                    got += map(rc.event_of, batch.events); cursor = batch.cursor
                    if is_brief: break
            except rc.rpc.aio.AioRpcError as error: assert error.code().name == "DEADLINE_EXCEEDED", error
        events.extend(got); net.say(node, "gave", len(got), "events;", [{k: e[k] for k in ("event", "seq", "unix_us", "maybe_had")} for e in got if e["event"] == "restart"])
    async def blocks(count, **shape):
        for _ in range(count): await net.at(slot := net.tip() + 1); net.send([f for one in net.block(slot, **shape).sets for f in one.fragments], [a, b])
        await sleep(1)
    async def start(): await a.start(); assert await until(a.ready, 30)
    await blocks(12, sets=200, k=1)  # So that one batch does not read all of the log.
    await a.stop(); await start(); await blocks(2)
    await a.stop(signal.SIGTERM); shutil.copytree(a.data, a.folder / "copy", ignore=shutil.ignore_patterns("*.sock")); await start(); await blocks(2)
    await read(a); assert sum(e["event"] == "restart" for e in events) == 1
    await a.stop(signal.SIGTERM); a.wipe(); (a.folder / "copy").rename(a.data); await start()
    await read(a, not opt("control", 0)); await read(b); await read(a)
    return sum(e["event"] == "restart" and not e["maybe_had"] for e in events) > 1
main(case)
```
