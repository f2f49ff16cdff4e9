// What the pointer, the keys and the lists beside the stage do.

const element = id => document.getElementById(id);
const make = (tag, properties, ...children) => {
  const made = Object.assign(document.createElement(tag), properties);
  made.append(...children);
  return made;
};

const view = { from: 0, until: 1, hidden: new Set(), chain: [] };
let run, stage, overview, paintRequest;

function paint() {
  overview = drawOverview(element("overview"), run, view);
  stage = new Stage(element("stage"), run, view);
}

function repaint() {
  cancelAnimationFrame(paintRequest);
  paintRequest = requestAnimationFrame(paint);
}

function show(from, until) {
  const SHORTEST = 0.02, width = Math.min(Math.max(until - from, SHORTEST), run.end * 1.04);
  view.from = Math.min(Math.max((from + until - width) / 2, -width / 50), run.end - width / 2);
  view.until = view.from + width;
  repaint();
}

function centre(at) { show(at - (view.until - view.from) / 2, at + (view.until - view.from) / 2); }
function zoom(factor, at) { show(at - (at - view.from) * factor, at + (view.until - at) * factor); }
function pan(time) { show(view.from + time, view.until + time); }
function showWhole() { show(-run.end / 50, run.end * 1.02); }

// showEnding frames what led to a failure or a loss. A failure that has no place is a deadline that passed, so it frames the wait.
function showEnding() {
  select(run.broken?.place ? run.broken : null);
  const end = run.broken?.at ?? run.end;
  const from = view.focus ? Math.min(view.chain.at(-1).at, end - 3) : run.steps.findLast(step => step.at < end)?.at ?? 0;
  show(from - (end - from) * 0.2, end + (end - from) * 0.1);
}

function select(event) {
  view.focus = event;
  view.chain = chainTo(event);
  view.horizon = event?.place && element("past").checked ? horizonOf(run, event) : null;
  const beginsItem = link => link !== event && link.item?.last && link.item.last !== link; // Its end says it all.
  const rows = view.chain.filter(link => !beginsItem(link)).map(link => {
    const row = listed(link.at, describeEvent(link), 6, () => (select(link), centre(link.at)));
    row.style.color = FAMILIES[link.item?.family]?.colour ?? RED;
    row.onmouseenter = row.onmouseleave = ({ type }) => point(type === "mouseenter" && link.item);
    return row;
  });
  element("chain").replaceChildren(...(event ? rows : [make("li", { className: "skipped" }, "Click on any event.")]));
  repaint();
}

function listed(at, text, digits, onclick) {
  return make("li", { onclick }, make("time", {}, clock(at, digits)), make("span", {}, text));
}

function point(item) {
  if (item !== view.pointed) repaint();
  view.pointed = item;
}

function search(text) {
  element("search").value = text;
  const sought = text.toLowerCase();
  const holds = ({ first, last }) => `${first.label} ${first.text} ${last?.text}`.toLowerCase().includes(sought);
  view.found = text ? new Set(run.items.filter(holds)) : null;
  element("matches").textContent = text && `${view.found.size} found`;
  repaint();
}

function goToMatch(backward) {
  const found = [...view.found ?? []].map(item => item.first), here = view.focus?.index ?? -1;
  const match = backward ? found.findLast(event => event.index < here) ?? found.at(-1)
    : found.find(event => event.index > here) ?? found[0];
  if (match) select(match), centre(match.at);
}

function verdictOf(run) {
  if (run.failure) return ["BROKEN", run.failure.check];
  if (run.lost) return ["ENTRIES LOST", "by the one exception: a rollback of which nobody in reach knew"];
  return ["PASSED", "every check held"];
}

function fillHeader() {
  const [verdict, check] = verdictOf(run);
  document.title = run.failure ? `Broken: ${check}` : run.lost ? "Entries lost" : "Tideline run";
  document.body.classList.toggle("broken", Boolean(run.failure || run.lost));
  element("verdict").textContent = verdict;
  element("check").textContent = check;
  Object.assign(element("replay"), { textContent: run.replay, onclick: () => navigator.clipboard.writeText(run.replay) });
  // A position in the evidence finds the messages that name it.
  const parts = (run.failure?.evidence.trim() ?? "").split(/(\d+\+\d+)/);
  element("evidence").append(...parts.map((part, i) => i % 2 ? make("a", { onclick: () => search(part) }, part) : part));
  if (run.detailFrom) element("missing").textContent = `· Details before ${clock(run.detailFrom / 1e6, 1)} s are left out.`;
}

function fillLists() {
  for (const [name, { colour }] of Object.entries(FAMILIES)) {
    const onchange = () => (view.hidden.delete(name) || view.hidden.add(name), repaint());
    const box = make("input", { type: "checkbox", checked: true, name, onchange });
    element("families").append(make("label", { className: "chip", style: `color: ${colour}` }, box, name));
  }
  element("plan").textContent = run.plan;
  for (const step of run.steps) {
    const row = listed(step.at, step.text, 3, () => (select(null), centre(step.at)));
    row.className = isFault(step) ? "fault" : step.text.startsWith("skipped") ? "skipped" : "";
    element("steps").append(row);
  }
  if (run.failure) element("steps").lastChild?.scrollIntoView({ block: "nearest" });
}

function hover({ offsetX, offsetY, clientX, clientY }) {
  const item = stage.itemAt(offsetX, offsetY), tip = element("tip");
  point(item);
  tip.textContent = item ? describeItem(item) : stage.situationAt(offsetX, offsetY);
  tip.hidden = !tip.textContent;
  tip.style.left = `${Math.min(clientX + 14, innerWidth - tip.offsetWidth - 8)}px`;
  tip.style.top = `${Math.min(clientY + 14, innerHeight - tip.offsetHeight - 8)}px`;
}

function listenToStage() {
  let pressedAt, draggedTo;
  Object.assign(element("stage"), {
    onpointerdown(event) {
      pressedAt = draggedTo = event.offsetX;
      event.target.setPointerCapture(event.pointerId);
    },
    onpointermove(event) {
      if (!event.buttons) return hover(event);
      pan((draggedTo - event.offsetX) / stage.scale);
      draggedTo = event.offsetX;
    },
    onpointerup({ offsetX, offsetY }) {
      const item = stage.itemAt(offsetX, offsetY);
      if (Math.abs(offsetX - pressedAt) < 4) select(item?.last ?? item?.first);
    },
    onpointerleave() { element("tip").hidden = true; point(null); },
    onwheel(event) {
      event.preventDefault();
      zoom(Math.exp(event.deltaY / 300), stage.at(event.offsetX));
      pan(event.deltaX / stage.scale);
    },
  });
}

function listen() {
  listenToStage();
  const strip = element("overview");
  strip.onpointerdown = strip.onpointermove = event => { if (event.buttons) centre(overview.at(event.offsetX)); };
  element("whole").onclick = () => (select(null), showWhole());
  element("ending").onclick = showEnding;
  element("past").onchange = () => select(view.focus);
  element("search").oninput = event => search(event.target.value);
  element("search").onkeydown = event => {
    event.stopPropagation();
    if (event.key === "Enter") goToMatch(event.shiftKey);
  };
  onresize = repaint;
  onkeydown = ({ key }) => {
    const width = view.until - view.from, middle = view.from + width / 2;
    ({
      ArrowLeft: () => pan(-width / 5), ArrowRight: () => pan(width / 5), Escape: () => (select(null), search("")),
      "+": () => zoom(0.5, middle), "=": () => zoom(0.5, middle), "-": () => zoom(2, middle),
    })[key]?.();
  };
}

loadRun().then(loaded => {
  run = loaded;
  fillHeader();
  fillLists();
  listen();
  select(null);
  run.failure ? showEnding() : showWhole();
  paint();
  document.body.classList.add("ready");
});
