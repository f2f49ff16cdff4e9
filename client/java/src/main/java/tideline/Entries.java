package tideline;

import java.io.IOException;
import java.util.Iterator;
import java.util.NoSuchElementException;

/** The entries of a read, in the log's order. If a node fails, it goes on from the last one at another. Close it if you stop early. */
public final class Entries implements Iterator<Entry>, Iterable<Entry>, AutoCloseable {
  private final Cluster cluster;
  private final Query query;
  private final boolean toEnd;
  private final Request request;
  private Tries tries;
  private volatile Lines lines;
  private volatile boolean hasEnded;
  private Entry upcoming;

  Entries(Cluster cluster, Query query, boolean toEnd) {
    this.cluster = cluster;
    this.query = query;
    this.toEnd = toEnd;
    request = new Request("GET", "/v1/follow").with(query).with("to_end", toEnd).with("no_gaps", true);
    request.isAbandoned = () -> hasEnded;
  }

  @Override
  public Iterator<Entry> iterator() {
    return this;
  }

  @Override
  public boolean hasNext() {
    while (upcoming == null && !hasEnded) {
      Object item = nextItem();
      if (item instanceof Removal removal) {
        query.onRemoved.accept(removal);
      } else {
        upcoming = (Entry) item;
      }
    }
    return upcoming != null;
  }

  @Override
  public Entry next() {
    if (!hasNext()) {
      throw new NoSuchElementException();
    }
    Entry entry = upcoming;
    upcoming = null;
    return entry;
  }

  /** Any thread may call it, and one that waits for an entry then finds that there are no more. */
  @Override
  public void close() {
    hasEnded = true;
    hangUp();
  }

  private void hangUp() {
    Lines open = lines;
    lines = null;
    if (open != null) {
      open.close();
    }
  }

  private long deadline() {
    return toEnd || cluster.identity == null ? cluster.deadline() : System.nanoTime() + Cluster.FOREVER.toNanos();
  }

  private void discover() {
    try {
      cluster.discover(deadline(), request);
    } catch (RefusedException refusal) {
      if (!hasEnded) {
        throw refusal;
      }
    }
  }

  /** Returns an entry, a removal, or null once the read has ended. */
  private Object nextItem() {
    if (tries == null) {
      discover();
      tries = new Tries(cluster, request, deadline());
    }
    tries.renew(deadline()); // The caller may have taken any time over the last one.
    while (!hasEnded) {
      try {
        Lines open = lines;
        if (open == null) {
          discover();
          lines = open = tries.send();
        }
        Object item = hasEnded ? null : nextEvent(open);
        if (item != null) {
          return item;
        }
      } catch (IOException | InterruptedException | TidelineException trouble) {
        hangUp();
        if (!hasEnded) {
          tries.absorb(trouble);
        }
      }
    }
    hangUp();
    return null;
  }

  /** Returns null for an event that has no item. */
  private Object nextEvent(Lines open) throws IOException, InterruptedException {
    String id = null;
    String type = "";
    String data = null;
    for (String line = open.next(); !"".equals(line); line = open.next()) {
      if (line == null || cluster.isClosed) {
        throw new IOException("the stream of events was cut short");
      }
      String value = line.substring(line.indexOf(' ') + 1);
      id = line.startsWith("id: ") ? value : id;
      type = line.startsWith("event: ") ? value : type;
      data = line.startsWith("data: ") ? value : data;
    }
    boolean hasMoved = id != null && !id.equals(request.headers.put("Last-Event-ID", id));
    if (hasMoved || !toEnd && data == null) {
      tries.renew(deadline());
    }
    return switch (type) {
      case "" -> data == null ? null : Entry.of(Cluster.JSON.readTree(data));
      case "removed" -> Removal.of(Cluster.JSON.readTree(data));
      case "problem" -> throw TidelineException.of(Cluster.JSON.readTree(data));
      case "end" -> {
        hasEnded = true;
        open.all(); // So that the connection can be used again.
        yield null;
      }
      default -> null;
    };
  }
}
