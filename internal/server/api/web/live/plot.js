// A line plot of the last minute.

export const windowMillis = 60_000;
const margin = { left: 48, top: 14, bottom: 18 };

function shape(tag, attributes, text = "") {
  const made = document.createElementNS("http://www.w3.org/2000/svg", tag);
  for (const [name, value] of Object.entries(attributes)) made.setAttribute(name, value);
  made.textContent = text;
  return made;
}

// roundUp gives a top for the axis whose half is a round number too.
function roundUp(value) {
  const power = 10 ** Math.floor(Math.log10(value));
  return power * [1, 2, 3, 4, 6, 8, 10].find((step) => step * power >= value);
}

// runsOf splits the points where the field is missing, so that no line is drawn over what was not measured.
function runsOf(points, field) {
  const runs = [[]];
  for (const point of points) {
    if (point[field] == null) runs.push([]);
    else runs.at(-1).push(point);
  }
  return runs.filter((run) => run.length);
}

// plot draws a line for each field, in the class that lines gives it. A point with a term marks a new leader.
export function plot(svg, points, lines, label) {
  const { width, height } = svg.getBoundingClientRect();
  const floor = height - margin.bottom, now = points.at(-1)?.at;
  const top = roundUp(Math.max(2, ...points.flatMap((point) => Object.keys(lines).map((field) => point[field] ?? 0))));
  const across = (age) => width - (width - margin.left) * age / windowMillis;
  const x = (point) => across(now - point.at);
  const y = (value) => floor - (floor - margin.top) * value / top;

  const shapes = [];
  for (const value of [0, top / 2, top]) {
    shapes.push(shape("line", { class: "grid", x1: margin.left, x2: width, y1: y(value), y2: y(value) }),
      shape("text", { x: margin.left - 8, y: y(value) + 4, "text-anchor": "end" }, label(value)));
  }
  for (const [share, anchor] of [[1, "start"], [0.5, "middle"], [0, "end"]]) {
    const age = share * windowMillis;
    shapes.push(shape("text", { x: across(age), y: height, "text-anchor": anchor }, age ? `${age / 1000} s ago` : "now"));
  }
  for (const [field, colour] of Object.entries(lines)) {
    for (const run of runsOf(points, field)) {
      const path = "M" + run.map((point) => `${x(point)},${y(point[field])}`).join("L");
      shapes.push(shape("path", { class: `area ${colour}`, d: `${path}V${floor}H${x(run[0])}Z` }),
        shape("path", { class: `line ${colour}`, d: `${path}h0` }));
    }
  }
  for (const point of points.filter((point) => point.term)) {
    shapes.push(shape("line", { class: "election", x1: x(point), x2: x(point), y1: margin.top, y2: floor }),
      shape("text", { class: "election", x: x(point), y: margin.top - 3, "text-anchor": "middle" }, `term ${point.term}`));
  }
  svg.replaceChildren(...shapes);
}
