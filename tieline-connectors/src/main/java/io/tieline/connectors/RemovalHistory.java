package io.tieline.connectors;

import io.tieline.protocol.cluster.ActorRemoval;
import io.tieline.protocol.cluster.PublishedVersion;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.Future;
import java.util.function.IntToLongFunction;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Which records of one Kafka partition were first read before their source was removed from the
 * topology, or while it was absent. They must not be written again, because a source that is added
 * again starts empty.
 *
 * <p>The client's map may lag behind both changes, so it proves nothing. A record is omitted only
 * if the catalogs have proven that it was read before its source was added again.
 */
final class RemovalHistory {
  interface RemovalReader {
    /** Lists the removals after {@code topologyVersions}, up to the client's present map. */
    Future<List<ActorRemoval>> listRemovals(
        List<Long> topologyVersions, List<PublishedVersion> observedVersions);
  }

  /**
   * The records below {@code offset} were read before the map had these versions, by site index.
   */
  private record Mark(long offset, List<Long> topologyVersions) {}

  /**
   * {@code markOffset} belongs to the first mark whose versions include {@code removal}. The
   * records from {@code expiryOffset} on were read too many changes later to be the former
   * device's.
   */
  private record MarkedRemoval(ActorRemoval removal, long markOffset, long expiryOffset) {}

  private static final Logger LOGGER = LoggerFactory.getLogger(RemovalHistory.class);
  private static final Pattern METADATA =
      Pattern.compile(" t=([0-9]{1,18}):([0-9,]+)(?::([-0-9,]+))?(?::([0-9a-z,]+))?");
  private static final Pattern READ_METADATA = Pattern.compile(" read=([0-9]{1,18})");
  static final int MAX_MARK_COUNT = 4_096;

  /** Kafka's default limit for all of an offset's metadata is 4,096. */
  private static final int MAX_METADATA_LENGTH = 1_200;

  private final RemovalReader reader;
  private final List<Mark> marks = new ArrayList<>();
  private final Map<Integer, SiteProofs> proofsBySite = new HashMap<>();

  /** An earlier process has read the records below this offset. */
  private long inheritedEndOffset;

  /** This or an earlier process has read the records below this offset. */
  private long readEndOffset;

  private final Map<String, Set<MarkedRemoval>> removalsById = new HashMap<>();

  /** The marks between which {@link #removalsById} is complete. */
  private List<Mark> loadedMarks = List.of();

  private List<Mark> requestedMarks = List.of();
  private @Nullable Future<List<ActorRemoval>> response;
  private boolean failureLogged;

  /** Continues from the metadata of a committed offset. */
  RemovalHistory(String metadata, RemovalReader reader) {
    this.reader = reader;
    inheritMetadata(metadata, Long.MAX_VALUE);
  }

  /**
   * Adopts what {@code metadata} says about the records that were read before any version above
   * {@code maxTopologyVersion}. This history must be empty.
   */
  void inheritMetadata(String metadata, long maxTopologyVersion) {
    Matcher readMatcher = READ_METADATA.matcher(metadata);
    inheritedEndOffset = readMatcher.find() ? Long.parseLong(readMatcher.group(1)) : 0;
    for (Matcher matcher = METADATA.matcher(metadata); matcher.find(); ) {
      Mark mark = new Mark(Long.parseLong(matcher.group(1)), parseNumbers(matcher.group(2)));
      if (mark.topologyVersions().stream().anyMatch(version -> version > maxTopologyVersion)) {
        inheritedEndOffset = mark.offset();
        break;
      }
      marks.add(mark);
      List<Long> distances = matcher.group(3) == null ? List.of() : parseNumbers(matcher.group(3));
      List<String> hashes =
          matcher.group(4) == null ? List.of() : List.of(matcher.group(4).split(",", -1));
      for (int siteIndex = 0; siteIndex < distances.size(); siteIndex++) {
        getProofs(siteIndex)
            .addProof(
                mark.topologyVersions().get(siteIndex),
                hashes.isEmpty() || hashes.get(siteIndex).isEmpty()
                    ? PublishedVersion.UNKNOWN_HASH
                    : Integer.parseInt(hashes.get(siteIndex), Character.MAX_RADIX),
                mark.offset() + distances.get(siteIndex));
      }
    }
    readEndOffset = inheritedEndOffset;
  }

  private static List<Long> parseNumbers(String text) {
    return Stream.of(text.split(",", -1)).map(Long::valueOf).toList();
  }

  private static String formatNumbers(Stream<Long> numbers) {
    return numbers.map(String::valueOf).collect(Collectors.joining(","));
  }

  private SiteProofs getProofs(int siteIndex) {
    return proofsBySite.computeIfAbsent(siteIndex, key -> new SiteProofs(siteIndex));
  }

  boolean needsProof(int siteIndex) {
    return getProofs(siteIndex).getProvenOffset(Long.MAX_VALUE) < readEndOffset;
  }

  /** Must precede the request for the site's topology version. */
  void startProof(int siteIndex) {
    getProofs(siteIndex).startProof(readEndOffset);
  }

  /** Ignores a {@code version} below the map's, because that site has lost a change. */
  void finishProof(PublishedVersion version) {
    int siteIndex = version.siteIndex();
    if (version.topologyVersion()
        >= ActorRemoval.getVersion(marks.getLast().topologyVersions(), siteIndex)) {
      getProofs(siteIndex).finishProof(version);
    }
  }

  /** Records the map's versions before the source reads on from {@code position}. */
  void recordVersions(long position, List<Long> topologyVersions) {
    readEndOffset = Math.max(readEndOffset, position);
    if (marks.isEmpty()) {
      marks.add(new Mark(0, topologyVersions));
    } else if (!marks.getLast().topologyVersions().equals(topologyVersions)) {
      marks.add(new Mark(readEndOffset, topologyVersions));
      if (marks.size() > MAX_MARK_COUNT) {
        marks.removeFirst();
      }
    }
  }

  /** Returns whether the source must not yet read on from {@code position}. */
  boolean blocksReading(long position) {
    return position < inheritedEndOffset && !loadRemovals(position);
  }

  /**
   * Returns whether {@link #precedesRemoval} is complete from {@code startOffset} on. If not, it
   * asks the cluster, without blocking.
   */
  boolean loadRemovals(long startOffset) {
    if (response != null && response.isDone()) {
      readResponse(response);
      response = null;
    }
    int firstIndex = marks.size() - 1;
    while (firstIndex > 0 && mayOmitRecords(marks.get(firstIndex), startOffset)) {
      firstIndex--;
    }
    if (firstIndex == marks.size() - 1
        || loadedMarks.containsAll(List.of(marks.get(firstIndex), marks.getLast()))) {
      return true;
    }
    if (response == null) {
      requestedMarks = List.copyOf(marks.subList(firstIndex, marks.size()));
      List<Long> firstVersions =
          ActorRemoval.includeEarlierChanges(requestedMarks.getFirst().topologyVersions());
      List<PublishedVersion> observedVersions = new ArrayList<>();
      proofsBySite.forEach((siteIndex, proofs) ->
          observedVersions.addAll(
              proofs.listVersionsAfter(ActorRemoval.getVersion(firstVersions, siteIndex))));
      response = reader.listRemovals(firstVersions, observedVersions);
    }
    return false;
  }

  /** Returns whether a removal in {@code mark} can cover records from {@code startOffset} on. */
  private boolean mayOmitRecords(Mark mark, long startOffset) {
    return mark.offset() > startOffset
        || mark.topologyVersions().stream()
            .anyMatch(version -> findClusterOffset(siteIndex -> version) > startOffset);
  }

  private void readResponse(Future<List<ActorRemoval>> completed) {
    if (completed.state() != Future.State.SUCCESS) {
      if (!failureLogged) {
        LOGGER.warn(
            "records that are read again wait until the cluster lists its removed sources: {}",
            completed.exceptionNow().getMessage());
      }
      failureLogged = true;
      return;
    }
    failureLogged = false;
    loadedMarks = requestedMarks;
    int formerCount = removalsById.size();
    for (ActorRemoval removal : completed.resultNow()) {
      loadedMarks.stream()
          .filter(mark -> removal.isIncludedIn(mark.topologyVersions()))
          .findFirst()
          .ifPresent(mark -> putRemoval(removal, mark.offset()));
    }
    if (removalsById.size() > formerCount) {
      LOGGER.warn(
          "{} sources, such as {}, have been removed; their earlier records are not written again",
          removalsById.size(),
          completed.resultNow().getLast().address());
    }
  }

  /** Replaces an earlier result for {@code removal}, whose absent versions may be outdated. */
  private void putRemoval(ActorRemoval removal, long markOffset) {
    Set<MarkedRemoval> removals =
        removalsById.computeIfAbsent(removal.address().id(), id -> new HashSet<>());
    removals.removeIf(former ->
        former.removal().siteIndex() == removal.siteIndex()
            && former.removal().topologyVersion() == removal.topologyVersion());
    long expiryOffset =
        loadedMarks.stream()
            .filter(mark ->
                removal.isIncludedIn(ActorRemoval.includeEarlierChanges(mark.topologyVersions())))
            .mapToLong(Mark::offset)
            .findFirst()
            .orElse(Long.MAX_VALUE);
    removals.add(new MarkedRemoval(removal, markOffset, expiryOffset));
  }

  /**
   * A record precedes the source's next addition if it precedes the removal in its site, or the end
   * of the absence in all sites.
   */
  private long findRemovalOffset(MarkedRemoval marked) {
    ActorRemoval removal = marked.removal();
    long siteOffset = getProofs(removal.siteIndex()).getProvenOffset(removal.topologyVersion() - 1);
    return Math.max(
        Math.min(marked.markOffset(), siteOffset),
        Math.min(marked.expiryOffset(), findClusterOffset(removal::getAbsentVersion)));
  }

  /** Returns the offset below which records were read before any site exceeded its version. */
  private long findClusterOffset(IntToLongFunction versionsBySite) {
    return IntStream.range(0, marks.getLast().topologyVersions().size())
        .filter(siteIndex -> versionsBySite.applyAsLong(siteIndex) != ActorRemoval.SKIPPED_SITE)
        .mapToLong(siteIndex ->
            getProofs(siteIndex).getProvenOffset(versionsBySite.applyAsLong(siteIndex)))
        .min()
        .orElse(0);
  }

  /** Also holds for a record that was provably read while the removed source was absent. */
  boolean precedesRemoval(String id, long offset) {
    Set<MarkedRemoval> removals = removalsById.get(id);
    return removals != null
        && removals.stream().anyMatch(removal -> offset < findRemovalOffset(removal));
  }

  /** Records that the records from {@code offset} on may be others than those that were read. */
  void rewindTo(long offset) {
    marks.replaceAll(mark -> new Mark(Math.min(mark.offset(), offset), mark.topologyVersions()));
    readEndOffset = Math.min(readEndOffset, offset);
    proofsBySite.values().forEach(proofs -> proofs.rewindTo(offset));
    removalsById.clear();
    loadedMarks = List.of();
    response = null;
  }

  /** Leaves out the hashes of the versions that the previous mark has too. */
  private String formatHashes(int markIndex) {
    List<Long> versions = marks.get(markIndex).topologyVersions();
    List<Long> previousVersions =
        markIndex == 0 ? List.of() : marks.get(markIndex - 1).topologyVersions();
    return IntStream.range(0, versions.size())
        .mapToObj(siteIndex ->
            versions.get(siteIndex) == ActorRemoval.getVersion(previousVersions, siteIndex)
                ? ""
                : Integer.toString(
                    getProofs(siteIndex).getActorHash(versions.get(siteIndex)),
                    Character.MAX_RADIX))
        .collect(Collectors.joining(","));
  }

  /** Returns the newest marks that fit, to be appended to an offset's metadata. */
  String formatMetadata() {
    StringBuilder metadata = new StringBuilder();
    for (int markIndex = marks.size() - 1; markIndex >= 0; markIndex--) {
      Mark mark = marks.get(markIndex);
      List<Long> versions = mark.topologyVersions();
      Stream<Long> distances =
          IntStream.range(0, versions.size())
              .mapToObj(siteIndex ->
                  getProofs(siteIndex).getProvenOffset(versions.get(siteIndex)) - mark.offset());
      String text =
          " t="
              + mark.offset()
              + ":"
              + formatNumbers(versions.stream())
              + ":"
              + formatNumbers(distances)
              + ":"
              + formatHashes(markIndex);
      if (metadata.length() + text.length() > MAX_METADATA_LENGTH) {
        break;
      }
      metadata.insert(0, text);
    }
    return " read=" + readEndOffset + metadata;
  }
}
