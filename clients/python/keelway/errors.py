"""Why a call failed."""

from typing import Any

import grpc

TEMPORARY_REASONS = {"disconnected", "catching_up", "busy", "stopping", "not_stored", "stalled"}


class KeelwayError(Exception):
    """`reason` is a refusal of docs/api.md, `disconnected`, or `closed` after `Client.close`."""

    def __init__(self, reason: str, message: str) -> None:
        super().__init__(reason, message)
        self.reason, self.message = reason, message

    def __str__(self) -> str:
        return f"{self.reason}: {self.message}"

    @property
    def is_temporary(self) -> bool:
        """Whether waiting may cure it."""
        return self.reason in TEMPORARY_REASONS

    @classmethod
    def from_grpc(cls, error: grpc.RpcError, node: str) -> "KeelwayError":
        trailers: Any = error.trailing_metadata() or ()
        if refusal := dict(trailers).get("keelway-error"):
            return cls(refusal, error.details() or "")
        if error.code() == grpc.StatusCode.UNIMPLEMENTED:
            return cls("invalid", f"{node} lacks this call; upgrade it")
        return cls("disconnected", f"{node}: {error.details()}")
