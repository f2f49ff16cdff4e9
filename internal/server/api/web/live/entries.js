// A window on the log, a topic or one stream, newest first, and one entry in full.
import { byID, choice, clock, fill, get, latestOnly, whole } from "./show.js";

const shownEntries = 8, shownCharacters = 400;

let isTyped = false; // A topic's name that was typed means all of its partitions. In a list it is partition 0's stream.
let current, opened; // The window, and the index of the entry that is shown in full.

const escaped = (text) => text.replaceAll(/\p{Cc}/gu, (control) => `\\x${control.charCodeAt(0).toString(16).padStart(2, "0")}`);
const isReadable = (text) => /\S/.test(text) && !/(?![\t\r\n])\p{Cc}/u.test(text);

function shown(text, base64) {
  if (base64 != null) return `(${whole(atob(base64).length)} bytes of binary)`;
  return escaped(text?.slice(0, shownCharacters) ?? "");
}

function showInFull(entry) {
  const full = (text, base64) => (base64 != null ? `(base64) ${base64}` : text == null ? "(null)" : isReadable(text) ? text : escaped(text));
  opened = entry.index;
  byID("entry").hidden = false;
  byID("entry").textContent = [
    `index ${entry.index}, offset ${entry.offset} of ${entry.stream}, dated ${new Date(entry.time).toJSON() ?? entry.time}`,
    `key: ${full(entry.key, entry.key_base64)}`,
    ...(entry.headers ?? []).map(({ name, value, value_base64 }) => `header ${name}: ${full(value, value_base64)}`),
    "", full(entry.value, entry.value_base64),
  ].join("\n");
}

// sourceOf is this replica's own view, so it needs no leader. Places are offsets in one stream, and otherwise indexes.
async function sourceOf(name) {
  const byIndex = async (address, scope) => ({ address, scope, unit: "index", start: 0, end: (await get("/v1/status")).entries });
  if (!name) return byIndex({}, "");
  const { start, end, partitions } = await get(`/live/data/stream?${new URLSearchParams({ name })}`);
  if (partitions <= 1) return { address: { stream: name }, scope: "", unit: "offset", start, end };
  if (isTyped) return byIndex({ topic: name }, `all ${partitions} partitions`);
  return { address: { topic: name, partition: 0 }, scope: `partition 0 of ${partitions}`, unit: "offset", start, end };
}

async function read({ address }, range) {
  return (await get(`/v1/read?${new URLSearchParams({ timeout: "2s", skip_removed: true, stale: true, ...address, ...range })}`)).entries;
}

const readFrom = (source, place, limit) => read(source, { [source.unit === "offset" ? "from_offset" : "from"]: place, limit });

// lastBefore finds the entries just before a place. Gaps may be of any length, so it looks ever further back, and then bisects.
async function lastBefore(source, before) {
  let tooEarly = source.start - 1, tooLate = before, found = [];
  for (let span = shownEntries; tooLate - tooEarly > 1 && found.length < shownEntries; span *= 2) {
    const mayNotHaveMoved = tooLate < before && tooEarly < current?.first && current.first < tooLate;
    const from = mayNotHaveMoved ? current.first
      : tooEarly < source.start ? Math.max(source.start, tooLate - span) : Math.floor((tooEarly + tooLate) / 2);
    const entries = (await readFrom(source, from, shownEntries + 1)).filter((entry) => entry[source.unit] < before);
    if (entries.length > shownEntries) tooEarly = from;
    else [tooLate, found] = [from, entries];
  }
  return found;
}

async function fetchWindow() {
  const from = byID("from").value.replaceAll(/[, ]/g, ""), checked = opened, source = await sourceOf(byID("stream").value);
  if (!/^\d*$/.test(from)) throw new Error(`The ${source.unit} to start at must be a whole number.`);
  const entries = await (from ? readFrom(source, from, shownEntries) : lastBefore(source, source.end));
  const isGone = checked != null && !(await read(source, { from: checked, until: checked + 1 })).length;
  const places = entries.length ? entries.map((entry) => entry[source.unit]) : [Number(from)];
  return { source, entries, first: places[0], next: places.at(-1) + 1, removed: isGone ? checked : NaN };
}

const showError = (error) => fill("entries", [], error.message);

export const showEntries = latestOnly(fetchWindow, (fetched) => {
  current = fetched;
  if (fetched.removed === opened) byID("entry").textContent = `The entry at index ${opened} has been removed.`;
  byID("unit").textContent = fetched.source.unit;
  byID("scope").textContent = fetched.source.scope;
  fill("entries", fetched.entries.toReversed().map((entry) => choice(() => showInFull(entry),
    [whole(entry.index), "number"], [clock(entry.time), "faint"], [entry.stream, "narrow"],
    [whole(entry.offset), "number"], [shown(entry.key, entry.key_base64), "narrow mono"],
    [shown(entry.value, entry.value_base64), "wide mono"])), "None.");
  byID("older").disabled = fetched.first <= fetched.source.start;
  byID("newer").disabled = !byID("from").value;
}, showError);

// browse follows the latest entries, unless it is told where to start.
export function browse({ stream = "", from = "", typed = false }) {
  [isTyped, opened] = [typed, null];
  byID("stream").value = stream;
  byID("from").value = from;
  byID("entry").hidden = true;
  showEntries();
}

const moveTo = (from, typed = isTyped) => browse({ stream: byID("stream").value, from, typed });
byID("stream").oninput = () => moveTo("", true);
byID("from").oninput = showEntries;
byID("older").onclick = latestOnly(async () => lastBefore(current.source, current.first),
  ([oldest]) => oldest && moveTo(oldest[current.source.unit]), showError);
byID("newer").onclick = () => moveTo(current.next + shownEntries < current.source.end ? current.next : "");
