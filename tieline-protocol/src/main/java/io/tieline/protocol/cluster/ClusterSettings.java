package io.tieline.protocol.cluster;

import io.tieline.api.ActorSchema;
import java.util.List;
import java.util.Map;

/**
 * What {@code cluster init} fixes for every replica.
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
  public static final long DEFAULT_REPLACE_AFTER_MS = 30_000;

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
