"""The connections to a validator's nodes, and the calls that have one answer."""

import logging
import threading
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from typing import Self

import grpc

import keelway.v1.keelway_pb2 as messages
from keelway import address
from keelway.address import Address, FilePath
from keelway.errors import KeelwayError
from keelway.v1.keelway_pb2_grpc import KeelwayStub

CALL_SECONDS = 10.0
# A try costs one `connect`, and a longer pause would add to the node's own time to restart.
RETRY_SECONDS = 0.1
MOST_IDLE_CHANNELS = 3


def log_wait(error: KeelwayError) -> None:
    logging.getLogger("keelway").warning("waiting: %s", error)


class Client:
    """The way to a node, and to others that followers fail over to. Threads may share it.

    A node is a data folder, `unix:SOCKET` or `https://HOST:PORT`. The files are for URLs.
    `on_wait` is told when a wait for a node starts, or its cause changes.
    The calls of this class make one try, on the first node.
    """

    def __init__(
        self,
        node: FilePath,
        *others: FilePath,
        token_file: FilePath | None = None,
        ca_file: FilePath | None = None,
        on_wait: Callable[[KeelwayError], None] = log_wait,
    ) -> None:
        self.nodes = [address.parse(it, token_file, ca_file) for it in (node, *others)]
        self.on_wait = on_wait
        self._lock = threading.Lock()
        self._is_closed = False
        self._channels: set[grpc.Channel] = set()
        self._idle: dict[Address, list[grpc.Channel]] = {it: [] for it in self.nodes}

    def status(self) -> messages.NodeStatus:
        """What the node is doing. It answers also while it is catching up."""
        with self.stub() as node:
            status: messages.NodeStatus = node.Status(messages.StatusRequest(), CALL_SECONDS)
        return status

    def set_tip(self, slot: int | None) -> None:
        """Sets the window's tip. None hands it back to the clock."""
        with self.stub() as node:
            node.SetTip(messages.SetTipRequest(slot=slot), CALL_SECONDS)

    def set_root(self, slot: int | None) -> None:
        """Holds the window's tail at your last rooted slot, durably. None lets go of it."""
        with self.stub() as node:
            node.SetRoot(messages.SetRootRequest(slot=slot), CALL_SECONDS)

    def set_epoch(self, epoch: messages.SetEpochRequest) -> None:
        """Gives the node an epoch's leaders and stakes. The same one may be given again."""
        with self.stub() as node:
            node.SetEpoch(epoch, CALL_SECONDS)

    @contextmanager
    def stub(self, node: Address | None = None) -> Iterator[KeelwayStub]:
        """The generated stub, for any call. It has a connection to itself until the block ends.

        gRPC's errors leave the block as `KeelwayError`.
        """
        node = node or self.nodes[0]
        with self._lock:
            self._check_open()
            channel = self._idle[node].pop() if self._idle[node] else node.connect()
            self._channels.add(channel)
        is_sound = False
        try:
            yield KeelwayStub(channel)  # type: ignore[no-untyped-call, unused-ignore]
            is_sound = True
        except grpc.RpcError as error:
            self._check_open()
            raise KeelwayError.from_grpc(error, node.name) from None
        except ValueError:
            # That is how grpcio refuses a call on a channel that `close` has just closed.
            self._check_open()
            raise
        finally:
            # gRPC would pause before it tried a failed channel again, so a new one takes its place.
            with self._lock:
                if is_sound and len(self._idle[node]) < MOST_IDLE_CHANNELS:
                    self._idle[node].append(channel)
                else:
                    self._channels.discard(channel)
                    channel.close()

    def close(self) -> None:
        """Hangs up. Each call, follower and leader of this client then fails with `closed`."""
        with self._lock:
            self._is_closed = True
            while self._channels:
                self._channels.pop().close()

    def _check_open(self) -> None:
        if self._is_closed:
            raise KeelwayError("closed", "the client is closed")

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        self.close()
