"""The cases that every client must pass."""

import json
import os
import shutil
import socket
from collections.abc import Callable
from itertools import accumulate
from random import Random

from rig import CHAIN_VERSION, FOREIGN_SLOTS, Line, Node, Process, Rig, own_address, wait_until
from tiny_blocks import node_with_long_chain, tiny_block

from keelway import BlockRef, Follower, Keypair, messages

CASES: list[Callable[[Rig], None]] = []
# A parent below slot 1, from which the followers start.
UNWANTED = BlockRef(0, b"u" * 32)


def case(run: Callable[[Rig], None]) -> None:
    CASES.append(run)


def batch(seed: int, size: int = 40_000) -> bytes:
    """By default it takes two sets."""
    return Random(seed).randbytes(size)


def read_ranges(follower: Process, slot: int, size: int) -> bytes:
    data = b""
    while len(data) < size:
        part = follower.next("range")
        assert part["slot"] == slot
        data += bytes.fromhex(part["data"])
    return data


def expect_rest(follower: Process, block: BlockRef, rest: bytes) -> None:
    """The next events are these bytes, and then the block."""
    data = b""
    while (line := follower.next("range", "block"))["kind"] == "range":
        assert line["slot"] == block.slot
        data += bytes.fromhex(line["data"])
    assert data == rest and (line["slot"], line["id"]) == (block.slot, block.id.hex())


def expect_whole(follower: Process, block: BlockRef, data: bytes) -> list[int]:
    line = follower.next("block")
    assert (line["slot"], line["id"]) == (block.slot, block.id.hex()), (line["slot"], block.slot)
    assert bytes.fromhex(line["data"]) == data
    return list(line["batch_ends"])


def small_chain(node: Node, slots: range) -> list[BlockRef]:
    chain: list[BlockRef] = []
    for slot in slots:
        chain.append(node.lead(slot, chain[-1] if chain else None, batch(slot, 100)))
    return chain


@case
def gives_each_byte_once_across_a_kill_a_wipe_and_a_failover(rig: Rig) -> None:
    first, second = rig.node("first"), rig.node("second")
    follower = rig.drive("events", [first, second], from_=1)
    follower.next("wait")
    one = first.start().lead(1, None, batch(1))
    expect_rest(follower, one, batch(1))

    first.kill()
    two = first.start().lead(2, one, batch(2))
    expect_rest(follower, two, batch(2))

    with first.leading(3, two, batch(3)):
        assert read_ranges(follower, 3, len(batch(3))) == batch(3)
        first.wipe()
    three = first.start().lead(3, two, [batch(3), batch(30)])
    expect_rest(follower, three, batch(30))

    with first.leading(4, three, batch(4)):
        assert read_ranges(follower, 4, len(batch(4))) == batch(4)
        first.kill()
    second.start().lead(3, two, [batch(3), batch(30)])
    expect_rest(follower, second.lead(4, three, [batch(4), batch(40)]), batch(40))


@case
def never_splices_two_versions(rig: Rig) -> None:
    first, second = rig.node("first").start(), rig.node("second")
    watcher = rig.drive("events", [first], from_=1, early=True)
    follower = rig.drive("blocks", [first, second], from_=1)
    with first.leading(2, None, batch(2)):
        read_ranges(watcher, 2, len(batch(2)))
        # This block comes behind those ranges, so it shows that the follower has them.
        expect_whole(follower, first.lead(3, None, b"3"), b"3")
        first.kill()
    expect_whole(follower, second.start().lead(2, None, batch(20)), batch(20))


@case
def leaves_a_node_that_hangs(rig: Rig) -> None:
    first, second = rig.node("first").start(), rig.node("second")
    follower = rig.drive("blocks", [first, second], from_=1)
    one = first.lead(1, None, b"1")
    expect_whole(follower, one, b"1")
    first.pause()
    second.start().lead(1, None, b"1")
    expect_whole(follower, second.lead(2, one, b"2"), b"2")


@case
def waits_for_a_lone_node_that_hangs(rig: Rig) -> None:
    node = rig.node("node").start()
    follower = rig.drive("events", [node], from_=1)
    one = node.lead(1, None, b"1")
    expect_rest(follower, one, b"1")
    node.pause()
    assert "heartbeat" in follower.next("wait")["why"]
    node.resume()
    expect_rest(follower, node.lead(2, one, b"2"), b"2")


@case
def leaves_a_node_that_is_cut_off(rig: Rig) -> None:
    members = [(*rig.new_key(f"key{it}"), own_address()) for it in range(2)]
    rig.write("peers.txt", "".join(f"{name} {at} 1\n" for _, name, at in members).encode())
    first, peer = (
        rig.node(f"member{it}", "--peers=peers.txt", f"--identity={key}", f"--listen={at}")
        for it, (key, _, at) in enumerate(members)
    )
    first.start()
    peer.start()
    wait_until("the member is ready", lambda: first.client.status().ready)
    second = rig.node("second")
    follower = rig.drive("blocks", [first, second], from_=1)
    expect_whole(follower, first.lead(1, None, b"1"), b"1")
    peer.kill()
    expect_whole(follower, second.start().lead(2, None, b"2"), b"2")


@case
def starts_at_the_present(rig: Rig) -> None:
    node = rig.node("node").start()
    old = node.lead(1, None, b"old")
    follower = rig.drive("blocks", [node])
    wait_until("it follows", lambda: node.client.status().subscribers)
    expect_whole(follower, node.lead(12, old, b"new"), b"new")


def parents_first(rig: Rig, memory_limit: int | None) -> None:
    scratch, node = rig.node("scratch").start(), rig.node("node").start()
    one = scratch.lead(1, None, batch(1))
    follower = rig.drive("blocks", [node], from_=1, memory_limit=memory_limit)
    two = node.lead(2, one, [batch(2), batch(20, 7)])
    three = node.lead(3, two, batch(3))
    node.lead(4, three, b"")
    node.lead(6, BlockRef(5, batch(5, 32)), b"its parent is made up")
    expect_whole(follower, node.lead(7, UNWANTED, b"7"), b"7")

    node.lead(1, None, batch(1))
    expect_whole(follower, one, batch(1))
    ends = expect_whole(follower, two, batch(2) + batch(20, 7))
    assert ends[:2] == [40_000, 40_007] and set(ends[2:]) <= {40_007}, ends
    expect_whole(follower, three, batch(3))
    assert follower.next("block")["slot"] == 4
    expect_whole(follower, node.lead(8, three, b"a fork"), b"a fork")


@case
def gives_parents_first(rig: Rig) -> None:
    parents_first(rig, None)


@case
def gives_parents_first_with_no_memory_for_children(rig: Rig) -> None:
    parents_first(rig, 1)


@case
def links_blocks_across_a_long_halt(rig: Rig) -> None:
    resumed = 200_000
    slots = [*range(20), *range(resumed, resumed + 20)]
    entries = [{"slot": slot, "leader": rig.identity} for slot in slots]
    rig.write("schedule.json", json.dumps({"leaderScheduleEntries": entries}).encode())
    node = rig.node("node").start()
    last = node.lead(1, None, b"last")
    node.client.set_tip(resumed)
    first = node.lead(resumed, last, b"first")
    second = node.lead(resumed + 1, first, b"second")
    chain = [(last, b"last"), (first, b"first"), (second, b"second")]
    for from_slot in 1, 2:
        follower = rig.drive("blocks", [node], from_=from_slot)
        for block, data in chain[from_slot - 1 :]:
            expect_whole(follower, block, data)

    # A validator that has its root from a snapshot, beside a node that has no block so old.
    new = rig.node("new").start(resumed)
    child = new.lead(resumed + 2, last, b"child")
    expect_whole(rig.drive("blocks", [new], from_=2), child, b"child")


@case
def asks_at_once_for_all_that_it_has_dropped(rig: Rig) -> None:
    """Bug 12503. A call for each block would be slower than the chain."""
    scratch, node = rig.node("scratch").start(), rig.node("node").start(tip=50)
    chain = [scratch.lead(1, None, b"1")]
    for slot in range(2, 50):
        chain.append(node.lead(slot, chain[-1], batch(slot, 100)))
    last = node.lead(50, UNWANTED, b"last")
    with node.relay() as (relay, requests):
        follower = rig.drive("blocks", [relay], from_=1, memory_limit=1)
        expect_whole(follower, last, b"last")
        expect_whole(follower, node.lead(1, None, b"1"), b"1")
        for block in chain[1:]:
            expect_whole(follower, block, batch(block.slot, 100))
    assert len(requests) < 10, len(requests)
    assert all(it.read_to.slow for it in requests), "it asks for old blocks first"


@case
def takes_slot_zero_for_a_first_block_whatever_parent_it_names(rig: Rig) -> None:
    """Bug 12502."""
    node = rig.node("node").start()
    id, fragments = tiny_block(Keypair.read(rig.key), 0, b"p" * 32)
    with node.client.stub() as stub:
        stub.SubmitFragments(messages.SubmitFragmentsRequest(fragments=fragments))
    expect_whole(rig.drive("blocks", [node], from_=0), BlockRef(0, id), b"")


@case
def links_blocks_by_alpenglows_ids(rig: Rig) -> None:
    """Bug 9764. A child that comes first has only its chained root for a `parent_id`."""
    scratch, node = (rig.node(name, "--rules=solana").start() for name in ("scratch", "node"))

    def header(parent: BlockRef) -> bytes:
        return bytes(8) + bytes([1, 0, 1, 41, 0, 1]) + parent.slot.to_bytes(8, "little") + parent.id

    one = scratch.lead(1, UNWANTED, header(UNWANTED))
    ids = next(it.block.alpenglow for it in Follower(scratch.client, 1) if it.HasField("block"))
    named = BlockRef(1, ids.id)
    follower = rig.drive("blocks", [node], from_=1)
    two = node.lead(2, named, header(named))
    expect_whole(follower, node.lead(7, UNWANTED, b"7"), b"7")
    node.lead(1, UNWANTED, header(UNWANTED))
    expect_whole(follower, one, header(UNWANTED))
    expect_whole(follower, two, header(named))


@case
def gives_a_block_once_the_root_has_passed_its_parent(rig: Rig) -> None:
    node = rig.node("node").start()
    follower = rig.drive("blocks", [node], from_=1, keep=3)
    orphan = node.lead(6, BlockRef(2, batch(2, 32)), b"orphan")
    node.lead(3, BlockRef(2, batch(2, 32)), b"passed")
    expect_whole(follower, node.lead(8, UNWANTED, b"8"), b"8")
    expect_whole(follower, orphan, b"orphan")
    node.lead(4, UNWANTED, b"passed")
    expect_whole(follower, node.lead(9, orphan, b"9"), b"9")


@case
def goes_on_from_its_root_after_a_kill(rig: Rig) -> None:
    node = rig.node("node", "--window-behind=400").start(tip=300)
    # Its root passes enough blocks to make it call again.
    follower = rig.drive("blocks", [node], from_=1, keep=2)
    chain = small_chain(node, range(1, 300))
    for block in chain:
        expect_whole(follower, block, batch(block.slot, 100))
    follower.kill()
    rig.drive("root", [node], slot=290).next("root")
    assert node.client.status().window.root == 290
    follower = rig.drive("blocks", [node], from_=291)
    for block in chain[290:]:
        expect_whole(follower, block, batch(block.slot, 100))


@case
def catches_up_from_further_back_than_its_list_holds(rig: Rig) -> None:
    """Bug 12105. The node runs ahead of the reader, and ends a call at 32,768 blocks."""
    follower = rig.drive(
        "blocks", [node_with_long_chain(rig, 36_000)], from_=1, keep=30_000, quiet=True
    )
    for slot in range(1, 36_001):
        assert follower.next("block")["slot"] == slot


@case
def works_over_tls_and_only_with_the_right_token(rig: Rig) -> None:
    address = own_address()
    request = "openssl req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes -subj /CN=test"
    name = f"subjectAltName=IP:{address.split(':')[0]}"
    rig.run(*request.split(), "-addext", name, "-keyout", "api.key", "-out", "api.pem")
    for token in "host", "read", "wrong":
        rig.write(token, f"\ufeff{token * 8}\r\n".encode())
    node = rig.node(
        "node",
        *(f"--api-listen={address}", "--api-cert-file=api.pem", "--api-key-file=api.key"),
        *("--api-host-token-file=host", "--api-read-token-file=read"),
    ).start()

    # Bug 12109. No client takes a proxy.
    rig.environment |= {"https_proxy": f"http://{own_address()}", "no_grpc_proxy": "none.invalid"}

    def drive(do: str, token: str, **fields: object) -> Process:
        url = f"https://{address}"
        return rig.drive(do, [url], None, token_file=token, ca_file="api.pem", **fields)

    follower = drive("blocks", "read", from_=1)
    refused = drive("blocks", "wrong"), drive("root", "read", slot=1)
    file = rig.write("block", batch(1, 300_000))
    produced = drive("produce", "host", slots=[1], file=file).next("produced")
    one = BlockRef(1, bytes.fromhex(produced["id"]))
    expect_whole(follower, one, file.read_bytes())
    assert [it.next("error")["reason"] for it in refused] == ["bad_token", "forbidden"]
    drive("root", "host", slot=1).next("root")
    node.kill()
    expect_whole(follower, node.start().lead(2, one, b"2"), b"2")


@case
def takes_no_proxy_to_loopback(rig: Rig) -> None:
    """Bug 10441. The proxy would get the token in the clear."""
    address = own_address()
    rig.write("host", b"host" * 8)
    rig.node("node", f"--api-listen={address}", "--api-host-token-file=host").start()
    rig.environment |= {"grpc_proxy": f"http://{own_address()}", "no_grpc_proxy": "none.invalid"}
    rig.drive("root", [f"http://{address}"], token_file="host", slot=1).next("root")


@case
def keeps_its_paths_when_it_changes_its_folder(rig: Rig) -> None:
    """Bug 12508. The long name leaves no room in a socket's address for the folders above it."""
    for slot, name in enumerate(["node", "n" * 78], 1):
        folder = rig.folder / "a folder between"
        node = rig.node("short").start()
        folder.mkdir()
        (folder / name).symlink_to(node.data_dir)
        key, file = "../leader/identity.json", rig.write("block", b"block")
        leader = rig.drive(
            "produce", [name], cwd=folder, then_cwd="/", key=key, slots=[slot], file=file
        )
        leader.next("produced")
        assert (rig.key.with_suffix(".json.signed") / f"{CHAIN_VERSION}-{slot}").exists()
        node.wipe()
        shutil.rmtree(folder)


@case
def produces_a_large_block_and_may_repeat_the_call(rig: Rig) -> None:
    node, data = rig.node("node"), batch(1, 12_000_000)
    parent, file = UNWANTED, rig.write("block", data)
    leader = rig.drive("produce", [node], slots=[1], parent=parent, file=file)
    node.hang_up_on_a_client()
    node.start()
    id = leader.next("produced")["id"]
    assert rig.node("other").start().lead(1, parent, data).id.hex() == id
    # The log has the block, so no root comes to make room for more bytes.
    node.kill()
    again = rig.drive("produce", [node.start()], slots=[1], parent=parent, file=file)
    assert again.next("produced")["id"] == id
    foreign = rig.drive("produce", [node], slots=[FOREIGN_SLOTS[0]], file=file)
    assert foreign.next("error")["reason"] == "invalid"


@case
def produces_with_no_limit_on_its_wait(rig: Rig) -> None:
    """Bug 10442."""
    node, file = rig.node("node").start(), rig.write("block", batch(1))
    rig.drive("produce", [node], slots=[1], file=file, waits_for_ever=True).next("produced")


@case
def produces_more_batches_than_may_be_unsigned(rig: Rig) -> None:
    node, batches = rig.node("node").start(), [batch(it, 1 + it * 97) for it in range(400)]
    follower = rig.drive("blocks", [node], from_=1)
    produced = finish_block(rig.drive("produce", [node], slots=[5]), *batches).next("produced")
    ends = expect_whole(follower, BlockRef(5, bytes.fromhex(produced["id"])), b"".join(batches))
    assert ends[:400] == list(accumulate(map(len, batches)))


def begin_block(rig: Rig, node: Node) -> Process:
    """A driver that has signed the two sets of its first batch, and waits for the next."""
    leader = rig.drive("produce", [node], slots=[5])
    leader.give(batch(1))
    wait_until("the batch is signed", lambda: node.sets() == 2)
    return leader


def finish_block(leader: Process, *batches: bytes) -> Process:
    for it in batches:
        leader.give(it)
    leader.end_input()
    return leader


@case
def a_killed_host_finishes_only_the_same_block(rig: Rig) -> None:
    node = rig.node("node").start()
    begin_block(rig, node).kill()
    other = finish_block(rig.drive("produce", [node], slots=[5]), batch(9), batch(2))
    assert other.next("error")["reason"] == "already_begun"
    same = finish_block(rig.drive("produce", [node], slots=[5]), batch(1), batch(2))
    expected = rig.node("other").start().lead(5, None, [batch(1), batch(2)])
    assert same.next("produced")["id"] == expected.id.hex()
    assert not any(node.client.status().conflicts.values())


@case
def a_wiped_node_gets_no_signature_for_a_begun_slot(rig: Rig) -> None:
    node = rig.node("node").start()
    leader = begin_block(rig, node)
    node.wipe()
    node.start()
    assert finish_block(leader).next("error")["reason"] == "already_begun"
    # Every client reads the note of every other.
    file = rig.write("block", batch(9))
    for language in rig.programs.drivers:
        other = rig.drive("produce", [node], language, slots=[5], file=file)
        assert other.next("error")["reason"] == "already_begun", language
    assert node.sets() == 0
    rig.drive("produce", [node], slots=[6], file=file).next("produced")


@case
def a_damaged_or_forgotten_note_refuses_its_slot(rig: Rig) -> None:
    node, file = rig.node("node").start(), rig.write("block", b"block")
    notes = rig.key.with_suffix(".json.signed")
    notes.mkdir()
    for name in "README", f"{CHAIN_VERSION}-3", *(f"1{CHAIN_VERSION}-{it}" for it in range(600)):
        (notes / name).touch()
    refused = rig.drive("produce", [node], slots=[3], file=file)
    assert refused.next("error")["reason"] == "already_begun"

    for slot in range(100, 700):
        (notes / f"{CHAIN_VERSION}-{slot}").touch()
    refused = rig.drive("produce", [node], slots=[4], file=file)
    assert refused.next("error")["reason"] == "already_begun"
    assert node.sets() == 0
    node.client.set_tip(700)
    rig.drive("produce", [node], slots=[700], file=file).next("produced")
    kept = {it.name for it in notes.glob(f"{CHAIN_VERSION}-*")}
    assert kept == {f"{CHAIN_VERSION}-{slot}" for slot in range(189, 701)}
    assert len(list(notes.iterdir())) == len(kept) + 601


@case
def heeds_the_notes_of_every_name_of_its_key(rig: Rig) -> None:
    """Bug 12107."""
    node, file = rig.node("node").start(), rig.write("block", b"block")
    far, near, hard = rig.folder / "far", rig.key.with_name("near"), rig.key.with_name("hard")
    far.symlink_to(near)
    near.symlink_to(rig.key.name)
    hard.hardlink_to(rig.key)

    def produce(key: object, slot: int, outcome: str) -> Line:
        leader = rig.drive("produce", [node], key=key, slots=[slot], parent=UNWANTED, file=file)
        return leader.next(outcome)

    # As a release that knew only the given name has left it.
    near.with_suffix(".signed").mkdir()
    rig.write(f"leader/near.signed/{CHAIN_VERSION}-1", b"00" * 16)
    produce(far, 2, "produced")
    produce(hard, 3, "produced")
    node.wipe()
    node.start()
    for key, slot in (rig.key, 1), (far, 1), (rig.key, 2), (hard, 2), (rig.key, 3), (far, 3):
        assert produce(key, slot, "error")["reason"] == "already_begun"

    (rig.folder / "elsewhere").hardlink_to(rig.key)
    produce(rig.key, 4, "exit")
    piped = rig.drive("produce", [node], key="/dev/stdin", slots=[5], file=file)
    assert piped.process.stdin
    piped.process.stdin.write(rig.key.read_text())
    piped.end_input()
    piped.next("exit")
    errors = (rig.folder / "errors").read_text()
    assert "hard link in another folder" in errors and node.sets() == 0


@case
def leads_again_after_a_wrong_tip(rig: Rig) -> None:
    """Bug 12501."""
    node = rig.node("node").start(tip=800)
    leader = rig.drive("turns", [node])
    leader.next("may_lead")
    assert leader.next("turn")["slot"] == 800
    for tip in 20, 800, 21:
        node.client.set_tip(tip)
        assert tip == 800 or leader.next("turn")["slot"] == tip


class NotedKey:
    """The rig's key on a node of its own, with notes that no run had to make."""

    def __init__(self, rig: Rig) -> None:
        self.rig, self.node = rig, rig.node("node").start()
        self.file, self.notes = rig.write("block", b"block"), rig.key.with_suffix(".json.signed")
        self.notes.mkdir()

    def produce(self, slot: int, outcome: str, language: str | None = None) -> None:
        self.node.client.set_tip(slot)
        job = self.rig.drive(
            "produce", [self.node], language, slots=[slot], parent=UNWANTED, file=self.file
        )
        assert job.next(outcome).get("reason", "already_begun") == "already_begun"

    def add_notes(self, slots: range) -> None:
        for slot in slots:
            (self.notes / f"{CHAIN_VERSION}-{slot}").touch()


@case
def a_deleted_note_refuses_its_slot_however_often_the_slots_jump(rig: Rig) -> None:
    """Bug 13501. A second split would leave too few notes above slot 1."""
    key = NotedKey(rig)
    for slots in range(2, 214), range(370, 520), range(700, 850):
        key.add_notes(slots)
    key.produce(850, "produced")
    key.node.wipe()
    key.node.start()
    key.produce(520, "produced")
    key.node.wipe()
    key.node.start()
    key.produce(1, "error")


@case
def the_notes_of_a_wrong_tip_refuse_only_their_own_slots(rig: Rig) -> None:
    """Bug 12501."""
    key = NotedKey(rig)
    node, notes, produce, add_notes = key.node, key.notes, key.produce, key.add_notes
    add_notes(range(1, 10))
    add_notes(range(300, 430))
    produce(430, "produced")
    add_notes(range(431, 890))
    produce(890, "produced")
    node.wipe()
    node.start()
    for slot, language in enumerate(rig.programs.drivers, 20):
        produce(slot, "produced", language)
    assert not (notes / f"{CHAIN_VERSION}-301").exists()
    for slot in 9, 301, 890:
        produce(slot, "error")
    # A program that prunes all notes as one group deletes the lowest, and with them the jumps.
    for slot in range(100):
        (notes / f"{CHAIN_VERSION}-{slot}").unlink(missing_ok=True)
    produce(8, "error")


@case
def gives_up_a_call_to_a_frozen_node(rig: Rig) -> None:
    """Bug 12506."""
    node = rig.node("node").start()
    node.pause()
    assert rig.drive("root", [node], slot=1).next("error")["reason"] == "disconnected"


@case
def gives_up_a_block_whose_signer_hangs(rig: Rig) -> None:
    """Bug 12506."""
    node, file = rig.node("node").start(), rig.write("block", b"block")
    leader = rig.drive("produce", [node], slots=[1], file=file, signer_hangs=True)
    leader.next("signing")
    assert leader.next("error")["reason"] == "disconnected"


@case
def keeps_few_connections_to_a_silent_node(rig: Rig) -> None:
    """Bug 13103."""
    node, silent = rig.node("node").start(), rig.folder / "silent"
    silent.mkdir()
    with socket.socket(socket.AF_UNIX) as listener:
        listener.bind(str(silent / "api.sock"))
        listener.listen(200)
        leader = rig.drive("turns", [node, str(silent)])
        leader.next("may_lead")
        files = []
        for slot in range(10, 110):
            node.client.set_tip(slot)
            assert leader.next("turn")["slot"] == slot
            files.append(len(os.listdir(f"/proc/{leader.process.pid}/fd")))
    assert max(files) < files[0] + 20, files


@case
def is_told_each_turn_once(rig: Rig) -> None:
    node = rig.node("node").start(tip=FOREIGN_SLOTS[0])
    newest = node.lead(FOREIGN_SLOTS[0] - 1, None, b"newest")
    leader, own = rig.drive("turns", [node]), FOREIGN_SLOTS[-1] + 1
    assert leader.next("may_lead")["now"] is False
    node.client.set_tip(own)
    assert leader.next("turn") == {"kind": "turn", "slot": own, "newest": newest.id.hex()}
    node.wipe()
    node.start(tip=own).client.set_tip(own + 1)
    turn = leader.next("turn")
    assert turn == {"kind": "turn", "slot": own + 1, "newest": None}, turn


@case
def leads_through_the_node_that_is_fit(rig: Rig) -> None:
    first, second = (rig.node(it).start(tip=FOREIGN_SLOTS[0]) for it in ("first", "second"))
    leader = rig.drive("turns", [first, second], file=rig.write("block", b"block"))
    leader.next("may_lead")
    first.pause()
    second.client.set_tip(own := FOREIGN_SLOTS[-1] + 1)
    assert leader.next("turn")["slot"] == own
    leader.next("produced")
    assert second.client.status().last_block_slot == own


@case
def gives_up_a_block_at_a_lost_node_once_another_offers_a_turn(rig: Rig) -> None:
    first, second = (rig.node(it).start(tip=FOREIGN_SLOTS[0]) for it in ("first", "second"))
    leader = rig.drive("produce", [first, second], slots=[890])
    leader.give(batch(1))
    wait_until("the batch is signed", lambda: first.sets() == 2)
    first.pause()
    second.client.set_tip(FOREIGN_SLOTS[-1] + 1)
    assert "has become the member" in finish_block(leader).next("error")["why"]


@case
def sends_nothing_of_a_block_that_is_too_large(rig: Rig) -> None:
    node, file = rig.node("node").start(), rig.write("block", bytes(63_109_121))
    assert rig.drive("produce", [node], slots=[5], file=file).next("error")["reason"] == "invalid"
    assert node.sets() == 0
