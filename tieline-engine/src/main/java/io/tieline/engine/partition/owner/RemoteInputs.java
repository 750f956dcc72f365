package io.tieline.engine.partition.owner;

import io.tieline.engine.partition.owner.InputTable.Group;
import io.tieline.engine.partition.owner.InputTable.Status;
import io.tieline.engine.partition.state.EntryType;
import io.tieline.engine.partition.state.InputCodec;
import io.tieline.engine.partition.state.ViewNode;
import io.tieline.engine.partition.state.ViewTable;
import io.tieline.protocol.link.Copy;
import io.tieline.protocol.link.HeldVersion;
import io.tieline.protocol.link.Proof;
import io.tieline.protocol.link.Retention;
import io.tieline.protocol.link.RowLayout;
import io.tieline.protocol.link.RowTable;
import io.tieline.protocol.link.RowTables;
import io.tieline.runtime.wire.WireWriter;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.agrona.collections.IntArrayList;
import org.jspecify.annotations.Nullable;

/**
 * Copies the rows of remote inputs from their tables into the log.
 *
 * <p>A sweep captures the tables' proofs, and proposes every changed row and every change between
 * fresh and stale. The captured proofs count once those entries are applied. One sweep is in flight
 * at a time, so changes coalesce while a commit is slow, and the rows can be coded against the
 * applied state. A sweep starts just before a round of replication, so that no row waits for two.
 */
final class RemoteInputs {

  private static final int MAX_ENTRY_BYTES = 256 << 10;

  private final OwnerLog log;
  private final ViewTable views;
  private final Runnable progressListener;
  private final long inheritedProofWallClockMs;

  private final Map<Integer, InputTable> tables = new TreeMap<>();
  private final List<InputProof> proofs = new ArrayList<>();
  private final BitSet remoteViews = new BitSet();
  private final BitSet changedViews = new BitSet();

  /** The changed inputs whose logged status may differ from their group's. */
  private final BitSet statusCheckViews = new BitSet();

  /** The inputs whose table has another row than the log, at a version that is not higher. */
  private final BitSet divergentViews = new BitSet();

  /** The inputs whose retention is {@link Retention#NONE}, which a later proof ends. */
  private final BitSet rolledBackViews = new BitSet();

  private final InputCodec codec;
  private final WireWriter records = new WireWriter();
  private final long[] row = new long[RowLayout.MAX_LENGTH];

  // By view index.
  private final int[] slots;
  private final Group[] groups;
  private final Retention[] retentions;

  /**
   * The version of the row that this owner last proposed, whose successors are logged as deltas.
   */
  private final long[] proposedVersions;

  private final InputProof[] proofsByView;

  /** No input has changed its lineage after this time. */
  private long lineageChangeNs;

  private boolean sweepInFlight;
  private boolean sweepRequested;
  private long sweepIndex;
  private boolean sweepScheduled;
  private boolean closed;

  /**
   * Opens the links.
   *
   * @param inheritedProofWallClockMs the estimate for inputs that are not logged as stale
   * @param progressListener called when a sweep needs no entry, and so is complete at once
   */
  RemoteInputs(
      OwnerLog log,
      ViewTable views,
      RowTables rowTables,
      long inheritedProofWallClockMs,
      Runnable progressListener) {
    this.log = log;
    this.views = views;
    this.inheritedProofWallClockMs = inheritedProofWallClockMs;
    this.progressListener = progressListener;
    codec = new InputCodec(views);

    slots = new int[views.getCount()];
    groups = new Group[views.getCount()];
    retentions = new Retention[views.getCount()];
    Arrays.fill(retentions, Retention.BOTH_TIMES);
    lineageChangeNs = log.getStartNs();
    proposedVersions = new long[views.getCount()];
    Arrays.fill(proposedVersions, Copy.NO_VERSION);
    proofsByView = new InputProof[views.getCount()];
    for (int view = 0; view < views.getCount(); view++) {
      createInputProof(view);
    }
    for (int view = 0; view < views.getCount(); view++) {
      if (views.getNode(view).isRemote()) {
        openLink(view, rowTables);
      }
    }
    requestSweep();
  }

  private void createInputProof(int view) {
    IntArrayList inputs = views.getNode(view).inputs();
    long estimateMs = Long.MAX_VALUE;
    for (int index = 0; index < inputs.size(); index++) {
      if (views.getNode(inputs.getInt(index)).isRemote()) {
        estimateMs = Math.min(estimateMs, getLoggedProofWallClockMs(inputs.getInt(index)));
      }
    }
    if (estimateMs != Long.MAX_VALUE) {
      proofsByView[view] = new InputProof(proofs.size(), estimateMs);
      proofs.add(proofsByView[view]);
    }
  }

  private void openLink(int view, RowTables rowTables) {
    ViewNode node = views.getNode(view);
    InputTable table =
        tables.computeIfAbsent(
            node.remotePartitionId(),
            id -> new InputTable(rowTables.getTable(id), log, changedViews, this::requestSweep));
    slots[view] = table.rows.acquire(node.address());
    table.addInput(slots[view], view);
    joinGroup(view, table.findGroup(slots[view]), log.getNowNs());
    setRetention(view, views.getRetention(view));
    remoteViews.set(view);
    changedViews.set(view);
  }

  /** Returns the proof of the view's direct remote inputs; null if it has none. */
  @Nullable InputProof findInputProof(int view) {
    return proofsByView[view];
  }

  Proof getProof(int inputProofNumber) {
    return proofs.get(inputProofNumber).getProof();
  }

  /** Returns the proof of one remote input at the last sweep. */
  Proof getInputProof(int view) {
    return groups[view].proof;
  }

  void requestSweep() {
    sweepRequested = !tables.isEmpty();
    if (sweepRequested && !sweepInFlight && !sweepScheduled) {
      sweepScheduled = true;
      log.runBeforeNextRound(this::sweep);
    }
  }

  /** Completes the sweep in flight if it is applied. Call it after the views are published. */
  void onProgress() {
    if (sweepInFlight && log.isApplied(sweepIndex)) {
      sweepInFlight = false;
      proofs.forEach(InputProof::commit);
      if (sweepRequested) {
        requestSweep();
      }
    }
  }

  private void sweep() {
    if (closed) {
      return;
    }
    sweepScheduled = false;
    sweepRequested = false;
    changedViews.or(divergentViews);
    changedViews.or(rolledBackViews);

    for (int view = changedViews.nextSetBit(0);
        view >= 0;
        view = changedViews.nextSetBit(view + 1)) {
      updateGroup(view);
    }
    for (InputTable table : tables.values()) {
      if (table.captureProofs()) {
        changedViews.or(remoteViews);
        statusCheckViews.or(remoteViews);
      }
    }
    if (proposeChanges()) {
      changedViews.clear();
      statusCheckViews.clear();
      proofs.forEach(proof -> proof.capture(log.getNowNs()));
    }
    // Progress that renews nothing would only make linked partitions wake each other for ever.
    sweepInFlight = !log.isApplied(sweepIndex) || proofs.stream().anyMatch(InputProof::hasChanged);
    if (sweepInFlight && log.isApplied(sweepIndex)) {
      progressListener.run();
    }
  }

  private void updateGroup(int view) {
    Group oldGroup = groups[view];
    Group group = oldGroup.table.findGroup(slots[view]);
    divergentViews.set(view, group.number >= 0 && isDivergent(view, group.table.rows));
    if (divergentViews.get(view)
        && group.table.rows.getProof(group.number).timeNs() <= log.getStartNs()) {
      // The table is behind the log, or the logged row is of a lost history. Only a proof from
      // after the logged row's time can show the latter, and then the table's row replaces it.
      group = group.table.getGroup(-1);
    }
    if (group != oldGroup) {
      countMember(view, oldGroup, -1);
      joinGroup(view, group, oldGroup.lastProvenNs);
    }
  }

  private boolean isDivergent(int view, RowTable table) {
    if (table.getVersion(slots[view]) > views.getRemoteVersion(view)) {
      return false;
    }
    table.readRow(slots[view], row);
    return !codec.isLoggedRow(view, row);
  }

  /** An input brings its time along, so that changing groups does not restart its timeout. */
  private void joinGroup(int view, Group group, long lastProvenNs) {
    group.lastProvenNs =
        group.memberCount == 0 ? lastProvenNs : Math.min(group.lastProvenNs, lastProvenNs);
    groups[view] = group;
    statusCheckViews.set(view);
    countMember(view, group, 1);
  }

  private void countMember(int view, Group group, int delta) {
    group.memberCount += delta;
    IntArrayList parents = views.getNode(view).parents();
    for (int index = 0; index < parents.size(); index++) {
      proofsByView[parents.getInt(index)].addInputs(group, delta);
    }
  }

  /**
   * Returns false if the replica refused an entry, as it does during a leadership transfer. The
   * changes then wait for the next sweep, which the owner requests periodically.
   */
  private boolean proposeChanges() {
    records.reset();
    int view = changedViews.nextSetBit(0);
    while (view >= 0) {
      for (int count = 0; view >= 0 && count < InputCodec.BLOCK_VIEW_COUNT; count++) {
        addRowRecord(view);
        addRetentionRecord(view);
        if (statusCheckViews.get(view)) {
          addStatusRecord(view);
        }
        view = changedViews.nextSetBit(view + 1);
      }
      codec.writeBlock(records);
      if (records.getLength() >= MAX_ENTRY_BYTES && !proposeRecords()) {
        return false;
      }
    }
    return records.getLength() == 0 || proposeRecords();
  }

  private boolean proposeRecords() {
    long index = log.proposeEntry(EntryType.INPUTS, records);
    records.reset();
    sweepIndex = Math.max(sweepIndex, index);
    return index >= 0;
  }

  private void addRowRecord(int view) {
    RowTable table = groups[view].table.rows;
    long loggedVersion = views.getRemoteVersion(view);
    long version = groups[view].number < 0 ? Copy.NO_VERSION : table.getVersion(slots[view]);
    if (version > loggedVersion || (version != Copy.NO_VERSION && divergentViews.get(view))) {
      long heldVersion =
          version > loggedVersion && proposedVersions[view] == loggedVersion
              ? loggedVersion
              : Copy.NO_VERSION;
      if (!codec.addDelta(view, table, slots[view], heldVersion)) {
        // The fields that the input's version of the application lacks keep their logged values.
        views.readPublishedRow(view, row);
        table.readRow(slots[view], row);
        codec.addRow(view, version, row);
      }
      // An unchanged version could not show whether the entry was applied.
      proposedVersions[view] = version == loggedVersion ? Copy.NO_VERSION : version;
    }
  }

  /**
   * A row of another lineage may lack events that earlier proofs vouch for, until it has a proof
   * from after all of those. The record is in the entry of the row, so every later owner has both.
   */
  private void addRetentionRecord(int view) {
    Group group = groups[view];
    if (group.number < 0) {
      return;
    }
    long historyId = group.table.rows.getRowHistoryId(slots[view]);
    boolean lineageChanged = !HeldVersion.sharesLineage(historyId, views.getHistoryId(view));
    if (lineageChanged) {
      lineageChangeNs = log.getNowNs();
    }
    boolean rolledBack =
        lineageChanged || (rolledBackViews.get(view) && group.proof.timeNs() <= lineageChangeNs);
    setRetention(view, rolledBack ? Retention.NONE : group.proof.retention());
    if (lineageChanged || retentions[view] != views.getRetention(view)) {
      codec.addRetention(view, historyId, retentions[view]);
    }
  }

  private void setRetention(int view, Retention retention) {
    Retention oldRetention = retentions[view];
    if (retention != oldRetention) {
      retentions[view] = retention;
      rolledBackViews.set(view, retention == Retention.NONE);
      views
          .getNode(view)
          .parents()
          .forEachInt(parent -> proofsByView[parent].replaceRetention(oldRetention, retention));
    }
  }

  private void addStatusRecord(int view) {
    Group group = groups[view];
    if (group.status == Status.FRESH && views.isStale(view)) {
      codec.addFresh(view);
    } else if (group.status == Status.STALE && !views.isStale(view)) {
      long proofWallClockMs =
          group.proof.hasTime()
              ? log.convertToWallClockMs(group.proof.timeNs())
              : inheritedProofWallClockMs;
      codec.addStale(view, proofWallClockMs);
    }
  }

  private long getLoggedProofWallClockMs(int view) {
    return views.isStale(view) ? views.getProofWallClockMs(view) : inheritedProofWallClockMs;
  }

  void close() {
    closed = true;
    tables.values().forEach(InputTable::close);
  }
}
