// Painting. A view has the times at the stage's edges, and what is hidden, selected, sought and pointed at.

const GUTTER = 96, MARGIN = 16, RULER = 22, WORLD = 40, BAND = 16;
const INK = "#dbe3ee", FAINT = "#8b99ad", RULE = "#1f2937", PAPER = "#0f141c", RED = "#ff6369";
const ROLES = { leader: "#2563c9", candidate: "#8a45c4", follower: "#2f3d50", learner: "#1d6660", opening: "#4a4326" };
const STANDINGS = { unproven: "#ffb224", lost: RED };

// Sheet is a canvas with a time axis.
class Sheet {
  constructor(canvas, from, until) {
    Object.assign(this, { from, until, width: canvas.clientWidth, height: canvas.clientHeight, labels: [] });
    canvas.width = this.width * devicePixelRatio;
    canvas.height = this.height * devicePixelRatio;
    this.pen = canvas.getContext("2d");
    this.pen.scale(devicePixelRatio, devicePixelRatio);
    this.pen.font = "11px system-ui, sans-serif";
    this.pen.textBaseline = "middle";
    this.scale = (this.width - GUTTER - MARGIN) / (until - from);
  }

  x(at) { return GUTTER + (at - this.from) * this.scale; }
  at(x) { return this.from + (x - GUTTER) / this.scale; }
  shows(from, until) { return this.x(until) >= GUTTER && this.x(from) <= this.width; }

  // span fills a stretch of time, and returns its left and right edges on the sheet.
  span(from, until, y, height, colour) {
    const left = Math.max(this.x(from), GUTTER), right = Math.min(this.x(until), this.width);
    this.pen.fillStyle = colour;
    if (right >= left) this.pen.fillRect(left, y, Math.max(right - left, 1), height);
    return [left, right];
  }

  line(colour, width, ...points) {
    Object.assign(this.pen, { strokeStyle: colour, lineWidth: width }).beginPath();
    for (let i = 0; i < points.length; i += 2) this.pen.lineTo(points[i], points[i + 1]);
    this.pen.stroke();
  }

  text(text, x, y, colour) { Object.assign(this.pen, { fillStyle: colour }).fillText(text, x, y); }

  // label writes a text unless it would cover another, or be wider than its room.
  label(text, x, y, colour, { room = Infinity, backed = true } = {}) {
    const width = this.pen.measureText(text).width;
    x = Math.min(x, this.width - width - 4);
    const covers = other => Math.abs(other.y - y) < 13 && other.x < x + width + 6 && x < other.x + other.width + 6;
    if (width > room || x < GUTTER || this.labels.some(covers)) return;
    this.labels.push({ x, y, width });
    if (backed) Object.assign(this.pen, { fillStyle: PAPER + "d8" }).fillRect(x - 2, y - 7, width + 4, 13);
    this.text(text, x, y, colour);
  }
}

function drawOverview(canvas, run, view) {
  const sheet = new Sheet(canvas, 0, run.end), replicas = run.places.filter(place => place < EAST);
  const row = (sheet.height - 14) / replicas.length, top = place => 7 + row * replicas.indexOf(place);
  sheet.text(`all ${clock(run.end, 1)} s`, MARGIN, sheet.height / 2, FAINT);
  for (const { place, from, until, role } of run.states) {
    if (ROLES[role]) sheet.span(from, until, top(place), row - 1, ROLES[role]);
  }
  for (const { place, from, until } of run.faults) {
    if (replicas.includes(place)) sheet.span(from, until, top(place), 2, RED);
  }
  if (run.broken) sheet.span(run.broken.at, run.broken.at, 0, sheet.height, RED);
  const [left, right] = sheet.span(view.from, view.until, 0, sheet.height, "#ffffff22");
  sheet.line(INK, 1.5, left - 1, 1, right + 1, 1, right + 1, sheet.height - 1, left - 1, sheet.height - 1, left - 1, 1);
  return sheet;
}

// Stage is the diagram itself. It remembers where it put each item, for the pointer.
class Stage extends Sheet {
  constructor(canvas, run, view) {
    super(canvas, view.from, view.until);
    Object.assign(this, { run, view, lane: (this.height - RULER - WORLD) / run.places.length });
    this.drawLanes();
    this.pen.rect(GUTTER, 0, this.width, this.height);
    this.pen.clip();
    this.drawRuler();
    this.drawSpans();
    this.drawItems();
    this.drawSteps();
    this.drawLabels();
  }

  top(place) { return place ? RULER + WORLD + this.lane * this.run.places.indexOf(place) : RULER; }
  y(place) { return place ? this.top(place) + this.lane / 2 : RULER + WORLD - 6; }

  drawLanes() {
    this.text("plan", MARGIN, RULER + 10, FAINT);
    this.text("commits", MARGIN, this.y(0) - 2, FAINT);
    for (const place of this.run.places) {
      this.line(RULE, 1, 0, this.top(place), this.width, this.top(place));
      this.line("#2f3d50", 1, GUTTER, this.y(place), this.width, this.y(place));
      this.text(nameOf(place), MARGIN, this.y(place), INK);
    }
    this.pen.beginPath();
  }

  drawRuler() {
    const least = 100 / this.scale, power = 10 ** Math.floor(Math.log10(least));
    const gap = power * [1, 2, 5, 10].find(times => times * power >= least);
    for (let at = Math.max(Math.ceil(this.from / gap), 0) * gap; this.x(at) < this.width; at += gap) {
      this.line(RULE, 1, this.x(at), 4, this.x(at), this.height);
      this.text(`${clock(at, Math.max(3 - Math.floor(Math.log10(gap)), 0))} s`, this.x(at) + 4, 12, FAINT);
    }
  }

  drawSpans() {
    this.captions = [];
    for (const { place, from, until, role, standing, text } of this.run.states) {
      if (!this.shows(from, until)) continue;
      const y = this.y(place), [left, right] = this.span(from, until, y - BAND / 2, BAND, ROLES[role] ?? "#000000");
      if (STANDINGS[standing]) this.span(from, until, y - BAND / 2, 2, STANDINGS[standing]);
      this.captions.push([text, left + 5, y + 1, ROLES[role] ? INK : RED, { room: right - left - 8, backed: false }]);
    }
    for (const { place, row, from, until, text } of this.run.faults) {
      if (!this.shows(from, until) || place && !this.run.places.includes(place)) continue;
      const y = this.top(place) + 2 + row * 14;
      if (place) this.span(from, until, this.top(place), this.lane, RED + "14");
      const [left] = this.span(from, until, y, 2, RED);
      this.captions.push([text, left + 4, y + 10, "#ff9b9e"]);
    }
  }

  // ends are an item's two ends on the sheet. A lost message gets only part of the way.
  ends({ shape, first, last, until }) {
    const x = this.x(first.at), y = this.y(first.place);
    if (shape === "arrow") {
      const share = last?.kind === "delivered" ? 1 : 0.4, peer = this.run.places.includes(first.peer) ? first.peer : 0;
      return [x, y, Math.max(this.x(until), share < 1 ? x + 8 : x), y + (this.y(peer) - y) * share];
    }
    const offset = { bar: BAND / 2 + (FAMILIES.fsyncs.labels.includes(first.label) ? 6 : 13), noticed: -BAND / 2 - 5 };
    return [x, y + (offset[shape] ?? 0), this.x(until), y + (offset[shape] ?? 0)];
  }

  drawItems() {
    const MOST = 5000, { view } = this;
    const shown = this.run.items.filter(item => !view.hidden.has(item.family) && this.shows(item.first.at, item.until));
    // A crowd is thinned and faded to a texture, but for what is rare.
    const stride = Math.ceil(shown.length / MOST), crowd = Math.min(1, Math.max(0.16, 12 / Math.sqrt(shown.length)));
    const rare = item => item.family === "votes" || item.shape !== "arrow" && item.shape !== "bar" && item.first.text;
    this.drawn = shown.filter((item, i) => i % stride === 0 || rare(item) || view.found?.has(item));
    this.sparse = shown.length < 400;
    this.bright = this.drawn.filter(item =>
      view.found ? view.found.has(item) : !view.horizon || isInPast(item, view.horizon));
    const bright = new Set(this.bright);
    for (const item of this.drawn) {
      const strength = view.found || item.shape !== "arrow" ? 1 : crowd * (rare(item) ? 2 : 0.8);
      this.pen.globalAlpha = bright.has(item) ? Math.min(strength, 1) : 0.18 * crowd;
      this.drawItem(item, 1);
    }
    this.pen.globalAlpha = 1;
    for (const [place, { at }] of Object.entries(view.horizon ?? {})) {
      this.span(at, Infinity, this.y(+place) - BAND / 2, BAND, PAPER + "99");
    }
    this.stressed = [view.pointed, ...view.chain.map(event => event.item), this.run.broken?.item].filter(Boolean);
    for (const item of this.stressed) this.drawItem(item, 2.5);
  }

  drawItem(item, weight) {
    const [x, y, toX, toY] = this.ends(item), colour = FAMILIES[item.family]?.colour ?? RED;
    switch (item.shape) {
      case "arrow":
        return this.drawArrow(item, colour, weight, x, y, toX, toY);
      case "bar": // One that never ended is red.
        return this.line(item.last ? colour : RED, (item.family === "fsyncs" ? 5 : 2) + weight, x, y, Math.max(toX, x + 1), y);
      case "noticed":
        return this.line(item.first.text ? colour : "#47566c", weight + 1, x, y - (item.first.text ? 4 : 0), x, y + 4);
      case "committed":
        return this.line(FAMILIES.acks.colour, weight, x, y - 6, x, y + 4);
      case "process":
        return this.line(item.first.text === "starting" ? INK : RED, weight + 1, x, y - BAND, x, y + BAND);
      case "broken":
        this.line(RED, 1, x, RULER, x, this.height);
        this.cross(x, y, 8, PAPER, 8);
        this.cross(x, y, 7, RED, 4);
    }
  }

  drawArrow(item, colour, weight, x, y, toX, toY) {
    this.line(colour, weight, x, y, toX, toY);
    if (!this.sparse && weight === 1) return;
    if (item.last?.kind === "dropped") this.cross(toX, toY, 3, RED, 1.5);
    if (item.last?.kind !== "delivered") return;
    const angle = Math.atan2(toY - y, toX - x), size = 5 + 2 * weight;
    const barb = turn => [toX - size * Math.cos(angle + turn), toY - size * Math.sin(angle + turn)];
    this.line(colour, weight, ...barb(0.4), toX, toY, ...barb(-0.4));
  }

  cross(x, y, size, colour, width) {
    this.line(colour, width, x - size, y - size, x + size, y + size);
    this.line(colour, width, x - size, y + size, x + size, y - size);
  }

  drawSteps() {
    for (const step of this.run.steps) {
      if (!this.shows(step.at, step.at) || step.text.startsWith("skipped")) continue;
      const x = this.x(step.at), colour = isFault(step) ? "#ff9b9e" : FAINT;
      this.line(colour, 1, x, RULER + 2, x, RULER + 18);
      if (!step.text.startsWith("wait")) this.captions.push([step.text, x + 4, RULER + 10, colour]);
      if (!isFault(step)) continue;
      for (const place of placesIn(step.who).filter(place => this.run.places.includes(place))) {
        this.line(RED, 1.5, x, this.top(place) + 2, x, this.y(place));
        this.captions.push([step.text, x + 4, this.top(place) + 12, colour]);
      }
    }
  }

  // Labels compete for room, so the most telling go first.
  drawLabels() {
    for (const caption of this.captions) this.label(...caption);
    const told = this.bright.filter(item => item.shape === "noticed" && item.first.text);
    const others = this.bright.length < 150 ? this.bright.filter(item => item.family !== "heartbeats") : [];
    for (const item of new Set([...this.stressed, ...told, ...others])) {
      const [x, y, toX, toY] = this.ends(item), colour = FAMILIES[item.family]?.colour ?? RED, { label, text } = item.first;
      if (!this.shows(item.first.at, item.until)) continue;
      if (item.shape === "arrow") {
        const share = Math.min(0.5, this.lane * 0.5 / Math.abs(toY - y));
        this.label(label, x + (toX - x) * share + 4, y + (toY - y) * share, colour);
      } else if (item.family === "fsyncs") {
        this.label(item.last ? "fsync" : "fsync, not finished", Math.max(x, GUTTER), y + 15, item.last ? colour : RED);
      } else if (item.shape === "noticed" || item.shape === "process" && text !== "starting") {
        this.label(label ?? text, x + 5, this.y(item.first.place) - BAND, colour);
      }
    }
  }

  itemAt(pointX, pointY) {
    let nearest, least = 7;
    for (const item of this.drawn) {
      const [x, y, toX, toY] = this.ends(item), dx = toX - x, dy = toY - y;
      const along = Math.min(1, Math.max(0, ((pointX - x) * dx + (pointY - y) * dy) / (dx * dx + dy * dy) || 0));
      const distance = Math.hypot(x + along * dx - pointX, y + along * dy - pointY) - (dx || dy ? 0 : 3);
      if (distance < least) [nearest, least] = [item, distance];
    }
    return nearest;
  }

  // situationAt describes a lane at an instant.
  situationAt(x, y) {
    const place = this.run.places[Math.floor((y - RULER - WORLD) / this.lane)] ?? 0, at = this.at(x);
    const spans = [...this.run.states, ...this.run.faults].filter(s => s.place === place && s.from <= at && at < s.until);
    return spans.length ? [`${clock(at)} s  ${place ? nameOf(place) : ""}`, ...spans.map(s => s.text)].join("\n") : "";
  }
}

function isFault(step) { return !/^(wait|await|expect|heal|rescue|the majority|back up|start|skipped)/.test(step.text); }
