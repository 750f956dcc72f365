package io.tieline.protocol.cluster;

import io.tieline.runtime.wire.MalformedDataException;
import io.tieline.runtime.wire.WireReader;
import io.tieline.runtime.wire.WireWriter;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/**
 * The part of a site's catalog that concerns the whole cluster.
 *
 * @param featureLevel the highest level that every node of the site has reported; 0 in the data of
 *     release 0.1.0
 * @param changes for each key, the last change that this catalog committed
 */
public record SiteSettings(long featureLevel, List<Change> changes) {
  /**
   * The feature level of this release. A release that adds a message or a stored format raises it,
   * and uses the addition only once {@link ClusterMap#getFeatureLevel} has reached it.
   */
  public static final long SUPPORTED_FEATURE_LEVEL = 1;

  /** The settings of a new site. */
  public static final SiteSettings INITIAL = new SiteSettings(SUPPORTED_FEATURE_LEVEL, List.of());

  /**
   * A value from {@code cluster set}. Among sites the highest revision wins, and then the highest
   * site index.
   */
  public record Change(String key, String value, long revision) {}

  public SiteSettings {
    changes = changes.stream().sorted(Comparator.comparing(Change::key)).toList();
  }

  /** Returns a copy in which {@code values} replace the changes with the same keys. */
  public SiteSettings withValues(Map<String, String> values, long revision) {
    return new SiteSettings(
        featureLevel,
        Stream.concat(
                changes.stream().filter(change -> !values.containsKey(change.key())),
                values.entrySet().stream()
                    .map(entry -> new Change(entry.getKey(), entry.getValue(), revision)))
            .toList());
  }

  WireWriter write(WireWriter output) {
    return output
        .writeVarLong(featureLevel)
        .writeList(
            changes,
            (writer, change) ->
                writer
                    .writeString(change.key())
                    .writeString(change.value())
                    .writeVarLong(change.revision()));
  }

  static SiteSettings read(WireReader input) {
    return new SiteSettings(input.readVarLong(), input.readList(SiteSettings::readChange));
  }

  private static Change readChange(WireReader input) {
    Change change = new Change(input.readString(), input.readString(), input.readVarLong());
    try {
      ClusterSettings.THRESHOLD_KEYS.forEach(
          key -> ClusterSettings.parseThreshold(Map.of(change.key(), change.value()), key, 0));
    } catch (IllegalArgumentException exception) {
      throw new MalformedDataException(String.valueOf(exception.getMessage()));
    }
    return change;
  }
}
