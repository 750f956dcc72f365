package io.tieline.cli.view;

import java.time.Duration;
import java.time.Instant;
import java.time.LocalDate;
import java.time.OffsetDateTime;
import java.time.ZoneId;
import java.time.format.DateTimeFormatter;
import java.time.format.DateTimeParseException;
import java.util.Locale;
import picocli.CommandLine.ITypeConverter;
import picocli.CommandLine.TypeConversionException;

/** Converts between the times that a user writes or reads, and Unix milliseconds. */
final class TimeConverter implements ITypeConverter<Long> {
  static final String FORMS =
      "Unix milliseconds, 2026-01-31T08:00Z, a local date, now, or an age such as 90s, 10m, 2h or 7d";

  private static final DateTimeFormatter FORMAT =
      DateTimeFormatter.ofPattern("uuuu-MM-dd'T'HH:mm:ss.SSSXXX").withZone(ZoneId.systemDefault());

  static String formatTime(long unixMs) {
    return FORMAT.format(Instant.ofEpochMilli(unixMs));
  }

  @Override
  public Long convert(String text) {
    try {
      if (text.matches("[0-9]{1,18}")) {
        return Long.parseLong(text);
      } else if (text.equals("now")) {
        return System.currentTimeMillis();
      } else if (text.matches("[0-9]{1,6}[smhd]")) {
        Duration age =
            Duration.parse((text.endsWith("d") ? "P" : "PT") + text.toUpperCase(Locale.ROOT));
        return Math.max(0, System.currentTimeMillis() - age.toMillis());
      } else if (text.matches("[0-9]{4}-[0-9]{2}-[0-9]{2}")) {
        return LocalDate.parse(text)
            .atStartOfDay(ZoneId.systemDefault())
            .toInstant()
            .toEpochMilli();
      }
      return OffsetDateTime.parse(text).toInstant().toEpochMilli();
    } catch (DateTimeParseException exception) {
      throw new TypeConversionException("expected " + FORMS + "; got '" + text + "'");
    }
  }
}
