// A window on the log or on one stream, newest first, and one entry in full.
import { byID, choice, clock, fill, get, latestOnly, whole } from "./show.js";

const shownEntries = 8, shownCharacters = 400;

let first = 0, end = 0; // Of the window: offsets in a stream, and otherwise indexes.

function shown(text, base64) {
  if (base64 != null) return `(${whole(atob(base64).length)} bytes of binary)`;
  return text?.slice(0, shownCharacters) ?? "";
}

function showInFull(entry) {
  const full = (text, base64) => (base64 != null ? `(base64) ${base64}` : text ?? "(null)");
  byID("entry").hidden = false;
  byID("entry").textContent = [
    `index ${entry.index}, offset ${entry.offset} of ${entry.stream}, dated ${new Date(entry.time).toJSON() ?? entry.time}`,
    `key: ${full(entry.key, entry.key_base64)}`,
    ...(entry.headers ?? []).map(({ name, value, value_base64 }) => `header ${name}: ${full(value, value_base64)}`),
    "", full(entry.value, entry.value_base64),
  ].join("\n");
}

async function fetchWindow() {
  const stream = byID("stream").value, from = byID("from").value.replaceAll(/[, ]/g, "");
  if (!/^\d*$/.test(from)) throw new Error(`The ${stream ? "offset" : "index"} to start at must be a whole number.`);
  // A name that may be a topic's is given as its partition 0, since the bare name is refused if there are others.
  const address = /^(?!(_all|\.\.?)$)[\w.-]{1,249}$/.test(stream) ? { topic: stream, partition: 0 } : stream && { stream };
  const query = (more) => new URLSearchParams({ timeout: "2s", ...address, ...more });
  const end = stream ? (await get(`/v1/end?${query()}`)).next_offsets[stream] : (await get("/v1/status")).entries;
  const first = from ? Number(from) : Math.max(0, end - shownEntries);
  const { entries } = await get(`/v1/read?${query({ [stream ? "from_offset" : "from"]: first, limit: shownEntries, skip_removed: true })}`);
  return { entries, first, end };
}

export const showEntries = latestOnly(fetchWindow, (fetched) => {
  ({ first, end } = fetched);
  fill("entries", fetched.entries.toReversed().map((entry) => choice(() => showInFull(entry),
    [whole(entry.index), "number"], [clock(entry.time), "faint"], [entry.stream, "narrow"],
    [whole(entry.offset), "number"], [shown(entry.key, entry.key_base64), "narrow mono"],
    [shown(entry.value, entry.value_base64), "wide mono"])), "None.");
  byID("older").disabled = first === 0;
  byID("newer").disabled = !byID("from").value;
}, (error) => fill("entries", [], error.message));

// browse follows the latest entries, unless it is told where to start.
export function browse({ stream = "", from = "" }) {
  byID("stream").value = stream;
  byID("from").value = from;
  byID("unit").textContent = stream ? "offset" : "index";
  byID("entry").hidden = true;
  showEntries();
}

const moveTo = (from) => browse({ stream: byID("stream").value, from });
byID("stream").oninput = () => moveTo("");
byID("from").oninput = showEntries;
byID("older").onclick = () => moveTo(Math.max(0, first - shownEntries));
byID("newer").onclick = () => moveTo(first + 2 * shownEntries < end ? first + shownEntries : "");
