package tideline;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.List;

/** A call that did not succeed. The reasons are those of docs/http.md. */
public abstract sealed class TidelineException extends RuntimeException permits RefusedException, UnknownException {
  private static final long serialVersionUID = 1;

  private final String reason;
  private final String detail;

  TidelineException(String reason, String detail, Throwable cause) {
    super(reason + ": " + detail, cause);
    this.reason = reason;
    this.detail = detail;
  }

  public String reason() {
    return reason;
  }

  public String detail() {
    return detail;
  }

  boolean isFor(String... reasons) {
    return List.of(reasons).contains(reason);
  }

  static TidelineException of(JsonNode problem) {
    String reason = problem.path("reason").asText();
    String detail = problem.path("detail").asText();
    if (!problem.path("outcome").asText().equals("refused")) {
      return new UnknownException(reason, detail, null);
    }
    if (reason.equals("condition_failed")) {
      return new ConditionFailedException(detail, problem.path("stream").asText(), problem.path("next_offset").asLong());
    }
    return new RefusedException(reason, detail, null);
  }
}
