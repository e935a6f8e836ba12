/** A client of a Keelway node. docs/clients.md builds a validator with it. */

export { Blocks, type BlocksOptions, type WholeBlock } from "./blocks.js";
export { Client, type ClientOptions } from "./client.js";
export { KeelwayError } from "./errors.js";
export { Follower } from "./follower.js";
export * as messages from "./gen/keelway_pb.js";
export type { BlockRef } from "./inventory.js";
export { Keypair, type Signer } from "./keys.js";
export { Leader, type Turn } from "./leader.js";
