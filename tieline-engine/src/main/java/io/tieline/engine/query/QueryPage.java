package io.tieline.engine.query;

import io.tieline.engine.partition.explain.PartitionCoverage;
import io.tieline.engine.query.Match.Rank;
import io.tieline.protocol.cluster.ClusterMap;
import io.tieline.protocol.cluster.PartitionInfo;
import io.tieline.protocol.cluster.SiteMap;
import io.tieline.runtime.wire.WireReader;
import io.tieline.runtime.wire.WireWriter;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.IntPredicate;
import java.util.stream.LongStream;
import org.agrona.collections.LongArrayList;
import org.jspecify.annotations.Nullable;

/** Collects the first matches after a cursor, from any number of partitions. */
public final class QueryPage {
  boolean topologyChanging;
  final PartitionCoverage coverage = new PartitionCoverage();

  final LongArrayList viewKeys = new LongArrayList();
  private final int limit;

  /** The matches of walks over whole partitions, which visit each view once. */
  private long partitionMatchCount;

  /**
   * The matches of other walks, by partition id and view handle. Several paths, also through
   * different partitions, can lead to one view.
   */
  private final Map<Long, Integer> matchCountsByView = new LinkedHashMap<>();

  /** Holds one match beyond {@link #limit}, which shows that there is another page. */
  private final TreeMap<Rank, Match> matches = new TreeMap<>();

  private final Set<Integer> unreachableSiteIndexes = new TreeSet<>();

  /** The last rank in {@link #matches} once that is full. */
  private @Nullable Rank lastRank;

  QueryPage(int limit) {
    this.limit = limit;
  }

  public List<Match> listMatches() {
    return matches.values().stream().limit(limit).toList();
  }

  /** Returns the key of each view that {@link QueryRequest#VIEW_KEYS} has visited. */
  public LongStream streamViewKeys() {
    return LongStream.of(viewKeys.toLongArray());
  }

  /** Returns the number of matches on all pages. */
  public long getTotalCount() {
    return partitionMatchCount
        + matchCountsByView.values().stream().mapToLong(count -> count).sum();
  }

  /** Returns whether an actor that is moving between partitions may count twice or not at all. */
  public boolean isTopologyChanging() {
    return topologyChanging;
  }

  /** Returns {@link QueryRequest#after} for the next page, or null if this is the last. */
  public @Nullable Rank findNextCursor() {
    return lastRank == null ? null : matches.lowerKey(lastRank);
  }

  /** Returns the sites with a partition that was asked and did not answer. */
  public List<String> listUnreachableSites(ClusterMap map) {
    return map.getSites().stream()
        .filter(site -> unreachableSiteIndexes.contains(site.getIndex()))
        .map(SiteMap::name)
        .toList();
  }

  boolean canContain(long severity) {
    return lastRank == null || severity >= lastRank.severity();
  }

  boolean canContain(long severity, CharSequence id) {
    return lastRank == null || lastRank.compareTo(severity, id) > 0;
  }

  void addPartitionMatchCount(int count) {
    partitionMatchCount += count;
  }

  void setViewMatchCount(int partitionId, int view, int count) {
    matchCountsByView.put((long) partitionId << Integer.SIZE | view, count);
  }

  void addMatch(Match match) {
    matches.put(match.rank(), match);
    if (matches.size() > limit + 1) {
      matches.pollLastEntry();
    }
    lastRank = matches.size() > limit ? matches.lastKey() : null;
  }

  /**
   * Call this after the last reply. {@code isRequired} selects the partitions in the query's scope.
   */
  QueryPage checkCoverage(IntPredicate isRequired) {
    topologyChanging |=
        !coverage
            .listUncoveredPartitions(id ->
                isRequired.test(id)
                    && !unreachableSiteIndexes.contains(PartitionInfo.getSiteIndex(id)))
            .isEmpty();
    return this;
  }

  void addUnreachablePartition(int partitionId) {
    unreachableSiteIndexes.add(PartitionInfo.getSiteIndex(partitionId));
  }

  WireWriter write(WireWriter output) {
    coverage.write(output).writeVarLong(partitionMatchCount).writeBoolean(topologyChanging);
    output.writeList(
        matchCountsByView.entrySet(),
        (writer, entry) -> writer.writeVarLong(entry.getKey()).writeVarLong(entry.getValue()));
    output.writeList(List.copyOf(matches.values()), (writer, match) -> match.write(writer));
    output.writeVarLong(viewKeys.size()).writeLongs(viewKeys.toLongArray(), 0, viewKeys.size());
    return output.writeList(
        List.copyOf(unreachableSiteIndexes), (writer, index) -> writer.writeVarLong(index));
  }

  /** Merges a page that {@link #write} has encoded. */
  void addReply(WireReader input) {
    partitionMatchCount += coverage.addReply(input).readVarLong();
    topologyChanging |= input.readBoolean();
    for (int remaining = input.readCount(); remaining > 0; remaining--) {
      matchCountsByView.put(input.readVarLong(), input.readVarInt());
    }
    for (Match match : input.readList(Match::read)) {
      if (canContain(match.rank().severity(), match.rank().id())) {
        addMatch(match);
      }
    }
    for (int remaining = input.readCount(); remaining > 0; remaining--) {
      viewKeys.addLong(input.readLong());
    }
    unreachableSiteIndexes.addAll(input.readList(WireReader::readVarInt));
  }
}
