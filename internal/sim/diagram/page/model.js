// The run as things to draw, and what caused what. Times are in milliseconds.

const EAST = 14, WEST = 15, FIRST_RELAY = 16, LIMIT = 20; // As in package place.

const FAMILIES = {
  frames: { colour: "#58a6ff", labels: ["Replicate", "Fetch", "Fetched", "SnapshotChunk"] },
  acks: { colour: "#4fd1a1", labels: ["Ack", "Reject", "SnapshotAck"] },
  votes: { colour: "#d58cff", labels: ["VoteRequest", "VoteResponse", "TimeoutNow", "Expel"] },
  heartbeats: { colour: "#66758a", labels: ["Heartbeat", "HeartbeatReply", "PeerStatus", "Ping", "Pong"] },
  requests: { colour: "#e8d9b0", labels: [] }, // Every other message.
  fsyncs: { colour: "#ffb224", labels: ["sync", "sync-directory"] },
  "other I/O": { colour: "#8794a7", labels: [] },
  notices: { colour: "#dbe3ee", labels: [] },
};

function familyOf(event) {
  const listed = Object.keys(FAMILIES).find(name => FAMILIES[name].labels.includes(event.label));
  return listed ?? { "disk-began": "other I/O", noticed: "notices" }[event.kind] ?? "requests";
}

function nameOf(place) {
  if (place >= FIRST_RELAY) return `relay ${1001 + place - FIRST_RELAY}`;
  return { [EAST]: "clients east", [WEST]: "clients west" }[place] ?? `replica ${place}`;
}

function placesIn(set) {
  return Array.from({ length: LIMIT - 1 }, (_, i) => i + 1).filter(place => set >> place & 1);
}

async function loadRun() {
  const bytes = Uint8Array.from(atob(document.getElementById("recording").textContent), c => c.charCodeAt(0));
  const stream = new Blob([bytes]).stream().pipeThrough(new DecompressionStream("gzip"));
  return buildRun(await new Response(stream).json());
}

// An item is one mark on the stage: it has a first and a last event, which are the same if it takes no time.
function buildRun(run) {
  run.end /= 1e6;
  run.events.forEach((event, index) => Object.assign(event, { index, at: event.at / 1e6, text: event.text ?? "" }));
  const places = new Set(run.events.map(event => event.place).filter(Boolean));
  run.places = [...places].sort((a, b) => a - b);
  run.items = joinItems(run);
  run.states = spansOfState(run);
  run.faults = spansOfFaults(run);
  run.steps = run.events.filter(event => event.kind === "step");
  const breaks = run.events.filter(event => event.kind === "broken");
  run.broken = run.failure ? breaks.at(-1) : breaks[0]; // A run goes on after a loss that is excused.
  linkCauses(run.events);
  return run;
}

function joinItems(run) {
  const items = [], begun = new Map();
  const add = item => (items.push(item), item);
  for (const event of run.events) {
    let item = begun.get(event.serial);
    switch (event.kind) {
      case "sent":
      case "disk-began":
        event.item = add({ shape: event.kind === "sent" ? "arrow" : "bar", first: event, family: familyOf(event) });
        begun.set(event.serial, event.item);
        break;
      case "delivered":
      case "dropped":
      case "disk-ended":
        if (!item) break; // It began before the details that were kept.
        if (item.last) item = add({ ...item }); // The network repeated it.
        item.last = event;
        event.item = item;
        break;
      case "noticed":
      case "process":
      case "committed":
      case "broken":
        event.item = add({ shape: event.kind, first: event, last: event });
        if (event.kind === "noticed") event.item.family = "notices";
    }
  }
  const stops = run.events.filter(event => event.kind === "process");
  for (const item of items) {
    const { place, index } = item.first;
    const cutShort = !item.last && item.shape === "bar" && stops.find(stop => stop.place === place && stop.index > index);
    item.until = (item.last || cutShort || { at: run.end }).at;
  }
  return items;
}

function spansOfState(run) {
  const spans = [], latest = {};
  for (const event of run.events) {
    if (event.kind !== "changed" && event.kind !== "process") continue;
    const span = { place: event.place, from: event.at, until: run.end };
    if (event.kind === "changed") {
      const [, standing, role, term] = event.text.match(/(\S+) (\S+) in term (\d+)/);
      Object.assign(span, { role, standing, text: `${standing === "proven" ? "" : standing + " "}${role}, term ${term}` });
    } else {
      Object.assign(span, event.text === "starting" ? { role: "opening", text: "opening" } : { role: "down", text: "down" });
    }
    if (latest[event.place]) latest[event.place].until = event.at;
    spans.push(latest[event.place] = span);
  }
  return spans;
}

function spansOfFaults(run) {
  const spans = [];
  for (const event of run.events) {
    if (event.kind === "upset") {
      for (const place of event.who ? placesIn(event.who) : [0]) {
        const taken = spans.filter(span => span.place === place && span.until > event.at).map(span => span.row);
        let row = 0;
        while (taken.includes(row)) row++;
        spans.push({ place, row, from: event.at, until: run.end, serial: event.serial, stops: event.stops, text: event.text });
      }
    } else if (event.kind === "process" && event.text === "starting") {
      for (const span of spans) {
        if (span.place === event.place && span.stops) span.until = Math.min(span.until, event.at);
      }
    } else if (event.kind === "mended") {
      for (const span of spans) {
        if (event.serial ? span.serial === event.serial : event.who >> span.place & 1) {
          span.until = Math.min(span.until, event.at);
        }
      }
    }
  }
  return spans;
}

// An arrival's cause is known. What a place does by itself is put down to its latest input, if that was a moment ago,
// and otherwise to a timer. That is a guess, since one round may handle several inputs.
function linkCauses(events) {
  const MOMENT = 1, latestInput = {};
  for (const event of events) {
    if (event.item && event.item.first !== event) {
      event.cause = event.item.first;
    } else if (event.kind !== "process" && event.at - latestInput[event.place]?.at <= MOMENT) {
      event.cause = latestInput[event.place];
    }
    if (event.kind === "process" || event.item && ["delivered", "disk-ended"].includes(event.kind)) {
      latestInput[event.place] = event;
    }
  }
}

// chainTo lists an event and its causes, latest first.
function chainTo(event) {
  const LONGEST = 20, chain = [];
  for (; event && chain.length < LONGEST; event = event.cause) chain.push(event);
  return chain;
}

// horizonOf gives, for each place, its last event that can have affected this one: Lamport's "happened before".
function horizonOf(run, focus) {
  const origin = focus.kind === "dropped" ? focus.cause : focus, horizon = { [origin.place]: origin };
  for (let i = origin.index; i >= 0; i--) {
    const event = run.events[i], sent = event.kind === "delivered" && event.cause;
    if (sent && i <= horizon[event.place]?.index && !(sent.index <= horizon[sent.place]?.index)) {
      horizon[sent.place] = sent;
    }
  }
  return horizon;
}

// A message that was lost matters by its absence, so it counts from its sending.
function isInPast(item, horizon) {
  const event = item.last?.kind === "delivered" ? item.last : item.first;
  return !event.place || event.index <= horizon[event.place]?.index;
}

function clock(at, digits = 6) { return (at / 1000).toFixed(digits); }

function length(time) {
  return time < 1 ? `${Math.round(time * 1000)} µs` : time < 1000 ? `${time.toFixed(2)} ms` : `${clock(time, 2)} s`;
}

function describeItem({ shape, first, last, until }) {
  const when = `${clock(first.at)} s  ${first.place ? nameOf(first.place) : "the log"}`, took = length(until - first.at);
  if (shape === "arrow") {
    const fate = !last ? "never arrived" : last.kind === "dropped" ? `dropped: ${last.text}` : `arrived after ${took}`;
    return `${when} → ${nameOf(first.peer)}\n${first.text}\n${fate}`;
  }
  if (shape === "bar") return `${when}\n${first.text}\n${last ? "took" : "not finished after"} ${took}`;
  return `${when}\n${first.label ?? shape}${first.text && ": "}${first.text}`;
}

function describeEvent(event) {
  const begun = event.item?.first ?? event, who = place => nameOf(place).replace(/^\w+ /, "");
  const what = {
    sent: `sends ${begun.label} to ${who(event.peer)}`, delivered: `gets from ${who(event.peer)} ${begun.text}`,
    dropped: `misses ${begun.label}: ${event.text}`, "disk-began": `begins ${begun.label}`,
    "disk-ended": `ends ${begun.text}`, noticed: `notes ${event.label}`, broken: `breaks: ${event.text}`,
  }[event.kind] ?? event.text;
  return event.place ? `${who(event.place)} ${what}` : what;
}
