package tideline;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.net.URLEncoder;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.function.BooleanSupplier;

/** What each try of a call sends. */
final class Request {
  final String method;
  final String path;
  final StringBuilder query = new StringBuilder();
  final Map<String, String> headers = new HashMap<>();
  /** Only appends have one, and only they can end as unknown. Whatever else is sent does no harm if it is left undone. */
  byte[] body;
  /** How long a node may rightly hold the request. */
  Duration held = Duration.ZERO;
  /** Once it holds, no further try is made. */
  BooleanSupplier isAbandoned = () -> false;

  Request(String method, String path) {
    this.method = method;
    this.path = path;
  }

  Request with(String name, Object value) {
    query.append(name).append('=').append(escape(value.toString())).append('&');
    return this;
  }

  Request with(Query selection) {
    selection.parameters.forEach(parameter -> with(parameter.getKey(), parameter.getValue()));
    return this;
  }

  static String escape(String text) {
    return URLEncoder.encode(text, UTF_8).replace("+", "%20");
  }
}
