package tideline;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;

/** A record that has been saved. Its index is its place in the log, and its offset that in its stream. Its key and value may be null. */
public record Entry(long index, String stream, long offset, long time, byte[] key, byte[] value, List<Header> headers) {
  /** The value as UTF-8, or the empty string if it is null. */
  public String text() {
    return value == null ? "" : new String(value, UTF_8);
  }

  static Entry of(JsonNode json) {
    List<Header> headers = new ArrayList<>();
    json.path("headers").forEach(header -> headers.add(new Header(header.path("name").asText(), field(header, "value"))));
    return new Entry(
        json.path("index").asLong(), json.path("stream").asText(), json.path("offset").asLong(), json.path("time").asLong(),
        field(json, "key"), field(json, "value"), List.copyOf(headers));
  }

  private static byte[] field(JsonNode json, String name) {
    if (json.has(name)) {
      return json.get(name).asText().getBytes(UTF_8);
    }
    return json.has(name + "_base64") ? Base64.getDecoder().decode(json.get(name + "_base64").asText()) : null;
  }
}
