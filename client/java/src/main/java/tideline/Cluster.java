package tideline;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.IOException;
import java.net.http.HttpClient;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.Supplier;
import javax.net.ssl.SSLContext;

/** Finds the nodes, and carries a request from one to the next until it has an outcome. */
final class Cluster {
  static final ObjectMapper JSON = new ObjectMapper();
  static final Duration FOREVER = Duration.ofDays(36_500);
  private static final long MEMBERS_LAST_NANOS = Duration.ofMinutes(1).toNanos();

  final HttpClient http;
  final Supplier<String> authorization;
  final boolean renewsToken;
  volatile String identity;
  volatile boolean isClosed;

  private final List<String> seeds;
  private final List<String> nodes;
  private final String scheme;
  private final Duration timeout;
  private final boolean discovers;
  private volatile long discoveredAt = System.nanoTime() - MEMBERS_LAST_NANOS;

  Cluster(List<String> urls, Supplier<String> authorization, boolean renewsToken, SSLContext tls, Duration timeout, boolean discovers) {
    seeds = urls.stream().map(url -> url.strip().replaceAll("/+$", "")).toList();
    scheme = seeds.stream().allMatch(url -> url.startsWith("https://")) ? "https://" : "http://";
    if (seeds.isEmpty() || !seeds.stream().allMatch(url -> url.startsWith(scheme))) {
      throw new IllegalArgumentException("give one or more URLs, all with http:// or all with https://, unlike " + urls);
    }
    if (scheme.equals("http://") && (authorization != null || tls != null)) {
      throw new IllegalArgumentException("a password, a token or tls needs URLs with https://");
    }
    nodes = new ArrayList<>(seeds);
    Collections.shuffle(nodes);
    HttpClient.Builder builder = HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1);
    http = (tls == null ? builder : builder.sslContext(tls)).build();
    this.authorization = authorization;
    this.renewsToken = renewsToken;
    this.timeout = timeout.compareTo(FOREVER) < 0 ? timeout : FOREVER;
    this.discovers = discovers;
  }

  /** On the clock of System.nanoTime. */
  long deadline() {
    return System.nanoTime() + timeout.toNanos();
  }

  synchronized String preferred() {
    return nodes.get(0);
  }

  synchronized int size() {
    return nodes.size();
  }

  synchronized void passOver(String url) {
    if (nodes.get(0).equals(url)) {
      Collections.rotate(nodes, -1);
    }
  }

  /** Also finds a wrong address or password with a read, so that those never leave an append unknown. */
  void discover(long deadline, Request reason) {
    if (System.nanoTime() - discoveredAt < MEMBERS_LAST_NANOS) {
      return;
    }
    List<String> known = new ArrayList<>(seeds);
    Request status = new Request("GET", "/v1/status");
    status.isAbandoned = reason.isAbandoned;
    for (JsonNode member : carry(status, deadline).path("members")) {
      if (discovers && !member.path("http").asText().isEmpty()) {
        known.add(scheme + member.path("http").asText());
      }
    }
    Collections.shuffle(known);
    synchronized (this) {
      nodes.retainAll(known);
      known.stream().filter(url -> !nodes.contains(url)).forEachOrdered(nodes::add);
    }
    discoveredAt = System.nanoTime();
  }

  JsonNode call(Request request, long deadline) {
    discover(deadline, request);
    return carry(request, deadline);
  }

  private JsonNode carry(Request request, long deadline) {
    for (Tries tries = new Tries(this, request, deadline); ; ) {
      try (Lines body = tries.send()) {
        return JSON.readTree(body.all());
      } catch (IOException | InterruptedException | TidelineException trouble) {
        tries.absorb(trouble);
      }
    }
  }
}
