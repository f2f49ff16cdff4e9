import { inspect } from "node:util";

/** Text is saved as UTF-8. */
export type Data = Uint8Array | string | null;

/** What to append. Give a stream, or a topic, whose partition is chosen by the key. */
export interface NewRecord {
  stream?: string;
  topic?: string;
  partition?: number;
  key?: Data;
  value?: Data;
  headers?: Readonly<Record<string, Data>> | readonly (readonly [string, Data])[];
  /** Milliseconds since 1970. The default is when a node takes the append. */
  time?: number;
}

/** A record that has been saved. Its index is its place in the log, and its offset that in its stream. */
export interface Entry {
  index: number;
  stream: string;
  offset: number;
  time: number;
  key: Buffer | null;
  value: Buffer | null;
  headers: [string, Buffer | null][];
}

/** The place of an append's first entry. The others have the indexes that follow. */
export interface Receipt {
  index: number;
  offset: number;
}

/** Indexes among which a read passed over removed entries. The stream may not be known. */
export interface Removal {
  stream?: string;
  from: number;
  until: number;
}

/** What to read. With no streams, topics or prefix it is the whole log, and with no start it begins at the oldest entry. */
export interface Query {
  streams?: readonly string[];
  topics?: readonly string[];
  partitions?: readonly number[];
  prefix?: string;
  fromIndex?: number;
  fromOffset?: number;
  fromTime?: number;
  fromEnd?: boolean;
  /** Include every append that was acknowledged before the read began. */
  linearizable?: boolean;
  /** Pass over removed entries, and tell this of them. Without it, a read that would miss one is refused as gone. */
  onRemoved?: (removal: Removal) => unknown;
  /** Ends the read or the job, which then throws the signal's reason. */
  signal?: AbortSignal;
}

export type Parameters = [string, string][];

export function asQuery(query: Query | string): Query {
  return typeof query === "string" ? { streams: [query] } : plain(query, "a query");
}

/** A number, or a promise that was not awaited, has no fields, and so would pass for no condition or no filter. */
export function plain<Fields extends object>(given: Fields, what: string): Fields {
  const kind = Object.prototype.toString.call(given).slice("[object ".length, -1);
  if (kind !== "Object") throw new TypeError(`${what} must be an object, unlike this ${kind}`);
  return given;
}

/** Anything else would be turned into the name of another stream. */
export function nameOf(given: string): string {
  if (typeof given === "string" && given.isWellFormed()) return given;
  throw new TypeError(`a name is a string with no lone surrogate, unlike ${inspect(given)}`);
}

/** A misspelt field would otherwise be passed over, and a condition or a filter with it. */
export function refuseOthers(others: object, what: string): void {
  for (const name in others) throw new TypeError(`${what} has no field "${name}"`);
}

export function parametersOf(query: Query): Parameters {
  const {
    streams,
    topics,
    partitions,
    prefix,
    fromIndex,
    fromOffset,
    fromTime,
    fromEnd,
    linearizable,
    onRemoved,
    signal: _,
    ...others
  } = query;
  refuseOthers(others, "a query");
  const parameters: Parameters = [];
  for (const [name, values] of Object.entries({ stream: streams, topic: topics, partition: partitions })) {
    if (values === undefined) continue;
    if (!Array.isArray(values) || values.length === 0)
      throw new TypeError(`${name}s is an array of one or more: leave it out to read them all`);
    for (const value of values) parameters.push([name, name === "partition" ? String(value) : nameOf(value)]);
  }
  const single = { prefix, from: fromIndex, from_offset: fromOffset, from_time: fromTime, from_end: fromEnd, linearizable };
  for (const [name, value] of Object.entries({ ...single, skip_removed: onRemoved && true })) {
    if (value !== undefined) parameters.push([name, String(value)]);
  }
  return parameters;
}

/** A record's fields for an append, and somewhat more than the bytes that it takes there. */
export interface Encoded {
  fields: Record<string, unknown>;
  size: number;
}

/** It copies bytes, since the caller may change a buffer before it is sent. */
function bytesOf(data: Data | undefined): Buffer | null {
  if (data === undefined || data === null) return null;
  if (typeof data === "string" ? data.isWellFormed() : data instanceof Uint8Array) return Buffer.from(data);
  throw new TypeError("a key or value is a Uint8Array, null, or a string with no lone surrogate");
}

export function encode(record: NewRecord): Encoded {
  const framing = 128;
  const { stream = "", topic, partition, key, value, headers, time, ...others } = plain(record, "a record");
  refuseOthers(others, "a record");
  const valueBytes = bytesOf(value);
  const fields: Encoded["fields"] = { stream: nameOf(stream), value: valueBytes };
  let size = framing + stream.length + (topic?.length ?? 0) + (valueBytes?.length ?? 0);
  const keyBytes = bytesOf(key);
  if (keyBytes) {
    fields.key = keyBytes;
    size += keyBytes.length;
  }
  if (headers) {
    const pairs: (readonly [string, Data])[] = Symbol.iterator in headers ? [...headers] : Object.entries(headers);
    const list = pairs.map(([name, data]) => ({ name: nameOf(name), value: bytesOf(data) }));
    fields.headers = list;
    for (const header of list) size += framing + header.name.length + (header.value?.length ?? 0);
  }
  if (time !== undefined) fields.time = BigInt(time); // A large number would be encoded as a fraction.
  if (topic !== undefined) fields.topic = nameOf(topic);
  if (partition !== undefined) fields.partition = partition;
  return { fields, size };
}

interface Valued {
  value?: string;
  value_base64?: string;
}

export interface EntryJson extends Valued, Pick<Entry, "index" | "stream" | "offset" | "time"> {
  key?: string;
  key_base64?: string;
  headers?: ({ name: string } & Valued)[];
}

function join(text?: string, base64?: string): Buffer | null {
  if (text !== undefined) return Buffer.from(text);
  return base64 === undefined ? null : Buffer.from(base64, "base64");
}

export function decode(json: EntryJson): Entry {
  const { index, stream, offset, time } = json;
  const headers = (json.headers ?? []).map((header): Entry["headers"][0] => [header.name, join(header.value, header.value_base64)]);
  return { index, stream, offset, time, key: join(json.key, json.key_base64), value: join(json.value, json.value_base64), headers };
}
