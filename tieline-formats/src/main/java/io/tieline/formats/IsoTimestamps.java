package io.tieline.formats;

import java.time.DateTimeException;
import java.time.LocalDateTime;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.time.format.DateTimeFormatterBuilder;
import java.time.format.ResolverStyle;
import java.time.temporal.ChronoField;
import java.time.temporal.TemporalAccessor;
import java.time.temporal.TemporalQueries;
import java.util.List;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/** Parses ISO 8601 times, in the basic and the extended format, and with a space for the T. */
final class IsoTimestamps {
  private static final DateTimeFormatter FORMATTER =
      new DateTimeFormatterBuilder()
          .parseCaseInsensitive()
          .appendValue(ChronoField.YEAR, 4)
          .appendPattern("[-]MM[-]dd['T'][ ]HH[:]mm[[:]ss")
          .appendFraction(ChronoField.NANO_OF_SECOND, 0, 9, true)
          .optionalEnd()
          .parseLenient()
          .optionalStart()
          .appendPattern("[ ]")
          .optionalStart()
          .appendOffset("+HH", "Z")
          .toFormatter(Locale.ROOT)
          .withResolverStyle(ResolverStyle.STRICT);

  private IsoTimestamps() {}

  /**
   * Returns Unix milliseconds. {@code zone} applies to a time without an offset.
   *
   * @throws InvalidValueException if {@code text} is not exactly one instant
   */
  static long parseUnixMs(String name, String text, @Nullable ZoneId zone) {
    TemporalAccessor parsed;
    try {
      parsed = FORMATTER.parse(text);
    } catch (DateTimeException exception) {
      throw new InvalidValueException(
          name, text, "is neither a number nor an ISO 8601 date and time");
    }
    LocalDateTime time = LocalDateTime.from(parsed);
    ZoneOffset offset = parsed.query(TemporalQueries.offset());
    if (offset == null) {
      if (zone == null) {
        throw new InvalidValueException(
            name, text, "has no offset, and the mapping has no zone for it");
      }
      List<ZoneOffset> offsets = zone.getRules().getValidOffsets(time);
      if (offsets.size() != 1) {
        throw new InvalidValueException(
            name,
            text,
            (offsets.isEmpty() ? "does not occur in " : "occurs twice in ")
                + zone
                + "; send it with an offset");
      }
      offset = offsets.getFirst();
    }
    return time.toInstant(offset).toEpochMilli();
  }
}
