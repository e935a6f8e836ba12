/** Where a node is, and how to open a channel to it. */

import { existsSync, openSync, readFileSync } from "node:fs";
import { isIP } from "node:net";
import { isAbsolute, join } from "node:path";
import { checkServerIdentity } from "node:tls";
import * as grpc from "@grpc/grpc-js";

const LONGEST_SOCKET_PATH_BYTES = 107;
const OPTIONS: grpc.ChannelOptions = {
  // Channels would otherwise share a failed connection, and its pause of up to two minutes.
  "grpc.use_local_subchannel_pool": 1,
  // Retries would keep a copy of each message that is sent.
  "grpc.enable_retries": 0,
  "grpc.enable_channelz": 0,
  // No client takes a proxy from the environment. One would get a plain call's token.
  "grpc.enable_http_proxy": 0,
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

const fits = (path: string) => Buffer.byteLength(path) <= LONGEST_SOCKET_PATH_BYTES;
/** By folder. */
const descriptors = new Map<string, number>();

/** A path that outlasts a change of the working directory, if one fits in a socket's address. */
function lastingPath(path: string): string {
  if (isAbsolute(path) || !existsSync(process.cwd())) return path;
  const here = process.cwd();
  if (fits(join(here, path))) return join(here, path);
  if (!existsSync("/proc/self/fd")) return path;
  descriptors.set(here, descriptors.get(here) ?? openSync(here, "r"));
  const short = `/proc/self/fd/${descriptors.get(here)}/${path}`;
  return fits(short) ? short : path;
}

function local(node: string): Address {
  const name = node.startsWith("unix:") ? join(node.slice(5)) : join(node, "api.sock");
  const path = lastingPath(name);
  if (!fits(path)) throw new Error(`${name} is too long for a socket; use a relative path`);
  const plain = grpc.credentials.createInsecure();
  const connect = () => new grpc.Client(`unix:${path}`, plain, OPTIONS);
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
  const host = url.hostname.replace(/^\[|\]$/g, "");
  const credentials = isTls
    ? grpc.credentials.createSsl(caFile ? readCertificates(caFile) : null, null, null, {
        checkServerIdentity: (_, certificate) => checkServerIdentity(host, certificate),
      })
    : grpc.credentials.createInsecure();
  const headers = new grpc.Metadata();
  if (tokenFile) headers.set("authorization", `Bearer ${readToken(tokenFile)}`);
  const target = `dns:${url.hostname}:${url.port || (isTls ? 443 : 80)}`;
  // grpc-js always sends TLS a server name, which newer Nodes refuse if it is an address.
  const serverName = isTls && isIP(host) ? { "grpc.ssl_target_name_override": "node.invalid" } : {};
  const options = { ...OPTIONS, ...KEEP_ALIVE, ...serverName };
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
