package io.tieline.protocol.link;

import io.tieline.protocol.cluster.ClusterMap;
import io.tieline.protocol.cluster.ClusterSettings;
import io.tieline.protocol.link.ViewSnapshot.TimedProof;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Shares one table's rows and proofs with other threads: first the changed rows, then one proof per
 * group, so that a renewal costs nothing per subscription.
 */
final class SharedSnapshots {
  private final Map<Integer, ActorTracker> trackersBySlot = new LinkedHashMap<>();
  private final BitSet trackedSlots = new BitSet();

  private final LinkCache cache;
  private final ProofGroups groups;
  private final List<ActorTracker> changedTrackers = new ArrayList<>();

  SharedSnapshots(LinkCache cache, ProofGroups groups) {
    this.cache = cache;
    this.groups = groups;
  }

  void addTracker(int slot, ActorTracker tracker) {
    trackersBySlot.put(slot, tracker);
    trackedSlots.set(slot);
  }

  void removeTracker(int slot) {
    trackersBySlot.remove(slot);
    trackedSlots.clear(slot);
  }

  void markSlotChanged(int slot) {
    ActorTracker tracker = trackedSlots.get(slot) ? trackersBySlot.get(slot) : null;
    if (tracker != null) {
      markChanged(tracker);
    }
  }

  void markChanged(ActorTracker tracker) {
    if (!tracker.changed) {
      tracker.changed = true;
      changedTrackers.add(tracker);
    }
  }

  TimedProof createTimedProof(Proof proof) {
    ClusterMap map = cache.directory.getMap();
    long staleAfterMs =
        map == null ? ClusterSettings.DEFAULT_STALE_AFTER_MS : map.getSettings().staleAfterMs();
    return new TimedProof(
        proof,
        cache.loop.getNowNs(),
        cache.loop.getWallClockMs(),
        staleAfterMs,
        cache.sleepDetector,
        cache.getSleptNs());
  }

  void publishChanges(boolean proofsChanged) {
    if (changedTrackers.isEmpty() && (!proofsChanged || trackersBySlot.isEmpty())) {
      return;
    }
    Set<ActorTracker> updatedTrackers = new LinkedHashSet<>();
    for (ActorTracker tracker : changedTrackers) {
      tracker.changed = false;
      if (tracker.refreshSnapshot()) {
        updatedTrackers.add(tracker);
      }
    }
    changedTrackers.clear();
    if (proofsChanged) {
      publishProofs(updatedTrackers);
    }
    updatedTrackers.forEach(ActorTracker::notifyReaders);
  }

  private void publishProofs(Set<ActorTracker> updatedTrackers) {
    Set<ProofGroup> recoveredGroups = new LinkedHashSet<>();
    for (int number = 0; number < groups.getNumberLimit(); number++) {
      ProofGroup group = groups.findGroup(number);
      if (group != null) {
        TimedProof previous = group.sharedProof;
        TimedProof next = createTimedProof(group.proof);
        group.sharedProof = next;
        if (previous != null && next.endsStaleness(previous)) {
          recoveredGroups.add(group);
        }
      }
    }
    if (!recoveredGroups.isEmpty()) {
      for (ActorTracker tracker : trackersBySlot.values()) {
        if (tracker.copy != null && recoveredGroups.contains(tracker.copy.getGroup())) {
          updatedTrackers.add(tracker);
        }
      }
    }
  }
}
