package io.tieline.engine.rule.book;

import io.tieline.api.ActorAddress;
import io.tieline.runtime.wire.WireReader;
import io.tieline.runtime.wire.WireWriter;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.stream.LongStream;

/** The views below the {@link Rule#below} of a wildcard rule, by the hashes of their ids. */
public final class ViewSet {
  static final ViewSet EMPTY = new ViewSet(0, LongStream.empty());

  /** Of two sets for one rule, the one with the higher revision is in force. */
  public final long revision;

  /** In ascending order. */
  private final long[] hashes;

  public ViewSet(long revision, LongStream hashes) {
    this.revision = revision;
    this.hashes = hashes.sorted().distinct().toArray();
  }

  public static long hashView(ActorAddress view) {
    byte[] id = view.id().getBytes(StandardCharsets.UTF_8);
    return ShedBaseline.hashId(id, id.length);
  }

  boolean containsView(ActorAddress view) {
    return containsHash(hashView(view));
  }

  public boolean containsHash(long hash) {
    return Arrays.binarySearch(hashes, hash) >= 0;
  }

  public LongStream streamHashes() {
    return Arrays.stream(hashes);
  }

  public boolean hasSameViews(ViewSet other) {
    return Arrays.equals(hashes, other.hashes);
  }

  ViewSet selectNewer(ViewSet other) {
    int order = Long.compare(revision, other.revision);
    return (order == 0 ? Arrays.compare(hashes, other.hashes) : order) >= 0 ? this : other;
  }

  void write(WireWriter output) {
    output.writeVarLong(revision).writeVarLong(hashes.length).writeLongs(hashes, 0, hashes.length);
  }

  static ViewSet read(WireReader input) {
    long revision = input.readVarLong();
    long[] hashes = new long[input.readCount()];
    input.readLongs(hashes, 0, hashes.length);
    return new ViewSet(revision, Arrays.stream(hashes));
  }
}
