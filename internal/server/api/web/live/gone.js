// Which cursors stand at an entry that has been removed. A job that reads that entry's stream is stuck there.
import { get } from "./show.js";

// Each look is a read, perhaps of the archive, so a refresh makes only a few.
const looksAtOnce = 4;

// The positions at which cursors stood at the last refresh, those that have waited longest for a look first.
let standing = [];
const gone = new Set();

export const isGone = (position) => gone.has(position);

// lookForGone passes over a cursor that is moving, and one at 0, which begins at whatever is oldest.
export function lookForGone(cursors) {
  const positions = new Set(cursors.filter(({ position, lag }) => position && lag).map(({ position }) => position));
  const unmoved = standing.filter((position) => positions.has(position) && !gone.has(position));
  const chosen = unmoved.splice(0, looksAtOnce);
  standing = [...new Set([...unmoved, ...chosen, ...positions])];
  for (const position of chosen) {
    get(`/v1/read?from=${position}&until=${position + 1}&timeout=2s`).catch(({ cause }) => cause === "gone" && gone.add(position));
  }
}
