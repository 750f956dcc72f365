package io.tieline.engine.recording;

import io.tieline.runtime.wire.WireReader;
import io.tieline.runtime.wire.WireWriter;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What a reader needs to attribute an event to the present topology, although the event names the
 * parent of its own time. Actors are {@linkplain EventRows#computeKey keys}.
 */
public final class FormerLinks {
  /** No event is kept longer. */
  private static final long RETENTION_MS = 401 * 86_400_000L;

  /** A source of this partition that has had other parents. It moves with the source. */
  public record MovedSource(long key, long parentKey, List<Long> formerParentKeys, long unixMs) {
    /** Returns the record of the source below {@code newParentKey}, from {@code nowMs} on. */
    public MovedSource withParent(long newParentKey, long nowMs) {
      return newParentKey == parentKey
          ? this
          : new MovedSource(
              key,
              newParentKey,
              Stream.concat(formerParentKeys.stream(), Stream.of(parentKey))
                  .filter(former -> former != newParentKey)
                  .toList(),
              nowMs);
    }

    public WireWriter write(WireWriter output) {
      return output
          .writeLong(parentKey)
          .writeList(formerParentKeys, WireWriter::writeLong)
          .writeVarLong(unixMs);
    }

    public static MovedSource read(long key, WireReader input) {
      return new MovedSource(
          key, input.readLong(), input.readList(WireReader::readLong), input.readVarLong());
    }
  }

  /**
   * A view or remote input that a change has taken from this partition. Only its owner knows that
   * it was removed, and only the partitions that linked it know its parents. Their records have the
   * same {@code topologyVersion}. No event of a removed view is recorded after {@code unixMs}.
   */
  public record DepartedView(
      long key, long topologyVersion, boolean removed, List<Long> parentKeys, long unixMs) {
    public WireWriter write(WireWriter output) {
      output.writeLong(key).writeVarLong(topologyVersion).writeBoolean(removed);
      return output.writeList(parentKeys, WireWriter::writeLong).writeVarLong(unixMs);
    }

    public static DepartedView read(WireReader input) {
      return new DepartedView(
          input.readLong(),
          input.readVarLong(),
          input.readBoolean(),
          input.readList(WireReader::readLong),
          input.readVarLong());
    }
  }

  /**
   * The sources that one change has removed. None of their events is recorded after {@code unixMs}.
   *
   * @param movedSources the last records of those that have had other parents
   */
  @SuppressWarnings("ArrayRecordComponent")
  public record SourceRemoval(long unixMs, long[] keys, List<MovedSource> movedSources) {
    static void write(WireWriter output, SourceRemoval removal) {
      output.writeVarLong(removal.unixMs).writeVarLong(removal.keys.length);
      output.writeLongs(removal.keys, 0, removal.keys.length);
      output.writeList(removal.movedSources, FormerLinks::writeSource);
    }

    static SourceRemoval read(WireReader input) {
      long unixMs = input.readVarLong();
      long[] keys = new long[input.readCount()];
      input.readLongs(keys, 0, keys.length);
      return new SourceRemoval(unixMs, keys, input.readList(FormerLinks::readSource));
    }
  }

  /** Any thread may read it. */
  public record Snapshot(
      List<MovedSource> sources, List<DepartedView> views, List<SourceRemoval> removals) {}

  private final SortedMap<Long, MovedSource> sources = new TreeMap<>();
  private final List<DepartedView> views = new ArrayList<>();
  private final List<SourceRemoval> removals = new ArrayList<>();
  private @Nullable Snapshot snapshot;

  public Snapshot getSnapshot() {
    if (snapshot == null) {
      snapshot =
          new Snapshot(List.copyOf(sources.values()), List.copyOf(views), List.copyOf(removals));
    }
    return snapshot;
  }

  /** Returns the record of a source below {@code parentKey}, also if it has never moved. */
  public MovedSource getSource(long key, long parentKey) {
    MovedSource source = sources.get(key);
    return source != null ? source : new MovedSource(key, parentKey, List.of(), 0);
  }

  public void putSource(MovedSource source) {
    if (!source.formerParentKeys().isEmpty()) {
      sources.put(source.key(), source);
      snapshot = null;
    }
  }

  public void addView(DepartedView view) {
    views.add(view);
    snapshot = null;
  }

  /** Call this before {@link #removeSource}, for the sources that leave the topology. */
  public void addRemoval(long[] keys, long unixMs) {
    if (keys.length > 0) {
      List<MovedSource> movedSources =
          Arrays.stream(keys).mapToObj(sources::get).filter(Objects::nonNull).toList();
      removals.add(new SourceRemoval(unixMs, keys, movedSources));
      snapshot = null;
    }
  }

  void removeSource(long key) {
    if (sources.remove(key) != null) {
      snapshot = null;
    }
  }

  public void removeExpiredLinks(long nowMs) {
    sources.values().removeIf(source -> source.unixMs() < nowMs - RETENTION_MS);
    views.removeIf(view -> view.unixMs() < nowMs - RETENTION_MS);
    removals.removeIf(removal -> removal.unixMs() < nowMs - RETENTION_MS);
    snapshot = null;
  }

  void writeSnapshot(WireWriter output) {
    output.writeList(sources.values(), FormerLinks::writeSource);
    output.writeList(views, (writer, view) -> view.write(writer));
    output.writeList(removals, SourceRemoval::write);
  }

  void restoreSnapshot(WireReader input) {
    input.readList(FormerLinks::readSource).forEach(this::putSource);
    views.addAll(input.readList(DepartedView::read));
    removals.addAll(input.readList(SourceRemoval::read));
  }

  private static void writeSource(WireWriter output, MovedSource source) {
    source.write(output.writeLong(source.key()));
  }

  private static MovedSource readSource(WireReader input) {
    return MovedSource.read(input.readLong(), input);
  }
}
