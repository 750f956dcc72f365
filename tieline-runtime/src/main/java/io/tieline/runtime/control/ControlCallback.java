package io.tieline.runtime.control;

import io.tieline.runtime.wire.WireReader;
import io.tieline.runtime.wire.WireWriter;
import java.util.function.Consumer;

/** The outcome of a control request. Exactly one method is called, once. */
public interface ControlCallback {
  /** The body's bytes are valid only during the call. */
  void onSuccess(WireReader body);

  default void onSuccess(WireWriter body) {
    onSuccess(new WireReader(body.getArray(), 0, body.getLength()));
  }

  /**
   * The request was refused, or no reply came. In the second case it may still have taken effect.
   */
  void onFailure(String message);

  /** At a server, returns the name of the caller's token; empty if it has none. */
  default String getTokenName() {
    return "";
  }

  static ControlCallback of(Consumer<WireReader> successHandler, Consumer<String> failureHandler) {
    return new ControlCallback() {
      @Override
      public void onSuccess(WireReader body) {
        successHandler.accept(body);
      }

      @Override
      public void onFailure(String message) {
        failureHandler.accept(message);
      }
    };
  }
}
