/** The key with which a validator signs its blocks. */

import { createPrivateKey, createPublicKey, type KeyObject, sign } from "node:crypto";
import { readText } from "./address.js";

/** What comes before an Ed25519 seed in PKCS #8, by RFC 8410. */
const SEED_PREFIX = Buffer.from("302e020100300506032b657004220420", "hex");

/** An Ed25519 key, wherever it is kept. */
export interface Signer {
  readonly publicKey: Uint8Array;
  sign(root: Uint8Array): Uint8Array | Promise<Uint8Array>;
}

/** A key in memory. */
export class Keypair implements Signer {
  readonly publicKey: Buffer;
  readonly #secret: KeyObject;

  constructor(seed: Uint8Array) {
    const key = Buffer.concat([SEED_PREFIX, seed]);
    this.#secret = createPrivateKey({ key, format: "der", type: "pkcs8" });
    const encoded = createPublicKey(this.#secret).export({ format: "der", type: "spki" });
    this.publicKey = encoded.subarray(-32);
  }

  /** Reads a keypair file as Solana writes it: 64 numbers in a JSON array. */
  static read(path: string): Keypair {
    // Not `JSON.parse`, whose error would quote the secret.
    const numbers = /^\s*\[((?:\s*\d+\s*,){63}\s*\d+\s*)\]\s*$/.exec(readText(path))?.[1];
    const bytes = numbers?.split(",").map(Number);
    if (!bytes?.every((byte) => byte < 256)) {
      throw new Error(`${path} is no keypair file, which has 64 numbers in a JSON array`);
    }
    const pair = Buffer.from(bytes);
    const key = new Keypair(pair.subarray(0, 32));
    if (!key.publicKey.equals(pair.subarray(32))) {
      throw new Error(`${path} is damaged: its public key does not match its secret`);
    }
    return key;
  }

  sign(root: Uint8Array): Uint8Array {
    return sign(null, root, this.#secret);
  }
}
