package tideline;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;

/** What to read. With no start it begins at the oldest entry. Each method returns a changed copy. */
public final class Query {
  final List<Map.Entry<String, String>> parameters;
  final Consumer<Removal> onRemoved;

  private Query(List<Map.Entry<String, String>> parameters, Consumer<Removal> onRemoved) {
    this.parameters = parameters;
    this.onRemoved = onRemoved;
  }

  public static Query wholeLog() {
    return new Query(List.of(), removal -> {});
  }

  public static Query streams(String... names) {
    return wholeLog().with("stream", List.of(names));
  }

  public static Query topics(String... names) {
    return wholeLog().with("topic", List.of(names));
  }

  /** Every stream whose name begins so, new ones included. */
  public static Query prefix(String prefix) {
    return wholeLog().with("prefix", List.of(prefix));
  }

  public Query partitions(Integer... partitions) {
    return with("partition", List.of(partitions));
  }

  public Query fromIndex(long index) {
    return with("from", List.of(index));
  }

  public Query fromOffset(long offset) {
    return with("from_offset", List.of(offset));
  }

  public Query fromTime(long epochMillis) {
    return with("from_time", List.of(epochMillis));
  }

  public Query fromEnd() {
    return with("from_end", List.of(true));
  }

  /** Includes every append that was acknowledged before the read began. */
  public Query linearizable() {
    return with("linearizable", List.of(true));
  }

  /** Passes over removed entries, and tells of them. Without it, a read that would miss one is refused as gone. */
  public Query onRemoved(Consumer<Removal> listener) {
    return new Query(with("skip_removed", List.of(true)).parameters, Objects.requireNonNull(listener));
  }

  private Query with(String name, List<?> values) {
    if (values.isEmpty()) {
      throw new IllegalArgumentException("give at least one " + name);
    }
    List<Map.Entry<String, String>> changed = new ArrayList<>(parameters);
    changed.removeIf(parameter -> parameter.getKey().equals(name));
    values.forEach(value -> changed.add(Map.entry(name, value.toString())));
    return new Query(changed, onRemoved);
  }
}
