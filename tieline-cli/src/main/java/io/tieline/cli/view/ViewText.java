package io.tieline.cli.view;

import io.tieline.runtime.ControlCharacters;
import java.util.ArrayList;
import java.util.List;
import tools.jackson.databind.JsonNode;

/** Formats a view's JSON for people. */
final class ViewText {
  private ViewText() {}

  /** Returns the address, version, status and age. */
  static String formatHeading(JsonNode view) {
    String status = view.path("status").asString();
    String reason =
        view.path(view.hasNonNull("reason") ? "reason" : "degraded_reason").asString("");
    String age =
        view.hasNonNull("age_ms")
            ? "age " + view.get("age_ms") + " ms"
            : view.hasNonNull("estimated_age_ms")
                ? "estimated age " + view.get("estimated_age_ms") + " ms"
                : "age unknown";
    return String.join(
        "  ",
        ControlCharacters.replaceAll(view.path("view").asString()),
        view.hasNonNull("version") ? "version " + view.get("version") : "no copy",
        reason.isEmpty() ? status : status + " (" + reason + ")",
        view.hasNonNull("feed_age_ms")
            ? age + "  feed age " + view.get("feed_age_ms") + " ms"
            : age);
  }

  /** Returns the heading, then a line for each field and attribute. */
  static String formatTable(JsonNode view) {
    List<String> lines = new ArrayList<>(List.of(formatHeading(view)));
    view.path("value")
        .forEachEntry((name, value) -> lines.add(String.format("  %-30s %s", name, value)));
    view.forEachEntry((name, value) -> {
      if (value.isArray()) {
        lines.add(
            String.format(
                "  %-30s %s",
                name,
                ControlCharacters.replaceAll(
                    String.join(", ", value.valueStream().map(JsonNode::asString).toList()))));
      }
    });
    return String.join("\n", lines);
  }

  static String formatLine(JsonNode view) {
    StringBuilder line = new StringBuilder(formatHeading(view)).append(' ');
    view.path("value")
        .forEachEntry((name, value) -> line.append(' ').append(name).append('=').append(value));
    return line.toString().stripTrailing();
  }
}
