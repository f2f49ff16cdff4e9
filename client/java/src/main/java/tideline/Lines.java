package tideline;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.net.http.HttpTimeoutException;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Flow;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;

/** The body of an answer. Java's client has no limit on a body's silence, so this sets one. */
final class Lines implements Flow.Subscriber<List<ByteBuffer>>, AutoCloseable {
  private static final Object END = new Object();

  private final BlockingQueue<Object> arrived = new LinkedBlockingQueue<>();
  private final CompletableFuture<Flow.Subscription> subscription = new CompletableFuture<>();
  private final long silenceNanos;
  private final ByteArrayOutputStream line = new ByteArrayOutputStream();
  private byte[] chunk = {};
  private int at;
  private boolean hasEnded;

  Lines(long silenceNanos) {
    this.silenceNanos = silenceNanos;
  }

  /** Returns the next whole line, or null at the end. */
  String next() throws IOException, InterruptedException {
    do {
      int from = at;
      while (at < chunk.length && chunk[at] != '\n') {
        at++;
      }
      line.write(chunk, from, at - from);
      if (at < chunk.length) {
        at++;
        return takeLine();
      }
    } while (refill());
    return null;
  }

  String all() throws IOException, InterruptedException {
    while (refill()) {
      line.writeBytes(chunk);
    }
    return takeLine();
  }

  private String takeLine() {
    String text = line.toString(UTF_8);
    line.reset();
    return text;
  }

  private boolean refill() throws IOException, InterruptedException {
    Object next = hasEnded ? END : arrived.poll(silenceNanos, TimeUnit.NANOSECONDS);
    if (next == null) {
      throw new HttpTimeoutException("the answer has stopped");
    } else if (next instanceof Throwable trouble) {
      throw new IOException(trouble);
    } else if (next instanceof byte[] bytes) {
      chunk = bytes;
      at = 0;
      subscription.thenAccept(source -> source.request(1));
      return true;
    }
    hasEnded = true;
    return false;
  }

  /** Any thread may call it. */
  @Override
  public void close() {
    arrived.add(new IOException("the read was closed"));
    if (!hasEnded) {
      subscription.thenAccept(Flow.Subscription::cancel);
    }
  }

  @Override
  public void onSubscribe(Flow.Subscription source) {
    subscription.complete(source);
    source.request(2);
  }

  @Override
  public void onNext(List<ByteBuffer> parts) {
    ByteBuffer whole = ByteBuffer.allocate(parts.stream().mapToInt(ByteBuffer::remaining).sum());
    parts.forEach(whole::put);
    arrived.add(whole.array());
  }

  @Override
  public void onError(Throwable trouble) {
    arrived.add(trouble);
  }

  @Override
  public void onComplete() {
    arrived.add(END);
  }
}
