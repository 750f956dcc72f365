package io.tieline.engine.partition.owner;

import io.tieline.protocol.link.Proof;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The proofs that the sources of the present change had at their former owners, on this owner's
 * clock. They are not logged, so after a change of owner they are unknown.
 */
final class ImportedProofs {
  private final Map<String, Long> timesNs = new HashMap<>();
  private final Set<String> unconfirmedNames = new HashSet<>();
  private @Nullable Set<Integer> missingOriginIds;
  private long changeId;

  /** Discards the proofs of any other change. */
  void startChange(long newChangeId, Set<Integer> originIds) {
    if (missingOriginIds == null || changeId != newChangeId) {
      changeId = newChangeId;
      missingOriginIds = new HashSet<>(originIds);
      timesNs.clear();
      unconfirmedNames.clear();
    }
  }

  /** Adds the {@code ages} that all transit feeds of a partition had at {@code timeNs}. */
  void addOrigin(int originId, long timeNs, List<TransitAge> ages) {
    if (timeNs != Proof.NO_TIME && missingOriginIds != null && missingOriginIds.remove(originId)) {
      for (TransitAge age : ages) {
        timesNs.merge(age.name(), timeNs - age.ageNs(), Math::min);
        if (!age.confirmed()) {
          unconfirmedNames.add(age.name());
        }
      }
    }
  }

  /** Records a confirmation of the transit feed {@code name}, which covers the staged imports. */
  void addConfirmation(String name, long timeNs) {
    if (unconfirmedNames.remove(name)) {
      timesNs.put(name, timeNs);
    } else {
      timesNs.computeIfPresent(name, (_, formerNs) -> Math.max(formerNs, timeNs));
    }
  }

  /** Returns the oldest proof of a transit feed, or {@link Proof#NO_TIME}. */
  long getTimeNs(String name) {
    return unconfirmedNames.contains(name) ? Proof.NO_TIME : getTimeoutStartNs(name);
  }

  /** Returns when the staleness timeout of a transit feed started, or {@link Proof#NO_TIME}. */
  long getTimeoutStartNs(String name) {
    return missingOriginIds != null && missingOriginIds.isEmpty()
        ? timesNs.getOrDefault(name, Proof.NO_TIME)
        : Proof.NO_TIME;
  }
}
