package io.tieline.engine.recording;

import io.tieline.runtime.wire.WireReader;
import io.tieline.runtime.wire.WireWriter;
import java.util.List;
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
   * same {@code topologyVersion}.
   */
  public record DepartedView(
      long key, long topologyVersion, boolean removed, List<Long> parentKeys, long unixMs) {
    WireWriter write(WireWriter output) {
      output.writeLong(key).writeVarLong(topologyVersion).writeBoolean(removed);
      return output.writeList(parentKeys, WireWriter::writeLong).writeVarLong(unixMs);
    }

    static DepartedView read(WireReader input) {
      return new DepartedView(
          input.readLong(),
          input.readVarLong(),
          input.readBoolean(),
          input.readList(WireReader::readLong),
          input.readVarLong());
    }
  }

  /** Any thread may read it. */
  public record Snapshot(List<MovedSource> sources, List<DepartedView> views) {}

  private final SortedMap<Long, MovedSource> sources = new TreeMap<>();
  private final SortedMap<Long, DepartedView> views = new TreeMap<>();
  private @Nullable Snapshot snapshot;

  public Snapshot getSnapshot() {
    if (snapshot == null) {
      snapshot = new Snapshot(List.copyOf(sources.values()), List.copyOf(views.values()));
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

  public void putView(DepartedView view) {
    views.put(view.key(), view);
    snapshot = null;
  }

  public void removeActor(long key) {
    if (sources.remove(key) != null || views.remove(key) != null) {
      snapshot = null;
    }
  }

  public void removeExpiredLinks(long nowMs) {
    sources.values().removeIf(source -> source.unixMs() < nowMs - RETENTION_MS);
    views.values().removeIf(view -> view.unixMs() < nowMs - RETENTION_MS);
    snapshot = null;
  }

  void writeSnapshot(WireWriter output) {
    output.writeList(
        sources.values(), (writer, source) -> source.write(writer.writeLong(source.key())));
    output.writeList(views.values(), (writer, view) -> view.write(writer));
  }

  void restoreSnapshot(WireReader input) {
    input.readList(reader -> MovedSource.read(reader.readLong(), reader)).forEach(this::putSource);
    input.readList(DepartedView::read).forEach(this::putView);
  }
}
