package tideline;

import java.io.IOException;
import java.net.ConnectException;
import java.net.SocketException;
import java.net.URI;
import java.net.http.HttpConnectTimeoutException;
import java.net.http.HttpRequest;
import java.net.http.HttpRequest.BodyPublishers;
import java.net.http.HttpResponse.BodyHandlers;
import java.net.http.HttpTimeoutException;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import javax.net.ssl.SSLHandshakeException;

/** The tries of one request. Once any of them may have been saved, it can only end as saved or unknown. */
final class Tries {
  private static final String CLUSTER_HEADER = "Tideline-Cluster";
  private static final long MILLISECOND = 1_000_000;
  // A frozen node never answers, so each try has a limit, which grows whenever it is reached.
  private static final long FIRST_PATIENCE = 1500 * MILLISECOND;
  private static final long LONGEST_PATIENCE = 60_000 * MILLISECOND;
  private static final long SLOW_NANOS_PER_BYTE = 240;
  // A quiet stream of events has a comment every 5 seconds.
  private static final long LONGEST_SILENCE = 7000 * MILLISECOND;

  private final Cluster cluster;
  private final Request request;
  private String url = "";
  private boolean isInDoubt;
  private long deadline;
  private long patience;
  private int failures;
  private int untrusted;
  private boolean mayRenewToken;

  Tries(Cluster cluster, Request request, long deadline) {
    this.cluster = cluster;
    this.request = request;
    renew(deadline);
  }

  void renew(long deadline) {
    this.deadline = deadline;
    patience = FIRST_PATIENCE;
    failures = 0;
    untrusted = 0;
    mayRenewToken = cluster.renewsToken;
  }

  /** Makes one try, and returns its answer's body if that is a success. */
  Lines send() throws IOException, InterruptedException {
    if (cluster.isClosed || request.isAbandoned.getAsBoolean()) {
      throw new RefusedException("closed", "the client has been closed", null);
    }
    url = cluster.preferred();
    long forBody = request.body == null ? 0 : request.body.length * SLOW_NANOS_PER_BYTE;
    long limit = Math.min(patience + forBody, Math.max(deadline - System.nanoTime(), 10 * MILLISECOND));
    var response = cluster.http.send(build(limit), BodyHandlers.ofPublisher());
    Lines body = new Lines(Math.max(request.held.toNanos() + limit, LONGEST_SILENCE));
    response.body().subscribe(body);
    Optional<String> identity = response.headers().firstValue(CLUSTER_HEADER);
    int status = response.statusCode();
    if (status == 200 && identity.isPresent()) {
      if (cluster.identity == null) {
        cluster.identity = identity.get();
      }
      return body;
    }
    try (body) {
      String said = body.all().strip();
      if (identity.isPresent() && response.headers().firstValue("Content-Type").orElse("").equals("application/json")) {
        throw TidelineException.of(Cluster.JSON.readTree(said));
      }
      boolean mayPass = status >= 500 || status == 408 || status == 429;
      String detail = "%s answered %d, and not as Tideline: %.200s".formatted(url, status, said);
      throw new UnknownException(mayPass ? "unknown" : "not_tideline", detail, null);
    }
  }

  private HttpRequest build(long limit) {
    // The node gives up first, since it may know that nothing was saved.
    URI uri = URI.create(url + request.path + "?" + request.query + "timeout=" + limit * 3 / 4 + "ns");
    HttpRequest.Builder builder = HttpRequest.newBuilder(uri)
        .method(request.method, request.body == null ? BodyPublishers.noBody() : BodyPublishers.ofByteArray(request.body))
        .timeout(request.held.plus(Duration.ofNanos(limit)));
    request.headers.forEach(builder::header);
    if (cluster.identity != null) {
      builder.header(CLUSTER_HEADER, cluster.identity);
    }
    if (cluster.authorization != null) {
      try {
        builder.header("Authorization", cluster.authorization.get());
      } catch (RuntimeException cause) {
        throw new RefusedException("unauthenticated", "there is no token", cause);
      }
    }
    return builder.build();
  }

  /** Readies the next try, or throws the request's outcome. */
  void absorb(Exception trouble) {
    TidelineException error = classify(trouble);
    isInDoubt |= request.body != null && (error instanceof UnknownException || trouble instanceof InterruptedException);
    boolean mayPass = error.isFor("unavailable", "busy", "unknown") || error.isFor("untrusted") && ++untrusted < cluster.size();
    if (error.isFor("unauthenticated") && mayRenewToken) { // It may have expired during the try.
      mayPass = true;
      mayRenewToken = false;
    }
    if (mayPass) {
      cluster.passOver(url);
      if (trouble instanceof HttpTimeoutException || trouble instanceof TidelineException) {
        patience = Math.min(patience * 3 / 2, LONGEST_PATIENCE);
      }
      failures = Math.min(failures + 1, 6);
      long pause = ThreadLocalRandom.current().nextLong(2 * MILLISECOND, 4 * MILLISECOND) << failures;
      try {
        if (2 * pause < deadline - System.nanoTime()) {
          TimeUnit.NANOSECONDS.sleep(pause);
          return;
        }
      } catch (InterruptedException cause) {
        error = RefusedException.interrupted(cause);
      }
    }
    if (isInDoubt && error instanceof RefusedException) {
      throw new UnknownException("unknown", "a try may have been saved, before the call ended as " + error.getMessage(), error.getCause());
    }
    if (!isInDoubt && error instanceof UnknownException) {
      throw new RefusedException(mayPass ? "unavailable" : error.reason(), error.detail(), error.getCause());
    }
    throw error;
  }

  /** A handshake that was merely cut short has the class of one that met a bad certificate. */
  private static boolean isDropped(Throwable trouble) {
    return trouble != null
        && (trouble instanceof SocketException || String.valueOf(trouble.getMessage()).matches("Remote host (terminated|closed).*") || isDropped(trouble.getCause()));
  }

  private TidelineException classify(Exception trouble) {
    String detail = url + ": " + trouble;
    if (trouble instanceof TidelineException own) {
      return own;
    } else if (trouble instanceof InterruptedException interruption) {
      return RefusedException.interrupted(interruption);
    } else if (trouble instanceof SSLHandshakeException) {
      return new RefusedException(isDropped(trouble) ? "unavailable" : "untrusted", detail, trouble);
    } else if (trouble instanceof ConnectException || trouble instanceof HttpConnectTimeoutException) {
      return new RefusedException("unavailable", detail, trouble);
    }
    return new UnknownException("unknown", detail, trouble);
  }
}
