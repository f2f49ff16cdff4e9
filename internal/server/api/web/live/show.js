// Small functions for writing to the page. Whatever comes from the log goes in as text, never as markup.

export const byID = (id) => document.getElementById(id);

export function element(tag, className, ...children) {
  const made = document.createElement(tag);
  made.className = className;
  made.append(...children);
  return made;
}

// A cell is its text, or a pair of text and class. Long text is cut off, so it is also the cell's tooltip.
export function row(...cells) {
  return element("tr", "", ...cells.map((cell) => {
    const [text, className = ""] = [cell].flat();
    return Object.assign(element("td", className, text), { title: text });
  }));
}

// choice is a row that a click or the Enter key chooses.
export function choice(choose, ...cells) {
  return Object.assign(row(...cells), { tabIndex: 0, onclick: choose, onkeydown: ({ key }) => { if (key === "Enter") choose(); } });
}

export function fill(id, rows, ifEmpty) {
  const note = Object.assign(element("td", "faint", ifEmpty), { colSpan: 6 });
  const fresh = element("tbody", "", ...(rows.length ? rows : [element("tr", "", note)]));
  const body = byID(id);
  // Replacing what has not changed would take away the user's selection, and replacing a pressed row would swallow the click.
  if (fresh.innerHTML === body.innerHTML || body.matches(":active")) return;
  const nameOf = (tr) => tr?.cells[0].outerHTML, focused = nameOf([...body.rows].find((tr) => tr === document.activeElement));
  body.replaceChildren(...fresh.children);
  rows.find((tr) => nameOf(tr) === focused)?.focus({ preventScroll: true });
}

const formatter = (options) => new Intl.NumberFormat("en", options).format;
export const whole = formatter({ maximumFractionDigits: 0 });
export const brief = formatter({ notation: "compact", maximumSignificantDigits: 3 });
const twoDigits = formatter({ maximumSignificantDigits: 2 });

export const clock = (time) => new Date(time).toLocaleTimeString("en-GB");
export const span = (ms) => (ms >= 1000 ? `${twoDigits(ms / 1000)} s` : `${twoDigits(ms)} ms`);

export function within(seconds) {
  const [length, unit] = [[86400, "days"], [3600, "h"], [60, "min"]].find(([length]) => seconds >= 2 * length) ?? [1, "s"];
  return `${whole(seconds / length)} ${unit}`;
}

export const size = (bytes) => (bytes >= 1e9 ? `${twoDigits(bytes / 1e9)} GB` : `${twoDigits(bytes / 1e6)} MB`);

export async function get(path) {
  const response = await fetch(location.origin + path, { signal: AbortSignal.timeout(3000) });
  const body = await response.json();
  if (!response.ok) throw new Error(body.detail, { cause: body.reason });
  return body;
}

// latestOnly makes a refresh that drops its outcome if a later one has begun, so a slow answer never undoes a click.
export function latestOnly(load, show, fail) {
  let latest;
  return () => {
    const mine = latest = load();
    return mine.then((loaded) => mine === latest && show(loaded), (error) => mine === latest && fail(error));
  };
}

// repeat never overlaps its own runs, and rests while nobody can see the page.
export async function repeat(pause, work) {
  for (;;) {
    if (!document.hidden) await work().catch(console.error);
    await new Promise((wake) => setTimeout(wake, pause));
  }
}
