package io.tieline.core.rule;

import java.util.function.Consumer;

/** Delivers commands. */
@FunctionalInterface
public interface WebhookSender {
  /** An armed rule exists, so slow set-up should happen now and not before the first command. */
  default void prepare() {}

  /**
   * Makes one attempt. {@code callback} runs once, later, on the event loop, with the cause of the
   * failure; empty if the receiver acknowledged.
   */
  void send(String url, Decision command, Consumer<String> callback);
}
