package io.tieline.engine.partition.owner;

import io.tieline.api.ActorAddress;
import io.tieline.engine.partition.change.ChangeStatus;
import io.tieline.engine.partition.entry.EntryType;
import io.tieline.engine.partition.replica.ChangeState;
import io.tieline.engine.partition.state.InputCodec;
import io.tieline.engine.partition.state.ViewTable;
import io.tieline.runtime.wire.WireWriter;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.function.IntConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Logs when a view that a topology change gave new inputs may stop being stale.
 *
 * <p>Readers keep the proofs from before the change, which say nothing about the new inputs. Once
 * the view has a proof from after the activation, its row satisfies all of those too. A view whose
 * inputs have only changed their partitions needs no later proof than the last that it gave. A view
 * that has moved here also needs a proof from after its former owner stopped, and gets a second
 * record for that; its parents wait only for the first.
 */
final class NewLinkMonitor {
  private final OwnerLog log;
  private final ViewTable views;
  private final ProofGroups groups;
  private final ChangeState change;
  private final Map<Integer, Long> proofBoundsNs;

  /** By view that has moved here: when this owner saw that its former owner had stopped. */
  private final Map<Integer, Long> releaseTimesNs = new HashMap<>();

  private @Nullable ChangeStatus checkedStatus;
  private long entryIndex;

  /** {@code proofBoundsNs} is the result of {@link RemoteInputs#onEditApplied}, or empty. */
  NewLinkMonitor(
      OwnerLog log,
      ViewTable views,
      ProofGroups groups,
      ChangeState change,
      Map<Integer, Long> proofBoundsNs) {
    this.proofBoundsNs = proofBoundsNs;
    this.log = log;
    this.views = views;
    this.groups = groups;
    this.change = change;
  }

  /** Call this after the proofs were renewed. */
  void proposeProvenViews() {
    if ((views.findUnprovenView(0) < 0 && views.findArrivingView(0) < 0)
        || !log.isApplied(entryIndex)) {
      return;
    }
    recordReleases();
    WireWriter records = new WireWriter();
    IntConsumer recordWriter =
        view -> {
          if (!log.isEntryFull(records)) {
            InputCodec.writeProven(records, view);
          }
        };
    for (int view = views.findUnprovenView(0); view >= 0; view = views.findUnprovenView(view + 1)) {
      if (getProofNs(view) >= proofBoundsNs.getOrDefault(view, log.getGraphStartNs())) {
        recordWriter.accept(view);
      }
    }
    // A release is later than the start, so an unproven view already has its first record above.
    for (int view = views.findArrivingView(0); view >= 0; view = views.findArrivingView(view + 1)) {
      if (getProofNs(view) >= releaseTimesNs.getOrDefault(view, Long.MAX_VALUE)) {
        recordWriter.accept(view);
      }
    }
    if (records.getLength() > 0) {
      entryIndex = Math.max(entryIndex, log.proposeEntry(EntryType.INPUTS, records));
    }
  }

  private void recordReleases() {
    if (change.getStatus().equals(checkedStatus)) {
      return;
    }
    checkedStatus = change.getStatus();
    Set<ActorAddress> unreleased = new HashSet<>(change.listUnreleasedArrivals());
    for (int view = views.findArrivingView(0); view >= 0; view = views.findArrivingView(view + 1)) {
      if (!unreleased.contains(views.getNode(view).address())) {
        releaseTimesNs.putIfAbsent(view, log.getNowNs());
      }
    }
  }

  private long getProofNs(int view) {
    return groups.getProof(groups.getViewGroup(view).getNumber()).timeNs();
  }
}
