"""Reads one `Follow` call, and judges when another node would do better."""

import queue
import threading
import time
from collections.abc import Generator, Iterator

import grpc

import keelway.v1.keelway_pb2 as messages
from keelway.address import Address
from keelway.client import Client
from keelway.errors import KeelwayError

# The least is five heartbeats.
LEAST_PATIENCE_SECONDS, MOST_PATIENCE_SECONDS = 2.0, 64.0
# How long a call has no event before the nodes are asked for their status.
QUIET_SECONDS = 2.0
STATUS_SECONDS = 1.0


class Reader:
    """Reads a stream on a thread of its own, because grpcio has no timeout for one message."""

    def __init__(self, stream: Iterator[messages.FollowBatch]) -> None:
        self._read: queue.SimpleQueue[messages.FollowBatch | Exception] = queue.SimpleQueue()
        self._room = threading.Semaphore(0)
        self._is_stopped = False
        threading.Thread(target=self._run, args=[stream], daemon=True).start()

    def _run(self, stream: Iterator[messages.FollowBatch]) -> None:
        try:
            for batch in stream:
                self._read.put(batch)
                if self._room.acquire() and self._is_stopped:
                    return
            self._read.put(KeelwayError("disconnected", "the node ended the stream"))
        except grpc.RpcError as error:
            self._read.put(error)

    def next(self, seconds: float) -> messages.FollowBatch | None:
        try:
            read = self._read.get(timeout=max(seconds, 0))
        except queue.Empty:
            return None
        if isinstance(read, Exception):
            raise read
        self._room.release()
        return read

    def stop(self) -> None:
        self._is_stopped = True
        self._room.release()


class Failover:
    """Ends a call whose node sends no heartbeat, or is not ready while another is.

    grpcio shows only whole batches, so a slow link looks like silence at first. The patience
    therefore doubles with each silence, and then follows the time that batches take.
    """

    def __init__(self, client: Client) -> None:
        self._client = client
        self._patience = LEAST_PATIENCE_SECONDS
        self._reported: dict[Address, str] = {}

    def report(self, node: Address, error: KeelwayError) -> None:
        if self._reported.get(node) != str(error):
            self._reported[node] = str(error)
            self._client.on_wait(error)

    def batches(
        self, node: Address, request: messages.FollowRequest
    ) -> Generator[messages.FollowBatch, None, None]:
        with self._client.stub(node) as stub:
            reader = Reader(stub.Follow(request))
            try:
                yield from self._watch(node, reader)
            finally:
                reader.stop()

    def _watch(self, node: Address, reader: Reader) -> Iterator[messages.FollowBatch]:
        others = [it for it in self._client.nodes if it != node]
        # Only waits count, since the time that the consumer takes is not the node's fault.
        silent = quiet = 0.0
        while True:
            began = time.monotonic()
            batch = reader.next(self._patience - silent)
            waited = time.monotonic() - began
            silent, quiet = silent + waited, quiet + waited
            if batch and not batch.log_stalled:
                # Other batches come at once over any link, and may come again with each call.
                if any(event.HasField("range") for event in batch.events):
                    self._set_patience(max(2 * silent, self._patience / 2))
                silent = 0
            if batch:
                if batch.events:
                    quiet = 0
                    self._reported.clear()
                yield batch
            if silent >= self._patience:
                self._set_patience(2 * self._patience)
                silence = KeelwayError("disconnected", f"{node.name} sends no heartbeat")
                if others:
                    raise silence
                # A lone node may only be paused, and then goes on with this connection.
                self.report(node, silence)
                silent = 0
            # A node that is cut off from its cluster still sends heartbeats.
            if others and batch and quiet >= QUIET_SECONDS:
                quiet = 0
                if self._is_ready(node) is False and any(map(self._is_ready, others)):
                    raise KeelwayError("disconnected", f"{node.name} is not ready")

    def _set_patience(self, seconds: float) -> None:
        self._patience = min(max(seconds, LEAST_PATIENCE_SECONDS), MOST_PATIENCE_SECONDS)

    def _is_ready(self, node: Address) -> bool | None:
        """None if it does not answer, which over a slow link says nothing."""
        try:
            with self._client.stub(node) as stub:
                return bool(stub.Status(messages.StatusRequest(), STATUS_SECONDS).ready)
        except KeelwayError:
            return None
