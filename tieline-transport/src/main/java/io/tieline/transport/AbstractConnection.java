package io.tieline.transport;

import io.tieline.runtime.Connection;
import io.tieline.runtime.ConnectionListener;
import io.tieline.runtime.wire.MalformedDataException;
import io.tieline.runtime.wire.WireReader;
import io.tieline.runtime.wire.WireWriter;
import org.jspecify.annotations.Nullable;

/** The listener contract, for connections over a socket and in memory. */
abstract class AbstractConnection implements Connection {
  final NettyLoop loop;
  @Nullable ConnectionListener listener;
  private boolean closed;

  AbstractConnection(NettyLoop loop) {
    this.loop = loop;
  }

  abstract void enqueueFrame(WireWriter frame);

  /**
   * Sends what is queued if that is possible without waiting, and releases the connection's
   * resources.
   */
  abstract void disconnect();

  @Override
  public final void send(WireWriter frame) {
    if (admitFrame(frame.getLength())) {
      enqueueFrame(frame);
    }
  }

  @Override
  public final void close() {
    if (!closed) {
      closed = true;
      disconnect();
    }
  }

  /**
   * Returns whether a frame may be sent. One above the limit closes the connection; the listener
   * learns that later.
   */
  final boolean admitFrame(int length) {
    if (!closed && length > MAX_FRAME_BYTES) {
      String reason = "frame has " + length + " bytes; the limit is " + MAX_FRAME_BYTES;
      loop.logWarning("cannot send to " + this + ": " + reason);
      close();
      loop.execute(() -> {
        if (listener != null) {
          listener.onClose(this, reason);
        }
      });
    }
    return !closed;
  }

  final boolean isClosed() {
    return closed;
  }

  final void deliverFrame(WireReader frame) {
    if (!closed && listener != null) {
      try {
        listener.onFrame(this, frame);
      } catch (MalformedDataException exception) {
        rejectInput(String.valueOf(exception.getMessage()));
      }
    }
  }

  final void rejectInput(String cause) {
    loop.logWarning("closed the connection with " + this + ": " + cause);
    fail(cause);
  }

  final void fail(String reason) {
    if (!closed) {
      close();
      if (listener != null) {
        listener.onClose(this, reason);
      }
    }
  }
}
