/** Where a node is, and how to open a channel to it. */

import { readFileSync } from "node:fs";
import { join } from "node:path";
import * as grpc from "@grpc/grpc-js";

const LONGEST_SOCKET_PATH_BYTES = 107;
const OPTIONS: grpc.ChannelOptions = {
  // Channels would otherwise share a failed connection, and its pause of up to two minutes.
  "grpc.use_local_subchannel_pool": 1,
  // Retries would keep a copy of each message that is sent.
  "grpc.enable_retries": 0,
  "grpc.enable_channelz": 0,
  // How much the node may send ahead of the reader. The default of 64 KiB caps the rate.
  "grpc-node.flow_control_window": 8 << 20,
  "grpc-node.max_session_memory": 64,
};
/** A machine that loses power says nothing, so only an unanswered ping ends its calls. */
const KEEP_ALIVE = { "grpc.keepalive_time_ms": 5_000, "grpc.keepalive_timeout_ms": 20_000 };

export interface Credentials {
  /** For URLs: the file with your token. */
  tokenFile?: string;
  /** For URLs: the certificates to trust, in place of Node's own. */
  caFile?: string;
}

export interface Address {
  /** The socket's path, or the URL. */
  name: string;
  headers: grpc.Metadata;
  connect(): grpc.Client;
}

export function parseAddress(node: string, credentials: Credentials): Address {
  return node.includes("://") ? remote(node, credentials) : local(node);
}

function local(node: string): Address {
  const name = node.startsWith("unix:") ? join(node.slice(5)) : join(node, "api.sock");
  if (Buffer.byteLength(name) > LONGEST_SOCKET_PATH_BYTES) {
    throw new Error(`${name} is too long for a socket; use a relative path`);
  }
  const plain = grpc.credentials.createInsecure();
  const connect = () => new grpc.Client(`unix:${name}`, plain, OPTIONS);
  return { name, headers: new grpc.Metadata(), connect };
}

function remote(text: string, { tokenFile, caFile }: Credentials): Address {
  // The URL is not quoted, since a refused one may have a token in it.
  if (!/^https?:\/\/([\w.-]+|\[[\w:.]+\])(:\d+)?\/?$/.test(text)) {
    throw new Error("the API's URL must be https://HOST:PORT, with nothing else in it");
  }
  const url = new URL(text);
  const isTls = url.protocol === "https:";
  if (!isTls && !/^(localhost|127(\.\d+){3}|\[::1\])$/.test(url.hostname)) {
    throw new Error("an http URL must name loopback; use https for another machine");
  }
  const credentials = isTls
    ? grpc.credentials.createSsl(caFile ? readCertificates(caFile) : null)
    : grpc.credentials.createInsecure();
  const headers = new grpc.Metadata();
  if (tokenFile) headers.set("authorization", `Bearer ${readToken(tokenFile)}`);
  const target = `dns:${url.hostname}:${url.port || (isTls ? 443 : 80)}`;
  // A proxy would get a plain call's token.
  const options = { ...OPTIONS, ...KEEP_ALIVE, "grpc.enable_http_proxy": Number(isTls) };
  return {
    name: url.origin,
    headers,
    connect: () => new grpc.Client(target, credentials, options),
  };
}

export function readText(path: string): string {
  // The decoder drops a byte order mark.
  const text = new TextDecoder().decode(readFileSync(path));
  if (text.includes("\0")) throw new Error(`${path} is not UTF-8 text; convert UTF-16 or DER`);
  return text;
}

function readToken(path: string): string {
  const token = readText(path).trim();
  if (!/^[!-~]{16,1024}$/.test(token)) {
    throw new Error(`${path}: a token is one word of 16 to 1,024 ASCII characters`);
  }
  return token;
}

function readCertificates(path: string): Buffer {
  const text = readText(path);
  if (!text.includes("-----END CERTIFICATE-----")) {
    throw new Error(`${path} holds no whole certificate in PEM form`);
  }
  return Buffer.from(text);
}
