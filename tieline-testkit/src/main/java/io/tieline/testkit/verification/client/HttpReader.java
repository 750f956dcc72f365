package io.tieline.testkit.verification.client;

import io.tieline.protocol.cluster.NodeInfo;
import io.tieline.protocol.link.ViewStatus;
import io.tieline.testkit.process.JsonFiles;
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
import tools.jackson.databind.JsonNode;

/**
 * Reads the watched views in turn from one node. After a failed request the node may have
 * restarted, so the next read of each view passes {@code min_version}.
 */
final class HttpReader {
  private final Recorder recorder;
  private final NodeAccess nodes;
  private final NodeInfo node;
  private final List<Copy> copies;
  private final long[] versions;
  private final BitSet needsMinVersion = new BitSet();
  private int index;

  HttpReader(Recorder recorder, NodeAccess nodes, NodeInfo node) {
    this.recorder = recorder;
    this.nodes = nodes;
    this.node = node;
    copies = recorder.addReader(new Reader("http@" + node.name(), node.site(), node.name(), false));
    versions = new long[copies.size()];
  }

  void readNextView() throws InterruptedException {
    index = (index + 1) % copies.size();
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
            reply.required("age_ms").isNull() ? Read.NO_PROOF : reply.required("age_ms").asInt(),
            value));
  }
}
