package tideline;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.MissingNode;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Function;

/** Reads from a cursor, and saves the output together with the cursor's move. See docs/cursors.md. */
record Job(Cluster cluster, String name, Query query, Function<List<Entry>, List<NewRecord>> handler, int maxEntries) {
  // After so long the cursor is moved past other streams' entries, which keeps its lag honest.
  private static final Duration IDLE_AFTER = Duration.ofSeconds(5);
  private static final long TROUBLE_PAUSE_MILLIS = 100;
  private static final int MOST_BYTES = 4 << 20;

  void run() throws InterruptedException {
    Request create = new Request("PUT", "/v1/cursors/" + Request.escape(name)).with("position", 0);
    while (attempt(create) == null) {
      continue;
    }
    for (int limit = maxEntries; ; ) {
      Request request = new Request("GET", "/v1/read").with(query).with("cursor", name).with("limit", limit).with("limit_bytes", MOST_BYTES);
      request.held = IDLE_AFTER;
      JsonNode read = attempt(request.with("wait", IDLE_AFTER.toSeconds() + "s"));
      if (read != null && read.at("/move/to").asLong() > read.at("/move/from").asLong()) {
        limit = handle(read) ? limit + Math.min(limit / 16 + 1, maxEntries - limit) : read.path("entries").size() / 2;
      }
    }
  }

  /** Returns false if the output was too large, and fewer entries may do. */
  private boolean handle(JsonNode read) throws InterruptedException {
    if (read.has("removed")) {
      query.onRemoved.accept(Removal.of(read.get("removed")));
    }
    List<Entry> entries = new ArrayList<>();
    read.path("entries").forEach(entry -> entries.add(Entry.of(entry)));
    List<NewRecord> output = entries.isEmpty() ? List.of() : Objects.requireNonNull(handler.apply(entries), "the handler's output");
    try {
      // It needs no number, since only one try can move the cursor. Whatever became of it, the cursor says what to read next.
      attempt(Appender.request(output, Map.of("moves", List.of(read.get("move")))));
      return true;
    } catch (RefusedException refusal) {
      if (refusal.isFor("too_large") && read.path("entries").size() > 1) {
        return false;
      }
      throw refusal;
    }
  }

  /** Returns null after trouble that may pass. */
  private JsonNode attempt(Request request) throws InterruptedException {
    try {
      return cluster.call(request, cluster.deadline() + request.held.toNanos());
    } catch (TidelineException error) {
      if (Thread.interrupted()) {
        throw new InterruptedException();
      } else if (error.isFor("cursor_changed")) {
        return MissingNode.getInstance();
      }
      // A job may start before its topic. One that has never reached the cluster may have a wrong address.
      boolean isAwaited = error.isFor("no_topic") && request.method.equals("GET");
      if (cluster.identity == null || !isAwaited && !error.isFor("unknown", "unavailable", "busy", "disk_full")) {
        throw error;
      }
      Thread.sleep(TROUBLE_PAUSE_MILLIS);
      return null;
    }
  }
}
