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
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Parses ISO 8601 times, in the basic and the extended format, and with a space for the T. */
public final class IsoTimestamps {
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

  /** The RFC 3339 forms. {@link #FORMATTER} accepts them too, but is several times slower. */
  private static final Pattern COMMON_FORM =
      Pattern.compile(
          "(\\d{4})-(\\d\\d)-(\\d\\d)[T ]([01]\\d|2[0-3]):(\\d\\d):(\\d\\d)(?:\\.(\\d{1,9}))?(Z|[+-]\\d\\d:\\d\\d)?");

  /** 24:00, which ends the last interval of a day. The groups surround the hour. */
  private static final Pattern END_OF_DAY =
      Pattern.compile("([\\d-]{8,10}[Tt ]+)24(:?00(?::?00(?:\\.0+)?)?(?:[ Zz+-].*)?)");

  /** In {@code 08:00-08:15}, the end of an interval has the form of a negative offset. */
  private static final Pattern INTERVAL_END =
      Pattern.compile("[Tt ]\\d\\d:?\\d\\d ?-\\d\\d?(?::?\\d\\d)?$");

  /** ISO 8601 has no such offset, but the end of {@code 08:00:00-08:15:00} has its form. */
  private static final Pattern OFFSET_WITH_SECONDS =
      Pattern.compile("[+-]\\d\\d?:?\\d\\d:?\\d\\d$");

  /** {@code offset} is null for a local time. */
  public record ParsedTime(LocalDateTime time, @Nullable ZoneOffset offset) {}

  private IsoTimestamps() {}

  /**
   * Returns Unix milliseconds. {@code zone} applies to a time without an offset.
   *
   * @throws InvalidValueException if {@code text} is not exactly one instant
   */
  static long parseUnixMs(String name, String text, @Nullable ZoneId zone) {
    ParsedTime parsed;
    try {
      parsed = parseTime(text);
    } catch (DateTimeException exception) {
      throw new InvalidValueException(name, text, describeError(text));
    }
    LocalDateTime time = parsed.time();
    ZoneOffset offset = parsed.offset();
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
    } else if (zone != null
        && (offset.getTotalSeconds() == 0
            || -offset.getTotalSeconds() > time.toLocalTime().toSecondOfDay())
        && INTERVAL_END.matcher(text).find()
        && !zone.getRules().isValidOffset(time, offset)) {
      throw new InvalidValueException(
          name,
          text,
          "looks like an interval, and its end is no offset of "
              + zone
              + "; send one time, with seconds if it has an offset");
    }
    return time.toInstant(offset).toEpochMilli();
  }

  private static String describeError(String text) {
    if (text.matches("\\d{4}-\\d\\d-\\d\\d")) {
      return "is a date, and has no time of day";
    }
    if (OFFSET_WITH_SECONDS.matcher(text).find()) {
      return "looks like an interval; send one time";
    }
    return text.contains(":59:60")
        ? "is a leap second, which Unix time lacks"
        : "is neither a number nor an ISO 8601 date and time";
  }

  private static ParsedTime parseOtherForm(String text) {
    Matcher endOfDay = END_OF_DAY.matcher(text);
    boolean isEndOfDay = endOfDay.matches();
    TemporalAccessor fields =
        FORMATTER.parse(isEndOfDay ? endOfDay.group(1) + "00" + endOfDay.group(2) : text);
    ZoneOffset offset = fields.query(TemporalQueries.offset());
    if (offset != null && OFFSET_WITH_SECONDS.matcher(text).find()) {
      throw new DateTimeException("the offset of '" + text + "' has seconds");
    }
    return new ParsedTime(LocalDateTime.from(fields).plusDays(isEndOfDay ? 1 : 0), offset);
  }

  /** Throws {@link DateTimeException} if {@code text} is not a date and time. */
  public static ParsedTime parseTime(String text) {
    Matcher groups = COMMON_FORM.matcher(text);
    if (!groups.matches()) {
      return parseOtherForm(text.replace(',', '.'));
    }
    int[] numbers = new int[7];
    for (int group = 1; group <= numbers.length && groups.start(group) >= 0; group++) {
      numbers[group - 1] = Integer.parseInt(text, groups.start(group), groups.end(group), 10);
    }
    int nanos = numbers[6] * Math.powExact(10, 9 - (groups.end(7) - groups.start(7)));
    String offset = groups.group(8);
    return new ParsedTime(
        LocalDateTime.of(
            numbers[0], numbers[1], numbers[2], numbers[3], numbers[4], numbers[5], nanos),
        offset == null ? null : ZoneOffset.of(offset));
  }
}
