// The streams, the consumer groups and the cursors. A click on one shows its entries.
import { browse } from "./entries.js";
import { isGone, lookForGone } from "./gone.js";
import { brief, byID, choice, fill, get, latestOnly, whole } from "./show.js";

const ofAll = (shown, all) => (shown < all ? `${shown} of ${whole(all)}` : whole(all));
// A restore adds a multiple of 1e12 to the offsets, which takes them above its floor.
const between = (floor, from, until) => (from >= floor ? until - from : (until - from) % 1e12);
const lagCell = (lag, unbegun) => [lag == null ? "?" : whole(lag) + (unbegun ? ` + up to ${whole(unbegun)}` : ""), "number"];

let pages = [""]; // Where each page of streams begins, up to the one that is shown.
let nextPage, openGroup, earlier;

function showStreams(catalog) {
  const at = Date.now(), ends = new Map(Object.entries(catalog.streams));
  fill("streams", [...ends].map(([name, end]) => {
    const rate = earlier?.ends.has(name) ? brief(between(catalog.floor, earlier.ends.get(name), end) * 1000 / (at - earlier.at + 1)) : "";
    return choice(() => browse({ stream: name }), [name, "wide"], [whole(between(catalog.floor, catalog.starts[name], end)), "number"], [rate, "number"]);
  }), catalog.next_page ? "None on this page, whose streams were all deleted. Go on to the next."
    : pages.length > 1 ? "No more." : byID("prefix").value ? "None begins so." : "None yet. The first append to a stream makes it.");
  earlier = { at, ends };
  nextPage = catalog.next_page;
  byID("streams-back").disabled = pages.length === 1;
  byID("streams-on").disabled = !nextPage;
}

function showGroups({ groups, group_count }) {
  const partitionRow = (isBegun) => ({ stream, position, end }) => choice(() => browse({ stream: stream === "_all" ? "" : stream, from: position }),
    [stream, "wide part"], [isBegun ? `at ${whole(position)}` : "not begun", "faint"], [`${isBegun ? "" : "up to "}${whole(end - position)}`, "number"]);
  fill("groups", groups.flatMap(({ name, topics, lag, unbegun, partitions = [], unbegun_partitions = [] }) => [
    choice(() => { openGroup = name === openGroup ? "" : name; showCatalog(); }, [name, "wide"], [topics.join(", "), "narrow faint"], lagCell(lag, unbegun)),
    ...partitions.map(partitionRow(true)), ...unbegun_partitions.map(partitionRow(false)),
  ]), "None. Kafka's consumers make them.");
  byID("group-count").textContent = ofAll(groups.length, group_count);
}

function showCursors({ cursors, cursor_count }) {
  lookForGone(cursors);
  fill("cursors", cursors.map(({ name, position, worker, lag }) => choice(() => browse({ from: position }),
    [name, "wide"], [worker ?? "", "narrow faint"], [whole(position), "number"],
    isGone(position) ? [`entry gone, ${whole(lag)}`, "number warning"] : lagCell(lag))), "None.");
  byID("cursor-count").textContent = ofAll(cursors.length, cursor_count);
}

export const showCatalog = latestOnly(
  () => get(`/live/data/catalog?${new URLSearchParams({ prefix: byID("prefix").value, page: pages.at(-1), group: openGroup ?? "" })}`),
  (catalog) => [showStreams, showGroups, showCursors].forEach((show) => show(catalog)),
  (error) => ["streams", "groups", "cursors"].forEach((id) => fill(id, [], error.message)));

function turnTo(starts) {
  pages = starts;
  byID("streams-back").disabled = byID("streams-on").disabled = true;
  showCatalog();
}

byID("prefix").oninput = () => turnTo([""]);
byID("streams-back").onclick = () => turnTo(pages.slice(0, -1));
byID("streams-on").onclick = () => turnTo([...pages, nextPage]);
