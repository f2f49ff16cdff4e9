package tideline;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.dataformat.cbor.databind.CBORMapper;
import java.time.Duration;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentLinkedDeque;
import java.util.concurrent.Semaphore;

/** Numbers appends, so that each is saved at most once however often it is sent. */
final class Appender {
  private static final CBORMapper CBOR = new CBORMapper();
  private static final int MOST_AT_ONCE = 256;
  private static final int LARGEST_BODY = 16 << 20;
  // The cluster may end a client ID that has been idle for 5.6 minutes.
  private static final long LANE_LASTS_NANOS = Duration.ofMinutes(4).toNanos();

  /** A client ID, which carries one append at a time, or one producer's. */
  private record Lane(String client, long lastSequence, long usedAt) {}

  private final Cluster cluster;
  private final Deque<Lane> idle = new ConcurrentLinkedDeque<>();
  private final Semaphore places = new Semaphore(MOST_AT_ONCE, true);

  Appender(Cluster cluster) {
    this.cluster = cluster;
  }

  static Request request(List<NewRecord> records, Map<String, Object> others) {
    Map<String, Object> fields = new HashMap<>(others);
    fields.put("entries", records.stream().map(record -> record.fields).toList());
    Request request = new Request("POST", "/v1/append");
    request.headers.put("Content-Type", "application/cbor");
    try {
      request.body = CBOR.writeValueAsBytes(fields);
    } catch (JsonProcessingException cause) {
      throw new RefusedException("invalid", cause.getOriginalMessage(), cause);
    }
    if (request.body.length > LARGEST_BODY) { // A node would hang up on it, which would leave it unknown.
      throw new RefusedException("too_large", "an append has at most 8 MiB, and this has " + request.body.length + " bytes", null);
    }
    return request;
  }

  Receipt append(List<NewRecord> records, Map<String, Long> ifNextOffsets, String idempotencyKey) {
    if (idempotencyKey != null && !idempotencyKey.matches("[!-~]+")) {
      throw new IllegalArgumentException("an idempotency key is ASCII with no spaces, since it travels in a header");
    }
    List<?> conditions = ifNextOffsets.entrySet().stream().map(end -> Map.of("stream", end.getKey(), "next_offset", end.getValue())).toList();
    long deadline = cluster.deadline();
    try {
      places.acquire(); // Those ahead end by earlier deadlines.
    } catch (InterruptedException cause) {
      throw RefusedException.interrupted(cause);
    }
    try {
      if (System.nanoTime() - deadline > 0) { // A try with no time for its answer could only end as unknown.
        throw new RefusedException("busy", "its time ran out behind other appends, of which " + MOST_AT_ONCE + " are sent at once", null);
      }
      JsonNode answer;
      if (idempotencyKey == null) {
        answer = numbered(records, conditions, deadline);
      } else {
        Request request = request(records, Map.of("if", conditions));
        request.headers.put("Idempotency-Key", idempotencyKey);
        answer = cluster.call(request, deadline);
      }
      return new Receipt(answer.path("index").asLong(), answer.path("offset").asLong());
    } finally {
      places.release();
    }
  }

  /** Appends that are saved in order. None is saved after one that fails, since that leaves a gap. */
  final class Pipeline {
    private Lane lane = takeLane(cluster.deadline());
    private volatile boolean isAbandoned;

    /** Numbers an append, and gives what carries it out. */
    Runnable next(List<NewRecord> records) {
      Lane own = lane = new Lane(lane.client, lane.lastSequence + 1, System.nanoTime());
      return () -> {
        Request request = request(records, Map.of("client", own.client, "sequence", own.lastSequence)).with("wait", "1s");
        request.isAbandoned = () -> isAbandoned;
        cluster.call(request, cluster.deadline());
      };
    }

    void end(boolean isAllSaved) {
      isAbandoned = true;
      if (isAllSaved) {
        idle.push(lane);
      }
    }
  }

  /** A lane whose append is unknown is dropped, since its number may or may not be taken. */
  private JsonNode numbered(List<NewRecord> records, List<?> conditions, long deadline) {
    Lane lane = takeLane(deadline);
    Lane next = new Lane(lane.client, lane.lastSequence + 1, System.nanoTime());
    try {
      JsonNode answer = cluster.call(request(records, Map.of("if", conditions, "client", next.client, "sequence", next.lastSequence)), deadline);
      idle.push(next);
      return answer;
    } catch (RefusedException refusal) {
      if (!refusal.isFor("client_retired", "not_issued", "sequence_gap", "sequence_conflict")) {
        idle.push(lane);
      }
      throw refusal;
    }
  }

  private Lane takeLane(long deadline) {
    long now = System.nanoTime();
    for (Lane lane = idle.poll(); lane != null; lane = idle.poll()) {
      if (now - lane.usedAt < LANE_LASTS_NANOS) {
        return lane;
      }
    }
    return new Lane(cluster.call(new Request("POST", "/v1/clients"), deadline).path("client").asText(), 0, now);
  }
}
