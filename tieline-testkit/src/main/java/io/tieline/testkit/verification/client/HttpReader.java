package io.tieline.testkit.verification.client;

import io.tieline.devtools.process.JsonFiles;
import io.tieline.protocol.cluster.NodeInfo;
import io.tieline.protocol.link.DegradedReason;
import io.tieline.protocol.link.StaleReason;
import io.tieline.protocol.link.ViewStatus;
import io.tieline.testkit.verification.history.History.Copy;
import io.tieline.testkit.verification.history.History.Reader;
import io.tieline.testkit.verification.history.Read;
import io.tieline.testkit.verification.history.Recorder;
import io.tieline.testkit.verification.history.Value;
import io.tieline.testkit.verification.history.Violation.Check;
import io.tieline.testkit.verification.history.Workload.WatchedView;
import java.io.IOException;
import java.net.URLEncoder;
import java.net.http.HttpResponse;
import java.nio.charset.StandardCharsets;
import java.util.BitSet;
import java.util.List;
import java.util.Locale;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import tools.jackson.databind.JsonNode;

/**
 * Reads some of the watched views in turn from one node. After a failed request the node may have
 * restarted, so the next read of each view passes {@code min_version}.
 */
final class HttpReader {
  private final Recorder recorder;
  private final NodeAccess nodes;
  private final NodeInfo node;
  private final List<Copy> copies;
  private final List<Integer> viewIndexes;
  private final long[] versions;
  private final BitSet needsMinVersion = new BitSet();
  private int position;
  private int index;

  private HttpReader(
      Recorder recorder,
      NodeAccess nodes,
      NodeInfo node,
      List<Copy> copies,
      List<Integer> viewIndexes) {
    this.recorder = recorder;
    this.nodes = nodes;
    this.node = node;
    this.copies = copies;
    this.viewIndexes = viewIndexes;
    versions = new long[copies.size()];
  }

  /**
   * Returns one reader for each set of input sites. A read of an unreachable view waits for a
   * second, and must not delay those of reachable ones.
   */
  static List<HttpReader> createReaders(Recorder recorder, NodeAccess nodes, NodeInfo node) {
    List<Copy> copies =
        recorder.addReader(new Reader("http@" + node.name(), node.site(), node.name(), false));
    List<WatchedView> views = recorder.getWorkload().getViews();
    return IntStream.range(0, views.size())
        .boxed()
        .collect(Collectors.groupingBy(viewIndex -> views.get(viewIndex).sites()))
        .values()
        .stream()
        .map(viewIndexes -> new HttpReader(recorder, nodes, node, copies, viewIndexes))
        .toList();
  }

  void readNextView() throws InterruptedException {
    position = (position + 1) % viewIndexes.size();
    index = viewIndexes.get(position);
    WatchedView view = recorder.getWorkload().getViews().get(index);
    String address =
        URLEncoder.encode(view.address(), StandardCharsets.UTF_8)
            .replaceFirst("%2F", "/")
            .replace("+", "%20");
    String query = needsMinVersion.get(index) ? "?min_version=" + versions[index] : "";
    int startMs = recorder.readClockMs();
    try {
      HttpResponse<String> response =
          nodes
              .http()
              .send(
                  nodes.createRequest(node, "/v1/views/" + address + query).build(),
                  HttpResponse.BodyHandlers.ofString());
      if (response.statusCode() == 200) {
        recordReply(view, startMs, JsonFiles.MAPPER.readTree(response.body()));
        return;
      }
      if (response.statusCode() != 503) {
        recorder.recordViolation(
            Check.WRONG_REPLY, copies.get(index).formatName() + ": " + response.body());
      }
    } catch (IOException exception) {
      needsMinVersion.set(0, copies.size());
    }
    recorder.recordRead(copies.get(index), Read.createUnavailable(startMs, recorder.readClockMs()));
  }

  private void recordReply(WatchedView view, int startMs, JsonNode reply) {
    Value value = NodeAccess.parseValue(view, reply);
    versions[index] = value.version();
    needsMinVersion.clear(index);
    recorder.recordRead(
        copies.get(index),
        new Read(
            startMs,
            recorder.readClockMs(),
            ViewStatus.valueOf(reply.required("status").asString().toUpperCase(Locale.ROOT)),
            NodeAccess.parseAgeMs(reply, "age_ms"),
            value,
            NodeAccess.parseAgeMs(reply, "feed_age_ms"),
            reply.hasNonNull("estimated_age_ms"),
            NodeAccess.parseEnum(StaleReason.class, reply.required("reason")),
            NodeAccess.parseEnum(DegradedReason.class, reply.required("degraded_reason"))));
  }
}
