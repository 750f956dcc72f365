package io.tieline.server.http;

import io.tieline.csv.CsvException;
import io.vertx.ext.web.RoutingContext;
import java.net.URLDecoder;
import java.nio.charset.StandardCharsets;
import java.util.List;

/** Reads query parameters and paths. An invalid one is a 400 problem that names it. */
public final class Parameters {
  private Parameters() {}

  /** Returns the parameter, or the empty string if it is absent. */
  public static String getText(RoutingContext request, String name) {
    List<String> values = request.queryParam(name);
    if (values.size() > 1) {
      throw HttpProblem.createInvalidParameter(name + " appears " + values.size() + " times");
    }
    return values.isEmpty() ? "" : values.getFirst();
  }

  /** Refuses any other parameter: ignoring a misspelt one would silently drop a guarantee. */
  public static void checkNames(RoutingContext request, String... knownNames) {
    for (String name : request.queryParams().names()) {
      if (!List.of(knownNames).contains(name)) {
        throw HttpProblem.createInvalidParameter(
            "unknown parameter "
                + CsvException.quoteText(name)
                + "; the parameters are "
                + String.join(", ", knownNames));
      }
    }
  }

  public static long getInteger(
      RoutingContext request, String name, long minimum, long defaultValue) {
    String text = getText(request, name);
    if (text.isEmpty()) {
      return defaultValue;
    }
    try {
      if (Long.parseLong(text) >= minimum) {
        return Long.parseLong(text);
      }
    } catch (NumberFormatException exception) {
      // Reported below.
    }
    throw HttpProblem.createInvalidParameter(
        name
            + " must be an integer of at least "
            + minimum
            + ", got "
            + CsvException.quoteText(text));
  }

  public static boolean getBoolean(RoutingContext request, String name) {
    return switch (getText(request, name)) {
      case "", "false" -> false;
      case "true" -> true;
      default -> throw HttpProblem.createInvalidParameter(name + " must be true or false");
    };
  }

  /**
   * Decodes the path from its segment at {@code segmentIndex} on. It uses the path as it was sent,
   * because normalization would change ids such as {@code ..} and {@code a//b}.
   */
  static String getPathSuffix(RoutingContext request, int segmentIndex) {
    String[] segments = request.request().path().split("/", segmentIndex + 2);
    String suffix = segments.length > segmentIndex + 1 ? segments[segmentIndex + 1] : "";
    try {
      String bytes = URLDecoder.decode(suffix.replace("+", "%2B"), StandardCharsets.ISO_8859_1);
      return new String(bytes.getBytes(StandardCharsets.ISO_8859_1), StandardCharsets.UTF_8);
    } catch (IllegalArgumentException exception) {
      throw HttpProblem.createInvalidParameter(
          "the path " + CsvException.quoteText(suffix) + " has invalid percent-encoding");
    }
  }
}
