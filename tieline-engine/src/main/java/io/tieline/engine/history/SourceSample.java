package io.tieline.engine.history;

import io.tieline.api.ActorAddress;
import io.tieline.protocol.admin.AdminClient;
import io.tieline.protocol.cluster.ClusterMap;
import io.tieline.protocol.cluster.MapCodec;
import io.tieline.runtime.Role;
import io.tieline.runtime.control.ControlCallback;
import io.tieline.runtime.control.ControlServer;
import io.tieline.runtime.wire.WireWriter;
import io.tieline.store.Segment;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntFunction;
import java.util.function.Predicate;

/**
 * The sources of randomly drawn bytes of a partition's stored readings. Report intervals and ages
 * differ, so the number of some sources says nothing about their share of the history.
 *
 * @param drawCount includes the draws of sources that have left the partition
 * @param draws each has the address of a source, and that of its view
 */
public record SourceSample(int drawCount, List<List<ActorAddress>> draws) {
  /** The request is a partition id. Only its owner answers, with a sample. */
  private static final String METHOD = "history.sample-sources";

  private static final int DRAW_COUNT = 1_024;

  /** The owner may read the index of a segment for each draw. This allows it 16 s more. */
  private static final int ALLOWANCE_BYTES = 2_000_000;

  private static final int STANDARD_DEVIATION_COUNT = 3;

  /** Returns the address of a source of a partition on this node, and then that of its view. */
  public interface AddressResolver {
    List<ActorAddress> listAddresses(int partitionId, int handle);
  }

  private record Position(Segment segment, double fraction) {}

  /** Retries until the owner of {@code partitionId} has answered. */
  public static CompletableFuture<SourceSample> readSample(
      AdminClient admin, ClusterMap map, int partitionId) {
    return admin.retryStep(
        "measure the stored readings of partition " + partitionId,
        attempt ->
            admin.runAtOwner(
                map,
                Objects.requireNonNull(map.findPartition(partitionId)),
                owner ->
                    admin.call(
                        owner.endpoint(),
                        METHOD,
                        new WireWriter().writeVarLong(partitionId),
                        ALLOWANCE_BYTES,
                        reply ->
                            new SourceSample(
                                reply.readVarInt(),
                                reply.readList(input -> input.readList(MapCodec::readAddress))))));
  }

  /**
   * Returns the share of the draws for which {@code filter} accepts the source's address or its
   * view's. Without a draw it is 0.
   */
  public double measureShare(Predicate<ActorAddress> filter) {
    return (double) draws.stream().filter(draw -> draw.stream().anyMatch(filter)).count()
        / Math.max(1, drawCount);
  }

  /** Returns a probable upper bound on {@link #measureShare}. Without a draw it is 1. */
  public double estimateShare(Predicate<ActorAddress> filter) {
    if (drawCount == 0) {
      return 1;
    }
    double share = measureShare(filter);
    return Math.min(
        1, share + STANDARD_DEVIATION_COUNT * Math.sqrt(share * (1 - share) / drawCount));
  }

  public static void registerMethod(
      ControlServer server, HistoryService service, AddressResolver resolver) {
    server.register(
        METHOD,
        Role.ADMIN,
        (request, reply) -> drawSample(service, resolver, request.readVarInt(), reply));
  }

  private static void drawSample(
      HistoryService service, AddressResolver resolver, int partitionId, ControlCallback reply) {
    PartitionHistory history = service.findHistory(partitionId);
    if (history == null || !history.host.isProvenOwner()) {
      reply.onFailure("this node does not own partition " + partitionId);
      return;
    }
    List<Position> positions = drawPositions(service, history);
    List<Long> seriesList = new ArrayList<>();
    service
        .getFiles()
        .runSearchSteps(
            opener -> {
              if (seriesList.size() < positions.size()) {
                Position position = positions.get(seriesList.size());
                seriesList.add(
                    opener.openSegment(position.segment()).findSeriesAt(position.fraction()));
              }
              return seriesList.size() == positions.size();
            },
            succeeded -> {
              if (succeeded && history.host.isProvenOwner()) {
                reply.onSuccess(
                    encodeSample(
                        history,
                        seriesList,
                        handle -> resolver.listAddresses(partitionId, handle)));
              } else {
                reply.onFailure("a segment or the owner of partition " + partitionId + " changed");
              }
            });
  }

  /** Omits the segments that this node lacks. */
  private static List<Position> drawPositions(HistoryService service, PartitionHistory history) {
    List<Segment> segments =
        history.getCommittedCatalog().listSegments(Segment.Kind.ROWS).stream()
            .filter(segment -> segment.rowCount() > 0 && service.getFiles().hasFile(segment))
            .toList();
    long totalBytes = segments.stream().mapToLong(Segment::byteCount).sum();
    List<Position> positions = new ArrayList<>();
    int index = 0;
    long startBytes = 0;
    for (int draw = 0; draw < DRAW_COUNT && totalBytes > 0; draw++) {
      // One draw in each equal part of the history, so they ascend.
      long offset =
          (long) ((draw + service.loop.getRandom().nextDouble()) / DRAW_COUNT * totalBytes);
      while (index + 1 < segments.size()
          && startBytes + segments.get(index).byteCount() <= offset) {
        startBytes += segments.get(index++).byteCount();
      }
      Segment segment = segments.get(index);
      positions.add(new Position(segment, (double) (offset - startBytes) / segment.byteCount()));
    }
    return positions;
  }

  private static WireWriter encodeSample(
      PartitionHistory history, List<Long> seriesList, IntFunction<List<ActorAddress>> addresses) {
    return new WireWriter()
        .writeVarLong(seriesList.size())
        .writeList(
            seriesList.stream().filter(history::ownsSeries).toList(),
            (output, series) ->
                output.writeList(
                    addresses.apply(ReadingHistory.getHandle(series)), MapCodec::writeAddress));
  }
}
