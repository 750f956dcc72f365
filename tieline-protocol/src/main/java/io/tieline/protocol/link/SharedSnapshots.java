package io.tieline.protocol.link;

import io.tieline.protocol.cluster.ClusterMap;
import io.tieline.protocol.cluster.ClusterSettings;
import io.tieline.protocol.link.ViewSnapshot.TimedProof;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Shares one table's rows and proofs with other threads: first the changed rows, then one proof per
 * group, so that a renewal costs nothing per subscription.
 */
final class SharedSnapshots {

  private final LinkCache cache;
  private final ProofGroups groups;
  private final List<ActorTracker> changedTrackers = new ArrayList<>();
  private @Nullable ActorTracker[] trackersBySlot = {};
  private int trackerCount;

  /** Shared by the consecutive rows of one publication that have the same proof. */
  private @Nullable TimedProof lastTimedProof;

  SharedSnapshots(LinkCache cache, ProofGroups groups) {
    this.cache = cache;
    this.groups = groups;
  }

  void addTracker(int slot, ActorTracker tracker) {
    if (slot >= trackersBySlot.length) {
      trackersBySlot = Arrays.copyOf(trackersBySlot, slot + slot / 4 + 1);
    }
    trackersBySlot[slot] = tracker;
    trackerCount++;
  }

  void removeTracker(int slot) {
    trackersBySlot[slot] = null;
    trackerCount--;
  }

  void markSlotChanged(int slot) {
    ActorTracker tracker = slot < trackersBySlot.length ? trackersBySlot[slot] : null;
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

  TimedProof getTimedProof(Proof proof) {
    if (lastTimedProof == null
        || lastTimedProof.observedNs() != cache.loop.getNowNs()
        || !lastTimedProof.proof().equals(proof)) {
      lastTimedProof = createTimedProof(proof);
    }
    return lastTimedProof;
  }

  private TimedProof createTimedProof(Proof proof) {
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
    if (changedTrackers.isEmpty() && (!proofsChanged || trackerCount == 0)) {
      return;
    }

    List<ActorTracker> updatedTrackers = new ArrayList<>(changedTrackers.size());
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

  private void publishProofs(List<ActorTracker> updatedTrackers) {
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
      Set<ActorTracker> listedTrackers = new HashSet<>(updatedTrackers);
      for (ActorTracker tracker : trackersBySlot) {
        if (tracker != null
            && !listedTrackers.contains(tracker)
            && tracker.copy != null
            && recoveredGroups.contains(tracker.copy.getGroup())) {
          updatedTrackers.add(tracker);
        }
      }
    }
  }
}
