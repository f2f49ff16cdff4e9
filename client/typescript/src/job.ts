// Reads from a cursor, and saves the output together with the cursor's move. See docs/cursors.md.

import { setTimeout as sleep } from "node:timers/promises";
import { appendRequest } from "./appender.js";
import type { Cluster, Request } from "./cluster.js";
import { TidelineError } from "./errors.js";
import { decode, type Entry, type EntryJson, encode, type NewRecord, parametersOf, type Query, type Removal } from "./model.js";

export type Handler = (entries: Entry[]) => Iterable<NewRecord> | Promise<Iterable<NewRecord>>;

interface Listing {
  entries: EntryJson[];
  removed?: Removal;
  move: { generation: number; from: number; to: number };
}

// After so long the cursor is moved past other streams' entries, which keeps its lag honest.
const idleAfter = 5000;
const troublePause = 100;
const mostBytes = 4 << 20;

export async function runJob(cluster: Cluster, name: string, query: Query, handle: Handler, maxEntries: number): Promise<never> {
  /** Returns undefined after trouble that may pass. */
  async function attempt<Answer>(request: Request): Promise<Answer | null | undefined> {
    try {
      return await cluster.call<Answer>({ ...request, signal: query.signal }, cluster.deadline() + (request.waitMs ?? 0));
    } catch (error) {
      const reason = error instanceof TidelineError ? error.reason : "";
      if (reason === "cursor_changed") return null;
      // A job may start before its topic. One that has never reached the cluster may have a wrong address.
      const isAwaited = reason === "no_topic" && request.method === "GET";
      if (!(cluster.identity && (isAwaited || ["unknown", "unavailable", "busy", "disk_full"].includes(reason)))) throw error;
      return sleep(troublePause, undefined);
    }
  }

  if (!(maxEntries >= 1)) throw new TypeError("maxEntries is at least 1");
  const selection = parametersOf(query).concat([
    ["cursor", name],
    ["wait", `${idleAfter}ms`],
    ["limit_bytes", String(mostBytes)],
  ]);
  const create: Request = { method: "PUT", path: `/v1/cursors/${encodeURIComponent(name)}`, parameters: [["position", "0"]] };
  while ((await attempt(create)) === undefined);
  for (let limit = maxEntries; ;) {
    const parameters = selection.concat([["limit", String(limit)]]);
    const read = await attempt<Listing>({ method: "GET", path: "/v1/read", parameters, waitMs: idleAfter });
    if (!read || read.move.to <= read.move.from) continue;
    if (read.removed) await query.onRemoved?.(read.removed);
    const output = read.entries.length > 0 ? await handle(read.entries.map(decode)) : [];
    // Array.from would take a lone record, or an async generator, for no output at all.
    if (output != null && !output[Symbol.iterator]) throw new TypeError("a handler returns an array of records, or another iterable");
    const entries = Array.from(output ?? [], (record) => encode(record).fields);
    const move = { ...read.move, generation: BigInt(read.move.generation), from: BigInt(read.move.from), to: BigInt(read.move.to) };
    try {
      // It needs no number, since only one try can move the cursor. Whatever became of it, the cursor says what to read next.
      await attempt(appendRequest({ entries, moves: [move] }));
      limit = Math.min(limit + (limit >> 4) + 1, maxEntries);
    } catch (error) {
      if (!(error instanceof TidelineError && error.reason === "too_large" && read.entries.length > 1)) throw error;
      limit = read.entries.length >> 1;
    }
  }
}
