package io.tieline.core.partition.owner;

import io.tieline.core.partition.state.ChangeState;
import io.tieline.core.partition.state.EntryType;
import io.tieline.core.partition.state.InputCodec;
import io.tieline.core.partition.state.ViewTable;
import io.tieline.protocol.wire.WireWriter;
import java.util.BitSet;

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
  private final ChangeState change;

  /** Views that have moved here. They need a proof from after their former owners stopped. */
  private final BitSet arrivedViews = new BitSet();

  private long releaseNs = Long.MAX_VALUE;
  private long entryIndex;

  NewLinkMonitor(OwnerLog log, ViewTable views, ProofGroups groups, ChangeState change) {
    this.log = log;
    this.views = views;
    this.groups = groups;
    this.change = change;
    change.listUnreleasedArrivals().stream()
        .mapToInt(views::findOwnedView)
        .filter(view -> view >= 0)
        .forEach(arrivedViews::set);
  }

  /** Call this after the proofs were renewed. */
  void proposeProvenViews() {
    if (views.findUnprovenView(0) < 0 || !log.isApplied(entryIndex)) {
      return;
    }
    if (releaseNs == Long.MAX_VALUE && change.listUnreleasedArrivals().isEmpty()) {
      releaseNs = log.getNowNs();
    }
    InputCodec codec = new InputCodec(views);
    WireWriter records = new WireWriter();
    for (int view = views.findUnprovenView(0); view >= 0; view = views.findUnprovenView(view + 1)) {
      if (groups.getProof(groups.getViewGroup(view).getNumber()).timeNs()
          >= (arrivedViews.get(view) ? releaseNs : log.getStartNs())) {
        codec.addProven(view);
        codec.writeBlock(records);
      }
    }
    if (records.getLength() > 0) {
      entryIndex = Math.max(entryIndex, log.proposeEntry(EntryType.INPUTS, records));
    }
  }
}
