// Turns two overviews of the cluster, a moment apart, into one point for the plots.

export const reportsOf = (overview) => overview.replicas.map((replica) => replica.report).filter(Boolean);

// leaderOf believes the latest term, since a leader that has been cut off takes a moment to notice.
export function leaderOf(overview) {
  return reportsOf(overview).filter((report) => report.status.role === "leader")
    .sort((a, b) => b.status.term - a.status.term)[0];
}

// quantile interpolates within the bucket that the share falls in. The bounds are in nanoseconds.
function quantile(counts, bounds, share) {
  let wanted = share * counts.reduce((sum, count) => sum + count, 0);
  if (!wanted) return null;
  const bucket = counts.findIndex((count) => (wanted -= count) <= 0);
  const low = bounds[bucket - 1] ?? 0, high = bounds[bucket] ?? low;
  return (high + (high - low) * wanted / counts[bucket]) / 1e6;
}

export function measure(before, after) {
  const waits = Array(after.wait_bounds.length + 1).fill(0), rates = [];
  for (const report of reportsOf(after)) {
    const earlier = reportsOf(before).find((other) => other.status.id === report.status.id);
    // Counts that have fallen belong to a replica that has restarted.
    if (!earlier || report.waits.some((count, bucket) => count < earlier.waits[bucket])) continue;
    report.waits.forEach((count, bucket) => { waits[bucket] += count - earlier.waits[bucket]; });
    if (earlier.status.standing === "proven" && report.at > earlier.at) {
      rates.push(Math.max(0, report.status.entries - earlier.status.entries) * 1000 / (report.at - earlier.at));
    }
  }
  // The middle rate leaves out both a replica that is stuck and one that is catching up.
  rates.sort((a, b) => a - b);
  return {
    at: Date.now(), rate: rates[rates.length >> 1],
    p50: quantile(waits, after.wait_bounds, 0.5), p99: quantile(waits, after.wait_bounds, 0.99),
  };
}
