// The replicas' cards, and the one line that says whether the log is healthy.
import { leaderOf, reportsOf } from "./measure.js";
import { byID, element, size, whole, within } from "./show.js";

// The replicas answer a few milliseconds apart, so one that is within this many seconds of traffic is in step.
const slackSeconds = 0.25;
// The most that each replica has been seen to lack, which is what its progress is measured against.
const mostMissing = new Map();

const filling = ({ lasts_seconds }) => (lasts_seconds ? `full in ${within(lasts_seconds)}` : "nearly full");
const roomOf = ({ free_bytes, lasts_seconds }) => `${size(free_bytes)} free${lasts_seconds ? `, for ${within(lasts_seconds)}` : ""}`;

function stateOf(status, lag, rate) {
  if (!status) return ["bad", "does not answer"];
  if (status.id >= firstGateway && status.leader) return ["good", "gateway"];
  if (status.disk_full) return ["bad", "disk full"];
  if (status.disk_rationed) return ["bad", "disks nearly full"];
  if (status.room?.low) return ["wary", `disk ${filling(status.room)}`];
  if (status.missing_bytes) {
    return ["wary", `${status.standing === "lost" ? "rebuilding" : "filling in"} ${size(status.missing_bytes)}`];
  }
  if (status.standing === "lost" && status.id < firstGateway) return ["wary", "waiting to be rebuilt"];
  if (status.role === "relay" && !status.leader) return ["wary", status.source ? "not keeping up" : "has no source"];
  if (status.waiting?.for.length) return ["wary", `waits for ${status.waiting.for.join(", ")}`];
  if (!status.leader) return ["wary", "knows of no leader"];
  if (status.standing !== "proven") return ["wary", "catching up"];
  if (lag > Math.max(10, rate * slackSeconds)) return ["wary", `${whole(lag)} entries behind`];
  return ["good", status.role === "leader" ? `leads term ${status.term}` : "in step"];
}

const firstRelay = 1001;
const firstGateway = 9001;

function card({ id, addr, status, lag, tone, state }) {
  const isRelay = id >= firstRelay, basis = isRelay ? `follows ${status?.source || "nobody"}` : `disk ${status?.standing}`;
  const role = status?.role ?? "unreachable";
  const made = element("article", "replica",
    element("h3", "", `${isRelay ? "Relay" : "Replica"} ${id}`, element("span", "role", role)),
    element("p", "faint", status?.zone ? `${addr} · zone ${status.zone}` : addr),
    element("p", "state", state),
    element("p", "faint", status ? `${basis} · lag ${whole(lag)}` : "\u00a0"),
    element("p", "room faint", status?.room ? roomOf(status.room) : "\u00a0"));
  Object.assign(made.dataset, { id, role, tone });
  const missing = status?.missing_bytes ?? 0, max = missing && Math.max(missing, mostMissing.get(id) ?? 0);
  mostMissing.set(id, max);
  if (missing) made.append(Object.assign(element("progress", ""), { max, value: max - missing }));
  return made;
}

export function pronounce(tone, health, reason) {
  byID("verdict").dataset.tone = tone;
  byID("health").textContent = health;
  byID("reason").textContent = reason;
  document.title = `${health} · Tideline`;
}

function judge(replicas, leader) {
  const voters = replicas.filter((replica) => replica.voter), majority = (voters.length >> 1) + 1;
  const counting = voters.filter(({ status }) => status?.standing === "proven" && status.leader && !status.disk_full);
  const wait = replicas.map(({ status }) => status?.waiting).find((wait) => wait && wait.cause !== "no_majority");
  if (wait) return ["bad", "Waiting", sentence(wait.detail)];
  if (!leader) return ["bad", "No leader", "Appends wait until a majority of the replicas are in touch."];
  const resumes = leader.status.unconfirmed_resumes;
  const facts = `Replica ${leader.status.id} leads. The next index is ${whole(leader.status.entries)}.` +
    (resumes ? ` Unconfirmed resumes: ${resumes}.` : "");
  const spare = counting.length - majority, counted = `${facts} ${counting.length} of ${voters.length} count`;
  const full = voters.filter(({ status }) => status?.disk_full), low = replicas.filter(({ status }) => status?.room?.low);
  if (spare < 0 && full.length) return ["bad", "Disks full", `${counted}, since ${disksOf(full)} no room. Appends are refused.`];
  if (spare < 0) return ["bad", "No majority", `${counted}, which is too few to save appends.`];
  if (leader.status.disk_rationed) return ["bad", "Disks nearly full", `${facts} Some users' writes are refused.`];
  const troubles = [low.length && `${disksOf(low)} little room`, ...archiveTroubles(replicas)].filter(Boolean).map(sentence).join(" ");
  if (replicas.some(({ tone, status }) => tone !== "good" && !status?.room?.low) || spare < voters.length - majority) {
    return ["wary", "Degraded", `${counted}, so ${spare || "no"} more can fail. ${troubles}`];
  }
  if (troubles) return ["wary", low.length ? "Filling up" : "Not archived", `${facts} ${troubles}`];
  return ["good", "Healthy", `${facts} All in step.`];
}

const sentence = (text) => `${text[0].toUpperCase()}${text.slice(1)}.`;
const disksOf = (replicas) => `the disk${replicas.length > 1 ? "s" : ""} of ${replicas.map(({ id }) => id).join(", ")} ${replicas.length > 1 ? "have" : "has"}`;

// A stall shows only at the replica that was told to upload.
function archiveTroubles(replicas) {
  const archives = replicas.map(({ status }) => status?.archive).filter(Boolean);
  const stall = archives.find(({ stall }) => stall)?.stall, damaged = Math.max(...archives.map((archive) => archive.damaged_segments.length));
  return [stall && `the archive is stalled: ${stall}`, damaged && `the archive has ${damaged} damaged segments`].filter(Boolean);
}

// Only a leader knows the lag.
function showArchive(replicas, leader) {
  const segments = Math.max(...replicas.map(({ status }) => status?.archive.segments ?? 0)), seconds = leader?.status.archive.lag_seconds;
  const facts = `${whole(segments)} segments, ${seconds == null ? "lag unknown" : `${whole(seconds)} s behind`}`;
  byID("archive").textContent = `archive: ${segments || seconds ? facts : "empty"}`;
  byID("archive").className = archiveTroubles(replicas).length ? "warning" : "faint";
}

export function showReplicas(overview, rate) {
  const leader = leaderOf(overview);
  const end = leader?.status.entries ?? Math.max(...reportsOf(overview).map((report) => report.status.entries));
  const replicas = overview.replicas.toSorted((a, b) => a.id - b.id).map((replica) => {
    const status = replica.report?.status, lag = Math.max(0, end - status?.entries);
    const [tone, state] = stateOf(status, lag, rate);
    return { ...replica, status, lag, tone, state };
  });
  byID("replicas").replaceChildren(...replicas.map(card));
  showArchive(replicas, leader);
  pronounce(...judge(replicas, leader));
}
