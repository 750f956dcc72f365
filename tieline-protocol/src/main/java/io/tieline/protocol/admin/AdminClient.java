package io.tieline.protocol.admin;

import io.tieline.protocol.cluster.ClusterMap;
import io.tieline.protocol.cluster.ClusterSettings;
import io.tieline.protocol.cluster.MapCodec;
import io.tieline.protocol.cluster.MapCopy;
import io.tieline.protocol.cluster.MapVersions;
import io.tieline.protocol.cluster.NodeInfo;
import io.tieline.protocol.cluster.PartitionInfo;
import io.tieline.protocol.cluster.SiteMap;
import io.tieline.protocol.runtime.Endpoint;
import io.tieline.runtime.EventLoop;
import io.tieline.runtime.control.ControlCallback;
import io.tieline.runtime.control.ControlClient;
import io.tieline.runtime.wire.MalformedDataException;
import io.tieline.runtime.wire.WireReader;
import io.tieline.runtime.wire.WireWriter;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * The steps that administrative operations are composed of. Futures complete on the event loop, and
 * no step uses another thread, so the simulator replays them. A failure with {@link AdminException}
 * can be retried; any other exception ends the operation.
 */
public final class AdminClient {
  /** The default time for which a step is retried. */
  public static final long DEFAULT_RETRY_TIMEOUT_NS = 60_000_000_000L;

  private static final long CALL_TIMEOUT_NS = 2_000_000_000L;
  private static final long MAX_CALL_TIMEOUT_NS = 20_000_000_000L;

  /** Large bodies get the time that they need at 1 Mbit/s. */
  private static final long CALL_TIMEOUT_NS_PER_BYTE = 8_000;

  private static final long RETRY_DELAY_NS = 10_000_000;
  private static final long MAX_RETRY_DELAY_NS = 250_000_000;

  private final EventLoop loop;
  private final ControlClient control;
  private final long retryTimeoutNs;
  private final BooleanSupplier cancelled;

  private final OwnerTracker owners;
  private final CatalogCaller catalogs;

  public AdminClient(EventLoop loop, ControlClient control, long retryTimeoutNs) {
    this(loop, control, retryTimeoutNs, null, () -> false);
  }

  private AdminClient(
      EventLoop loop,
      ControlClient control,
      long retryTimeoutNs,
      @Nullable OwnerTracker sharedOwners,
      BooleanSupplier cancelled) {
    this.cancelled = cancelled;
    owners = sharedOwners == null ? new OwnerTracker(loop, this::getStatus) : sharedOwners;
    catalogs = new CatalogCaller(this, owners);
    this.loop = loop;
    this.control = control;
    this.retryTimeoutNs = retryTimeoutNs;
  }

  /** Returns a client on the same connections that retries for at most {@code timeoutNs}. */
  public AdminClient withRetryTimeout(long timeoutNs) {
    return new AdminClient(loop, control, Math.min(retryTimeoutNs, timeoutNs), owners, cancelled);
  }

  /**
   * Runs {@code operation} with a client that retries nothing and sends no request once the result
   * is complete. A step that outlived a failed operation could overwrite a later one.
   */
  public <T> CompletableFuture<T> runInScope(
      Function<AdminClient, CompletableFuture<T>> operation) {
    AtomicBoolean ended = new AtomicBoolean();
    return operation
        .apply(
            new AdminClient(
                loop,
                control,
                retryTimeoutNs,
                owners,
                () -> ended.get() || cancelled.getAsBoolean()))
        .whenComplete((result, failure) -> ended.set(true));
  }

  public ControlClient getControlClient() {
    return control;
  }

  public EventLoop getLoop() {
    return loop;
  }

  /** Returns the exception that a dependent future wrapped. */
  public static Throwable unwrapFailure(Throwable failure) {
    Throwable cause = failure.getCause();
    return failure instanceof CompletionException && cause != null ? cause : failure;
  }

  /** Starts {@code step} for every item at once, and returns the results in order. */
  public static <T, R> CompletableFuture<List<R>> runForEach(
      List<T> items, Function<T, CompletableFuture<R>> step) {
    List<CompletableFuture<R>> futures = items.stream().map(step).toList();
    CompletableFuture<List<R>> result =
        CompletableFuture.allOf(futures.toArray(CompletableFuture<?>[]::new))
            .thenApply(ignored -> futures.stream().map(CompletableFuture::join).toList());
    futures.forEach(future ->
        future.whenComplete((value, failure) -> {
          if (failure != null) {
            result.completeExceptionally(failure);
          }
        }));
    return result;
  }

  /** Like {@link #runForEach}, but omits the items whose step fails. */
  public static <T, R> CompletableFuture<List<R>> collectResults(
      List<T> items, Function<T, CompletableFuture<R>> step) {
    return runForEach(
            items,
            item -> step.apply(item).handle((result, failure) -> Optional.ofNullable(result)))
        .thenApply(results -> results.stream().flatMap(Optional::stream).toList());
  }

  /**
   * Runs {@code step} for the remaining {@code items}, at most {@code laneCount} at once. Starts
   * none after a failure.
   */
  public static <T> CompletableFuture<Boolean> runInLanes(
      Iterator<T> items, int laneCount, Function<T, CompletableFuture<?>> step) {
    AtomicBoolean failed = new AtomicBoolean();
    return runForEach(Collections.nCopies(laneCount, items), lane -> runLane(lane, failed, step))
        .whenComplete((result, failure) -> failed.set(failure != null))
        .thenApply(ignored -> true);
  }

  private static <T> CompletableFuture<Boolean> runLane(
      Iterator<T> items, AtomicBoolean failed, Function<T, CompletableFuture<?>> step) {
    return failed.get() || !items.hasNext()
        ? CompletableFuture.completedFuture(true)
        : step.apply(items.next()).thenCompose(ignored -> runLane(items, failed, step));
  }

  /** Sends one request. */
  public <T> CompletableFuture<T> call(
      Endpoint target, String method, WireWriter body, Function<WireReader, T> decoder) {
    return call(target, method, body, 0, decoder);
  }

  /** Sends one request, and allows the time for a reply of {@code replyBytes}. */
  public <T> CompletableFuture<T> call(
      Endpoint target,
      String method,
      WireWriter body,
      int replyBytes,
      Function<WireReader, T> decoder) {
    if (cancelled.getAsBoolean()) {
      return CompletableFuture.failedFuture(
          new IllegalStateException("the operation ended before its request " + method));
    }
    CompletableFuture<T> result = new CompletableFuture<>();
    control.call(
        target,
        method,
        body,
        Math.min(
            MAX_CALL_TIMEOUT_NS,
            CALL_TIMEOUT_NS + CALL_TIMEOUT_NS_PER_BYTE * (body.getLength() + replyBytes)),
        ControlCallback.of(
            reply -> {
              try {
                result.complete(decoder.apply(reply));
              } catch (MalformedDataException
                  | AdminException
                  | IllegalArgumentException exception) {
                result.completeExceptionally(exception);
              }
            },
            message -> result.completeExceptionally(new AdminException(message))));
    return result;
  }

  /** Sends one request whose reply is empty. */
  public CompletableFuture<Boolean> call(Endpoint target, String method, WireWriter body) {
    return call(target, method, body, reply -> true);
  }

  /**
   * Runs {@code attempt} with 0, 1, 2... until it succeeds or the retry timeout has passed.
   *
   * @param action completes "could not ..." in the error message
   */
  public <T> CompletableFuture<T> retryStep(
      String action, IntFunction<CompletableFuture<T>> attempt) {
    CompletableFuture<T> result = new CompletableFuture<>();
    runAttempt(action, attempt, 0, loop.getNowNs() + retryTimeoutNs, result);
    return result;
  }

  /** Runs {@code task} as {@link EventLoop#runInBackground} does, and completes on the loop. */
  public <T> CompletableFuture<T> computeInBackground(Supplier<T> task) {
    CompletableFuture<Boolean> done = new CompletableFuture<>();
    CompletableFuture<Boolean> start = new CompletableFuture<>();
    CompletableFuture<T> computed = start.thenApply(ignored -> task.get());
    loop.runInBackground(() -> start.complete(true), () -> done.complete(true));
    return done.thenCompose(ignored -> computed);
  }

  /** Completes after {@code durationNs}. */
  public CompletableFuture<Boolean> waitForDuration(long durationNs) {
    CompletableFuture<Boolean> result = new CompletableFuture<>();
    loop.createTimer(() -> result.complete(true)).scheduleBy(loop.getNowNs() + durationNs);
    return result;
  }

  public CompletableFuture<NodeStatus> getStatus(Endpoint node) {
    return call(node, AdminMethods.GET_STATUS, new WireWriter(0), NodeStatus::read);
  }

  public CompletableFuture<NodeStatus> waitUntilReady(NodeInfo node) {
    return waitForStatus(node, "see node " + node.name() + " ready", NodeStatus::readinessProblem);
  }

  /** Polls a node until {@code problemFinder} returns an empty string for its status. */
  public CompletableFuture<NodeStatus> waitForStatus(
      NodeInfo node, String action, Function<NodeStatus, String> problemFinder) {
    return retryStep(
        action,
        attempt ->
            getStatus(node.endpoint())
                .thenApply(status -> {
                  String problem = problemFinder.apply(status);
                  if (!problem.isEmpty()) {
                    throw new AdminException(problem);
                  }
                  return status;
                }));
  }

  /** Returns the node's copy of the map. */
  public CompletableFuture<ClusterMap> getMap(Endpoint node) {
    return call(
        node,
        MapCopy.PULL_METHOD,
        MapVersions.of(null).write(new WireWriter()),
        reply -> {
          MapVersions.read(reply);
          ClusterMap map = new MapCopy().readUpdate(reply);
          if (map == null) {
            throw new AdminException(
                "the node at " + node + " belongs to no cluster; run 'tieline cluster init'");
          }
          return map;
        });
  }

  /**
   * Asks the replicas of {@code group} which of them owns it. Fails with their reasons if none
   * does.
   */
  public CompletableFuture<NodeInfo> findOwner(ClusterMap map, PartitionInfo group) {
    return owners.pollDuringSearch(map.getHomeSite(group.id()), group, searchOwner(map, group));
  }

  private CompletableFuture<NodeInfo> searchOwner(ClusterMap map, PartitionInfo group) {
    return owners
        .askReplicas(map.getHomeSite(group.id()), group)
        .exceptionallyCompose(failure -> {
          // The group may have moved since the map was read. After a takeover, only the standby
          // and the other sites know where.
          SiteMap site = map.getHomeSite(group.id());
          List<NodeInfo> nodes =
              StandbyLayout.findStandbySite(map, site)
                  .filter(standby -> loop.getRandom().nextInt(4) == 0)
                  .orElse(site)
                  .nodes();
          return getMap(nodes.get(loop.getRandom().nextInt(nodes.size())).endpoint())
              .exceptionally(unreachable -> map)
              .thenCompose(newer -> {
                PartitionInfo moved = newer.findPartition(group.id());
                return moved == null || group.replicas().containsAll(moved.replicas())
                    ? CompletableFuture.failedFuture(failure)
                    : owners.askReplicas(newer.getHomeSite(moved.id()), moved);
              });
        });
  }

  /**
   * Runs {@code request} once, for the last known owner of {@code group}. Fails with {@link
   * AdminException} as soon as another replica is the owner; {@code request} may still take effect.
   */
  public <T> CompletableFuture<T> runAtOwner(
      ClusterMap map, PartitionInfo group, Function<NodeInfo, CompletableFuture<T>> request) {
    return owners.callOwner(
        map.getHomeSite(group.id()), group, () -> findOwner(map, group), request);
  }

  /** Sends one request as {@link #runAtOwner} does. {@code decoder} never gets a late reply. */
  public <T> CompletableFuture<T> callOwner(
      ClusterMap map,
      PartitionInfo group,
      String method,
      WireWriter body,
      Function<WireReader, T> decoder) {
    return runAtOwner(
            map,
            group,
            owner ->
                call(owner.endpoint(), method, body, reply -> reply.readRaw(reply.getRemaining())))
        .thenApply(bytes -> decoder.apply(new WireReader(bytes)));
  }

  /** Offers the whole map to a node. */
  public CompletableFuture<Boolean> pushMap(Endpoint node, ClusterMap map) {
    MapCopy copy = new MapCopy();
    copy.setMap(map);
    return call(node, MapCopy.PUSH_METHOD, copy.createPush(MapVersions.of(null)));
  }

  /** Returns the current version of {@code known}, with retries. */
  public CompletableFuture<SiteMap> readSite(SiteMap known) {
    return updateSite(known, site -> site);
  }

  /**
   * Applies {@code change} to the current version of {@code known}, with retries, and returns the
   * result. A change whose reply was lost is applied again, so it must be idempotent.
   */
  public CompletableFuture<SiteMap> updateSite(SiteMap known, UnaryOperator<SiteMap> change) {
    return catalogs.updateSite(known, change);
  }

  /** Sends an idempotent request to the leader of the catalog of {@code known}, with retries. */
  public <T> CompletableFuture<T> callCatalog(
      SiteMap known, String method, WireWriter body, Function<WireReader, T> decoder) {
    return catalogs.retryAtCatalog(
        known, (site, node) -> call(node.endpoint(), site.qualifyMethod(method), body, decoder));
  }

  /**
   * Like {@link #updateSite}, in one round trip if {@code known} is current and the leader is the
   * last one.
   */
  public CompletableFuture<SiteMap> updateKnownSite(SiteMap known, UnaryOperator<SiteMap> change) {
    return catalogs.updateKnownSite(known, change);
  }

  /**
   * Commits thresholds and application settings to the catalog of {@code site}, from which they
   * reach every site. Fails with {@link IllegalArgumentException} if a key or value is invalid.
   */
  public CompletableFuture<SiteMap> changeSettings(
      ClusterMap map, SiteMap site, Map<String, String> values) {
    // The catalog's leader validates application settings with its own version only.
    List<NodeInfo> nodes =
        ClusterSettings.THRESHOLD_KEYS.containsAll(values.keySet()) ? List.of() : map.listNodes();
    return collectResults(nodes, node -> getStatus(node.endpoint()))
        .thenCompose(statuses -> {
          List<String> versions =
              statuses.stream().map(NodeStatus::applicationVersion).distinct().toList();
          if (versions.size() > 1) {
            throw new IllegalArgumentException(
                "the nodes run different application versions, "
                    + versions
                    + "; change an application setting once all have the same");
          }
          return commitSettings(map, site, values);
        });
  }

  private CompletableFuture<SiteMap> commitSettings(
      ClusterMap map, SiteMap site, Map<String, String> values) {
    WireWriter body =
        MapCodec.writeEntries(new WireWriter(), values, WireWriter::writeString)
            .writeVarLong(map.getHighestChangeRevision());
    return retryStep(
        "reach the catalog of site " + site.name(),
        attempt ->
            callOwner(
                map,
                site.catalog(),
                site.qualifyMethod(AdminMethods.CHANGE_SETTINGS),
                body,
                reply -> {
                  String refusal = reply.readString();
                  if (!refusal.isEmpty()) {
                    throw new IllegalArgumentException(refusal);
                  }
                  return MapCodec.readSite(reply);
                }));
  }

  private <T> void runAttempt(
      String action,
      IntFunction<CompletableFuture<T>> attempt,
      int number,
      long deadlineNs,
      CompletableFuture<T> result) {
    attempt
        .apply(number)
        .whenComplete((value, failure) -> {
          if (failure == null) {
            result.complete(value);
          } else if (!(unwrapFailure(failure) instanceof AdminException cause)
              || cancelled.getAsBoolean()) {
            result.completeExceptionally(failure);
          } else if (loop.getNowNs() >= deadlineNs) {
            result.completeExceptionally(
                new AdminException(
                    "could not "
                        + action
                        + " within "
                        + retryTimeoutNs / 1_000_000_000
                        + " s: "
                        + Objects.requireNonNull(cause.getMessage())));
          } else {
            loop.createTimer(() -> runAttempt(action, attempt, number + 1, deadlineNs, result))
                .scheduleBy(
                    loop.getNowNs() + Math.min(MAX_RETRY_DELAY_NS, RETRY_DELAY_NS * (number + 1)));
          }
        });
  }
}
