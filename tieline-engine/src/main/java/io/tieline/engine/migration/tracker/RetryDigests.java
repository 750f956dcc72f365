package io.tieline.engine.migration.tracker;

import static io.tieline.engine.migration.tracker.DigestTable.HASH_BITS;
import static io.tieline.engine.migration.tracker.DigestTable.HASH_BYTES;
import static io.tieline.engine.migration.tracker.DigestTable.HASH_MASK;

import io.tieline.protocol.ingest.EventBatchCodec;
import io.tieline.runtime.wire.WireReader;
import io.tieline.runtime.wire.WireWriter;
import java.util.ArrayDeque;
import java.util.BitSet;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Map;
import java.util.TreeSet;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * The digests of the latest saved events of sources whose young pages {@link GapRetention} may
 * compact. They decide a retry whose identity the history no longer has. Replicated state.
 */
final class RetryDigests {
  /** Covers a router's unanswered events of one kind, and 1,024 others of the same source. */
  private static final int DIGESTS_PER_SOURCE =
      EventBatchCodec.MAX_UNANSWERED_EVENTS_PER_SOURCE + 1024;

  private static final int CHUNK_CAPACITY = 64;
  private static final int MAX_CHUNKS_PER_SOURCE = DIGESTS_PER_SOURCE / CHUNK_CAPACITY + 1;

  /** The partition's limit: 4 MiB of digests. */
  private static final int MAX_CHUNK_COUNT = 8192;

  private static final long RECORDING_MS = TimeUnit.MINUTES.toMillis(1);
  private static final long RETENTION_MS = TimeUnit.MINUTES.toMillis(10);

  /** Successive digests of one source. */
  private static final class Chunk {
    final long creationMs;
    final long[] digests = new long[CHUNK_CAPACITY];
    int count;
    long minDigest = Long.MAX_VALUE;
    long maxDigest = Long.MIN_VALUE;

    Chunk(long creationMs) {
      this.creationMs = creationMs;
    }

    void addDigest(long digest) {
      digests[count++] = digest;
      minDigest = Math.min(minDigest, digest);
      maxDigest = Math.max(maxDigest, digest);
    }

    boolean containsDigest(long digest) {
      for (int index = 0; digest >= minDigest && digest <= maxDigest && index < count; index++) {
        if (digests[index] == digest) {
          return true;
        }
      }
      return false;
    }

    void writeChunk(WireWriter output) {
      output.writeSignedVarLong(creationMs).writeVarLong(count);
      long key = 0;
      for (int index = 0; index < count; index++) {
        output.writeSignedVarLong((digests[index] >>> HASH_BITS) - key);
        output.writeUnsigned(digests[index] & HASH_MASK, HASH_BYTES);
        key = digests[index] >>> HASH_BITS;
      }
    }

    static Chunk readChunk(WireReader input) {
      Chunk chunk = new Chunk(input.readSignedVarLong());
      long key = 0;
      for (int count = input.readIndex(CHUNK_CAPACITY + 1L); count > 0; count--) {
        key += input.readSignedVarLong();
        chunk.addDigest(key << HASH_BITS | input.readUnsigned(HASH_BYTES));
      }
      return chunk;
    }
  }

  /** A source with at least one chunk. */
  private static final class Source {
    final int handle;
    final ArrayDeque<Chunk> chunks = new ArrayDeque<>();

    /** The wall-clock time of the last {@link #startRecording}. */
    long recordingStartMs;

    Source(int handle) {
      this.handle = handle;
    }

    long getOldestMs() {
      return chunks.getFirst().creationMs;
    }
  }

  private final Map<Integer, Source> sourcesByHandle = new HashMap<>();

  /** The order in which the sources lose their first chunk. */
  private final TreeSet<Source> sourcesByAge =
      new TreeSet<>(
          Comparator.comparingLong(Source::getOldestMs).thenComparingInt(source -> source.handle));

  /** The keys of {@link #sourcesByHandle}, which spares the common event a look-up. */
  private final BitSet handles = new BitSet();

  private int chunkCount;
  private long wallClockMs;

  void startBatch(long batchWallClockMs) {
    wallClockMs = batchWallClockMs;
    while (chunkCount > 0 && wallClockMs - sourcesByAge.first().getOldestMs() > RETENTION_MS) {
      removeFirstChunk(sourcesByAge.first());
    }
  }

  /** Makes {@link #addDigest} keep the digests of {@code handle} for {@link #RECORDING_MS}. */
  void startRecording(int handle) {
    Source source = findSource(handle);
    if (source == null) {
      source = addChunk(handle, new Chunk(wallClockMs));
    }
    source.recordingStartMs = wallClockMs;
    limitChunkCount();
  }

  void addDigest(int handle, long digest) {
    Source source = findSource(handle);
    if (source == null || Math.abs(wallClockMs - source.recordingStartMs) > RECORDING_MS) {
      return;
    }
    Chunk last = source.chunks.getLast();
    // A chunk expires by its creation time, so an old one gets no further digest.
    if (last.count == CHUNK_CAPACITY || wallClockMs - last.creationMs > RECORDING_MS) {
      addChunk(handle, new Chunk(wallClockMs));
    }
    source.chunks.getLast().addDigest(digest);
    limitChunkCount();
  }

  boolean containsDigest(int handle, long digest) {
    Source source = findSource(handle);
    if (source != null) {
      for (Chunk chunk : source.chunks) {
        if (chunk.containsDigest(digest)) {
          return true;
        }
      }
    }
    return false;
  }

  void removeSource(int handle) {
    Source source = findSource(handle);
    while (source != null && !source.chunks.isEmpty()) {
      removeFirstChunk(source);
    }
  }

  private @Nullable Source findSource(int handle) {
    return handles.get(handle) ? sourcesByHandle.get(handle) : null;
  }

  /** Returns the source of {@code handle}. The caller must call {@link #limitChunkCount}. */
  private Source addChunk(int handle, Chunk chunk) {
    Source source = sourcesByHandle.computeIfAbsent(handle, Source::new);
    source.chunks.add(chunk);
    chunkCount++;
    sourcesByAge.add(source);
    handles.set(handle);
    if (source.chunks.size() > MAX_CHUNKS_PER_SOURCE) {
      removeFirstChunk(source);
    }
    return source;
  }

  private void limitChunkCount() {
    while (chunkCount > MAX_CHUNK_COUNT) {
      removeFirstChunk(sourcesByAge.first());
    }
  }

  private void removeFirstChunk(Source source) {
    sourcesByAge.remove(source);
    source.chunks.removeFirst();
    chunkCount--;
    if (source.chunks.isEmpty()) {
      sourcesByHandle.remove(source.handle);
      handles.clear(source.handle);
    } else {
      sourcesByAge.add(source);
    }
  }

  /** Writes nothing if {@code handle} has no digests. */
  void writeSource(int handle, WireWriter output) {
    Source source = findSource(handle);
    if (source != null) {
      output.writeSignedVarLong(source.recordingStartMs).writeVarLong(source.chunks.size());
      source.chunks.forEach(chunk -> chunk.writeChunk(output));
    }
  }

  /** {@code handle} must have no digests. */
  void readSource(int handle, WireReader input) {
    long recordingStartMs = input.readSignedVarLong();
    for (int count = input.readIndex(MAX_CHUNKS_PER_SOURCE + 1L); count > 0; count--) {
      addChunk(handle, Chunk.readChunk(input)).recordingStartMs = recordingStartMs;
    }
    limitChunkCount();
  }

  void writeSnapshot(WireWriter output) {
    output.writeVarLong(sourcesByAge.size());
    sourcesByAge.forEach(source -> writeSource(source.handle, output.writeVarLong(source.handle)));
  }

  /** No source may have digests. All handles are below {@code handleLimit}. */
  void restoreSnapshot(WireReader input, int handleLimit) {
    for (int count = input.readIndex(MAX_CHUNK_COUNT + 1L); count > 0; count--) {
      readSource(input.readIndex(handleLimit), input);
    }
  }
}
