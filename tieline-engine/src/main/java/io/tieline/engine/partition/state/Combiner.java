package io.tieline.engine.partition.state;

import io.tieline.api.ActorSchema;
import io.tieline.protocol.link.PartialLayout;
import io.tieline.protocol.link.RowLayout;
import java.util.Arrays;
import java.util.function.IntToLongFunction;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Computes a partial aggregate from the published rows of its members. The row depends only on
 * those rows, and its version is the highest of theirs, so every owner computes the same.
 */
public final class Combiner {
  private static final long ENGINE_MASK = (1L << RowLayout.FIRST_FIELD) - 1;

  /** The view indexes of the members that the partition has. */
  final int[] members;

  /** Whether {@link Combiners} has queued {@link #listener}. */
  boolean changed;

  Runnable listener = () -> {};

  private final ViewLayout layout;
  private final boolean complete;
  private final Contribution actual;

  /** Has only the fields that are not inherited. */
  private final Contribution ifStale;

  private final long[] engineValues = new long[RowLayout.FIRST_FIELD];
  private final ViewTable views;
  private long version;

  /** Whether all members must be accumulated again before the row is read. */
  private boolean outdated = true;

  /** {@code layout} is the parent's, and {@code complete} says that no member is missing. */
  Combiner(ViewTable views, ViewLayout layout, int[] members, boolean complete) {
    this.views = views;
    this.layout = layout;
    this.members = members;
    this.complete = complete;
    // The departure of a member has changed the row, and has raised no other member's version.
    version = complete ? 0 : views.relinkVersion;
    actual = new Contribution(layout);
    ifStale = new Contribution(layout);
  }

  /** Returns the {@link PartialLayout#TOPOLOGY_DIGEST} of members with these topology versions. */
  static long computeDigest(int[] members, IntToLongFunction topologyVersions) {
    long digest = 0;
    for (int member : members) {
      long topologyVersion = topologyVersions.applyAsLong(member);
      if (topologyVersion == RowLayout.MIXED_TOPOLOGY) {
        return RowLayout.MIXED_TOPOLOGY;
      }
      digest = (digest + Math.abs(topologyVersion)) * 0x9E3779B97F4A7C15L;
      digest ^= digest >>> 29;
    }
    return digest >>> 1;
  }

  /** Returns whether the partition has every member, and had all of them at the start. */
  public boolean hasAllMembers() {
    return complete && streamMembers().noneMatch(views.getLinks()::isRemote);
  }

  public IntStream streamMembers() {
    return Arrays.stream(members);
  }

  /** Replaces the contribution of a member, whose rows differ at {@code changedMask}. */
  void replaceMember(long changedMask, ViewInput oldRow, ViewInput newRow) {
    outdated |= (changedMask & 1L << RowLayout.TOPOLOGY_VERSION) != 0;
    if (outdated) {
      return;
    }
    version = Math.max(version, newRow.getVersion());
    if ((changedMask & ENGINE_MASK) != 0 || oldRow.isCutOff() != newRow.isCutOff()) {
      addCounts(ViewAccumulator.RETRACT, oldRow);
      addCounts(ViewAccumulator.ADD, newRow);
    }
    for (long mask = changedMask >>> RowLayout.FIRST_FIELD & layout.inheritedMask();
        mask != 0;
        mask &= mask - 1) {
      int field = Long.numberOfTrailingZeros(mask);
      actual.replaceValue(field, oldRow.get(field), newRow.get(field));
    }
    try {
      addInput(ViewAccumulator.RETRACT, oldRow);
      addInput(ViewAccumulator.ADD, newRow);
    } catch (Throwable exception) {
      // The parent's code must not stop the members' partition. updateRow meets it again.
      outdated = true;
    }
  }

  private void addInput(int sign, ViewInput member) {
    actual.sign = sign;
    ifStale.sign = sign;
    layout.type().addInput(member, actual);
    layout.type().addInput(member.asStale(), ifStale);
  }

  private void addCounts(int sign, ViewInput member) {
    for (int index = RowLayout.SOURCE_COUNT; index < RowLayout.FIRST_FIELD; index++) {
      engineValues[index] += sign * member.getRowValue(index);
    }
    if (member.isStale()) {
      engineValues[PartialLayout.STATUS_COUNTS] += sign;
    } else if (member.getRowValue(RowLayout.FLAGS) != 0
        || member.getRowValue(RowLayout.UNREACHABLE_COUNT) != 0) {
      engineValues[PartialLayout.STATUS_COUNTS] += (long) sign << Integer.SIZE;
    }
  }

  /** Makes the row exact. Returns what the parent's type has thrown, if there is no row. */
  public @Nullable Throwable updateRow() {
    if (outdated || ((actual.inexactMask | ifStale.inexactMask) & ~layout.inheritedMask()) != 0) {
      outdated = true;
      try {
        accumulateMembers();
      } catch (Throwable exception) {
        return exception;
      }
      outdated = false;
    } else if (actual.inexactMask != 0) {
      scanInheritedFields(actual.inexactMask);
    }
    return null;
  }

  private void accumulateMembers() {
    Arrays.fill(engineValues, 0);
    actual.clearFields(layout.fieldMask());
    ifStale.clearFields(layout.fieldMask());
    for (int member : members) {
      ViewInput scannedMember = views.getPublishedInput(member);
      version = Math.max(version, scannedMember.getVersion());
      addCounts(ViewAccumulator.ADD, scannedMember);
      addInput(ViewAccumulator.ADD, scannedMember);
      for (long mask = layout.inheritedMask(); mask != 0; mask &= mask - 1) {
        int field = Long.numberOfTrailingZeros(mask);
        actual.replaceValue(field, ActorSchema.NULL, scannedMember.get(field));
      }
    }
    engineValues[PartialLayout.TOPOLOGY_DIGEST] =
        complete
            ? computeDigest(
                members,
                member -> views.getPublishedInput(member).getRowValue(RowLayout.TOPOLOGY_VERSION))
            : RowLayout.MIXED_TOPOLOGY;
  }

  private void scanInheritedFields(long fieldMask) {
    actual.clearFields(fieldMask);
    for (long mask = fieldMask; mask != 0; mask &= mask - 1) {
      int field = Long.numberOfTrailingZeros(mask);
      long[] column = views.columns.getColumn(field);
      for (int member : members) {
        actual.replaceValue(field, ActorSchema.NULL, column[member]);
      }
    }
  }

  /** Returns the version after {@link #updateRow}; 0 without members. */
  public long getVersion() {
    return version;
  }

  /** Copies the row in {@link PartialLayout} after {@link #updateRow}, and returns its length. */
  public int readRow(long[] destination) {
    System.arraycopy(engineValues, 0, destination, 0, engineValues.length);
    for (int field = 0; field < layout.fieldCount(); field++) {
      int index = PartialLayout.getFieldIndex(field);
      destination[index] = actual.values[field];
      destination[index + 1] =
          (layout.inheritedMask() >>> field & 1) != 0
              ? 0
              : ifStale.values[field] - actual.values[field];
    }
    return PartialLayout.getFieldIndex(layout.fieldCount());
  }
}
