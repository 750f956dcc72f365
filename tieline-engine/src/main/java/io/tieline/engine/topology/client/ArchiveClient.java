package io.tieline.engine.topology.client;

import io.tieline.engine.partition.change.ArchiveKey;
import io.tieline.engine.partition.change.ChangeCommands;
import io.tieline.engine.partition.change.ChangeStatus;
import io.tieline.engine.partition.change.PartitionEdit;
import io.tieline.protocol.admin.AdminClient;
import io.tieline.protocol.admin.AdminException;
import io.tieline.protocol.admin.AdminMethods;
import io.tieline.protocol.cluster.PartitionInfo;
import io.tieline.protocol.cluster.SiteMap;
import io.tieline.runtime.wire.WireReader;
import io.tieline.runtime.wire.WireWriter;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.zip.DataFormatException;
import java.util.zip.Deflater;
import java.util.zip.Inflater;

/**
 * Writes and reads the catalogs' archives. Every reachable site gets the edits of a change before
 * its commit, and a site keeps the states that it exports to another.
 */
public final class ArchiveClient {
  private static final int MAX_INFLATED_BYTES = 1 << 30;
  private static final int MAX_COPIED_CHANGE_BYTES = 4 << 20;

  /** A record below {@code minVersion} that {@code keys} lacks may have been evicted. */
  private record Listing(List<ArchiveKey> keys, long minVersion, List<Integer> lengths) {
    /** Omits the exports of a large change, which would evict the other sites' own. */
    List<ArchiveKey> listCopiedKeys() {
      Map<Long, Long> bytesByChangeId = new HashMap<>();
      for (int index = 0; index < keys.size(); index++) {
        bytesByChangeId.merge(keys.get(index).changeId(), (long) lengths.get(index), Long::sum);
      }
      return keys.stream()
          .filter(key ->
              key.kind() == ArchiveKey.Kind.EDITS
                  || bytesByChangeId.getOrDefault(key.changeId(), 0L) <= MAX_COPIED_CHANGE_BYTES)
          .toList();
    }
  }

  private final AdminClient admin;

  /** How to read each record that has been listed. */
  private final Map<ArchiveKey, Supplier<CompletableFuture<byte[]>>> readersByKey =
      new LinkedHashMap<>();

  private final Map<ArchiveKey, CompletableFuture<List<PartitionEdit>>> editsByKey =
      new HashMap<>();

  public ArchiveClient(AdminClient admin) {
    this.admin = admin;
  }

  /**
   * Only the edited sites must answer, so that a site can still change alone when it is cut off.
   */
  public CompletableFuture<?> writeEdits(
      List<SiteMap> sites, ChangeStatus change, Map<Integer, PartitionEdit> edits) {
    return admin
        .computeInBackground(() ->
            deflateBytes(
                new WireWriter()
                    .writeList(
                        edits.values(),
                        (writer, edit) ->
                            writer.writeBytes(edit.write(new WireWriter()).toByteArray()))
                    .toByteArray()))
        .thenCompose(bytes -> writeChunks(sites, change, List.copyOf(edits.keySet()), bytes));
  }

  private CompletableFuture<?> writeChunks(
      List<SiteMap> sites, ChangeStatus change, List<Integer> partitionIds, byte[] bytes) {
    return AdminClient.runForEach(
        sites,
        site -> {
          boolean edited =
              partitionIds.stream()
                  .anyMatch(id -> PartitionInfo.getSiteIndex(id) == site.getIndex());
          ArchiveClient writer =
              edited
                  ? this
                  : new ArchiveClient(admin.withRetryTimeout(PartitionClient.PROBE_TIMEOUT_NS));
          // The first chunk goes last, so that a site which lists it has all.
          CompletableFuture<Boolean> result = CompletableFuture.completedFuture(true);
          for (int position = (bytes.length - 1) / ChangeCommands.CHUNK_BYTES;
              position >= 0;
              position--) {
            ArchiveKey key =
                new ArchiveKey(
                    change.version(),
                    change.changeId(),
                    ArchiveKey.Kind.EDITS,
                    partitionIds,
                    position);
            int offset = position * ChangeCommands.CHUNK_BYTES;
            result =
                result.thenCompose(ignored ->
                    writer.writeRecord(
                        site,
                        key,
                        Arrays.copyOfRange(
                            bytes,
                            offset,
                            Math.min(bytes.length, offset + ChangeCommands.CHUNK_BYTES))));
          }
          return edited ? result : SiteProbe.convertToReachability(result);
        });
  }

  public CompletableFuture<Boolean> writeExport(SiteMap site, ArchiveKey key, byte[] export) {
    return export.length == 0
        ? CompletableFuture.completedFuture(true)
        : writeRecord(site, key, deflateBytes(export));
  }

  private CompletableFuture<Boolean> writeRecord(SiteMap site, ArchiveKey key, byte[] bytes) {
    return admin.callCatalog(
        site,
        AdminMethods.WRITE_ARCHIVE,
        key.write(new WireWriter()).writeBytes(bytes),
        reply -> true);
  }

  /** Learns which records {@code sites} have. The other read methods require this. */
  public CompletableFuture<?> listRecords(List<SiteMap> sites) {
    return AdminClient.runForEach(
        sites,
        site ->
            readListing(site)
                .thenAccept(listing ->
                    listing
                        .keys()
                        .forEach(
                            key -> readersByKey.putIfAbsent(key, () -> readRecord(site, key)))));
  }

  /** Returns a client that reads only the records which have been listed so far. */
  public ArchiveClient copyListing() {
    ArchiveClient copy = new ArchiveClient(admin);
    copy.readersByKey.putAll(readersByKey);
    return copy;
  }

  /**
   * Adds the exports that the partitions {@code originIds} retain. They replace the archived
   * exports of the same transfer, which have other chunks and may be evicted in part.
   */
  public CompletableFuture<?> listRetainedExports(
      PartitionClient partitions, List<Integer> originIds) {
    return AdminClient.runForEach(
        originIds,
        id ->
            partitions
                .callOwner(
                    id,
                    TopologyMethods.LIST_EXPORTS_METHOD,
                    new WireWriter(0),
                    reply -> reply.readList(ArchiveKey::read))
                .thenAccept(keys -> {
                  for (ArchiveKey key : keys) {
                    readersByKey
                        .keySet()
                        .removeIf(other ->
                            other.isSameChange(key)
                                && other.kind() == key.kind()
                                && other.partitionIds().equals(key.partitionIds()));
                  }
                  keys.forEach(
                      key -> readersByKey.put(key, () -> readRetainedExport(partitions, id, key)));
                }));
  }

  private static CompletableFuture<byte[]> readRetainedExport(
      PartitionClient partitions, int originId, ArchiveKey key) {
    return partitions
        .callOwner(
            originId,
            TopologyMethods.READ_EXPORT_METHOD,
            key.write(new WireWriter()),
            WireReader::readBytes)
        .thenApply(bytes -> {
          if (bytes.length == 0) {
            throw new AdminException(
                "partition "
                    + originId
                    + " has just released its exports of change "
                    + key.version());
          }
          return deflateBytes(bytes);
        });
  }

  private CompletableFuture<Listing> readListing(SiteMap site) {
    return admin.callCatalog(
        site,
        AdminMethods.LIST_ARCHIVE,
        new WireWriter(0),
        reply ->
            new Listing(
                reply.readList(ArchiveKey::read),
                reply.readVarLong(),
                reply.readList(WireReader::readVarInt)));
  }

  /**
   * Copies the records that {@code destination} lacks and has not evicted, in their order in {@code
   * source}.
   */
  public CompletableFuture<Boolean> copyRecords(SiteMap source, SiteMap destination) {
    return readListing(source)
        .thenCompose(offered ->
            readListing(destination)
                .thenCompose(stored -> {
                  Set<ArchiveKey> storedKeys = new HashSet<>(stored.keys());
                  return AdminClient.runInLanes(
                      offered.listCopiedKeys().stream()
                          .filter(key ->
                              key.version() >= stored.minVersion() && !storedKeys.contains(key))
                          .iterator(),
                      1,
                      key ->
                          readRecord(source, key)
                              .thenCompose(bytes -> writeRecord(destination, key, bytes)));
                }));
  }

  /**
   * Returns the changes with {@code version} that edit the partition, each as its first key. There
   * are several if a site has used the version again after a rollback.
   */
  public List<ArchiveKey> findChanges(int partitionId, long version) {
    return listLaterChanges(partitionId, version - 1).stream()
        .filter(key -> key.version() == version)
        .toList();
  }

  /** Like {@link #findChanges}, for every version above {@code version}. */
  public List<ArchiveKey> listLaterChanges(int partitionId, long version) {
    return readersByKey.keySet().stream()
        .filter(key ->
            key.version() > version
                && key.kind() == ArchiveKey.Kind.EDITS
                && key.position() == 0
                && key.partitionIds().contains(partitionId))
        .toList();
  }

  /** The result is empty if a part of the change has been evicted. */
  public CompletableFuture<Optional<PartitionEdit>> readEdit(ArchiveKey change, int partitionId) {
    return readChange(change)
        .thenApply(
            edits -> edits.stream().filter(edit -> edit.partitionId() == partitionId).findFirst());
  }

  /** Returns the edits of all partitions of {@code change}; none if it has been evicted. */
  public CompletableFuture<List<PartitionEdit>> readChange(ArchiveKey change) {
    return editsByKey.computeIfAbsent(change, this::readEdits);
  }

  private CompletableFuture<List<PartitionEdit>> readEdits(ArchiveKey change) {
    return readRecords(key -> key.isSameChange(change) && key.kind() == ArchiveKey.Kind.EDITS)
        .thenApply(chunks -> {
          WireWriter joined = new WireWriter();
          chunks.forEach(chunk -> joined.writeRaw(chunk, 0, chunk.length));
          return inflateBytes(joined.toByteArray())
              .map(bytes ->
                  new WireReader(bytes)
                      .readList(reader -> PartitionEdit.read(new WireReader(reader.readBytes()))))
              .orElse(List.of());
        });
  }

  /**
   * Reads what other sites exported to the partition in {@code change}, as far as it is still
   * archived.
   */
  public CompletableFuture<List<byte[]>> readExports(
      ArchiveKey change, ArchiveKey.Kind kind, int partitionId) {
    return readRecords(key ->
            key.isSameChange(change)
                && key.kind() == kind
                && key.partitionIds().indexOf(partitionId) == 0)
        .thenApply(records ->
            records.stream().map(ArchiveClient::inflateBytes).flatMap(Optional::stream).toList());
  }

  private CompletableFuture<List<byte[]>> readRecords(Predicate<ArchiveKey> filter) {
    return AdminClient.runForEach(
        readersByKey.keySet().stream()
            .filter(filter)
            .sorted(Comparator.comparingInt(ArchiveKey::position))
            .toList(),
        key -> Objects.requireNonNull(readersByKey.get(key)).get());
  }

  private CompletableFuture<byte[]> readRecord(SiteMap site, ArchiveKey key) {
    return admin.callCatalog(
        site, AdminMethods.READ_ARCHIVE, key.write(new WireWriter()), WireReader::readBytes);
  }

  private static byte[] deflateBytes(byte[] bytes) {
    WireWriter output = new WireWriter().writeVarLong(bytes.length);
    try (Deflater deflater = new Deflater(Deflater.BEST_SPEED)) {
      deflater.setInput(bytes);
      deflater.finish();
      byte[] buffer = new byte[8 << 10];
      while (!deflater.finished()) {
        output.writeRaw(buffer, 0, deflater.deflate(buffer));
      }
    }
    return output.toByteArray();
  }

  /** The result is empty if {@code deflated} is truncated. */
  private static Optional<byte[]> inflateBytes(byte[] deflated) {
    WireReader input = new WireReader(deflated);
    byte[] bytes = new byte[input.readIndex(MAX_INFLATED_BYTES)];
    try (Inflater inflater = new Inflater()) {
      inflater.setInput(deflated, input.getPosition(), input.getRemaining());
      return inflater.inflate(bytes) < bytes.length ? Optional.empty() : Optional.of(bytes);
    } catch (DataFormatException exception) {
      throw new IllegalArgumentException(
          "an archived record is not in the deflate format", exception);
    }
  }
}
