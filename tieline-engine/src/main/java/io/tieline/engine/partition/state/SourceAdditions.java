package io.tieline.engine.partition.state;

import io.tieline.api.ActorAddress;
import io.tieline.engine.partition.change.EditRecovery;
import io.tieline.engine.partition.change.PartitionEdit;
import io.tieline.runtime.wire.WireReader;
import io.tieline.runtime.wire.WireWriter;
import java.util.Arrays;
import java.util.HashSet;
import java.util.Set;
import java.util.function.ToLongFunction;

/**
 * Tells the successive devices of one source id apart, also between histories. A source's stamp
 * holds the version of the topology change that added it, and moves with it. That version is 0 for
 * a source of the initial topology, and for one that disk format 3 or earlier added.
 *
 * <p>A reconciliation repeats the additions of lost changes under a new version. Its stamps
 * therefore hold only a lower bound of the original version.
 */
public final class SourceAdditions {
  private static final long LOWER_BOUND_FLAG = 1;

  /** Whether the edit that is being applied was activated in disk format 4 or later. */
  public boolean stampsEdit;

  /** By handle. A handle beyond the array has the stamp 0. */
  private long[] stamps = new long[0];

  /** Returns whether a source with {@code liveStamp} is the one that had {@code storedStamp}. */
  public static boolean isSameDevice(long liveStamp, long storedStamp) {
    return liveStamp == storedStamp
        || ((liveStamp & LOWER_BOUND_FLAG) != 0 && storedStamp >> 1 >= liveStamp >> 1);
  }

  /** A removed source keeps its stamp until its handle is used again. */
  public long getStamp(int handle) {
    return handle < stamps.length ? stamps[handle] : 0;
  }

  /** Returns the stamps of the sources that {@code edit} adds without a state. */
  ToLongFunction<ActorAddress> createStamps(PartitionEdit edit) {
    EditRecovery recovery = edit.recovery();
    if (!stampsEdit || recovery == null) {
      long stamp = stampsEdit ? edit.versions().editVersion() << 1 : 0;
      return address -> stamp;
    }
    Set<ActorAddress> unarchivedActors = new HashSet<>(recovery.unarchivedActors());
    long firstLostVersion = edit.baseVersions().editVersion() + 1;
    return address ->
        (unarchivedActors.contains(address) ? 0 : firstLostVersion << 1) | LOWER_BOUND_FLAG;
  }

  void setStamp(int handle, long stamp) {
    if (stamp != getStamp(handle)) {
      if (handle >= stamps.length) {
        stamps = Arrays.copyOf(stamps, handle + handle / 8 + 1);
      }
      stamps[handle] = stamp;
    }
  }

  /** Writes runs of equal stamps, without the final run of zeros. */
  void writeSnapshot(WireWriter output) {
    int start = 0;
    for (int end = 1; end <= stamps.length; end++) {
      if (getStamp(end) != stamps[start]) {
        output.writeVarLong(end - start).writeVarLong(stamps[start]);
        start = end;
      }
    }
    output.writeVarLong(0);
  }

  /** Fills a new object, for a table of {@code handleCount} handles. */
  void restoreSnapshot(WireReader input, int handleCount) {
    int start = 0;
    for (int length = input.readIndex(handleCount + 1);
        length > 0;
        length = input.readIndex(handleCount - start + 1)) {
      stamps = stamps.length == 0 ? new long[handleCount] : stamps;
      Arrays.fill(stamps, start, start + length, input.readVarLong());
      start += length;
    }
  }
}
