"""Where a node is, and how to open a channel to it."""

import os
import re
from collections.abc import Iterator
from functools import cache
from ipaddress import ip_address
from pathlib import Path
from urllib.parse import quote, urlsplit

import grpc

FilePath = str | os.PathLike[str]

LONGEST_SOCKET_PATH_BYTES = 107
# Channels would otherwise share a failed connection, and its pause of up to two minutes.
OWN_CONNECTION = ("grpc.use_local_subchannel_pool", 1)
# No client takes a proxy from the environment. One would get a plain call's token.
NO_PROXY = ("grpc.enable_http_proxy", 0)
# A machine that loses power says nothing, so only an unanswered ping ends its calls.
KEEP_ALIVE = [
    ("grpc.keepalive_time_ms", 5_000),
    ("grpc.keepalive_timeout_ms", 20_000),
    ("grpc.http2.ping_timeout_ms", 20_000),
    ("grpc.http2.max_pings_without_data", 0),
]


def ways_to(path: str) -> Iterator[bytes]:
    """First those that outlast a change of the working directory."""
    if not os.path.isabs(path) and os.path.isdir(here := os.getcwd()):
        yield os.fsencode(os.path.join(here, path))
        if os.path.isdir("/proc/self/fd"):
            yield os.fsencode(f"/proc/self/fd/{descriptor_of(here)}/{path}")
    yield os.fsencode(path)


@cache
def descriptor_of(folder: str) -> int:
    return os.open(folder, os.O_PATH)


class LocalAddress:
    """A data folder, or `unix:SOCKET`."""

    def __init__(self, node: str) -> None:
        is_socket = node.startswith("unix:")
        self.name = str(Path(node.removeprefix("unix:")) if is_socket else Path(node, "api.sock"))
        fitting = (it for it in ways_to(self.name) if len(it) <= LONGEST_SOCKET_PATH_BYTES)
        if (path := next(fitting, None)) is None:
            raise ValueError(f"{self.name} is too long for a socket; use a relative path")
        self._path = path

    def connect(self) -> grpc.Channel:
        # By default grpcio sends the socket's path as the authority, which is no valid host name.
        options = [OWN_CONNECTION, NO_PROXY, ("grpc.default_authority", "localhost")]
        return grpc.insecure_channel(f"unix:{quote(self._path)}", options)


class RemoteAddress:
    """A node's `api-listen`."""

    def __init__(self, url: str, token_file: FilePath | None, ca_file: FilePath | None) -> None:
        # The URL is not quoted, since a refused one may have a token in it.
        if not re.fullmatch(r"https?://([\w.-]+|\[[\w:.]+\])(:\d+)?/?", url):
            raise ValueError("the API's URL must be https://HOST:PORT, with nothing else in it")
        self.name, parts = url.rstrip("/"), urlsplit(url)
        is_tls = parts.scheme == "https"
        self._target = parts.netloc + ("" if parts.port else ":443" if is_tls else ":80")
        if is_tls:
            trusted = read_certificates(ca_file) if ca_file else None
            self._credentials = grpc.ssl_channel_credentials(trusted)
        elif is_loopback(parts.hostname or ""):
            self._credentials = grpc.local_channel_credentials()
        else:
            raise ValueError("an http URL must name loopback; use https for another machine")
        if token_file:
            bearer = grpc.access_token_call_credentials(read_token(token_file))
            self._credentials = grpc.composite_channel_credentials(self._credentials, bearer)

    def connect(self) -> grpc.Channel:
        # With the scheme, a host that is called `unix` or `dns` is still a host.
        target = f"dns:///{self._target}"
        return grpc.secure_channel(
            target, self._credentials, [OWN_CONNECTION, NO_PROXY, *KEEP_ALIVE]
        )


Address = LocalAddress | RemoteAddress


def parse(node: FilePath, token_file: FilePath | None, ca_file: FilePath | None) -> Address:
    name = os.fspath(node)
    return RemoteAddress(name, token_file, ca_file) if "://" in name else LocalAddress(name)


def is_loopback(host: str) -> bool:
    try:
        return ip_address(host).is_loopback
    except ValueError:
        return host == "localhost"


def read_text(path: FilePath) -> str:
    text = Path(path).read_text("utf-8-sig", errors="replace")
    if "\0" in text:
        raise ValueError(f"{path} is not UTF-8 text; convert UTF-16 or DER")
    return text


def read_token(path: FilePath) -> str:
    token = read_text(path).strip()
    if not re.fullmatch(r"[!-~]{16,1024}", token):
        raise ValueError(f"{path}: a token is one word of 16 to 1,024 ASCII characters")
    return token


def read_certificates(path: FilePath) -> bytes:
    text = read_text(path)
    if "-----END CERTIFICATE-----" not in text:
        raise ValueError(f"{path} holds no whole certificate in PEM form")
    return text.encode()
