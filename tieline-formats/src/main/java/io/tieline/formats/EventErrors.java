package io.tieline.formats;

import io.tieline.api.ActorSchema;
import io.tieline.csv.CsvException;
import io.tieline.protocol.ingest.EventResult;
import io.tieline.protocol.ingest.EventValidator;
import java.util.Locale;

/** The words in which users see an event's result. */
public final class EventErrors {
  private EventErrors() {}

  /**
   * Returns the snake_case code, such as {@code unknown_meter} for a source type named {@code
   * meter}.
   */
  public static String getReason(EventResult result, ActorSchema source) {
    return result == EventResult.UNKNOWN_SOURCE
        ? "unknown_" + source.name()
        : result.name().toLowerCase(Locale.ROOT);
  }

  /** Explains the result of an event of the source {@code id}. */
  public static String describeResult(EventResult result, ActorSchema source, String id) {
    String subject = source.name() + " " + CsvException.quoteText(id);
    return switch (result) {
      case SAVED, SAVED_NOT_SHOWN, DUPLICATE -> "the event of " + subject + " is saved";
      case OWNER_UNREACHABLE, MOVED, DEPARTED ->
          "the owner of " + subject + " did not confirm the event in time";
      case OVERLOADED, IN_LOST_RANGE -> "the queue to the owner of " + subject + " is full";
      case UNKNOWN_SOURCE -> "the topology has no " + subject;
      case INVALID_FIELD -> "a field of the event of " + subject + " is out of range";
      case IMPLAUSIBLE_VALUE ->
          "a field of the event of " + subject + " is a no-data code or physically impossible";
      case EXPIRED ->
          "the stored events of "
              + subject
              + " from this event's time have expired or are lost, so it may be a duplicate;"
              + " if it is new, give it measured_ms or a higher generation";
      case TIMESTAMP_IN_FUTURE ->
          "timestamp_ms of "
              + subject
              + " is more than "
              + EventValidator.MAX_FUTURE_MS
              + " ms ahead of the cluster's clock, and there is no sequence";
      case SEQUENCE_CONFLICT ->
          subject
              + " has a stored event with this key (generation and sequence, or timestamp_ms without a sequence)"
              + " that differs only in timestamp_ms, by at most 60 s, or in any way if its type allows no restarts;"
              + " resend events unchanged";
    };
  }
}
