package tideline;

import com.fasterxml.jackson.databind.JsonNode;

/** Indexes among which a read passed over removed entries. The stream is null if it is not known. */
public record Removal(String stream, long from, long until) {
  static Removal of(JsonNode json) {
    return new Removal(json.path("stream").textValue(), json.path("from").asLong(), json.path("until").asLong());
  }
}
