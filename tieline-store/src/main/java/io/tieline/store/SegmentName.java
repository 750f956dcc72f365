package io.tieline.store;

import java.util.HexFormat;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** The name of a segment's file. Names of rows are ordered as their segments expire. */
public record SegmentName(long maxSavedMs, int groupId, long id)
    implements Comparable<SegmentName> {
  /** Starts the name of every file of the store, also of an unfinished one. */
  public static final String PREFIX = "history-";

  public static final long NEVER_EXPIRES_MS = Long.MAX_VALUE;

  private static final String NEVER_EXPIRES_TEXT = "ranges";
  private static final Pattern PATTERN =
      Pattern.compile(
          PREFIX + "(-?[0-9]{1,18}|" + NEVER_EXPIRES_TEXT + ")-([0-9]{1,10})-([0-9a-f]{16})");

  /** Returns null unless {@code fileName} is that of a segment. */
  public static @Nullable SegmentName parse(String fileName) {
    Matcher matcher = PATTERN.matcher(fileName);
    if (!matcher.matches()) {
      return null;
    }
    return new SegmentName(
        matcher.group(1).equals(NEVER_EXPIRES_TEXT)
            ? NEVER_EXPIRES_MS
            : Long.parseLong(matcher.group(1)),
        (int) Long.parseLong(matcher.group(2)),
        HexFormat.fromHexDigitsToLong(matcher.group(3)));
  }

  @Override
  public int compareTo(SegmentName other) {
    if (maxSavedMs != other.maxSavedMs) {
      return Long.compare(maxSavedMs, other.maxSavedMs);
    }
    return groupId != other.groupId
        ? Integer.compare(groupId, other.groupId)
        : Long.compare(id, other.id);
  }

  @Override
  public String toString() {
    return PREFIX
        + (maxSavedMs == NEVER_EXPIRES_MS ? NEVER_EXPIRES_TEXT : Long.toString(maxSavedMs))
        + "-"
        + groupId
        + "-"
        + HexFormat.of().toHexDigits(id);
  }
}
