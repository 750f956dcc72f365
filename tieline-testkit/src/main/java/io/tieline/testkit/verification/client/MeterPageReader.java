package io.tieline.testkit.verification.client;

import io.tieline.api.ActorSchema;
import io.tieline.devtools.process.JsonFiles;
import io.tieline.protocol.cluster.NodeInfo;
import io.tieline.testkit.verification.client.Gateway.Reading;
import io.tieline.testkit.verification.history.Read;
import io.tieline.testkit.verification.history.Recorder;
import io.tieline.testkit.verification.history.Recorder.Progress;
import io.tieline.testkit.verification.history.Violation.Check;
import io.tieline.testkit.verification.history.Workload.Meter;
import java.io.IOException;
import java.net.http.HttpResponse;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import tools.jackson.databind.JsonNode;

/**
 * Lists all meters in a cycle, each page through a random node. The pages must have each meter
 * once, in id order. Each row must be exactly one reading that was sent, and include all that were
 * acknowledged more than its age ago; sums would hide a reading that reached another meter.
 */
final class MeterPageReader {
  private final Recorder recorder;
  private final NodeAccess nodes;
  private final SplittableRandom random;
  private final List<Meter> meters;
  private String cursor = "";
  private int nextIndex;

  MeterPageReader(Recorder recorder, NodeAccess nodes, SplittableRandom random) {
    this.recorder = recorder;
    this.nodes = nodes;
    this.random = random;
    meters =
        recorder.getWorkload().getMeters().stream()
            .sorted(Comparator.comparing(Meter::id))
            .toList();
  }

  boolean isAtFirstPage() {
    return cursor.isEmpty();
  }

  /**
   * Checks the next page. Advances and returns true if each of its rows has a proof from {@code
   * minProofMs} or later, where -1 accepts rows without a proof.
   */
  boolean readPage(int limit, int minProofMs) throws InterruptedException {
    NodeInfo node = nodes.nodes().get(random.nextInt(nodes.nodes().size()));
    String path = "/v1/views/meter?limit=" + limit + (isAtFirstPage() ? "" : "&cursor=" + cursor);
    int startMs = recorder.readClockMs();
    HttpResponse<String> response;
    try {
      response =
          nodes
              .http()
              .send(nodes.createRequest(node, path).build(), HttpResponse.BodyHandlers.ofString());
    } catch (IOException exception) {
      return false;
    }
    if (response.statusCode() != 200) {
      if (response.statusCode() != 503) {
        recorder.recordViolation(Check.WRONG_PAGE, node.name() + path + ": " + response.body());
      }
      return false;
    }
    return checkPage(node.name(), startMs, JsonFiles.MAPPER.readTree(response.body()), minProofMs);
  }

  private boolean checkPage(String node, int startMs, JsonNode page, int minProofMs) {
    List<JsonNode> rows = List.copyOf(page.required("views").values());
    List<Meter> expected =
        meters.subList(nextIndex, Math.min(meters.size(), nextIndex + rows.size()));
    List<String> addresses = rows.stream().map(row -> row.required("view").asString()).toList();
    String nextCursor = page.hasNonNull("next_cursor") ? page.get("next_cursor").asString() : "";
    if (!addresses.equals(expected.stream().map(meter -> "meter/" + meter.id()).toList())
        || nextCursor.isEmpty() != (nextIndex + rows.size() == meters.size())) {
      recorder.recordViolation(
          Check.WRONG_PAGE,
          "%s listed %.500s and the cursor '%s', expected the meters from %s on"
              .formatted(node, addresses, nextCursor, meters.get(nextIndex).id()));
      cursor = "";
      nextIndex = 0;
      return true;
    }
    boolean hasProofs = true;
    for (int index = 0; index < rows.size(); index++) {
      JsonNode row = rows.get(index);
      int proofMs = Read.computeProofMs(startMs, NodeAccess.parseAgeMs(row, "age_ms"));
      hasProofs &= proofMs >= minProofMs;
      if (row.hasNonNull("value")) {
        checkRow(node, expected.get(index), row, proofMs);
      }
    }
    if (hasProofs) {
      cursor = nextCursor;
      nextIndex = (nextIndex + rows.size()) % meters.size();
    }
    return hasProofs;
  }

  private void checkRow(String node, Meter meter, JsonNode row, int proofMs) {
    JsonNode value = row.required("value");
    Progress lowest = recorder.findAcknowledgedProgress(meter, proofMs);
    Progress highest = recorder.findSentProgress(meter);
    long readingCount = value.required("reading_count").asLong();
    int sequence = ReadingFields.decodeSequence(meter, value);
    Map<String, Long> fields =
        ReadingFields.create(recorder, new Reading(meter, sequence)).createRowFields();
    fields.replace("sequence", ActorSchema.NULL, fields.get("timestamp_ms"));
    if (sequence == 0) {
      fields.replaceAll((name, field) -> ActorSchema.NULL);
    }
    String prefix = node + " has " + row;
    if (!fields.entrySet().stream()
        .allMatch(field -> NodeAccess.parseField(value, field.getKey()) == field.getValue())) {
      recorder.recordViolation(Check.WRONG_ROW, prefix + ", expected " + fields);
    } else if (readingCount < lowest.readingCount() || sequence < lowest.sequence()) {
      recorder.recordViolation(Check.MISSING_READING, prefix + ", below acknowledged " + lowest);
    } else if (readingCount > highest.readingCount() || sequence > highest.sequence()) {
      recorder.recordViolation(Check.EXTRA_READING, prefix + ", above sent " + highest);
    }
  }
}
