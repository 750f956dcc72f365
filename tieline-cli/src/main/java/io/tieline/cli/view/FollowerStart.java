package io.tieline.cli.view;

import java.util.HashSet;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/**
 * Skips the events from before a follower's default start. A node selects by the time of an event,
 * which can be long before its recording, so that filter must end once the cursor has passed them.
 */
final class FollowerStart {
  /** The longest silence timeout, by which a silent meter's outage is dated back. */
  private static final long MAX_BACKDATING_MS = TimeUnit.DAYS.toMillis(3);

  private final long startUnixMs;

  /** The sites whose earlier events the cursor has yet to pass, once it has for the others. */
  private final Set<String> pendingSites = new HashSet<>();

  private boolean hasCaughtUp;

  FollowerStart(long startUnixMs) {
    this.startUnixMs = startUnixMs;
  }

  /** Returns {@code from_unix_ms} for the next page, or null if it needs none. */
  @Nullable Long findFromUnixMs() {
    if (hasCaughtUp && pendingSites.isEmpty()) {
      return null;
    }
    return startUnixMs - (hasCaughtUp ? MAX_BACKDATING_MS : 0);
  }

  boolean isEarlier(JsonNode event) {
    return pendingSites.contains(event.path("site").asString(""))
        && event.path("recorded_unix_ms").asLong() < startUnixMs;
  }

  /** Call this after {@link #isEarlier} for the events of {@code page}. */
  void addPage(JsonNode page) {
    if (page.path("has_more").asBoolean()) {
      return;
    }
    Set<String> unreachableSites = new HashSet<>();
    page.path("unreachable_sites").forEach(site -> unreachableSites.add(site.asString()));
    if (hasCaughtUp) {
      pendingSites.retainAll(unreachableSites);
    } else {
      pendingSites.addAll(unreachableSites);
    }
    hasCaughtUp = true;
  }
}
