package io.tieline.cli.view;

import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;
import tools.jackson.databind.JsonNode;

/** The time range of a request for events, samples or a report. */
final class TimeRangeOptions {
  @Option(
      names = {"--from", "--from-unix-ms"},
      paramLabel = "TIME",
      converter = TimeConverter.class,
      description = "The start of the range: " + TimeConverter.FORMS + ".")
  @Nullable Long fromUnixMs;

  @Option(
      names = {"--to", "--to-unix-ms"},
      paramLabel = "TIME",
      converter = TimeConverter.class,
      description = "The end of the range. A date means the start of that day.")
  @Nullable Long toUnixMs;

  /** Returns query parameters, each after an ampersand. */
  String formatParameters() {
    return (fromUnixMs == null ? "" : "&from_unix_ms=" + fromUnixMs)
        + (toUnixMs == null ? "" : "&to_unix_ms=" + toUnixMs);
  }

  /** Returns a line for each reason why {@code reply} may be incomplete. */
  String describeOmissions(JsonNode reply) {
    StringBuilder text = new StringBuilder();
    for (JsonNode site : reply.path("unreachable_sites")) {
      text.append("Incomplete: ").append(TextTable.formatCell(site)).append(" did not answer.\n");
    }
    long retainedFromUnixMs = reply.path("retained_from_unix_ms").asLong(0);
    if (retainedFromUnixMs > (fromUnixMs == null ? 0 : fromUnixMs)) {
      text.append("Records before ")
          .append(TimeConverter.formatTime(retainedFromUnixMs))
          .append(" may no longer be stored.\n");
    }
    return text.toString();
  }
}
