package io.tieline.protocol.link;

import io.tieline.api.ActorAddress;
import org.jspecify.annotations.Nullable;

/**
 * One slot of a {@link CopyTable}: the newest known row of an actor.
 *
 * <p>The copy also keeps the row that was last published, as the base of delta coding. All links of
 * the actor share it, so a link stores only a version; a link at another version gets the full row.
 */
public final class Copy {
  /** The version of a subscriber that holds no row. */
  public static final long NO_VERSION = -1;

  private static final long[] NO_ROW = {};

  final CopyTable table;
  final ActorAddress address;
  final int slot;

  int referenceCount;

  /** The references that need every change at once; the others only keep the copy available. */
  int foregroundCount;

  /** Whether the upstream is asked for slow sweeps. It follows {@link #foregroundCount} lazily. */
  boolean background;

  long releasedNs;
  RowTable.State state = RowTable.State.PENDING;
  long version = NO_VERSION;
  long[] row = NO_ROW;
  long baseVersion = NO_VERSION;
  long[] baseRow = NO_ROW;

  /** Whether a delta-coding publisher has sent the present version. */
  boolean published;

  /** Null unless the state is present. */
  @Nullable ProofGroup group;

  /** The head of the list of links that serve this copy. */
  @Nullable PublishedLink firstLink;

  @Nullable ActorTracker tracker;

  /** The upstream's number for this copy: the owner's slot, or the serial of the subscription. */
  int upstreamId;

  /** Whether the upstream channel has answered the subscription with that serial. */
  boolean confirmed;

  Copy(CopyTable table, ActorAddress address, int slot) {
    this.table = table;
    this.address = address;
    this.slot = slot;
  }

  public ActorAddress getAddress() {
    return address;
  }

  public long getVersion() {
    return version;
  }

  /** Returns the row in {@link RowLayout}. The array changes with the next version. */
  public long[] getRow() {
    return row;
  }

  public Proof getProof() {
    return group == null ? Proof.NONE : group.proof;
  }

  /** Sets the version and returns the row, which the caller updates in place. */
  long[] beginUpdate(long newVersion, int length) {
    if (published) {
      published = false;
      baseVersion = version;
      if (baseRow.length != row.length) {
        baseRow = new long[row.length];
      }
      System.arraycopy(row, 0, baseRow, 0, row.length);
    }
    if (row.length != length) {
      row = new long[length];
    }
    version = newVersion;
    return row;
  }
}
