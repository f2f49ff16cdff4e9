package tideline;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/** What to append. Each method returns a changed copy. Bytes are copied, and text is saved as UTF-8. */
public final class NewRecord {
  private static final int FRAMING_BYTES = 128;

  final Map<String, Object> fields;
  /** Somewhat more than the bytes that it takes in an append. */
  final int size;
  private final List<Map<String, Object>> headers;

  private NewRecord(Map<String, Object> fields, List<Map<String, Object>> headers, int size) {
    this.fields = fields;
    this.headers = headers;
    this.size = size;
  }

  public static NewRecord of(String stream, byte[] value) {
    return addressed("stream", stream, value);
  }

  public static NewRecord of(String stream, String value) {
    return of(stream, utf8(value));
  }

  /** The partition is chosen by the key, unless one is given. */
  public static NewRecord ofTopic(String topic, byte[] value) {
    return addressed("topic", topic, value);
  }

  public static NewRecord ofTopic(String topic, String value) {
    return ofTopic(topic, utf8(value));
  }

  public NewRecord key(byte[] key) {
    return with("key", key == null ? null : key.clone(), headers, key == null ? 0 : key.length);
  }

  public NewRecord key(String key) {
    return key(utf8(key));
  }

  public NewRecord header(String name, byte[] value) {
    List<Map<String, Object>> more = new ArrayList<>(headers);
    more.add(valued("name", name, value));
    return with("headers", more, more, sizeOf(name, value));
  }

  public NewRecord header(String name, String value) {
    return header(name, utf8(value));
  }

  public NewRecord partition(int partition) {
    return with("partition", partition, headers, 0);
  }

  /** The default is when a node takes the append. */
  public NewRecord time(long epochMillis) {
    return with("time", epochMillis, headers, 0);
  }

  private static NewRecord addressed(String kind, String name, byte[] value) {
    return new NewRecord(valued(kind, name, value), List.of(), sizeOf(name, value));
  }

  private static Map<String, Object> valued(String field, String name, byte[] value) {
    Objects.requireNonNull(name, field);
    return value == null ? Map.of(field, name) : Map.of(field, name, "value", value.clone());
  }

  private static int sizeOf(String name, byte[] value) {
    return FRAMING_BYTES + name.length() + (value == null ? 0 : value.length);
  }

  private NewRecord with(String field, Object value, List<Map<String, Object>> headers, int moreBytes) {
    Map<String, Object> changed = new HashMap<>(fields);
    changed.put(field, value);
    return new NewRecord(changed, headers, size + moreBytes);
  }

  /** By itself getBytes would put a question mark for half of a surrogate pair. */
  private static byte[] utf8(String text) {
    if (text != null && text.codePoints().anyMatch(point -> Character.getType(point) == Character.SURROGATE)) {
      throw new IllegalArgumentException("the text has a lone surrogate, which UTF-8 cannot hold");
    }
    return text == null ? null : text.getBytes(UTF_8);
  }
}
