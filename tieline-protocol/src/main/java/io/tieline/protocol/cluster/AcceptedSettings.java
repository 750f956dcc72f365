package io.tieline.protocol.cluster;

import io.tieline.api.Application;
import java.util.ArrayDeque;
import java.util.Collections;
import java.util.HashSet;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/** Selects the application settings that one version of an application accepts. */
public final class AcceptedSettings {
  private static final int MAX_CANDIDATE_COUNT = 1024;

  private AcceptedSettings() {}

  /**
   * Returns the application settings of {@code settings}, for a caller that must use the same
   * values as the partitions. Only the partitions have the former value of a refused key.
   *
   * @throws IllegalArgumentException if {@code code} refuses the settings
   */
  public static Map<String, String> requireAcceptedSettings(
      Application code, ClusterSettings settings) {
    try {
      code.createTypes(settings.applicationSettings());
      return settings.applicationSettings();
    } catch (IllegalArgumentException refusal) {
      Map<String, String> refusedSettings = new TreeMap<>(settings.applicationSettings());
      refusedSettings.keySet().removeAll(omitRefusedKeys(code, settings).keySet());
      throw new IllegalArgumentException(
          "this version of the application "
              + code.getName()
              + " refuses the cluster's settings "
              + (refusedSettings.isEmpty() ? settings.applicationSettings() : refusedSettings)
              + ": "
              + refusal.getMessage()
              + ". Run `tieline cluster set KEY=VALUE` or `tieline cluster set --remove KEY` first,"
              + " or use the application version that the nodes run",
          refusal);
    }
  }

  /**
   * Returns the application settings of {@code settings} without the keys that {@code code}
   * refuses.
   */
  public static Map<String, String> omitRefusedKeys(Application code, ClusterSettings settings) {
    return revertRefusedKeys(code, settings, Map.of());
  }

  /**
   * Like {@link #findNearest}, but returns the application settings of {@code settings} instead of
   * null.
   */
  public static Map<String, String> revertRefusedKeys(
      Application code, ClusterSettings settings, Map<String, String> fallback) {
    return Objects.requireNonNullElse(
        findNearest(code, settings.applicationSettings(), fallback),
        settings.applicationSettings());
  }

  /**
   * Returns {@code requested}, with as few keys as possible reverted to their state in {@code
   * fallback} so that {@code code} accepts the result; null if it accepts none.
   */
  public static @Nullable Map<String, String> findNearest(
      Application code, Map<String, String> requested, Map<String, String> fallback) {
    Set<String> keys = new TreeSet<>(requested.keySet());
    keys.addAll(fallback.keySet());
    Set<Map<String, String>> visited = new HashSet<>(Set.of(requested));
    Queue<Map<String, String>> candidates = new ArrayDeque<>(visited);
    while (!candidates.isEmpty()) {
      Map<String, String> candidate = candidates.remove();
      if (!isRefused(code, candidate)) {
        return candidate;
      }
      for (String key : keys) {
        Map<String, String> reverted = new TreeMap<>(candidate);
        reverted.compute(key, (name, value) -> fallback.get(name));
        if (visited.size() < MAX_CANDIDATE_COUNT && visited.add(reverted)) {
          candidates.add(Collections.unmodifiableMap(reverted));
        }
      }
    }
    return isRefused(code, fallback) ? null : fallback;
  }

  /** Any other failure is left to the caller, which creates the types again. */
  private static boolean isRefused(Application code, Map<String, String> settings) {
    try {
      code.createTypes(settings);
      return false;
    } catch (Throwable failure) {
      return failure instanceof IllegalArgumentException;
    }
  }
}
