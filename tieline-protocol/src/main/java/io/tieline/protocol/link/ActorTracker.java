package io.tieline.protocol.link;

import io.tieline.api.ActorAddress;
import io.tieline.api.ActorSchema;
import io.tieline.protocol.link.ViewSnapshot.TimedProof;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/** Follows one actor from partition to partition, for all of its subscribers in this process. */
final class ActorTracker {
  /** A subscriber. */
  interface Observer {
    /** The tracker got another copy, or learned that the actor does not exist. */
    default void onLocationChanged() {}

    /** See {@link ViewSubscription.Listener#onUpdate}. */
    default void onSnapshotChanged() {}
  }

  /**
   * What other threads read.
   *
   * @param group the source of later proofs; null once the snapshot no longer follows a copy
   * @param earlierProof the group's shared proof before the snapshot, which may not cover it
   */
  private record Publication(
      ViewSnapshot snapshot, @Nullable ProofGroup group, @Nullable TimedProof earlierProof) {}

  final ActorAddress address;
  final Set<Observer> observers = new LinkedHashSet<>();

  /** A copy of {@link #observers} for notifications; null after a change. */
  @Nullable List<Observer> observerList;

  /** The number of observers that read snapshots. */
  int readerCount;

  @Nullable ActorSchema schema;
  @Nullable Copy copy;

  /** Whether {@link SharedSnapshots} has the tracker in its list of changes. */
  boolean changed;

  /** Whether one look-up is due although the copy's partition has not said that the actor left. */
  boolean mayHaveMoved;

  /** Whether it has followed a destination since its last row. Outdated ones can form a cycle. */
  boolean forwarded;

  private final ActorTrackers trackers;
  private volatile @Nullable Publication publication;
  private long publishedHistoryId;
  private volatile boolean notFound;

  /**
   * The observers that were added after the look-up that set {@link #notFound}, and need another.
   */
  private volatile Set<Observer> lateObservers = Set.of();

  private volatile boolean refused;

  ActorTracker(ActorTrackers trackers, ActorAddress address) {
    this.trackers = trackers;
    this.address = address;
  }

  boolean needsLocation() {
    return !observers.isEmpty()
        && (copy == null || copy.state == RowTable.State.GONE || mayHaveMoved);
  }

  boolean isRefused() {
    return refused;
  }

  /** Returns whether every observer has a confirmation that the actor does not exist. */
  boolean isNotFound() {
    return notFound && lateObservers.isEmpty();
  }

  boolean isNotFoundFor(Observer observer) {
    return notFound && !lateObservers.contains(observer);
  }

  void addObserver(Observer observer) {
    observers.add(observer);
    observerList = null;
    if (notFound) {
      if (lateObservers.isEmpty()) {
        lateObservers = ConcurrentHashMap.newKeySet();
      }
      lateObservers.add(observer);
    }
  }

  boolean removeObserver(Observer observer) {
    observerList = null;
    if (!lateObservers.isEmpty()) {
      lateObservers.remove(observer);
    }
    return observers.remove(observer);
  }

  /** Links the actor in {@code table}; with null, releases the link. */
  void moveToTable(@Nullable CopyTable table) {
    freezeSnapshot();
    if (copy != null) {
      copy.table.heldVersions.removeConflict(this);
      copy.table.snapshots.removeTracker(copy.slot);
      copy.table.releaseCopy(copy, false);
      copy = null;
    }
    if (table != null) {
      copy = table.acquireCopy(address, false);
      table.snapshots.addTracker(copy.slot, this);
      trackers.scheduleRefresh(this);
      List.copyOf(observers).forEach(Observer::onLocationChanged);
    }
  }

  void markNotFound() {
    List<Observer> uninformed =
        observers.stream().filter(observer -> !isNotFoundFor(observer)).toList();
    lateObservers = Set.of();
    notFound = true;
    publication = null;
    uninformed.forEach(Observer::onLocationChanged);
    uninformed.forEach(Observer::onSnapshotChanged);
  }

  /** Publishes the state of the copy, and returns whether readers must be told. */
  boolean refreshSnapshot() {
    boolean wasRefused = refused;
    refused = copy != null && copy.refused;
    return publishSnapshot() || refused != wasRefused;
  }

  private boolean publishSnapshot() {
    Copy source = copy;
    ProofGroup group = source == null ? null : source.getGroup();
    if (source == null || group == null || schema == null) {
      freezeSnapshot();
      if (needsLocation()) {
        trackers.requestLocation(this);
      }
      return false;
    }

    forwarded = false;
    boolean updated = false;
    if (readerCount > 0 && canPublish(source)) {
      publishedHistoryId = source.historyId;
      TimedProof proof = source.table.snapshots.getTimedProof(group.proof);
      ViewSnapshot earlier = getSnapshot();
      updated =
          earlier == null
              || earlier.getVersion() < source.getVersion()
              || proof.endsStaleness(earlier.getTimedProof());
      ViewSnapshot snapshot =
          new ViewSnapshot(address, schema, source.getVersion(), source.getRow(), proof);
      publication = new Publication(snapshot, group, group.sharedProof);
    } else {
      freezeSnapshot();
    }
    notFound = false;
    return updated;
  }

  /** Returns whether {@code source} has the published row or a later one. */
  private boolean canPublish(Copy source) {
    Publication previous = publication;
    long version = previous == null ? Copy.NO_VERSION : previous.snapshot().getVersion();
    HeldVersion held = new HeldVersion(publishedHistoryId, version, true);
    if (held.conflictsWith(source.historyId, source.getVersion())) {
      source.table.heldVersions.addConflict(this, held);
      return false;
    }
    source.table.heldVersions.removeConflict(this);
    return version <= source.getVersion();
  }

  private void freezeSnapshot() {
    ViewSnapshot snapshot = getSnapshot();
    if (snapshot != null) {
      publication = new Publication(snapshot, null, null);
    }
  }

  /** Drops the snapshot, which is not updated while there is no reader. */
  void clearSnapshot() {
    publication = null;
  }

  void notifyReaders() {
    if (readerCount > 0) {
      if (observerList == null) {
        observerList = List.copyOf(observers);
      }
      observerList.forEach(Observer::onSnapshotChanged);
    }
  }

  /** Any thread may call this. */
  @Nullable ViewSnapshot getSnapshot() {
    while (true) {
      Publication current = publication;
      if (current == null) {
        return null;
      }
      TimedProof proof = current.group() == null ? null : current.group().sharedProof;
      if (proof == null || proof == current.earlierProof()) {
        return current.snapshot();
      }
      // The event loop shares a proof after the rows that it covers.
      if (current == publication) {
        return current.snapshot().withProof(proof);
      }
    }
  }
}
