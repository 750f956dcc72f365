package io.tieline.runtime.control;

import io.tieline.runtime.Connection;
import io.tieline.runtime.ConnectionListener;
import io.tieline.runtime.EventLoop;
import io.tieline.runtime.Role;
import io.tieline.runtime.Service;
import io.tieline.runtime.wire.WireReader;
import io.tieline.runtime.wire.WireWriter;
import java.util.HashMap;
import java.util.Locale;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Dispatches control requests by method name. A request is (id, method, body); a reply is (id,
 * status, body or message).
 */
public final class ControlServer implements ConnectionListener {
  /** Replies with the ordinal of the caller's {@link Role}. */
  public static final String ROLE_METHOD = "peer.role";

  private static final long MAX_QUEUED_BYTES = 64 << 20;

  /** A failure message may quote the request, and must still fit in a frame. */
  private static final int MAX_MESSAGE_LENGTH = 16 << 10;

  /** Answers one method, at once or later. The request's bytes are valid only during the call. */
  @FunctionalInterface
  public interface Handler {
    void handle(WireReader request, ControlCallback reply);
  }

  private record Method(@Nullable Role role, Handler handler) {}

  private final Map<String, Method> methods;
  private final String suffix;

  public ControlServer(EventLoop loop) {
    this(new HashMap<>(), "");
    loop.listen(Service.CONTROL, connection -> this);
  }

  private ControlServer(Map<String, Method> methods, String suffix) {
    this.methods = methods;
    this.suffix = suffix;
  }

  /**
   * Returns a view of this server that appends {@code methodSuffix} to the names that it registers.
   */
  public ControlServer withSuffix(String methodSuffix) {
    return new ControlServer(methods, methodSuffix);
  }

  /** Registers {@code handler} for peers whose role includes {@code role}. */
  public void register(String method, Role role, Handler handler) {
    methods.put(method + suffix, new Method(role, handler));
  }

  /** Registers {@code handler} for every authenticated peer. */
  public void register(String method, Handler handler) {
    methods.put(method + suffix, new Method(null, handler));
  }

  @Override
  public void onFrame(Connection connection, WireReader frame) {
    connection.checkQueuedBytes(MAX_QUEUED_BYTES);
    Reply reply = new Reply(connection, frame.readVarLong());
    String name = frame.readString();
    Method method = methods.get(name);
    if (name.equals(ROLE_METHOD)) {
      reply.onSuccess(
          new WireReader(
              new WireWriter().writeVarLong(connection.getPeer().role().ordinal()).toByteArray()));
    } else if (method == null) {
      reply.onFailure("unknown control method '" + name + "'");
    } else if (method.role() != null && !connection.getPeer().role().includes(method.role())) {
      reply.sendFailure(
          ReplyStatus.FORBIDDEN,
          name
              + " requires the role "
              + method.role().name().toLowerCase(Locale.ROOT)
              + "; the token has the role "
              + connection.getPeer().role().name().toLowerCase(Locale.ROOT));
    } else {
      method.handler().handle(frame, reply);
    }
  }

  @Override
  public void onClose(Connection connection, String reason) {}

  private record Reply(Connection connection, long requestId) implements ControlCallback {
    @Override
    public void onSuccess(WireReader body) {
      if (body.getRemaining() > ControlClient.MAX_BODY_BYTES) {
        onFailure(
            "reply has "
                + body.getRemaining()
                + " bytes; the limit is "
                + ControlClient.MAX_BODY_BYTES);
        return;
      }
      connection.send(
          new WireWriter(body.getRemaining() + 16)
              .writeVarLong(requestId)
              .writeVarLong(ReplyStatus.SUCCEEDED.ordinal())
              .writeRaw(body.getArray(), body.getPosition(), body.getRemaining()));
    }

    @Override
    public void onFailure(String message) {
      sendFailure(ReplyStatus.FAILED, message);
    }

    @Override
    public String getTokenName() {
      return connection.getPeer().tokenName();
    }

    void sendFailure(ReplyStatus status, String message) {
      connection.send(
          new WireWriter()
              .writeVarLong(requestId)
              .writeVarLong(status.ordinal())
              .writeString(message.substring(0, Math.min(message.length(), MAX_MESSAGE_LENGTH))));
    }
  }
}
