// The elections and recoveries.
import { clock, fill, row } from "./show.js";

const shownEvents = 60;

// showEvents returns the events that it shows. Given them again, it keeps those of replicas that have since died.
export function showEvents(known, reports) {
  const heard = reports.flatMap(({ status, events }) => events.map((event) => ({ ...event, id: status.id })));
  const unique = new Map([...known, ...heard].map((event) => [`${event.id} ${event.at} ${event.text}`, event]));
  const events = [...unique.values()].sort((a, b) => b.at - a.at).slice(0, shownEvents);
  fill("events", events.map(({ at, id, name, text, warning }) => row([clock(at), "faint"], String(id),
    [text, `wide ${warning ? "warning" : ""} ${name.startsWith("election.") ? "election" : ""}`])), "Nothing yet.");
  return events;
}
