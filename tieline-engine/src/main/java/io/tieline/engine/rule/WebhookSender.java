package io.tieline.engine.rule;

import java.util.function.Consumer;

/** Delivers commands. */
@FunctionalInterface
public interface WebhookSender {
  /** Receives the cause of an attempt's failure, which is empty if the receiver acknowledged. */
  @FunctionalInterface
  interface Callback extends Consumer<String> {
    /** {@code retryAfterMs} is the delay that the receiver asked for; 0 for none. */
    void completeAttempt(String failure, long retryAfterMs);

    @Override
    default void accept(String failure) {
      completeAttempt(failure, 0);
    }
  }

  /** {@code rule} is armed, so slow set-up should happen now and not before its first command. */
  default void prepareWebhook(Rule rule) {}

  /** Makes one attempt. {@code callback} runs once, later, on the event loop. */
  void send(Rule rule, Decision command, Callback callback);
}
