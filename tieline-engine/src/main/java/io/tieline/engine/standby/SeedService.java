package io.tieline.engine.standby;

import io.tieline.engine.catalog.directory.NodeDirectory;
import io.tieline.engine.history.ReadingLookup;
import io.tieline.engine.partition.PartitionHost;
import io.tieline.engine.partition.replica.PartitionState;
import io.tieline.protocol.admin.AdminClient;
import io.tieline.protocol.admin.AdminException;
import io.tieline.protocol.admin.CheckpointInfo;
import io.tieline.protocol.cluster.ClusterMap;
import io.tieline.protocol.cluster.PartitionInfo;
import io.tieline.protocol.cluster.SiteEpoch;
import io.tieline.protocol.cluster.SiteMap;
import io.tieline.protocol.runtime.Endpoint;
import io.tieline.raft.EpochPolicy;
import io.tieline.raft.Replica;
import io.tieline.raft.ReplicationHost;
import io.tieline.raft.storage.AtomicFile;
import io.tieline.runtime.EventLoop;
import io.tieline.runtime.Role;
import io.tieline.runtime.Timer;
import io.tieline.runtime.control.ControlCallback;
import io.tieline.runtime.control.ControlServer;
import io.tieline.runtime.disk.Disk;
import io.tieline.runtime.wire.WireReader;
import io.tieline.runtime.wire.WireWriter;
import io.tieline.store.Segment;
import io.tieline.store.file.SegmentFetcher;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Stores {@link Seed}s, and starts their replicas when the map shows that their epoch is committed.
 * The nodes thus complete a takeover, move or restore by themselves, also after a restart. Replicas
 * of an earlier epoch are deleted once their successors have an owner.
 */
final class SeedService implements EpochPolicy {
  private static final String FILE_NAME = "seeds";
  private static final int FILE_VERSION = 2;
  private static final long STAGE_WAIT_NS = 1_000_000_000;
  private static final long CLEANUP_INTERVAL_NS = 1_000_000_000;

  /**
   * The attempts for one site whose seeds are kept. Only concurrent commands need more than one.
   */
  private static final int MAX_ATTEMPT_COUNT = 8;

  /** After this long, the state of a trial that no move has followed is freed. */
  private static final long TRIAL_TIMEOUT_NS = 120_000_000_000L;

  /**
   * A trial copies the readings of this period, which the look-ups of late readings need at once.
   */
  private static final long TRIAL_HISTORY_MS = 2 * ReadingLookup.MAX_SKEW_MS;

  private record Trial(long timeNs, PartitionState state) {}

  private final EventLoop loop;
  private final NodeDirectory directory;
  private final AdminClient admin;
  private final CheckpointClient client;
  private final CheckpointStore store;
  private final ReplicationHost replication;
  private final PartitionHost partitions;
  private final SeedHeapCheck heapCheck;
  private final AtomicFile file;
  private final Timer timer;
  private final Timer trialTimer;
  private final List<Seed> seeds = new ArrayList<>();
  private final Map<Seed, CompletableFuture<Boolean>> stagingSeeds = new HashMap<>();
  private final Set<Seed> startingSeeds = new HashSet<>();

  /**
   * The seeds that this process has stored, which was before the commit of their epoch. Each has
   * the time at which its owner time was logged, or {@link Replica#NO_TIME}.
   */
  private final Map<Seed, Long> ownSeeds = new HashMap<>();

  private final Map<Integer, Trial> trialsByGroup = new HashMap<>();

  SeedService(
      Disk disk,
      NodeDirectory directory,
      AdminClient admin,
      ControlServer server,
      CheckpointStore store,
      PartitionHost partitions,
      ReplicationHost replication) {
    this.partitions = partitions;
    this.directory = directory;
    this.admin = admin;
    this.store = store;
    this.replication = replication;
    loop = admin.getLoop();
    client = new CheckpointClient(admin, () -> Objects.requireNonNull(directory.getMap()));
    heapCheck = new SeedHeapCheck(loop, partitions, directory.getSelf().name());
    file = new AtomicFile(loop, disk, FILE_NAME, FILE_VERSION);
    WireReader saved = file.read();
    if (saved != null) {
      seeds.addAll(saved.readList(Seed::read));
    }
    store.addRetainer(id ->
        Stream.concat(seeds.stream(), stagingSeeds.keySet().stream())
            .anyMatch(seed -> seed.id() == id));
    partitions
        .getHistoryService()
        .getFiles()
        .getInventory()
        .addRetainer(name -> trialsByGroup.containsKey(name.groupId()));
    timer = loop.createTimer(this::followMap);
    trialTimer = loop.createTimer(this::removeExpiredTrials);
    directory.addMapListener(() -> timer.scheduleBy(loop.getNowNs()));
    server.register(Seed.STAGE_METHOD, Role.ADMIN, this::handleStage);
    replication.setEpochPolicy(this);
  }

  @Override
  public long getMinEpoch(int groupId) {
    SiteMap site = findHomeSite(groupId);
    return site == null ? 0 : site.epoch().number();
  }

  @Override
  public boolean isSeedPending(int groupId, long epoch) {
    return seeds.stream()
        .anyMatch(seed ->
            !seed.trial() && seed.epoch() == epoch && seed.checkpoint().groupId() == groupId);
  }

  @Override
  public boolean isEpochConfirmed(int groupId) {
    SiteMap site = findHomeSite(groupId);
    return site != null && (PartitionInfo.isCatalog(groupId) || directory.mayServe(site));
  }

  @Override
  public boolean requiresAllMembers(int groupId) {
    return directory.requiresAllMembers(groupId);
  }

  private @Nullable SiteMap findHomeSite(int groupId) {
    ClusterMap map = Objects.requireNonNull(directory.getMap());
    return PartitionInfo.getSiteIndex(groupId) < map.getSites().size()
        ? map.getHomeSite(groupId)
        : null;
  }

  @SuppressWarnings("FutureReturnValueIgnored")
  private void handleStage(WireReader request, ControlCallback reply) {
    Seed seed = Seed.read(request);
    long copyId = request.readLong();
    Endpoint source = new Endpoint(request.readString(), request.readIndex(1 << 16));
    long ageNs = request.readSignedVarLong();
    long handoverNs = ageNs < 0 ? Replica.NO_TIME : loop.getNowNs() - ageNs;
    String nodeName = directory.getSelf().name();
    String problem =
        seed.voters().contains(nodeName)
            ? store.findLengthProblem(seed.checkpoint().length())
            : "it is not among " + seed.voters();
    if (!problem.isEmpty()) {
      reply.onFailure("node " + nodeName + ": " + problem);
      return;
    }
    CompletableFuture<Boolean> staging =
        seeds.contains(seed) && !stagingSeeds.containsKey(seed)
            ? CompletableFuture.completedFuture(true)
            : stagingSeeds.computeIfAbsent(seed, _ -> stageSeed(seed, copyId, source, handoverNs));
    staging.whenComplete((durable, failure) -> stagingSeeds.remove(seed, staging));
    staging
        .applyToEither(
            admin.waitForDuration(STAGE_WAIT_NS).thenApply(ignored -> false), durable -> durable)
        .whenComplete((durable, failure) -> {
          if (failure == null && !durable && store.backlog.isStalled()) {
            reply.onFailure(Seed.describeStalledDisk(directory.getSelf().name()));
          } else if (failure == null) {
            reply.onSuccess(new WireWriter().writeBoolean(durable));
          } else {
            reply.onFailure(String.valueOf(AdminClient.unwrapFailure(failure).getMessage()));
          }
        });
  }

  private CompletableFuture<Boolean> stageSeed(
      Seed seed, long copyId, Endpoint source, long handoverNs) {
    String fileName = CheckpointInfo.getFileName(seed.id(), seed.checkpoint().groupId());
    return client
        .downloadCheckpoint(source, copyId, seed.checkpoint())
        .thenApply(bytes -> {
          if (bytes.length == 0 || seed.checkpoint().isArchive()) {
            return bytes;
          }
          heapCheck.checkSeed(seed, bytes);
          return seed.trial() ? runTrial(seed, bytes) : bytes;
        })
        .thenCompose(bytes -> {
          prefetchHistory(seed, bytes, source);
          return store.writeFile(seed.id(), seed.checkpoint().groupId(), 0, bytes);
        })
        .thenCompose(ignored -> store.verifyFile(fileName, seed.checkpoint()))
        .thenCompose(intact -> {
          if (!intact) {
            throw new AdminException(
                Seed.describeCorruptingDisk(directory.getSelf().name()) + ": " + fileName);
          }
          seeds.add(seed);
          ownSeeds.put(seed, handoverNs);
          List<Long> attemptIds =
              seeds.stream()
                  .filter(other -> other.getSiteIndex() == seed.getSiteIndex())
                  .map(Seed::id)
                  .distinct()
                  .toList();
          if (attemptIds.size() > MAX_ATTEMPT_COUNT) {
            seeds.removeIf(other -> other.id() == attemptIds.getFirst());
          }
          if (directory.getMap() != null) {
            // Another attempt may have started the epoch meanwhile.
            timer.scheduleBy(loop.getNowNs());
          }
          return saveSeeds();
        });
  }

  /**
   * Builds the tables and gets that code compiled while the site still serves. Throws if this node
   * could not run the checkpoint.
   */
  private byte[] runTrial(Seed seed, byte[] bytes) {
    Trial former = trialsByGroup.remove(seed.checkpoint().groupId());
    PartitionState state = former == null ? partitions.createState() : former.state();
    state.restoreSnapshot(seed.checkpoint().index(), new WireReader(bytes));
    trialsByGroup.put(seed.checkpoint().groupId(), new Trial(loop.getNowNs(), state));
    trialTimer.scheduleBy(loop.getNowNs() + TRIAL_TIMEOUT_NS);
    return bytes;
  }

  /** No trial waits for these downloads: a replica fetches whatever it lacks once it runs. */
  private void prefetchHistory(Seed seed, byte[] bytes, Endpoint source) {
    List<Segment> segments =
        seed.trial()
            ? CheckpointClient.decodeCatalog(seed.checkpoint(), bytes).segments()
            : List.of();
    long fromMs =
        segments.stream().mapToLong(Segment::maxSavedMs).max().orElse(0) - TRIAL_HISTORY_MS;
    SegmentFetcher fetcher = partitions.getHistoryService().getFetcher();
    segments.reversed().stream()
        .filter(segment -> segment.maxSavedMs() >= fromMs)
        .forEach(segment -> fetcher.fetchSegment(segment, () -> List.of(source), true, _ -> {}));
  }

  private void removeExpiredTrials() {
    trialsByGroup.values().removeIf(trial -> trial.timeNs() + TRIAL_TIMEOUT_NS <= loop.getNowNs());
    trialsByGroup
        .values()
        .forEach(trial -> trialTimer.scheduleBy(trial.timeNs() + TRIAL_TIMEOUT_NS));
  }

  private void finishSeeding(Seed seed) {
    trialsByGroup.remove(seed.checkpoint().groupId());
    partitions.recordHandover(
        seed.checkpoint().groupId(), ownSeeds.getOrDefault(seed, Replica.NO_TIME));
    removeSeed(seed);
  }

  private CompletableFuture<Boolean> saveSeeds() {
    ownSeeds.keySet().retainAll(Set.copyOf(seeds));
    CompletableFuture<Boolean> result = new CompletableFuture<>();
    file.write(
        new WireWriter().writeList(seeds, (writer, seed) -> seed.write(writer)),
        () -> {
          result.complete(true);
          store.deleteUnusedFiles();
        });
    return result;
  }

  private void followMap() {
    ClusterMap map = Objects.requireNonNull(directory.getMap());
    for (Seed seed : List.copyOf(seeds)) {
      SiteEpoch epoch =
          seed.getSiteIndex() < map.getSites().size()
              ? map.getSites().get(seed.getSiteIndex()).epoch()
              : null;
      if (epoch != null && epoch.seedId() == seed.id()) {
        startReplica(seed);
      } else if (epoch == null || epoch.number() >= seed.epoch()) {
        removeSeed(seed);
      }
    }
    for (SiteMap site : map.getSites()) {
      for (PartitionInfo group :
          site.epoch().number() == 0 ? List.<PartitionInfo>of() : site.listGroups()) {

        Replica replica = replication.findReplica(group.id());
        if (replica != null && replica.getEpoch() < site.epoch().number()) {
          timer.scheduleBy(loop.getNowNs() + CLEANUP_INTERVAL_NS);
          discardIfSuperseded(map, group, replica);
        }
      }
    }
  }

  @SuppressWarnings("FutureReturnValueIgnored")
  private void discardIfSuperseded(ClusterMap map, PartitionInfo group, Replica replica) {
    admin
        .findOwner(map, group)
        .thenRun(() -> {
          // A forced recovery may have made this very replica the successor.
          if (replication.findReplica(group.id()) == replica
              && replica.getEpoch() < map.getHomeSite(group.id()).epoch().number()) {
            replication.discardReplica(group.id());
          }
        });
  }

  @SuppressWarnings("FutureReturnValueIgnored")
  private void startReplica(Seed seed) {
    CheckpointInfo checkpoint = seed.checkpoint();
    String name = CheckpointInfo.getFileName(seed.id(), checkpoint.groupId());
    if (!startingSeeds.add(seed)) {
      return;
    }
    // A timer lets an exception stop the node, which a future would hide.
    store
        .readFile(name, checkpoint.length())
        .thenAccept(bytes ->
            loop.createTimer(
                    () -> {
                      if (checkpoint.matchesBytes(bytes)) {
                        replication.seedGroup(
                            checkpoint.groupId(),
                            seed.voters(),
                            seed.epoch(),
                            checkpoint.index() + 1,
                            bytes,
                            ownSeeds.containsKey(seed),
                            () -> finishSeeding(seed));
                        Trial trial = trialsByGroup.get(checkpoint.groupId());
                        if (trial != null) {
                          partitions.reuseTables(checkpoint.groupId(), trial.state());
                        }
                      } else {
                        loop.getLog()
                            .logWarning(
                                "ignored file "
                                    + name
                                    + ": it is corrupt, so the replica will catch up from its peers");
                        removeSeed(seed);
                      }
                    })
                .scheduleBy(loop.getNowNs()));
  }

  @SuppressWarnings("FutureReturnValueIgnored")
  private void removeSeed(Seed seed) {
    seeds.remove(seed);
    startingSeeds.remove(seed);
    saveSeeds();
  }
}
