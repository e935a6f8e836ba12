/** Finds the notes of a key file by any of its names. See docs/file-formats.md. */

import {
  type BigIntStats,
  existsSync,
  lstatSync,
  readdirSync,
  readlinkSync,
  realpathSync,
  statSync,
} from "node:fs";
import { basename, dirname, isAbsolute, join } from "node:path";

/** Such a name stands for another file in each process. */
const DESCRIPTOR = /^(\/dev\/[^/]*|\/dev\/fd\/.*|\/proc\/.*)$/;

const isLink = (path: string) => lstatSync(path).isSymbolicLink();
const inRealFolder = (path: string) => join(realpathSync.native(dirname(path)), basename(path));

/** Those beside the given name and the file itself, and any that its other names have. */
export function noteFolders(keyFile: string): string[] {
  const key = statSync(keyFile, { bigint: true });
  const advice = "so name the folder for its note of signed slots";
  if (!key.isFile() || key.nlink === 0n)
    throw new Error(`${keyFile} is no regular file, ${advice}`);
  const path = [inRealFolder(keyFile)];
  for (const hop of path) {
    if (!isLink(hop)) break;
    const target = readlinkSync(hop);
    path.push(inRealFolder(isAbsolute(target) ? target : `${dirname(hop)}/${target}`));
  }
  const hops = path.filter((it) => !DESCRIPTOR.test(it));
  const beside = [...new Set(hops.map(dirname))].flatMap(namesIn).filter((it) => isNameOf(it, key));
  const names = [...new Set([...hops, ...beside])].sort();
  if (names.filter((it) => !isLink(it)).length < key.nlink) {
    throw new Error(`${keyFile} has a hard link in another folder, ${advice}`);
  }
  const noted = names.filter((it) => it === hops[0] || !isLink(it) || existsSync(`${it}.signed`));
  return noted.map((it) => `${it}.signed`);
}

function namesIn(folder: string): string[] {
  try {
    return readdirSync(folder).map((name) => join(folder, name));
  } catch (error) {
    if ((error as NodeJS.ErrnoException).code === "EACCES") return [];
    throw error;
  }
}

function isNameOf(path: string, file: BigIntStats): boolean {
  try {
    const { dev, ino } = statSync(path, { bigint: true });
    return dev === file.dev && ino === file.ino;
  } catch {
    return false;
  }
}
