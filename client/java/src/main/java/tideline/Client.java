package tideline;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.time.Duration;
import java.util.Base64;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.function.Function;
import java.util.function.Supplier;
import javax.net.ssl.SSLContext;

/**
 * A cluster's client, which any number of threads may share. Calls go on through failures, and throw {@link RefusedException} or
 * {@link UnknownException}. See docs/clients.md.
 */
public final class Client implements AutoCloseable {
  private static final int DEFAULT_MAX_ENTRIES = 1000;
  private static final Executor SENDERS = Executors.newCachedThreadPool(work -> {
    Thread sender = new Thread(work, "tideline-producer");
    sender.setDaemon(true);
    return sender;
  });

  private final Cluster cluster;
  private final Appender appender;
  private final Set<Producer> sending = ConcurrentHashMap.newKeySet();

  private Client(Cluster cluster) {
    this.cluster = cluster;
    appender = new Appender(cluster);
  }

  public static Client of(String... urls) {
    return builder(urls).build();
  }

  public static Builder builder(String... urls) {
    return new Builder(List.of(String.join(",", urls).split(",")));
  }

  /** Saves the records together, and at most once. */
  public Receipt append(NewRecord... records) {
    return append(List.of(records), Map.of());
  }

  /** Saves the records only if each of those streams ends at its offset. */
  public Receipt append(List<NewRecord> records, Map<String, Long> ifNextOffsets) {
    return append(records, ifNextOffsets, null);
  }

  /** With a key, the append is also saved only once if any process of this user repeats the call within a day. */
  public Receipt append(List<NewRecord> records, Map<String, Long> ifNextOffsets, String idempotencyKey) {
    return appender.append(records, ifNextOffsets, idempotencyKey);
  }

  public Producer producer() {
    return new Producer(appender, SENDERS, sending);
  }

  /** Where the streams end, linearizably and at one instant. */
  public Map<String, Long> nextOffsets(String... streams) {
    Request request = new Request("GET", "/v1/end");
    List.of(streams).forEach(stream -> request.with("stream", stream));
    Map<String, Long> offsets = new LinkedHashMap<>();
    cluster.call(request, cluster.deadline()).path("next_offsets").forEachEntry((stream, end) -> offsets.put(stream, end.asLong()));
    return offsets;
  }

  /** The entries up to the present end of the log. */
  public Entries read(Query query) {
    return new Entries(cluster, query, true);
  }

  /** Like read, but goes on with each new entry, through any outage. */
  public Entries follow(Query query) {
    return new Entries(cluster, query, false);
  }

  /**
   * Gives the handler each entry, and saves its output exactly once. The cursor of this name keeps the place.
   * The handler may see an entry again. It runs until the thread is interrupted, the handler throws, or a refusal is final.
   */
  public void process(String name, Query query, Function<List<Entry>, List<NewRecord>> handler) throws InterruptedException {
    process(name, query, DEFAULT_MAX_ENTRIES, handler);
  }

  /** Gives the handler at most so many entries at once. */
  public void process(String name, Query query, int maxEntries, Function<List<Entry>, List<NewRecord>> handler) throws InterruptedException {
    if (maxEntries < 1) {
      throw new IllegalArgumentException("maxEntries is at least 1");
    }
    new Job(cluster, name, query, handler, maxEntries).run();
  }

  /** Flushes the producers. Then calls in progress make no further try, and reads and jobs end within seconds. */
  @Override
  public void close() {
    RuntimeException failure = null;
    for (Producer producer : List.copyOf(sending)) {
      try {
        producer.flush();
      } catch (RuntimeException trouble) {
        failure = failure == null ? trouble : failure;
      }
    }
    cluster.isClosed = true;
    if (failure != null) {
      throw failure;
    }
  }

  /** The settings of a client. */
  public static final class Builder {
    private final List<String> urls;
    private Supplier<String> authorization;
    private boolean renewsToken;
    private SSLContext tls;
    private Duration timeout = Duration.ofSeconds(30);
    private boolean discovers = true;

    private Builder(List<String> urls) {
      this.urls = urls;
    }

    public Builder password(String user, String password) {
      String basic = "Basic " + Base64.getEncoder().encodeToString((user + ":" + password).getBytes(UTF_8));
      authorization = () -> basic;
      renewsToken = false;
      return this;
    }

    /** It is asked for each request, so it can renew the token. */
    public Builder token(Supplier<String> token) {
      authorization = () -> "Bearer " + token.get().strip();
      renewsToken = true;
      return this;
    }

    /** The authority to trust, and any certificate of the client's. */
    public Builder tls(SSLContext tls) {
      this.tls = tls;
      return this;
    }

    /** For how long a call goes on trying. The default is 30 seconds. */
    public Builder timeout(Duration timeout) {
      if (timeout.isNegative() || timeout.isZero()) {
        throw new IllegalArgumentException("the timeout must be more than 0");
      }
      this.timeout = timeout;
      return this;
    }

    /** False keeps to the given URLs, for a client that cannot reach the members' own addresses. */
    public Builder discover(boolean discovers) {
      this.discovers = discovers;
      return this;
    }

    public Client build() {
      return new Client(new Cluster(urls, authorization, renewsToken, tls, timeout, discovers));
    }
  }
}
