package io.tieline.engine.partition.feed;

import io.tieline.protocol.ingest.FeedKey;
import java.util.List;
import java.util.regex.Pattern;

/**
 * Relates feed names: an instance may adopt the sources of a feed if its {@link #listAdopterNames}
 * and that feed's {@link #listOrphanNames} have a name in common.
 */
public final class FeedNames {
  /** Ends the default name of a broker source, which had none up to disk format 2. */
  private static final Pattern BROKER_HASH = Pattern.compile("@\\p{XDigit}{8}\\z");

  /** What disk format 3 appended to a name that several writers used. */
  private static final Pattern FORMAT_3_SUFFIX =
      Pattern.compile("(~shared|[~.]\\p{XDigit}{8})+\\z");

  private FeedNames() {}

  /** Returns the names under which the instance {@code key} adopts sources, its own first. */
  public static List<String> listAdopterNames(String key) {
    return listNames(FeedKey.extractName(key), BROKER_HASH);
  }

  /** Returns the names under which the sources of {@code key} are adopted, its own first. */
  public static List<String> listOrphanNames(String key) {
    String writerKey = FeedTable.extractWriterKey(key);
    String name = FeedKey.extractName(writerKey);
    return name.equals(writerKey) ? listNames(name, FORMAT_3_SUFFIX) : List.of(name);
  }

  private static List<String> listNames(String name, Pattern suffix) {
    String prefix = suffix.matcher(name).replaceFirst("");
    return prefix.equals(name) ? List.of(name) : List.of(name, prefix);
  }
}
