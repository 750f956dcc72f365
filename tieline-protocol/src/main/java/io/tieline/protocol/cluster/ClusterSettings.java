package io.tieline.protocol.cluster;

import io.tieline.api.ActorSchema;
import io.tieline.api.ActorType;
import io.tieline.api.Application;
import io.tieline.api.EventField;
import io.tieline.api.EventSchema;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * What {@code cluster init} and {@code cluster set} choose for every replica.
 *
 * @param schemas the actor types, by type index
 * @param staleAfterMs the age above which a copy is stale
 * @param silentAfterMs the owner time without a new highest sequence after which a source is silent
 * @param replaceAfterMs the time without an answer after which a node's replicas are replaced
 * @param inputChecksum identifies the nodes, topology and settings that {@code cluster init} got
 */
public record ClusterSettings(
    long clusterId,
    String application,
    Map<String, String> applicationSettings,
    List<ActorSchema> schemas,
    long staleAfterMs,
    long silentAfterMs,
    long replaceAfterMs,
    long inputChecksum) {
  public static final long DEFAULT_STALE_AFTER_MS = 1_000;
  public static final long DEFAULT_SILENT_AFTER_MS = 6_000;
  public static final long DEFAULT_REPLACE_AFTER_MS = 5_000;
  public static final long DEFAULT_RETENTION_MS = 7L * 24 * 3600 * 1000;

  /** The keys of {@link #withValues} that are not application settings. */
  public static final List<String> THRESHOLD_KEYS =
      List.of(
          "stale_after_ms",
          "silent_after_ms",
          "replace_after_ms",
          "standby_interval_ms",
          "retention_ms");

  /** The value with which {@link #withValues} removes an application setting. */
  public static final String REMOVED_VALUE = "\0";

  private static final long DEFAULT_STANDBY_INTERVAL_MS = 8_000;
  private static final long MIN_THRESHOLD_MS = 100;
  private static final long MAX_THRESHOLD_MS = 30L * 24 * 3600 * 1000;
  private static final long MAX_RETENTION_MS = 3650L * 24 * 3600 * 1000;

  /** Creates settings with the default replacement timeout and no input checksum. */
  public ClusterSettings(
      long clusterId,
      String application,
      Map<String, String> applicationSettings,
      List<ActorSchema> schemas,
      long staleAfterMs,
      long silentAfterMs) {
    this(
        clusterId,
        application,
        applicationSettings,
        schemas,
        staleAfterMs,
        silentAfterMs,
        DEFAULT_REPLACE_AFTER_MS,
        0);
  }

  /** Returns these settings for a particular run of {@code cluster init}. */
  public ClusterSettings withIdentity(long newClusterId, long newInputChecksum) {
    return new ClusterSettings(
        newClusterId,
        application,
        applicationSettings,
        schemas,
        staleAfterMs,
        silentAfterMs,
        replaceAfterMs,
        newInputChecksum);
  }

  /**
   * Returns these settings with other thresholds and application settings.
   *
   * @throws IllegalArgumentException if the value of a threshold is invalid
   */
  public ClusterSettings withValues(Map<String, String> values) {
    // Only the map holds these values, but they are validated with the others.
    parseStandbyIntervalMs(values);
    parseRetentionMs(values);
    Map<String, String> merged = new TreeMap<>(applicationSettings);
    merged.putAll(values);
    merged.keySet().removeAll(THRESHOLD_KEYS);
    merged.values().removeIf(REMOVED_VALUE::equals);
    return new ClusterSettings(
        clusterId,
        application,
        Collections.unmodifiableMap(merged),
        schemas,
        parseThreshold(values, "stale_after_ms", staleAfterMs),
        parseThreshold(values, "silent_after_ms", silentAfterMs),
        parseThreshold(values, "replace_after_ms", replaceAfterMs),
        inputChecksum);
  }

  static long parseStandbyIntervalMs(Map<String, String> values) {
    return parseThreshold(values, "standby_interval_ms", DEFAULT_STANDBY_INTERVAL_MS);
  }

  static long parseRetentionMs(Map<String, String> values) {
    return parseThreshold(values, "retention_ms", DEFAULT_RETENTION_MS, MAX_RETENTION_MS);
  }

  static long parseThreshold(Map<String, String> values, String key, long defaultMs) {
    return parseThreshold(values, key, defaultMs, MAX_THRESHOLD_MS);
  }

  private static long parseThreshold(
      Map<String, String> values, String key, long defaultMs, long maxMs) {
    String text = values.get(key);
    if (text == null) {
      return defaultMs;
    }
    long valueMs = text.matches("[0-9]{1,18}") ? Long.parseLong(text) : -1;
    if (valueMs < MIN_THRESHOLD_MS || valueMs > maxMs) {
      throw new IllegalArgumentException(
          key + " must be between " + MIN_THRESHOLD_MS + " and " + maxMs + ", got " + text);
    }
    return valueMs;
  }

  /**
   * Returns why {@code code} cannot continue with these application settings and schemas; otherwise
   * an empty string.
   */
  public String findApplicationProblem(Application code) {
    try {
      return createSchemas(code, applicationSettings).equals(schemas)
          ? ""
          : "the settings would change the application's schemas";
    } catch (Throwable failure) {
      return failure instanceof IllegalArgumentException
          ? String.valueOf(failure.getMessage())
          : failure.toString();
    }
  }

  public ClusterSettings withApplicationSettings(Map<String, String> values) {
    return new ClusterSettings(
        clusterId,
        application,
        values,
        schemas,
        staleAfterMs,
        silentAfterMs,
        replaceAfterMs,
        inputChecksum);
  }

  public ClusterSettings withSchemas(List<ActorSchema> newSchemas) {
    return new ClusterSettings(
        clusterId,
        application,
        applicationSettings,
        newSchemas,
        staleAfterMs,
        silentAfterMs,
        replaceAfterMs,
        inputChecksum);
  }

  /** Returns these settings with the schemas that {@code code} creates for them. */
  public ClusterSettings withSchemasOf(Application code) {
    return withSchemas(createSchemas(code, AcceptedSettings.omitRefusedKeys(code, this)));
  }

  private static List<ActorSchema> createSchemas(Application code, Map<String, String> values) {
    return code.createTypes(values).stream().map(ActorType::getSchema).toList();
  }

  /**
   * Returns the first type, field or event field of these settings that {@code newSchemas} lacks or
   * has at another index; empty if {@code newSchemas} only appends.
   */
  public String findSchemaConflict(List<ActorSchema> newSchemas) {
    for (int index = 0; index < schemas.size(); index++) {
      ActorSchema schema = schemas.get(index);
      ActorSchema newSchema = index < newSchemas.size() ? newSchemas.get(index) : null;
      if (newSchema == null
          || !newSchema.name().equals(schema.name())
          || newSchema.isSource() != schema.isSource()) {
        return "type "
            + index
            + " must be the "
            + (schema.isSource() ? "source" : "view")
            + " type "
            + schema.name();
      }
      if (Collections.indexOfSubList(newSchema.fields(), schema.fields()) != 0) {
        return "the fields of "
            + schema.name()
            + " must start with "
            + schema.fields()
            + ", got "
            + newSchema.fields();
      }
      if (Collections.indexOfSubList(listEventFields(newSchema), listEventFields(schema)) != 0) {
        return "the event fields of "
            + schema.name()
            + " must start with "
            + listEventFields(schema)
            + ", got "
            + listEventFields(newSchema);
      }
    }
    return "";
  }

  private static List<String> listEventFields(ActorSchema schema) {
    EventSchema events = schema.events();
    return events == null ? List.of() : events.fields().stream().map(EventField::name).toList();
  }

  /** Returns the type index of {@code typeName}, or -1. */
  public int findTypeIndex(String typeName) {
    for (int index = 0; index < schemas.size(); index++) {
      if (schemas.get(index).name().equals(typeName)) {
        return index;
      }
    }
    return -1;
  }

  /**
   * Returns the source type named {@code typeName}, or the only one if the name is empty.
   *
   * @throws IllegalArgumentException unless exactly one source type matches
   */
  public ActorSchema selectSourceType(String typeName) {
    List<ActorSchema> sourceTypes = schemas.stream().filter(ActorSchema::isSource).toList();
    List<ActorSchema> matches =
        sourceTypes.stream()
            .filter(schema -> typeName.isEmpty() || schema.name().equals(typeName))
            .toList();
    if (matches.size() != 1) {
      throw new IllegalArgumentException(
          "the type must be one of "
              + sourceTypes.stream().map(ActorSchema::name).toList()
              + ", got '"
              + typeName
              + "'");
    }
    return matches.get(0);
  }
}
