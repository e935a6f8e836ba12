/** The durable note of the slots that a key has signed for. See docs/file-formats.md. */

import { randomBytes } from "node:crypto";
import { mkdir, open, readdir, readFile, rename, unlink, writeFile } from "node:fs/promises";
import { dirname, join } from "node:path";
import { KeelwayError } from "./errors.js";

/** A slot with this many notes above it in its group is refused. Its own may have been deleted. */
const MOST_HIGHER_NOTES = 256;
const KEPT_NOTES = 512;
/** The top group may be split below so many of its notes. The rest still refuse what was deleted. */
const [LEAST_AFTER_JUMP, MOST_AFTER_JUMP] = [128, 191];
const MOST_JUMPS = 4;

const highestFirst = (one: bigint, other: bigint) => Number(other - one);

/** Resolves once it is durable that the slot is signed under this attempt, and no other. */
export async function claim(
  folder: string,
  chainVersion: number,
  slot: bigint,
  attempt: Uint8Array,
): Promise<void> {
  if (await isNew(mkdir(folder, 0o700))) await sync(dirname(folder));
  const path = join(folder, `${chainVersion}-${slot}`);
  const text = Buffer.from(attempt).toString("hex");
  const isFirst = await isNew(writeFile(path, `${text}\n`, { flag: "wx" }));
  if (!isFirst && (await readFile(path, "utf8")).trim() !== text) {
    const why = `${path} says that slot ${slot} was begun, and this node may offer other roots`;
    throw new KeelwayError("already_begun", why);
  }
  await sync(path);
  await sync(folder);

  const jumpsFile = join(folder, `${chainVersion}-0`);
  const jumps = await readJumps(jumpsFile);
  const [past, ahead] = [jumps.filter((it) => it <= slot), jumps.filter((it) => it > slot)];
  const [from, to] = [past[0] ?? 1n, ahead.at(-1) ?? 1n << 64n];
  const pattern = new RegExp(`^${chainVersion}-([1-9][0-9]*)$`);
  const noted = (await readdir(folder))
    .flatMap((name) => pattern.exec(name)?.[1] ?? [])
    .map(BigInt);
  const group = noted.filter((it) => from <= it && it < to).sort(highestFirst);
  if (group.filter((other) => other > slot).length >= MOST_HIGHER_NOTES) {
    const why = `slot ${slot} is too old for ${folder} to say whether it was begun`;
    throw new KeelwayError("already_begun", why);
  }
  // Neither step is needed for safety. A group that was split has no notes to spare for another.
  const jump = ahead.length === 0 && findJump(group);
  if (jump && !jumps.includes(jump)) {
    const kept = [jump, ...past.slice(0, MOST_JUMPS - 1)];
    return writeJumps(jumpsFile, kept).catch(() => {});
  }
  for (const old of group.slice(KEPT_NOTES)) {
    await unlink(join(folder, `${chainVersion}-${old}`)).catch(() => {});
  }
}

/** The first slot after a gap that is wider than all the notes above it. */
function findJump(group: bigint[]): bigint | undefined {
  const highest = group[0] ?? 0n;
  return group.slice(LEAST_AFTER_JUMP - 1, MOST_AFTER_JUMP).find((first, at) => {
    const before = group[LEAST_AFTER_JUMP + at];
    return before === undefined || first - before > highest - first;
  });
}

async function readJumps(path: string): Promise<bigint[]> {
  const text = await readFile(path, "utf8").catch((error: NodeJS.ErrnoException) => {
    if (error.code === "ENOENT") return "";
    throw error;
  });
  if (!/^jumps( [1-9][0-9]*)+\n$/.test(text)) return [];
  return text.trim().split(" ").slice(1).map(BigInt).sort(highestFirst);
}

async function writeJumps(path: string, jumps: bigint[]): Promise<void> {
  const fresh = join(dirname(path), `new-${randomBytes(8).toString("hex")}`);
  await writeFile(fresh, `jumps ${jumps.join(" ")}\n`);
  await sync(fresh);
  await rename(fresh, path);
  await sync(dirname(path));
}

async function isNew(creating: Promise<unknown>): Promise<boolean> {
  try {
    await creating;
    return true;
  } catch (error) {
    if ((error as NodeJS.ErrnoException).code === "EEXIST") return false;
    throw error;
  }
}

async function sync(path: string): Promise<void> {
  const file = await open(path);
  await file.sync().finally(() => file.close());
}
