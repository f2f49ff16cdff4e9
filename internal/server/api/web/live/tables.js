// The streams, the consumer groups, the events and the entries.
import { brief, byID, clock, fill, get, row, whole } from "./show.js";

const shownEntries = 8, shownEvents = 60, shownCharacters = 400;

const ofAll = (shown, all) => (shown < all ? `${shown} of ${whole(all)}` : whole(all));

let earlier;

export async function showCatalog(streamCount) {
  const catalog = await get("/live/data/catalog"), at = Date.now();
  const streams = Object.entries(catalog.streams).sort((a, b) => b[1] - a[1]).map(([name, end]) => {
    const rate = earlier ? brief((end - (earlier.ends.get(name) ?? 0)) * 1000 / (at - earlier.at)) : "";
    const made = row([name, "wide"], [whole(end), "number"], [rate, "number"]);
    made.onclick = () => { byID("stream").value = name; };
    return made;
  });
  earlier = { at, ends: new Map(Object.entries(catalog.streams)) };
  fill("streams", streams, "None yet. The first append to a stream makes it.");
  fill("groups", catalog.groups.map(({ name, topics, lag }) =>
    row([name, "wide"], [topics.join(", "), "narrow faint"], [lag == null ? "?" : whole(lag), "number"])),
  "None. Kafka's consumers make them.");
  byID("stream-count").textContent = ofAll(streams.length, Math.max(streams.length, streamCount));
  byID("group-count").textContent = ofAll(catalog.groups.length, catalog.group_count);
}

// showEvents returns the events that it shows. Given them again, it keeps those of replicas that have since died.
export function showEvents(known, reports) {
  const heard = reports.flatMap(({ status, events }) => events.map((event) => ({ ...event, id: status.id })));
  const unique = new Map([...known, ...heard].map((event) => [`${event.id} ${event.at} ${event.text}`, event]));
  const events = [...unique.values()].sort((a, b) => b.at - a.at).slice(0, shownEvents);
  fill("events", events.map(({ at, id, name, text, warning }) => row([clock(at), "faint"], String(id),
    [text, `wide ${warning ? "warning" : ""} ${name.startsWith("election.") ? "election" : ""}`])), "Nothing yet.");
  return events;
}

function shown(text, base64) {
  if (base64 != null) return `(${whole(atob(base64).length)} bytes of binary)`;
  return text?.slice(0, shownCharacters) ?? "";
}

async function fetchEntries(end) {
  const stream = byID("stream").value, from = byID("from").value.replaceAll(",", "");
  // A name that may be a topic's is given as its partition 0, since the bare name is refused if there are others.
  const address = /^(?!(_all|\.\.?)$)[\w.-]{1,249}$/.test(stream || "") ? { topic: stream, partition: 0 } : { stream };
  const query = new URLSearchParams({ limit: shownEntries, skip_removed: true, timeout: "2s", ...(stream && address) });
  if (from) {
    query.set("from", from);
  } else if (stream) {
    const ends = await get(`/v1/end?${new URLSearchParams({ ...address, timeout: "2s" })}`);
    query.set("from_offset", Math.max(0, ends.next_offsets[stream] - shownEntries));
  } else {
    query.set("from", Math.max(0, end - shownEntries));
  }
  const { entries } = await get(`/v1/read?${query}`);
  return from ? entries : entries.reverse();
}

export async function showEntries(end) {
  try {
    fill("entries", (await fetchEntries(end)).map((entry) => row(
      [whole(entry.index), "number"], [clock(entry.time), "faint"], [entry.stream, "narrow"],
      [whole(entry.offset), "number"], [shown(entry.key, entry.key_base64), "narrow mono"],
      [shown(entry.value, entry.value_base64), "wide mono"])), "None.");
  } catch (error) {
    fill("entries", [], error.message);
  }
}
