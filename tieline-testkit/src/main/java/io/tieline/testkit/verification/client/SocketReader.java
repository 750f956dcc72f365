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
import java.net.URI;
import java.net.http.WebSocket;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletionStage;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/**
 * A WebSocket client written from docs/formats/links.md. It moves to a random node of its site
 * after a second of silence, and also every few seconds, since that node may hold older copies.
 */
final class SocketReader {
  private static final int STALE_AFTER_MS = 1_000;
  private static final double DRIFT_FACTOR = 1.002;

  /** A {@code proof} message. A time is NaN if it is absent or null. */
  private record Proof(
      double timeMs, boolean hasFeeds, double feedTimeMs, @Nullable StaleReason reason) {
    static Proof parse(JsonNode message) {
      return new Proof(
          parseTimeMs(message.path("time_ms")),
          message.has("feed_time_ms"),
          parseTimeMs(message.path("feed_time_ms")),
          NodeAccess.parseEnum(StaleReason.class, message.path("reason")));
    }

    private static double parseTimeMs(JsonNode time) {
      return time.isNumber() ? time.asDouble() : Double.NaN;
    }
  }

  /** The subscriptions of a group share its proof. */
  private static final class Group {
    Proof proof = new Proof(Double.NaN, false, Double.NaN, StaleReason.OWNER_UNREACHABLE);
  }

  private static final class Link {
    Group group = new Group();
    @Nullable Value value;
    @Nullable JsonNode historyId;
    @Nullable ViewStatus feedStatus;
    boolean degraded;
    boolean topologyChanging;
  }

  /** Holds at most one frame, because the next is requested only after it is applied. */
  private static final class Inbox implements WebSocket.Listener {
    final BlockingQueue<String> frames = new LinkedBlockingQueue<>();
    private final StringBuilder text = new StringBuilder();

    @Override
    public @Nullable CompletionStage<?> onText(WebSocket socket, CharSequence part, boolean last) {
      text.append(part);
      if (last) {
        frames.add(text.toString());
        text.setLength(0);
      } else {
        socket.request(1);
      }
      return null;
    }
  }

  private final Recorder recorder;
  private final NodeAccess nodes;
  private final Reader reader;
  private final SplittableRandom random;
  private final List<Copy> copies;
  private final List<Link> links;

  SocketReader(Recorder recorder, NodeAccess nodes, Reader reader, SplittableRandom random) {
    this.recorder = recorder;
    this.nodes = nodes;
    this.reader = reader;
    this.random = random;
    copies = recorder.addReader(reader);
    links = copies.stream().map(copy -> new Link()).toList();
  }

  /** Connects, and applies frames until it is time to move. */
  void runConnection() throws InterruptedException {
    List<NodeInfo> candidates = nodes.listNodes(reader.site());
    String url = candidates.get(random.nextInt(candidates.size())).httpUrl();
    WebSocket.Builder builder = nodes.http().newWebSocketBuilder();
    if (!nodes.credentials().getToken().isEmpty()) {
      builder.header("Authorization", "Bearer " + nodes.credentials().getToken());
    }
    Inbox inbox = new Inbox();
    WebSocket socket = null;
    try {
      socket =
          builder
              .connectTimeout(NodeAccess.TIMEOUT)
              .buildAsync(URI.create(url.replaceFirst("http", "ws") + "/v1/links"), inbox)
              .get();
      subscribeAll(socket);
      receiveFrames(socket, inbox);
    } catch (ExecutionException | TimeoutException exception) {
      // The node is down or paused; the next connection draws another.
    } finally {
      if (socket != null) {
        socket.abort();
      }
    }
  }

  private void subscribeAll(WebSocket socket)
      throws ExecutionException, InterruptedException, TimeoutException {
    List<Map<String, Object>> messages = new ArrayList<>();
    messages.add(Map.of("type", "credit", "token_ms", recorder.readPreciseClockMs()));
    for (int id = 0; id < links.size(); id++) {
      Map<String, Object> message =
          new HashMap<>(Map.of("type", "subscribe", "id", id, "view", copies.get(id).view()));
      Link link = links.get(id);
      Value held = link.value;
      if (held != null) {
        message.put("version", held.version());
        message.computeIfAbsent("history_id", key -> link.historyId);
      }
      messages.add(message);
    }
    sendJson(socket, messages);
  }

  private void receiveFrames(WebSocket socket, Inbox inbox)
      throws ExecutionException, InterruptedException, TimeoutException {
    Map<String, Group> groups = new HashMap<>();
    int moveAtMs = recorder.readClockMs() + random.nextInt(3_000, 20_000);
    while (recorder.readClockMs() < moveAtMs) {
      String frame = inbox.frames.poll(1, TimeUnit.SECONDS);
      if (frame == null) {
        return;
      }
      if (reader.slow() && random.nextInt(60) == 0) {
        Thread.sleep(random.nextInt(300, 2_500));
      }
      JsonNode messages = JsonFiles.MAPPER.readTree(frame);
      applyFrame(messages, groups);
      for (JsonNode message : messages) {
        if (message.path("type").asString().equals("credit_request")) {
          double nowMs = recorder.readPreciseClockMs();
          sendJson(socket, Map.of("type", "credit", "id", message.path("id"), "token_ms", nowMs));
        }
      }
      socket.request(1);
    }
  }

  private static void sendJson(WebSocket socket, Object message)
      throws ExecutionException, InterruptedException, TimeoutException {
    socket.sendText(JsonFiles.MAPPER.writeValueAsString(message), true).get(3, TimeUnit.SECONDS);
  }

  private synchronized void applyFrame(JsonNode messages, Map<String, Group> groups) {
    List<Integer> changedIds = new ArrayList<>();
    for (JsonNode message : messages) {
      switch (message.path("type").asString()) {
        case "proof" -> findGroup(message, groups).proof = Proof.parse(message);
        case "link" -> {
          Link link = links.get(message.path("id").asInt());
          Group kept = new Group();
          kept.proof = link.group.proof;
          link.group = message.hasNonNull("group") ? findGroup(message, groups) : kept;
          if (message.hasNonNull("history_id")) {
            link.historyId = message.get("history_id");
          }
        }
        case "row" -> changedIds.add(applyRow(message));
        case "gone", "error" ->
            recorder.recordViolation(Check.WRONG_REPLY, reader.name() + " got " + message);
        default -> {}
      }
    }
    changedIds.forEach(this::readView);
  }

  private static Group findGroup(JsonNode message, Map<String, Group> groups) {
    return groups.computeIfAbsent(message.path("group").asString(), group -> new Group());
  }

  private int applyRow(JsonNode message) {
    int id = message.path("id").asInt();
    Link link = links.get(id);
    Value value = NodeAccess.parseValue(recorder.getWorkload().getViews().get(id), message);
    if (link.value != null && value.version() <= link.value.version()) {
      recorder.recordViolation(
          Check.VERSION_REGRESSION,
          copies.get(id).formatName() + " got " + value + " while it held " + link.value);
    }
    link.value = value;
    link.feedStatus = NodeAccess.parseEnum(ViewStatus.class, message.path("feed_status"));
    link.degraded = message.path("degraded").asBoolean();
    link.topologyChanging = message.path("topology_changing").asBoolean();
    return id;
  }

  synchronized void readViews() {
    for (int id = 0; id < links.size(); id++) {
      readView(id);
    }
  }

  private void readView(int id) {
    Link link = links.get(id);
    double nowMs = recorder.readPreciseClockMs();
    Proof proof = link.group.proof;
    int ageMs = link.value == null ? Read.NO_PROOF : computeAgeMs(proof.timeMs(), nowMs);
    int feedAgeMs = computeAgeMs(proof.feedTimeMs(), nowMs);
    StaleReason reason = null;
    DegradedReason degradedReason = null;
    ViewStatus status = ViewStatus.STALE;
    if (link.topologyChanging) {
      reason = StaleReason.TOPOLOGY_CHANGING;
    } else if (link.feedStatus == ViewStatus.STALE) {
      reason = StaleReason.FEED_BEHIND;
    } else if (isExpired(ageMs)) {
      reason = proof.reason();
    } else {
      if (link.feedStatus == ViewStatus.DEGRADED || (proof.hasFeeds() && isExpired(feedAgeMs))) {
        degradedReason = DegradedReason.FEED_BEHIND;
      } else if (link.degraded) {
        degradedReason = DegradedReason.SOURCES_SILENT;
      }
      status = degradedReason == null ? ViewStatus.FRESH : ViewStatus.DEGRADED;
    }
    if (reason == StaleReason.FEED_BEHIND && proof.hasFeeds()) {
      ageMs = feedAgeMs;
    }
    recorder.recordRead(
        copies.get(id),
        new Read(
            (int) nowMs,
            (int) nowMs,
            status,
            ageMs,
            link.value,
            feedAgeMs,
            proof.hasFeeds() && feedAgeMs == Read.NO_PROOF,
            reason,
            degradedReason));
  }

  private static int computeAgeMs(double timeMs, double nowMs) {
    return Double.isNaN(timeMs)
        ? Read.NO_PROOF
        : Math.max(0, (int) Math.ceil((nowMs - timeMs) * DRIFT_FACTOR));
  }

  private static boolean isExpired(int ageMs) {
    return ageMs == Read.NO_PROOF || ageMs > STALE_AFTER_MS;
  }
}
