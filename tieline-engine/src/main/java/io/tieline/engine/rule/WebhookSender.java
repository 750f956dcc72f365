package io.tieline.engine.rule;

import io.tieline.engine.rule.book.Decision;
import io.tieline.engine.rule.book.Delivery;
import io.tieline.engine.rule.book.Rule;
import java.util.function.Consumer;

/** Delivers commands. */
@FunctionalInterface
public interface WebhookSender {
  /** How long after a command's expiry the answer to an earlier attempt still counts. */
  long LATE_ANSWER_MS = 1_000;

  /** Receives the result of one attempt. */
  @FunctionalInterface
  interface Callback extends Consumer<String> {
    /**
     * Ends the attempt.
     *
     * @param failure its cause, which must not contain the URL; empty if the command is confirmed
     * @param retryAfterMs the delay that the receiver asked for; 0 for none
     */
    void completeAttempt(Delivery delivery, String failure, long retryAfterMs);

    /**
     * Ends an attempt that the receiver answered; with a 2xx status if {@code failure} is empty.
     */
    @Override
    default void accept(String failure) {
      completeAttempt(failure.isEmpty() ? Delivery.CONFIRMED : Delivery.REJECTED, failure, 0);
    }
  }

  /** {@code rule} is armed, so slow set-up should happen now and not before its first command. */
  default void prepareWebhook(Rule rule) {}

  /**
   * Makes one attempt. {@code callback} runs once, later, on the event loop; at the latest when the
   * answer can no longer count.
   */
  void send(Rule rule, Decision command, Callback callback);
}
