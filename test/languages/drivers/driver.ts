// Makes the calls that test/languages asks for, a line of JSON each, with no retries of its own.

import { readFileSync } from "node:fs";
import { createInterface } from "node:readline";
import { Client, ConditionFailed, type NewRecord, type Query, Refused, TidelineError } from "tideline";

interface Call {
  id: number;
  do: string;
  records?: {
    stream: string;
    key: string | null;
    value: string | null;
    time?: number;
    headers?: { name: string; value: string | null }[];
  }[];
  if?: Record<string, number>;
  key?: string;
  streams?: string[];
  topics?: string[];
  prefix?: string;
  since?: number;
  latest?: boolean;
  from?: number;
  skip?: boolean;
  into?: string;
  times?: number;
}

const unbase = (text: string | null) => (text === null ? null : Buffer.from(text, "base64"));
const base = (data: Buffer | null) => data?.toString("base64") ?? null;

async function carryOut(log: Client, call: Call, say: (fields: object) => void): Promise<object | undefined> {
  const records = (call.records ?? []).map(({ stream, key, value, time, headers }): NewRecord => {
    return { stream, key: unbase(key), value: unbase(value), time, headers: headers?.map((header) => [header.name, unbase(header.value)]) };
  });
  const { streams, topics, prefix } = call;
  const query: Query = { streams, topics, prefix, fromIndex: call.from, fromTime: call.since, fromEnd: call.latest, linearizable: true };
  if (call.skip) query.onRemoved = (removed) => say({ removed });
  const times = call.times ?? 1;
  switch (call.do) {
    case "append":
      return log.append(records, { ifNextOffsets: call.if, idempotencyKey: call.key });
    case "produce": {
      const producer = log.producer();
      try {
        for (let round = 0; round < times; round++) for (const record of records) await producer.send(record);
        await producer.flush();
      } finally {
        say({ saved: producer.saved });
      }
      return;
    }
    case "close": {
      const producer = log.producer();
      for (const record of records) await producer.send(record);
      for (let left = call.times ?? 0; left > 0; left--) await log.append({ stream: "meanwhile" });
      await log.close();
      say({ saved: producer.saved });
      await producer.flush();
      return;
    }
    case "end":
      return { offset: Object.values(await log.nextOffsets(...(call.streams ?? [])))[0] };
    case "process":
      return log.process(call.key ?? "", query, (entries) =>
        entries.flatMap(({ index, value }) => Array<NewRecord>(times).fill({ stream: call.into, key: String(index), value })),
      );
  }
  for await (const entry of call.do === "read" ? log.read(query) : log.follow(query)) {
    const headers = entry.headers.map(([name, value]) => ({ name, value: base(value) }));
    say({ entry: { ...entry, key: base(entry.key), value: base(entry.value), headers } });
  }
}

async function answer(log: Client, call: Call): Promise<void> {
  const say = (fields: object) => console.log(JSON.stringify({ id: call.id, ...fields }));
  const began = process.hrtime.bigint();
  try {
    say({ outcome: "saved", ...(await carryOut(log, call, say)), took: Number(process.hrtime.bigint() - began) });
  } catch (error) {
    if (!(error instanceof TidelineError)) throw error;
    const offset = error instanceof ConditionFailed ? error.nextOffset : 0;
    say({ outcome: error instanceof Refused ? "refused" : "unknown", reason: error.reason, detail: error.detail, offset });
  }
}

let client: Client | undefined;
for await (const line of createInterface({ input: process.stdin })) {
  if (client) {
    void answer(client, JSON.parse(line));
  } else {
    const { urls, ca, cert, key, timeout, token, ...login } = JSON.parse(line);
    if (token) login.token = () => readFileSync(token, "utf8");
    const tls = ca && { ca: readFileSync(ca), cert: cert && readFileSync(cert), key: key && readFileSync(key) };
    client = new Client(urls, { ...login, timeoutMs: timeout && timeout * 1000, tls });
  }
}
await client?.close();
