package io.tieline.raft;

import io.tieline.runtime.EventLoop;
import io.tieline.runtime.Timer;
import io.tieline.runtime.wire.StateCapture;
import io.tieline.runtime.wire.WireWriter;
import java.util.ArrayDeque;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Encodes the states of a node's groups outside the loop, one at a time, so that the node holds one
 * copy of rows. See journal/checkpoints.md.
 */
public final class StateEncoder {
  /** Lets a commit's acknowledgements and rows leave before the copy. */
  private static final long START_DELAY_NS = 500_000;

  private final EventLoop loop;
  private final Timer timer;
  private final StateCapture capture = new StateCapture();
  private final ArrayDeque<Function<WireWriter, @Nullable Consumer<StateCapture>>> stateWriters =
      new ArrayDeque<>();
  private boolean encoding;

  StateEncoder(EventLoop loop) {
    this.loop = loop;
    timer = loop.createTimer(this::captureNextState);
  }

  /**
   * Calls {@code stateWriter} later, on the loop. It writes a state and returns the callback for
   * the encoded bytes, which are valid only during that call; or it returns null to cancel.
   */
  public void encodeState(Function<WireWriter, @Nullable Consumer<StateCapture>> stateWriter) {
    stateWriters.add(stateWriter);
    scheduleCapture();
  }

  private void scheduleCapture() {
    if (!encoding && !stateWriters.isEmpty()) {
      timer.scheduleBy(loop.getNowNs() + START_DELAY_NS);
    }
  }

  private void captureNextState() {
    encoding = true;
    Consumer<StateCapture> callback = stateWriters.remove().apply(capture.startCapture());
    if (callback == null) {
      finishEncoding();
      return;
    }
    loop.runInBackground(
        capture::encodeSections,
        () -> {
          callback.accept(capture);
          finishEncoding();
        });
  }

  private void finishEncoding() {
    capture.endCapture();
    encoding = false;
    scheduleCapture();
  }
}
