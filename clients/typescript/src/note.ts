/** The durable note of the slots that a key has signed for. See docs/file-formats.md. */

import { mkdir, open, readdir, readFile, unlink, writeFile } from "node:fs/promises";
import { dirname, join } from "node:path";
import { KeelwayError } from "./errors.js";

/** A slot with this many notes above it is refused, since its own may have been deleted. */
const MOST_HIGHER_NOTES = 256;
const KEPT_NOTES = 512;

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

  const pattern = new RegExp(`^${chainVersion}-(0|[1-9][0-9]*)$`);
  const numbers = (await readdir(folder)).flatMap((name) => pattern.exec(name)?.[1] ?? []);
  const slots = numbers.map(BigInt).sort((one, other) => Number(other - one));
  if (slots.filter((other) => other > slot).length >= MOST_HIGHER_NOTES) {
    const why = `slot ${slot} is too old for ${folder} to say whether it was begun`;
    throw new KeelwayError("already_begun", why);
  }
  for (const old of slots.slice(KEPT_NOTES)) {
    // A note that stays does no harm.
    await unlink(join(folder, `${chainVersion}-${old}`)).catch(() => {});
  }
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
