package io.tieline.cli.view;

import io.tieline.formats.IsoTimestamps;
import java.time.DateTimeException;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.ZoneId;
import java.time.format.DateTimeFormatter;
import java.util.Locale;
import picocli.CommandLine.ITypeConverter;
import picocli.CommandLine.TypeConversionException;

/** Converts between the times that a user writes or reads, and Unix milliseconds. */
public final class TimeConverter implements ITypeConverter<Long> {
  public static final String FORMS =
      "Unix milliseconds, 2026-01-31T08:00Z, a local date or date and time, now, or an age such as 90s, 10m, 2h or 7d";

  /** A smaller number is likely a year, a date or Unix seconds. */
  private static final long MIN_UNIX_MS = 365L * 24 * 3_600_000;

  private static final DateTimeFormatter FORMAT =
      DateTimeFormatter.ofPattern("uuuu-MM-dd'T'HH:mm:ss.SSSXXX").withZone(ZoneId.systemDefault());

  static String formatTime(long unixMs) {
    return FORMAT.format(Instant.ofEpochMilli(unixMs));
  }

  @Override
  public Long convert(String text) {
    return parseTime(text, ZoneId.systemDefault());
  }

  static long parseTime(String text, ZoneId zone) {
    try {
      if (text.matches("[0-9]{1,18}")) {
        return checkUnixMs(Long.parseLong(text));
      } else if (text.equals("now")) {
        return System.currentTimeMillis();
      } else if (text.matches("[0-9]{1,6}[smhd]")) {
        Duration age =
            Duration.parse((text.endsWith("d") ? "P" : "PT") + text.toUpperCase(Locale.ROOT));
        return Math.max(0, System.currentTimeMillis() - age.toMillis());
      } else if (text.matches("[0-9]{4}-[0-9]{2}-[0-9]{2}")) {
        return LocalDate.parse(text).atStartOfDay(zone).toInstant().toEpochMilli();
      }
      IsoTimestamps.ParsedTime parsed = IsoTimestamps.parseTime(text);
      return parsed.offset() == null
          ? convertLocalTime(parsed.time(), zone)
          : parsed.time().toInstant(parsed.offset()).toEpochMilli();
    } catch (DateTimeException exception) {
      throw new TypeConversionException("expected " + FORMS + "; got '" + text + "'");
    }
  }

  private static long checkUnixMs(long unixMs) {
    if (unixMs > 0 && unixMs < MIN_UNIX_MS) {
      throw new TypeConversionException(
          unixMs + " Unix milliseconds is in 1970; expected " + FORMS);
    }
    return unixMs;
  }

  private static long convertLocalTime(LocalDateTime time, ZoneId zone) {
    int offsetCount = zone.getRules().getValidOffsets(time).size();
    if (offsetCount != 1) {
      throw new TypeConversionException(
          time + " occurs " + offsetCount + " times in " + zone + "; add its offset");
    }
    return time.atZone(zone).toInstant().toEpochMilli();
  }
}
