// The live page. It asks the replica that served it about the whole cluster. If that replica dies, the page moves to
// another, and takes what it has seen along in the address's fragment.
import { showCatalog } from "./catalog.js";
import { showEntries } from "./entries.js";
import { showEvents } from "./events.js";
import { leaderOf, measure, reportsOf } from "./measure.js";
import { plot, windowMillis } from "./plot.js";
import { pronounce, showReplicas } from "./replicas.js";
import { brief, byID, get, repeat, span, whole } from "./show.js";

let overview;
const seen = { points: [], events: [], term: 0, ...inherited() };

function inherited() {
  const fragment = location.hash.slice(1);
  if (fragment) history.replaceState(null, "", "/");
  try {
    return JSON.parse(decodeURIComponent(fragment));
  } catch {
    return {};
  }
}

async function moveOn() {
  const others = (overview?.replicas ?? []).filter(({ id, http }) => http && id !== overview.self);
  const living = await Promise.any(others.map(async ({ http }) => {
    const origin = `${location.protocol}//${http}`;
    await fetch(`${origin}/healthz`, { mode: "no-cors", signal: AbortSignal.timeout(1000) });
    return origin;
  }));
  location.replace(`${living}/#${encodeURIComponent(JSON.stringify(seen))}`);
}

function showPlots(point) {
  const term = leaderOf(overview)?.status.term ?? seen.term;
  if (seen.term && term > seen.term) point.term = term;
  seen.term = term;
  seen.points = [...seen.points, point].filter(({ at }) => point.at - at <= windowMillis);
  plot(byID("rate-plot"), seen.points, { rate: "first" }, brief);
  plot(byID("wait-plot"), seen.points, { p99: "second", p50: "first" }, span);
  for (const [field, format] of Object.entries({ rate: whole, p50: span, p99: span })) {
    byID(field).value = point[field] == null ? "–" : format(point[field]);
  }
}

async function refresh() {
  const before = overview;
  try {
    overview = await get("/live/data/cluster");
  } catch (error) {
    document.body.className = "stale";
    pronounce("bad", "Out of touch", `This page's replica does not answer (${error.message}). Looking for another.`);
    return moveOn();
  }
  document.body.className = "";
  const own = reportsOf(overview).find(({ status }) => status.id === overview.self).status;
  byID("whence").textContent = `cluster ${own.cluster} · seen from replica ${own.id}`;
  byID("stream-count").textContent = whole(own.streams);
  const point = before ? measure(before, overview) : { at: Date.now() };
  showReplicas(overview, point.rate ?? Infinity);
  showPlots(point);
  seen.events = showEvents(seen.events, reportsOf(overview));
}

// A rate needs two overviews that are well apart: one entry in a few milliseconds would look like a flood.
repeat(500, refresh);
repeat(1000, showEntries);
repeat(2000, showCatalog);
