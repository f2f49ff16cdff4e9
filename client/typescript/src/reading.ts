// Reads server-sent events, and goes on from the last one at another node.

import { type Cluster, Tries } from "./cluster.js";
import { errorOf, Unknown } from "./errors.js";
import { decode, type Entry, parametersOf, type Query, type Removal } from "./model.js";

interface Event {
  id?: string;
  event?: string;
  data?: string;
}

async function* eventsOf(body: AsyncIterable<Buffer>): AsyncGenerator<Event[]> {
  const decoder = new TextDecoder();
  let [line, event]: [string, Event] = ["", {}];
  for await (const chunk of body) {
    const events: Event[] = [];
    const [rest = "", ...beginnings] = decoder.decode(chunk, { stream: true }).split("\n");
    line += rest;
    for (const beginning of beginnings) {
      const colon = line.indexOf(": ");
      if (line === "") {
        events.push(event);
        event = {};
      } else if (colon > 0) {
        event[line.slice(0, colon) as keyof Event] = line.slice(colon + 2);
      }
      line = beginning;
    }
    yield events;
  }
}

/** It is apart from entriesOf so that an error of the caller's own is never taken for a node's. */
async function* itemsOf(cluster: Cluster, query: Query, toEnd: boolean): AsyncGenerator<(Entry | Removal)[]> {
  const deadline = () => (toEnd ? cluster.deadline() : Infinity);
  const headers: Record<string, string> = {};
  const parameters = parametersOf(query).concat([
    ["to_end", String(toEnd)],
    ["no_gaps", "true"],
  ]);
  const tries = new Tries(cluster, { method: "GET", path: "/v1/follow", parameters, headers, signal: query.signal }, deadline());
  for (;;) {
    await cluster.discover(deadline(), query.signal);
    try {
      for await (const events of eventsOf(await tries.send())) {
        const [items, place]: [(Entry | Removal)[], string | undefined] = [[], headers["last-event-id"]];
        for (const { id, event, data } of events) {
          if (event === undefined && data) items.push(decode(JSON.parse(data)));
          if (event === "removed" && data) items.push(JSON.parse(data));
          if (id) headers["last-event-id"] = id;
        }
        yield items;
        const last = events.find(({ event }) => event === "end" || event === "problem");
        if (headers["last-event-id"] !== place || !(last || toEnd)) tries.renew(deadline());
        if (last?.event === "end") return;
        if (last) throw errorOf(JSON.parse(last.data ?? ""));
      }
      throw new Unknown("unknown", "the stream of events was cut short");
    } catch (trouble) {
      await tries.absorb(trouble);
    }
  }
}

export async function* entriesOf(cluster: Cluster, query: Query, toEnd: boolean): AsyncGenerator<Entry, void> {
  for await (const items of itemsOf(cluster, query, toEnd)) {
    for (const item of items) {
      query.signal?.throwIfAborted();
      if ("index" in item) yield item;
      else await query.onRemoved?.(item);
    }
  }
}
