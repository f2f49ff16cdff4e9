// The replicas' cards, and the one line that says whether the log is healthy.
import { leaderOf, reportsOf } from "./measure.js";
import { byID, element, size, whole } from "./show.js";

// The replicas answer a few milliseconds apart, so one that is within this many seconds of traffic is in step.
const slackSeconds = 0.25;
// The most that each replica has been seen to lack, which is what its progress is measured against.
const mostMissing = new Map();

function stateOf(status, lag, rate) {
  if (!status) return ["bad", "does not answer"];
  if (status.id >= firstGateway && status.leader) return ["good", "gateway"];
  if (status.disk_full) return ["bad", "disk full"];
  if (status.disk_rationed) return ["bad", "disks nearly full"];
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
    element("p", "faint", status ? `${basis} · lag ${whole(lag)}` : "\u00a0"));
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
  if (wait) return ["bad", "Waiting", `${wait.detail[0].toUpperCase()}${wait.detail.slice(1)}.`];
  if (!leader) return ["bad", "No leader", "Appends wait until a majority of the replicas are in touch."];
  const resumes = leader.status.unconfirmed_resumes;
  const facts = `Replica ${leader.status.id} leads. ${whole(leader.status.entries)} entries.` +
    (resumes ? ` Unconfirmed resumes: ${resumes}.` : "");
  if (replicas.every((replica) => replica.tone === "good")) return ["good", "Healthy", `${facts} All in step.`];
  const spare = counting.length - majority, counted = `${facts} ${counting.length} of ${voters.length} count`;
  if (spare < 0) return ["bad", "No majority", `${counted}, which is too few to save appends.`];
  return ["wary", "Degraded", `${counted}, so ${spare || "no"} more can fail.`];
}

function showArchive({ archive }) {
  const trouble = archive.stall ? `stalled: ${archive.stall}` : archive.damaged_segments.length && `${archive.damaged_segments.length} damaged`;
  const lag = archive.lag_seconds === null ? "lag unknown" : `${whole(archive.lag_seconds)} s behind`;
  const facts = archive.segments || archive.lag_seconds ? `${whole(archive.segments)} segments, ${lag}` : "empty";
  byID("archive").textContent = `archive: ${facts}${trouble ? `, ${trouble}` : ""}`;
  byID("archive").className = trouble ? "warning" : "faint";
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
  if (leader) showArchive(leader.status);
  pronounce(...judge(replicas, leader));
}
