package io.tieline.runtime.control;

import io.tieline.protocol.runtime.Endpoint;
import io.tieline.runtime.Connection;
import io.tieline.runtime.ConnectionListener;
import io.tieline.runtime.EventLoop;
import io.tieline.runtime.Service;
import io.tieline.runtime.Timer;
import io.tieline.runtime.wire.WireReader;
import io.tieline.runtime.wire.WireWriter;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;

/**
 * Sends control requests, without retries. A connection is closed when idle, and replaced when a
 * request times out without any reply from the peer, so that TCP's retransmission backoff never
 * delays the next request.
 */
public final class ControlClient {
  /** The limit on the body of a request or reply. */
  public static final int MAX_BODY_BYTES = Connection.MAX_FRAME_BYTES - 256;

  private static final long IDLE_TIMEOUT_NS = 10_000_000_000L;

  private final EventLoop loop;
  private final Map<Endpoint, Channel> channels = new HashMap<>();
  private Consumer<String> forbiddenListener = message -> {};
  private long nextRequestId;

  public ControlClient(EventLoop loop) {
    this.loop = loop;
  }

  /** {@code listener} gets each refusal for the caller's role, before the request's callback. */
  public void setForbiddenListener(Consumer<String> listener) {
    forbiddenListener = listener;
  }

  /** Sends a request. The callback runs later, within {@code timeoutNs}. */
  public void call(
      Endpoint target, String method, WireWriter body, long timeoutNs, ControlCallback callback) {
    if (body.getLength() > MAX_BODY_BYTES) {
      String message =
          method + " request has " + body.getLength() + " bytes; the limit is " + MAX_BODY_BYTES;
      loop.createTimer(() -> callback.onFailure(message)).scheduleBy(loop.getNowNs());
      return;
    }
    channels.computeIfAbsent(target, Channel::new).send(method, body, timeoutNs, callback);
  }

  private record Request(long sendTimeNs, long deadlineNs, ControlCallback callback) {}

  private final class Channel implements ConnectionListener {
    private final Endpoint target;
    private final Connection connection;
    private final Timer timer = loop.createTimer(this::expireRequests);
    private final Map<Long, Request> requests = new LinkedHashMap<>();
    private long lastReplyNs;

    Channel(Endpoint target) {
      this.target = target;
      connection = loop.connect(target, Service.CONTROL, this);
    }

    void send(String method, WireWriter body, long timeoutNs, ControlCallback callback) {
      long requestId = nextRequestId++;
      requests.put(requestId, new Request(loop.getNowNs(), loop.getNowNs() + timeoutNs, callback));
      timer.scheduleBy(loop.getNowNs() + timeoutNs);
      connection.send(
          new WireWriter(body.getLength() + 64)
              .writeVarLong(requestId)
              .writeString(method)
              .writeRaw(body.getArray(), 0, body.getLength()));
    }

    /**
     * The handshake counts as a reply. On a long path the dial can take most of the first request's
     * timeout, and a retry succeeds only if it finds this connection open.
     */
    @Override
    public void onOpen(Connection source) {
      lastReplyNs = loop.getNowNs();
    }

    @Override
    public void onFrame(Connection source, WireReader frame) {
      lastReplyNs = loop.getNowNs();
      long requestId = frame.readVarLong();
      ReplyStatus status = frame.readEnum(ReplyStatus.values());
      String failure = status == ReplyStatus.SUCCEEDED ? null : frame.readString();
      Request request = requests.remove(requestId);
      if (request == null) {
        return;
      }
      if (failure == null) {
        request.callback().onSuccess(frame);
      } else {
        if (status == ReplyStatus.FORBIDDEN) {
          forbiddenListener.accept(failure);
        }
        request.callback().onFailure(failure);
      }
    }

    @Override
    public void onPathObsolete(Connection source) {
      channels.remove(target, this);
      timer.scheduleBy(loop.getNowNs());
    }

    @Override
    public void onClose(Connection source, String reason) {
      channels.remove(target, this);
      timer.cancel();
      List<Request> failed = List.copyOf(requests.values());
      requests.clear();
      failed.forEach(request ->
          request.callback().onFailure("connection to " + target + " failed: " + reason));
    }

    private void expireRequests() {
      long nowNs = loop.getNowNs();
      List<Request> expired =
          requests.values().stream().filter(request -> request.deadlineNs() <= nowNs).toList();
      requests.values().removeIf(request -> request.deadlineNs() <= nowNs);
      if (expired.stream().anyMatch(request -> request.sendTimeNs() > lastReplyNs)
          || (requests.isEmpty() && nowNs - lastReplyNs >= IDLE_TIMEOUT_NS)) {
        channels.remove(target, this);
      }
      if (requests.isEmpty() && channels.get(target) != this) {
        connection.close();
      } else {
        timer.scheduleBy(nowNs + IDLE_TIMEOUT_NS);
        requests.values().forEach(request -> timer.scheduleBy(request.deadlineNs()));
      }
      expired.forEach(
          request -> request.callback().onFailure("request to " + target + " timed out"));
    }
  }
}
