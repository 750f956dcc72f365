package io.tieline.formats;

import io.tieline.api.ActorSchema;
import io.tieline.protocol.ingest.EventBuffer;
import java.io.IOException;
import java.io.InputStream;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.agrona.collections.IntArrayList;

/**
 * One message's events: the valid ones ready for routing, and the positions and causes of the
 * invalid ones.
 */
public final class ParsedEvents {
  /** Bounds the memory for an input that is all errors; later errors keep only their position. */
  public static final int MAX_MESSAGE_COUNT = 10_000;

  private final EventBuffer validEvents;
  private final IntArrayList invalidIndexes = new IntArrayList();
  private final IntArrayList invalidLineNumbers = new IntArrayList();
  private final List<String> messages = new ArrayList<>();
  private final Set<String> ignoredNames;

  /** By id, for the sources whose last event in the message is invalid. */
  private final Map<String, RejectionNotice> notices = new LinkedHashMap<>();

  private int validCount;

  private ParsedEvents(EventBuffer validEvents, Set<String> ignoredNames) {
    this.ignoredNames = ignoredNames;
    this.validEvents = validEvents;
  }

  /**
   * Reads {@code input} to its end, or until it has more than {@code maxCount} events. A valid
   * event's tag is its line number.
   *
   * @param buffer empty; it receives the valid events
   * @throws MalformedInputException if the input as a whole cannot be read
   */
  public static ParsedEvents parse(
      EventFormat format, InputStream input, EventLayout layout, EventBuffer buffer, int maxCount)
      throws IOException {
    EventReader reader = format.openReader(input, layout);
    ParsedEvents events = new ParsedEvents(buffer, reader.getIgnoredNames());
    while (events.getCount() <= maxCount && reader.readEvent()) {
      String error = reader.getError();
      if (error == null) {
        reader.copyEvent(buffer, reader.getLineNumber());
        events.validCount++;
        if (!events.notices.isEmpty()) {
          events.notices.remove(reader.getId());
        }
      } else {
        events.invalidIndexes.addInt(events.getCount());
        events.invalidLineNumbers.addInt((int) reader.getLineNumber());
        if (events.messages.size() < MAX_MESSAGE_COUNT) {
          events.messages.add(error);
          Optional.ofNullable(reader.findRejectionNotice())
              .ifPresent(notice -> events.notices.put(notice.id(), notice));
        }
      }
    }
    return events;
  }

  public int getCount() {
    return validCount + getInvalidCount();
  }

  public int getValidCount() {
    return validCount;
  }

  /** Appends a {@link RejectionNotice} of each invalid event to {@link #getValidEvents}. */
  public void appendRejectionNotices() {
    long[] fields = new long[ActorSchema.MAX_FIELD_COUNT];
    notices
        .values()
        .forEach(notice ->
            validEvents.addEvent(
                notice.id(), RejectionNotice.GENERATION, 0, notice.timestampMs(), fields, 0));
    notices.clear();
  }

  public EventBuffer getValidEvents() {
    return validEvents;
  }

  /** Returns the unknown columns or keys of the input. */
  public Set<String> getIgnoredNames() {
    return ignoredNames;
  }

  /** Returns the approximate memory of the invalid events. */
  public long estimateErrorBytes() {
    return 12L * getInvalidCount() + 200L * (messages.size() + notices.size());
  }

  public int getInvalidCount() {
    return invalidIndexes.size();
  }

  /** Returns the position among all events of the invalid event {@code invalidIndex}. */
  public int getInvalidPosition(int invalidIndex) {
    return invalidIndexes.getInt(invalidIndex);
  }

  public int getInvalidLineNumber(int invalidIndex) {
    return invalidLineNumbers.getInt(invalidIndex);
  }

  /** Returns the cause; {@code invalidIndex} must be below {@link #MAX_MESSAGE_COUNT}. */
  public String getInvalidMessage(int invalidIndex) {
    return messages.get(invalidIndex);
  }
}
