package io.tieline.server.websocket;

import io.netty.channel.Channel;
import io.tieline.api.ActorAddress;
import io.tieline.protocol.cluster.ClusterSettings;
import io.tieline.protocol.link.AddressSession;
import io.tieline.protocol.link.Copy;
import io.tieline.protocol.link.HeldVersion;
import io.tieline.runtime.MemoryBudget;
import io.tieline.transport.NettyLoop;
import io.vertx.core.Context;
import io.vertx.core.Vertx;
import io.vertx.core.http.ServerWebSocket;
import io.vertx.core.http.WebSocketFrame;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.node.ObjectNode;

/**
 * One WebSocket. Requests are parsed on its Vert.x context and applied on the node's event loop.
 */
final class LinkSocket {
  private static final int PROTOCOL_VERSION = 1;
  private static final short POLICY_VIOLATION = 1008;
  static final short TRY_AGAIN_LATER = 1013;

  /** What Vert.x queues for a paused socket, and one parsed message. */
  private static final int PAUSED_INPUT_BYTES = 16 * LinkSocketHandler.MAX_FRAME_BYTES + (1 << 20);

  /** Reading pauses while the event loop has this much text to apply. */
  private static final int MAX_UNAPPLIED_CHARACTERS = 64 << 10;

  /**
   * Credit keeps the output far below this, unless a client answers requests that it never read.
   */
  private static final int MAX_UNWRITTEN_BYTES = 1 << 20;

  /** What a frame counts for besides its text, so that empty frames pause reading too. */
  private static final int FRAME_OVERHEAD_CHARACTERS = 64;

  private static final String UNREAD_OUTPUT_REASON = "the client does not read its frames";

  /** Keeps tokens inside 64-bit nanoseconds; Unix milliseconds fit. */
  private static final double MAX_TOKEN_MS = 4e12;

  /** The time from a call of {@link #close} until the TCP connection is closed in any case. */
  private static final long CLOSE_TIMEOUT_MS = 5_000;

  private static final long HEARTBEAT_INTERVAL_NS = 100_000_000;

  private final ServerWebSocket socket;
  private final Channel channel;
  private final Context context = Vertx.currentContext();
  private final Executor nodeLoop;
  private final AtomicLong unappliedCharacters = new AtomicLong();

  /** Used only on the node's event loop. */
  private @Nullable AddressSession session;

  /** See {@link HistoryToken}. Used only on the event loop. */
  private int fieldCount;

  /** The errors of the requests being applied, which share a frame. Used only on the event loop. */
  private final List<String> pendingErrors = new ArrayList<>(0);

  // Used only on the socket's context.
  private final MemoryBudget.Account inputAccount;
  private final MemoryBudget.Account outputAccount;

  /** Vert.x keeps a socket writable until the peer answers its Close frame. */
  private final AtomicBoolean closing = new AtomicBoolean();

  private volatile long lastOutputNs = NettyLoop.readClockNs();

  LinkSocket(ServerWebSocket socket, Channel channel, Executor nodeLoop, MemoryBudget buffers) {
    inputAccount = buffers.openAccount();
    outputAccount = buffers.openAccount();
    this.socket = socket;
    this.channel = channel;
    this.nodeLoop = nodeLoop;
    socket.setWriteQueueMaxSize(MAX_UNWRITTEN_BYTES);
    socket.textMessageHandler(this::onText);
    socket.binaryMessageHandler(ignored -> {
      sendError(null, "frames must be text, not binary");
      submitRequests(List.of(), 0);
    });
    socket.frameHandler(this::checkOutput);
    socket.exceptionHandler(failure -> close("invalid or oversized frame"));
    socket.closeHandler(ignored -> {
      inputAccount.releaseAllBytes();
      nodeLoop.execute(() -> applyRequest(AddressSession::close));
    });
  }

  /** Vert.x queues a pong for every ping, so the input must stop when the output is not read. */
  private void checkOutput(WebSocketFrame frame) {
    if (!frame.isClose() && (socket.isClosed() || socket.writeQueueFull())) {
      // Vert.x undoes a pause from within the handler of a ping.
      context.runOnContext(ignored -> socket.pause());
      close(UNREAD_OUTPUT_REASON);
    }
  }

  void startSession(AddressSession newSession, ClusterSettings settings) {
    session = newSession;
    fieldCount = HistoryToken.countFields(settings);
    sendMessage(
        createMessage("hello")
            .put("protocol_version", PROTOCOL_VERSION)
            .put("cluster_id", Long.toString(settings.clusterId()))
            .put("stale_after_ms", settings.staleAfterMs()));
  }

  /** Any thread may call this. */
  void sendText(String text) {
    lastOutputNs = NettyLoop.readClockNs();
    context.runOnContext(ignored -> {
      if (closing.get() || socket.isClosed()) {
        return;
      }
      if (socket.writeQueueFull()) {
        close(UNREAD_OUTPUT_REASON);
      } else if (outputAccount.tryReserveBytes(text.length())) {
        socket
            .writeFinalTextFrame(text)
            .onComplete(result -> outputAccount.releaseBytes(text.length()));
      } else {
        closeOverloaded();
      }
    });
  }

  void close(String reason) {
    close(POLICY_VIOLATION, reason);
  }

  /** Ends the session, so that no data follows the Close frame. Any thread may call this. */
  void close(short status, String reason) {
    if (closing.getAndSet(true)) {
      return;
    }
    nodeLoop.execute(() -> applyRequest(AddressSession::close));
    socket.close(status, reason);
    Future<?> timer =
        channel
            .eventLoop()
            .schedule(this::abortConnection, CLOSE_TIMEOUT_MS, TimeUnit.MILLISECONDS);
    channel.closeFuture().addListener(ignored -> timer.cancel(false));
  }

  /**
   * Vert.x starts its own timeout only when the Close frame is written, which needs a client that
   * reads. This bypasses every handler that waits for its output.
   */
  private void abortConnection() {
    channel.pipeline().firstContext().close();
  }

  private void closeOverloaded() {
    close(TRY_AGAIN_LATER, "the node buffers too many WebSocket frames");
  }

  private static ObjectNode createMessage(String type) {
    return JsonMapper.shared().createObjectNode().put("type", type);
  }

  private void sendMessage(ObjectNode message) {
    sendText("[" + message + "]");
  }

  private void sendError(@Nullable Integer id, @Nullable String message) {
    // The event loop sends it, so that it follows the greeting.
    nodeLoop.execute(() -> sendMessage(createError(id, message)));
  }

  private static ObjectNode createError(@Nullable Integer id, @Nullable String message) {
    return createMessage("error").put("id", id).put("message", message);
  }

  private void onText(String text) {
    if (closing.get()) {
      return;
    }
    List<Consumer<AddressSession>> requests = new ArrayList<>();
    try {
      JsonNode frame = JsonMapper.shared().readTree(text);
      for (JsonNode message : frame.isArray() ? frame : List.of(frame)) {
        requests.add(parseRequest(message));
      }
    } catch (IllegalArgumentException exception) {
      sendError(null, exception.getMessage() + "; the rest of the frame was ignored");
    } catch (JacksonException exception) {
      sendError(null, "frame is not valid JSON: " + exception.getOriginalMessage());
    }
    submitRequests(requests, text.length());
  }

  private void submitRequests(List<Consumer<AddressSession>> requests, int textLength) {
    int length = textLength + FRAME_OVERHEAD_CHARACTERS;
    if (unappliedCharacters.addAndGet(length) > MAX_UNAPPLIED_CHARACTERS) {
      if (inputAccount.getReservedBytes() == 0
          && !inputAccount.tryReserveBytes(PAUSED_INPUT_BYTES)) {
        closeOverloaded();
        return;
      }
      socket.pause();
    }
    nodeLoop.execute(() -> {
      requests.forEach(this::applyRequest);
      if (!pendingErrors.isEmpty()) {
        sendText("[" + String.join(",", pendingErrors) + "]");
        pendingErrors.clear();
      }
      sendHeartbeatIfDue();
      if (unappliedCharacters.getAndAdd(-length) > MAX_UNAPPLIED_CHARACTERS) {
        context.runOnContext(ignored -> {
          inputAccount.releaseAllBytes();
          socket.resume();
        });
      }
    });
  }

  /**
   * On a slow link, a client's credit can wait for seconds behind its subscriptions, and the
   * session sends nothing without credit. A client that took that silence for a failure would
   * reconnect and send them all again, so its frames get heartbeats regardless of credit.
   */
  private void sendHeartbeatIfDue() {
    if (session != null && NettyLoop.readClockNs() - lastOutputNs >= HEARTBEAT_INTERVAL_NS) {
      sendText("[]");
    }
  }

  private void applyRequest(Consumer<AddressSession> request) {
    if (session != null) {
      request.accept(session);
    }
  }

  private Consumer<AddressSession> parseRequest(JsonNode message) {
    switch (message.path("type").asString("")) {
      case "credit" -> {
        long requestId = message.has("id") ? readInteger(message, "id", Long.MAX_VALUE) : 0;
        JsonNode token = message.path("token_ms");
        if (!token.isNumber() || !(Math.abs(token.asDouble(Double.NaN)) <= MAX_TOKEN_MS)) {
          throw new IllegalArgumentException("token_ms must be the client's clock in milliseconds");
        }
        long tokenNs = (long) Math.floor(token.asDouble() * 1_000) * 1_000;
        return target -> target.addCredit(requestId, tokenNs);
      }
      case "subscribe" -> {
        int id = (int) readInteger(message, "id", Integer.MAX_VALUE);
        long version =
            message.hasNonNull("version")
                ? readInteger(message, "version", Long.MAX_VALUE)
                : Copy.NO_VERSION;
        String view = message.path("view").asString("");
        HistoryToken history = readHistoryId(message);
        return target ->
            subscribe(target, id, view, history.createHeldVersion(version, fieldCount));
      }
      case "unsubscribe" -> {
        int id = (int) readInteger(message, "id", Integer.MAX_VALUE);
        return target -> target.unsubscribe(id);
      }
      default ->
          throw new IllegalArgumentException("type must be credit, subscribe or unsubscribe");
    }
  }

  private void subscribe(AddressSession target, int id, String view, HeldVersion held) {
    try {
      target.subscribe(id, ActorAddress.parse(view), held);
    } catch (IllegalArgumentException exception) {
      pendingErrors.add(createError(id, exception.getMessage()).toString());
    }
  }

  private static HistoryToken readHistoryId(JsonNode message) {
    if (!message.hasNonNull("history_id")) {
      return HistoryToken.ABSENT;
    }
    JsonNode text = message.get("history_id");
    return HistoryToken.parseText(text.isString() ? text.asString() : "");
  }

  private static long readInteger(JsonNode message, String name, long maximum) {
    JsonNode number = message.path(name);
    if (!number.isIntegralNumber()
        || !number.canConvertToLong()
        || number.asLong() < 0
        || number.asLong() > maximum) {
      throw new IllegalArgumentException(name + " must be an integer from 0 to " + maximum);
    }
    return number.asLong();
  }
}
