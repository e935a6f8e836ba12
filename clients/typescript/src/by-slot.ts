/** Maps whose keys are slots. */

/** Takes out the slots from `from` up to `to`. A root that moves by one must not cost a pass over all. */
export function popSlots<T>(bySlot: Map<bigint, T>, from: bigint, to: bigint): T[] {
  const slots =
    to - from <= bySlot.size
      ? Array.from({ length: Number(to - from) }, (_, at) => from + BigInt(at))
      : [...bySlot.keys()].filter((slot) => slot < to).sort((a, b) => Number(a - b));
  return slots.flatMap((slot) => {
    const value = bySlot.get(slot);
    bySlot.delete(slot);
    return value === undefined ? [] : [value];
  });
}

/** Adds to a slot's list. */
export function pushAt<T>(bySlot: Map<bigint, T[]>, slot: bigint, value: T): void {
  if (!bySlot.get(slot)?.push(value)) bySlot.set(slot, [value]);
}

/** Takes out of a slot's list the values that pass the test. */
export function extractAt<T>(
  bySlot: Map<bigint, T[]>,
  slot: bigint,
  test: (it: T) => boolean,
): T[] {
  const [taken, kept]: [T[], T[]] = [[], []];
  for (const it of bySlot.get(slot) ?? []) (test(it) ? taken : kept).push(it);
  if (taken.length > 0) bySlot.set(slot, kept);
  return taken;
}
