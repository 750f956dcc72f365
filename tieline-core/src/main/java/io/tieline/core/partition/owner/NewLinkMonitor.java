package io.tieline.core.partition.owner;

import io.tieline.core.partition.state.EntryType;
import io.tieline.core.partition.state.InputCodec;
import io.tieline.core.partition.state.ViewTable;
import io.tieline.protocol.wire.WireWriter;

/**
 * Logs when a view that a topology change gave new inputs may stop being stale.
 *
 * <p>Readers keep the proofs from before the change, which say nothing about the new inputs. Once
 * the view has a proof from after this owner started, its row satisfies all of those too.
 */
final class NewLinkMonitor {
  private final OwnerLog log;
  private final ViewTable views;
  private final ProofGroups groups;
  private long entryIndex;

  NewLinkMonitor(OwnerLog log, ViewTable views, ProofGroups groups) {
    this.log = log;
    this.views = views;
    this.groups = groups;
  }

  /** Call this after the proofs were renewed. */
  void proposeProvenViews() {
    if (views.findUnprovenView(0) < 0 || !log.isApplied(entryIndex)) {
      return;
    }
    InputCodec codec = new InputCodec(views);
    WireWriter records = new WireWriter();
    for (int view = views.findUnprovenView(0); view >= 0; view = views.findUnprovenView(view + 1)) {
      if (groups.getProof(groups.getViewGroup(view).getNumber()).timeNs() >= log.getStartNs()) {
        codec.addProven(view);
        codec.writeBlock(records);
      }
    }
    if (records.getLength() > 0) {
      entryIndex = Math.max(entryIndex, log.proposeEntry(EntryType.INPUTS, records));
    }
  }
}
