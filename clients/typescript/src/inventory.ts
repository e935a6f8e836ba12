/** What a follower has, which is all that a node needs to go on from there. */

import type { MessageInitShape } from "@bufbuild/protobuf";
import type { FollowEvent, FollowRequestSchema, ReadMark } from "./gen/keelway_pb.js";

export const MOST_ENTRIES = 32_768;

/** One version of a block. */
export interface BlockRef {
  slot: bigint;
  id: Uint8Array;
}

export interface LinkedBlock extends BlockRef {
  parentSlot: bigint;
  parentId: Uint8Array;
  alpenglow?: { id: Uint8Array; parentId: Uint8Array };
}

/** A map's key for a block. */
export function nameOf(slot: bigint, id: Uint8Array): string {
  return `${slot}:${Buffer.from(id).toString("hex")}`;
}

/** An event's bytes are a view of its whole batch, which a copy does not keep in memory. */
export function copy(bytes: Uint8Array): Buffer {
  return Buffer.alloc(bytes.length, bytes);
}

export class Inventory {
  readonly blocks = new Map<string, LinkedBlock>();
  readonly #begun = new Map<bigint, { slot: bigint; nextIndex: number; lastRoot: Uint8Array }>();
  readonly #conflicts = new Map<string, { slot: bigint; kind: string }>();
  readonly #lists = [this.blocks, this.#begun, this.#conflicts] as Map<unknown, { slot: bigint }>[];
  readTo: ReadMark | undefined;

  constructor(
    /** `undefined` until a node has said which slot is the present one. */
    public lowestSlot: bigint | undefined,
    readonly isEarly: boolean,
  ) {}

  /** How many entries its request has. */
  get size(): number {
    return this.blocks.size + this.#begun.size + this.#conflicts.size;
  }

  /** Raises the lowest slot. It never goes down. */
  forgetBelow(slot: bigint): void {
    if (slot < 0n || (this.lowestSlot !== undefined && slot <= this.lowestSlot)) return;
    this.lowestSlot = slot;
    for (const list of this.#lists) {
      for (const [key, entry] of list) if (entry.slot < slot) list.delete(key);
    }
  }

  /** Takes in an event. It returns false for one below the lowest slot. */
  note({ kind }: FollowEvent): boolean {
    if (!kind.value || !("slot" in kind.value)) return true;
    const { slot } = kind.value;
    if (slot < (this.lowestSlot ?? 0n)) return false;
    if (kind.case === "range") {
      this.#begun.set(slot, { slot, nextIndex: kind.value.end, lastRoot: copy(kind.value.root) });
    } else if (kind.case === "block") {
      const { id, parentSlot, parentId, alpenglow } = kind.value;
      this.blocks.set(nameOf(slot, id), {
        slot,
        id: copy(id),
        parentSlot,
        parentId: copy(parentId),
        ...(alpenglow && {
          alpenglow: { id: copy(alpenglow.id), parentId: copy(alpenglow.parentId) },
        }),
      });
      this.#begun.delete(slot);
    } else if (kind.case === "abandoned") {
      this.#begun.delete(slot);
    } else if (kind.case === "conflict") {
      this.#conflicts.set(`${slot}:${kind.value.kind}`, { slot, kind: kind.value.kind });
    }
    return true;
  }

  request(): MessageInitShape<typeof FollowRequestSchema> {
    return {
      fromSlot: this.lowestSlot,
      blocks: [...this.blocks.values()],
      begun: [...this.#begun.values()],
      conflicts: [...this.#conflicts.values()],
      early: this.isEarly,
      readTo: this.readTo,
    };
  }
}
