/** Joins a follower's ranges into whole blocks, and gives each after its parent. */

import { extractAt, popSlots, pushAt } from "./by-slot.js";
import type { Client } from "./client.js";
import { Follower } from "./follower.js";
import type { Block, FarParent, FollowEvent, Range } from "./gen/keelway_pb.js";
import { copy } from "./inventory.js";

export interface WholeBlock {
  slot: bigint;
  id: Buffer;
  parentSlot: bigint;
  /** All zeros for a chain's first block. */
  parentId: Buffer;
  data: Buffer;
  /** Offsets in `data` at which a batch ends. */
  batchEnds: number[];
}

export interface BlocksOptions {
  /** It gets all events but ranges. */
  onEvent?: (event: FollowEvent) => void;
  /**
   * The most bytes for blocks that are unfinished or lack their parent. Past that, their bytes are
   * dropped, and the node is asked again when their turn comes. The default is 1 GiB.
   */
  memoryLimit?: number;
}

/** A number's place in an array. */
const BATCH_END_BYTES = 8;

/** The bytes of a block that is begun, or that waits for its parent. */
class Version {
  /** `undefined` once they are dropped for want of memory. */
  parts: Uint8Array[] | undefined = [];
  batchEnds: number[] = [];
  size = 0;
  /** A part is a view, which keeps the node's whole message in memory. */
  heldBytes = 0;
}

/** What a block's children may know it by. */
interface Ids {
  id: Buffer;
  alpenglowId: Buffer | undefined;
}

interface Finished {
  block: Omit<WholeBlock, "data" | "batchEnds">;
  ids: Ids;
  /** As consensus has it. With an Alpenglow header, `parentId` is only the node's guess. */
  namedParentId: Buffer;
  version: Version;
}

/** That guess counts only for a parent that came without an Alpenglow id. */
function isChildOf({ block, namedParentId }: Finished, { id, alpenglowId }: Ids): boolean {
  if (namedParentId.equals(id)) return true;
  return alpenglowId ? namedParentId.equals(alpenglowId) : block.parentId.equals(id);
}

/**
 * Iterate over it for each whole block from a slot on, once, and after its parent.
 *
 * A block needs no parent if it is a chain's first, or if its parent is below the lowest slot.
 * It waits and fails over as a `Follower` does.
 */
export class Blocks implements AsyncIterable<WholeBlock> {
  readonly #follower: Follower;
  readonly #onEvent: BlocksOptions["onEvent"];
  readonly #begun = new Map<bigint, Version>();
  /** By their parent's slot. */
  readonly #waiting = new Map<bigint, Finished[]>();
  readonly #ready: Finished[] = [];
  readonly #given = new Map<bigint, Ids[]>();
  /** The versions that hold bytes. The first has gone longest without a range. */
  readonly #holding = new Set<Version>();
  #freeBytes: number;
  #lowestSlot = 0n;

  /** `fromSlot` `undefined` means the present. */
  constructor(client: Client, fromSlot?: bigint, options: BlocksOptions = {}) {
    this.#follower = new Follower(client, fromSlot);
    // New blocks would only wait here for the old ones, and then come in a rush for one seat.
    this.#follower.inventory.wantsOldestFirst = true;
    this.#onEvent = options.onEvent;
    this.#freeBytes = options.memoryLimit ?? 1 << 30;
  }

  /** Raises the lowest slot. Call it as your root moves: a node allows 32,768 entries. */
  forgetBelow(slot: bigint): void {
    if (slot <= this.#lowestSlot) return;
    const from = this.#lowestSlot;
    this.#lowestSlot = slot;
    this.#follower.forgetBelow(slot);
    popSlots(this.#given, from, slot);
    for (const version of popSlots(this.#begun, from, slot)) this.#dropBytes(version);
    for (const child of popSlots(this.#waiting, from, slot).flat()) this.#ready.push(child);
  }

  async *[Symbol.asyncIterator](): AsyncGenerator<WholeBlock> {
    yield* this.#giveReady();
    for await (const event of this.#follower) {
      this.forgetBelow(this.#follower.inventory.lowestSlot ?? 0n);
      const { kind } = event;
      // The root may have moved while the event was on its way here.
      const isPassed = kind.value && "slot" in kind.value && kind.value.slot < this.#lowestSlot;
      if (isPassed) continue;
      if (kind.case === "range") this.#add(kind.value);
      else if (kind.case === "block") this.#finish(kind.value);
      else if (kind.case === "farParent") this.#relink(kind.value);
      else if (kind.case === "abandoned") this.#discard(kind.value.slot);
      if (kind.case !== "range") this.#onEvent?.(event);
      if (this.#ready.length > 0) yield* this.#giveReady();
    }
  }

  #add({ slot, data, batchEnds }: Range): void {
    const version = this.#begun.get(slot) ?? new Version();
    this.#begun.set(slot, version);
    if (!version.parts) return;
    const isNewMessage = version.parts.at(-1)?.buffer !== data.buffer;
    const bytes = (isNewMessage ? data.buffer.byteLength : 0) + BATCH_END_BYTES * batchEnds.length;
    version.heldBytes += bytes;
    this.#freeBytes -= bytes;
    version.parts.push(data);
    for (const end of batchEnds) version.batchEnds.push(version.size + end);
    version.size += data.length;
    this.#holding.delete(version);
    for (const oldest of this.#holding) {
      if (this.#freeBytes >= 0) break;
      this.#dropBytes(oldest);
    }
    this.#holding.add(version);
  }

  #finish({ slot, id, parentSlot, parentId, alpenglow }: Block): void {
    const version = this.#begun.get(slot);
    if (!version) throw new Error(`the node ended slot ${slot} before it began it`);
    this.#begun.delete(slot);
    const block = { slot, id: copy(id), parentSlot, parentId: copy(parentId) };
    const ids = { id: block.id, alpenglowId: alpenglow && copy(alpenglow.id) };
    const namedParentId = alpenglow ? copy(alpenglow.parentId) : block.parentId;
    this.#place({ block, ids, namedParentId, version });
  }

  #relink({ slot, id, trueSlot }: FarParent): void {
    for (const child of extractAt(this.#waiting, slot, (it) => it.namedParentId.equals(id))) {
      child.block.parentSlot = trueSlot;
      this.#place(child);
    }
  }

  #place(finished: Finished): void {
    const { block, namedParentId } = finished;
    const { slot, parentSlot } = block;
    const isFirst = namedParentId.every((byte) => byte === 0) || parentSlot >= slot;
    const parent = this.#given.get(parentSlot)?.find((it) => isChildOf(finished, it));
    if (parent) block.parentId = parent.id;
    if (parent || isFirst || parentSlot < this.#lowestSlot) this.#ready.push(finished);
    else pushAt(this.#waiting, parentSlot, finished);
  }

  #discard(slot: bigint): void {
    const version = this.#begun.get(slot);
    if (version) this.#dropBytes(version);
    this.#begun.delete(slot);
  }

  #dropBytes(version: Version): void {
    this.#holding.delete(version);
    this.#freeBytes += version.heldBytes;
    Object.assign(version, { parts: undefined, batchEnds: [], heldBytes: 0 });
  }

  /** For a block that has lost its bytes, and at once for its descendants that have too. */
  #askAgain(first: Finished): void {
    const descendants = [first];
    for (const { block, ids, version } of descendants) {
      if (!version.parts) this.#follower.askAgain(block);
      const waiting = this.#waiting.get(block.slot) ?? [];
      for (const it of waiting) if (isChildOf(it, ids)) descendants.push(it);
      extractAt(this.#waiting, block.slot, (it) => isChildOf(it, ids) && !it.version.parts);
    }
  }

  *#giveReady(): Generator<WholeBlock> {
    for (let next = this.#ready.shift(); next; next = this.#ready.shift()) {
      const { block, ids, version } = next;
      const { parts, batchEnds } = version;
      this.#dropBytes(version);
      if (block.slot < this.#lowestSlot) continue;
      if (!parts) {
        this.#askAgain(next);
        continue;
      }
      pushAt(this.#given, block.slot, ids);
      for (const child of extractAt(this.#waiting, block.slot, (it) => isChildOf(it, ids))) {
        child.block.parentId = ids.id;
        this.#ready.push(child);
      }
      yield { ...block, data: Buffer.concat(parts), batchEnds };
    }
  }
}
