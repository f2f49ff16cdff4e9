package tideline;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Executor;

/** Appends many records in order, in batches. It stops at its first failure, so what is saved has no gaps. */
public final class Producer implements AutoCloseable {
  private static final int BATCH_BYTES = 4 << 20;
  private static final int MOST_WAITING = 4;
  private static final int MOST_IN_FLIGHT = 3;
  // Appends share the link, and on a slow one three would all run out of time. So they overlap only after one went this fast.
  private static final long FAST_NANOS_PER_BYTE = 1_000_000_000 / (8 << 20);

  private final Appender appender;
  private final Executor senders;
  private final Set<Producer> sending;
  private final Deque<List<NewRecord>> waiting = new ArrayDeque<>();
  private int lastBatchBytes;
  private long offered;
  private long saved;
  private volatile int window = 1;
  private RuntimeException failure;

  /** It is among the sending while it has records on their way, or a failure that nobody has been told of. */
  Producer(Appender appender, Executor senders, Set<Producer> sending) {
    this.sending = sending;
    this.appender = appender;
    this.senders = senders;
  }

  /** How many of the first records are known to be saved. After an UnknownException, some of the next may be too. */
  public synchronized long saved() {
    return saved;
  }

  /** Queues the record, and waits only for room. */
  public synchronized void send(NewRecord record) {
    checkFailure();
    while (waiting.isEmpty() || lastBatchBytes + record.size > BATCH_BYTES && lastBatchBytes > 0) {
      if (waiting.size() == MOST_WAITING) {
        try {
          awaitProgress();
        } catch (InterruptedException cause) {
          throw RefusedException.interrupted(cause);
        }
      } else {
        waiting.add(new ArrayList<>());
        lastBatchBytes = 0;
      }
    }
    checkFailure(); // One that came during the wait has left room too, and nothing may be sent after it.
    waiting.getLast().add(record);
    lastBatchBytes += record.size;
    offered++;
    if (sending.add(this)) {
      senders.execute(this::sendAll);
    }
  }

  /** Waits until all that was sent is saved. */
  public synchronized void flush() {
    try {
      for (long target = offered; saved < target; ) {
        awaitProgress();
      }
    } catch (InterruptedException cause) {
      Thread.currentThread().interrupt();
      throw new UnknownException("unknown", "the thread was interrupted while records were on their way", cause);
    }
  }

  @Override
  public void close() {
    flush();
  }

  /** Each call throws an exception of its own, since try-with-resources cannot add one to itself as suppressed. */
  private void checkFailure() {
    if (failure == null) {
      return;
    }
    sending.remove(this);
    if (failure instanceof RefusedException refusal) {
      throw new RefusedException(refusal.reason(), refusal.detail(), refusal);
    } else if (failure instanceof UnknownException unknown) {
      throw new UnknownException(unknown.reason(), unknown.detail(), unknown);
    }
    throw new IllegalStateException("the producer has failed", failure);
  }

  private void awaitProgress() throws InterruptedException {
    checkFailure();
    wait();
  }

  private void sendAll() {
    try {
      Appender.Pipeline pipeline = appender.new Pipeline();
      boolean isAllSaved = false;
      try {
        sendBy(pipeline);
        isAllSaved = true;
      } finally {
        pipeline.end(isAllSaved);
      }
    } catch (RuntimeException trouble) {
      synchronized (this) {
        failure = trouble instanceof CompletionException && trouble.getCause() instanceof RuntimeException cause ? cause : trouble;
        notifyAll();
      }
    }
  }

  private void sendBy(Appender.Pipeline pipeline) {
    Deque<CompletableFuture<Integer>> flights = new ArrayDeque<>();
    int justSaved = 0;
    while (true) {
      for (List<NewRecord> batch : takeAfter(justSaved, flights.size())) {
        long due = System.nanoTime() + FAST_NANOS_PER_BYTE * batch.stream().mapToLong(record -> record.size).sum();
        flights.add(CompletableFuture.runAsync(pipeline.next(batch), senders).thenApply(done -> noteSaved(batch, due)));
      }
      if (flights.isEmpty()) {
        return;
      }
      justSaved = flights.remove().join();
    }
  }

  private int noteSaved(List<NewRecord> batch, long due) {
    window = System.nanoTime() - due < 0 ? MOST_IN_FLIGHT : 1;
    return batch.size();
  }

  private synchronized List<List<NewRecord>> takeAfter(int justSaved, int inFlight) {
    saved += justSaved;
    List<List<NewRecord>> batches = new ArrayList<>();
    while (inFlight + batches.size() < window && !waiting.isEmpty()) {
      batches.add(waiting.remove());
    }
    if (inFlight + batches.size() == 0) {
      sending.remove(this);
    }
    notifyAll();
    return batches;
  }
}
