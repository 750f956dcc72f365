package io.tieline.server.metrics;

import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.FunctionCounter;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.MultiGauge;
import io.micrometer.core.instrument.Tags;
import io.micrometer.core.instrument.Timer;
import io.micrometer.prometheusmetrics.PrometheusConfig;
import io.micrometer.prometheusmetrics.PrometheusMeterRegistry;
import io.tieline.api.ActorSchema;
import io.tieline.engine.node.Node;
import io.tieline.formats.EventErrors;
import io.tieline.protocol.ingest.EventResult;
import io.tieline.protocol.link.FlushTotals;
import io.tieline.raft.GroupStatus;
import io.tieline.runtime.Service;
import io.tieline.server.configuration.ServerConfiguration;
import io.tieline.server.metrics.NodeSample.ViewCounts;
import io.tieline.server.security.NodeSecurity;
import io.tieline.transport.NettyLoop;
import java.time.Duration;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.LongConsumer;
import java.util.function.Predicate;
import java.util.function.ToDoubleFunction;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/** The registry. The node's own state is sampled once per scrape, so its hot paths pay nothing. */
public final class ServerMetrics {
  private static final long PROBE_INTERVAL_NS = 250_000_000;
  private static final Duration[] BUCKETS = createBuckets(1, 5, 25, 100, 250, 1000, 1500);
  private static final Duration[] TASK_BUCKETS =
      createBuckets(2, 5, 10, 15, 25, 50, 100, 200, 500, 1000, 5000);

  private record RequestKind(String path, int status) {}

  private record EventKind(String type, EventResult result) {}

  private final PrometheusMeterRegistry registry =
      new PrometheusMeterRegistry(PrometheusConfig.DEFAULT);
  private final ServerConfiguration configuration;
  private final NettyLoop loop;
  private final Node node;
  private final HistoryMetrics history;
  private final Map<RequestKind, Timer> requestTimers = new ConcurrentHashMap<>();
  private final Map<EventKind, Counter> eventCounters = new ConcurrentHashMap<>();
  private final List<Consumer<NodeSample>> labelledGauges = new ArrayList<>();
  private volatile @Nullable NodeSample sample;
  private boolean scraped;
  private long probeDeadlineNs;

  public ServerMetrics(ServerConfiguration configuration, NettyLoop loop, Node node) {
    this.configuration = configuration;
    this.loop = loop;
    this.node = node;
    history = new HistoryMetrics(node.getHistoryService());
    registry
        .config()
        .commonTags("node", configuration.self().name(), "site", configuration.self().site());
    Timer loopDelay =
        Timer.builder("tieline.loop.delay")
            .description("How late the node's event loop ran a timer")
            .serviceLevelObjectives(BUCKETS)
            .register(registry);
    loop.execute(() -> probeLoop(loopDelay));
    loop.execute(() -> new SourceMetrics(registry).acceptReports(node.getControlServer()));
    LongConsumer taskListener = createTaskListener("node");
    loop.execute(() -> loop.setTaskListener(taskListener));
  }

  private static Duration[] createBuckets(long... boundsMs) {
    return LongStream.of(boundsMs).mapToObj(Duration::ofMillis).toArray(Duration[]::new);
  }

  /** Returns a listener for the CPU nanoseconds of the long tasks of one event loop. */
  public LongConsumer createTaskListener(String loopName) {
    Timer timer =
        Timer.builder("tieline.loop.task")
            .description("CPU time of an event loop's tasks that took over 1 ms")
            .tag("loop", loopName)
            .serviceLevelObjectives(TASK_BUCKETS)
            .register(registry);
    return cpuNs -> timer.record(cpuNs, TimeUnit.NANOSECONDS);
  }

  /** Returns the registry, for components with meters of their own. */
  public MeterRegistry getRegistry() {
    return registry;
  }

  private void probeLoop(Timer loopDelay) {
    probeDeadlineNs = loop.getNowNs() + PROBE_INTERVAL_NS - loop.getNowNs() % PROBE_INTERVAL_NS;
    loop.createTimer(
            () -> {
              loopDelay.record(loop.getNowNs() - probeDeadlineNs, TimeUnit.NANOSECONDS);
              probeLoop(loopDelay);
            })
        .scheduleBy(probeDeadlineNs);
  }

  /** {@code path} is a route's template, so users cannot add label values. */
  public void recordRequest(String path, int status, long durationNs) {
    requestTimers
        .computeIfAbsent(
            new RequestKind(path, status),
            kind ->
                Timer.builder("tieline.http.request")
                    .description("Time from a request's head to the end of its response")
                    .tags("path", path, "status", Integer.toString(status))
                    .serviceLevelObjectives(BUCKETS)
                    .register(registry))
        .record(durationNs, TimeUnit.NANOSECONDS);
  }

  /** Counts results of events that were posted to this node. */
  public void countEvents(ActorSchema source, EventResult result, int count) {
    eventCounters
        .computeIfAbsent(
            new EventKind(source.name(), result),
            kind ->
                Counter.builder("tieline.http.events")
                    .description("Events posted to this node, by result")
                    .tag("result", EventErrors.getReason(result, source))
                    .register(registry))
        .increment(count);
  }

  /** Call it on the node's loop, before {@link #formatMetrics}. */
  public void sampleNode() {
    sample = NodeSample.capture(loop, node);
    history.sampleNode();
  }

  /**
   * Returns the Prometheus text. The first call loads the management classes, which a node without
   * scrapes never needs.
   */
  public synchronized String formatMetrics() {
    if (!scraped) {
      scraped = true;

      ProcessMetrics.registerMeters(registry, configuration.dataDirectory());
      registerNodeMeters();
      registerOwnerMeters();
      history.registerMeters(registry);
    }
    NodeSample current = sample;
    if (current != null) {
      labelledGauges.forEach(gauge -> gauge.accept(current));
    }
    return registry.scrape();
  }

  private void registerNodeMeters() {
    addGauge("tieline.ready", "1 if /readyz returns 200", state -> state.ready() ? 1 : 0);
    addReplicaGauge("leading", GroupStatus::leading);
    addReplicaGauge("following", group -> !group.leading() && group.waitReason().isEmpty());
    addReplicaGauge("waiting", group -> !group.leading() && !group.waitReason().isEmpty());
    addGauge(
        "tieline.replica.terms",
        "Sum of the replicas' terms, which each election raises",
        state -> state.groups().stream().mapToLong(GroupStatus::term).sum());
    addGauge(
        "tieline.unapplied.entries",
        "Log entries that wait for their commit or replay",
        state ->
            state.groups().stream()
                .mapToLong(group -> group.lastIndex() - group.appliedIndex())
                .sum());
    addGauge(
        "tieline.log.sync.delay.seconds",
        "How long the oldest unfinished fsync has waited",
        state -> state.syncDelayNs() / 1e9);
    addGauge(
        "tieline.buffered.events",
        "Events that this node forwards and that have no result yet",
        NodeSample::bufferedEventCount);
    addGauge(
        "tieline.link.copies", "Actors of which this node holds a copy", NodeSample::copyCount);
    addGauge(
        "tieline.link.subscribers",
        "Nodes and clients that subscribe at this node",
        NodeSample::subscriberCount);
    addGauge(
        "tieline.detours",
        "Sites that this node reaches through a transit site",
        NodeSample::detourCount);
    addGauge(
        "tieline.client.connections",
        "Open client connections on the binary port",
        NodeSample::clientConnectionCount);
    addCounter(
        "tieline.replay.divergences",
        "Replays of a follower that differed from the owner's checkpoint",
        Tags.empty(),
        NodeSample::divergenceCount);
    addCounter(
        "tieline.link.sent.rows",
        "Rows sent to subscribers",
        Tags.empty(),
        NodeSample::sentRowCount);
    addFrameCounters();
    int notShownIndex = EventResult.SAVED_NOT_SHOWN.ordinal();
    for (EventResult result : EnumSet.complementOf(EnumSet.of(EventResult.SAVED_NOT_SHOWN))) {
      addCounter(
          "tieline.owner.events",
          "Events that reached this node as their presumed owner, by result",
          Tags.of("result", result.name().toLowerCase(Locale.ROOT)),
          state ->
              state.eventCounts().get(result.ordinal())
                  + (result.isSaved() ? state.eventCounts().get(notShownIndex) : 0));
    }
    addCounter(
        "tieline.owner.not.shown.events",
        "Saved events that were not backfill, and did not become the newest of their source",
        Tags.empty(),
        state -> state.eventCounts().get(notShownIndex));
    addSiteGauge(
        "tieline.pinned.views",
        "Copies of pinned views that this node holds for its site",
        ViewCounts::count);
    addSiteGauge(
        "tieline.pinned.stale.views", "Those copies that are stale", ViewCounts::staleCount);
    addSiteGauge(
        "tieline.pinned.view.max.age.seconds",
        "The highest proven age among those copies",
        counts -> counts.maxAgeNs() / 1e9);
    addLabelledGauge(
        "tieline.standby.lag.seconds",
        "The age of this node's copy of another site; +Inf without a usable one",
        "owner_site",
        state ->
            state.standbyLagsMs().entrySet().stream()
                .collect(
                    Collectors.toMap(
                        Map.Entry::getKey,
                        entry ->
                            entry.getValue() == Long.MAX_VALUE
                                ? Double.POSITIVE_INFINITY
                                : entry.getValue() / 1e3)));
    addLabelledGauge(
        "tieline.site.unconfirmed",
        "1 while this node waits for the confirmation of a site that has restarted",
        "owner_site",
        state -> {
          Map<String, Double> values = new HashMap<>(Map.of(configuration.self().site(), 0.0));
          state.confirmationWaits().forEach(wait -> values.put(wait.site(), 1.0));
          return values;
        });
    NodeSecurity security = configuration.security();
    if (security != null) {
      addGauge(
          "tieline.certificate.expiry.timestamp.seconds",
          "When the node's certificate or one of its issuers expires",
          state -> security.certificateExpiry().getEpochSecond());
      addGauge(
          "tieline.token.file.valid",
          "0 while the node's token file is invalid or unreadable",
          state -> security.tokens().isValid() ? 1 : 0);
    }
  }

  private void registerOwnerMeters() {
    addGauge(
        "tieline.reported.losses",
        "Partitions and sites on this node with a loss that is not acknowledged",
        state -> state.losses().reportedCount());
    addGauge(
        "tieline.deposed.histories",
        "Histories that this node has set aside for a salvage",
        state -> state.losses().deposedHistoryCount());
    addGauge("tieline.sources", "Sources that this node owns", state -> state.owners().sourceCount);
    addGauge(
        "tieline.unreachable.sources",
        "Those behind a lost feed",
        state -> state.owners().unreachableSourceCount);
    addGauge(
        "tieline.lost.feeds",
        "Lost feeds of those sources",
        state -> state.owners().lostFeeds.size());
    addGauge(
        "tieline.feed.max.lag.seconds",
        "The age of the oldest proof among the feeds of those sources",
        state -> state.owners().maxFeedAgeMs / 1e3);
    addLabelledGauge(
        "tieline.feed.lag.seconds",
        "The age of the expired feed proofs that are oldest",
        "feed",
        state -> state.owners().listLaggingFeeds());
    addLabelledGauge(
        "tieline.owned.views",
        "Pinned views that this node owns, by their status here",
        "status",
        state -> state.owners().viewCountsByStatus);
    addLabelledGauge(
        "tieline.rules",
        "Rules that this node evaluates, by phase",
        "phase",
        state -> state.owners().ruleCountsByPhase);
    addGauge(
        "tieline.rules.awaiting.restore",
        "Those rules whose shed only an operator or restore_after_ms will end",
        state -> state.owners().awaitingRestoreCount);
    addGauge(
        "tieline.rule.inhibits",
        "The inhibits in force in the partitions that this node owns",
        state -> state.owners().inhibitCount);
    addGauge(
        "tieline.command.last.expiry.timestamp.seconds",
        "When a command of those rules last expired undelivered; 0 if none did",
        state -> state.owners().lastCommandExpiryUnixMs / 1e3);
  }

  private double readSample(ToDoubleFunction<NodeSample> reader) {
    NodeSample current = sample;
    return current == null ? Double.NaN : reader.applyAsDouble(current);
  }

  private void addGauge(String name, String description, ToDoubleFunction<NodeSample> reader) {
    Gauge.builder(name, () -> readSample(reader)).description(description).register(registry);
  }

  private void addReplicaGauge(String state, Predicate<GroupStatus> filter) {
    Gauge.builder(
            "tieline.replicas",
            () -> readSample(current -> current.groups().stream().filter(filter).count()))
        .description("Replicas on this node, by state")
        .tag("state", state)
        .register(registry);
  }

  private void addFrameCounters() {
    for (Service service : Service.values()) {
      addCounter(
          "tieline.sent.frames",
          "Frames sent on the binary port's connections and to other nodes, by service",
          Tags.of("service", service.name().toLowerCase(Locale.ROOT)),
          state -> state.sentFrameCounts().get(service.ordinal()));
    }
    addFlushCounters("node", NodeSample::nodeFlushes);
    addFlushCounters("client", NodeSample::clientFlushes);
  }

  private void addFlushCounters(String subscriber, Function<NodeSample, FlushTotals> reader) {
    Tags tags = Tags.of("subscriber", subscriber);
    addCounter(
        "tieline.link.flushes",
        "Times that a subscriber was sent what had changed",
        tags,
        state -> reader.apply(state).flushCount());
    addCounter(
        "tieline.link.flush.wait.seconds",
        "Time from the first change of each flush until it was sent",
        tags,
        state -> reader.apply(state).waitNs() / 1e9);
  }

  private void addCounter(
      String name, String description, Tags tags, ToDoubleFunction<NodeSample> reader) {
    FunctionCounter.builder(name, this, metrics -> metrics.readSample(reader))
        .description(description)
        .tags(tags)
        .register(registry);
  }

  private void addSiteGauge(String name, String description, ToDoubleFunction<ViewCounts> reader) {
    addLabelledGauge(
        name,
        description,
        "owner_site",
        state ->
            state.pinnedViews().entrySet().stream()
                .collect(
                    Collectors.toMap(
                        Map.Entry::getKey, entry -> reader.applyAsDouble(entry.getValue()))));
  }

  /** {@code reader} returns the gauge's value for each value of {@code label}. */
  private void addLabelledGauge(
      String name,
      String description,
      String label,
      Function<NodeSample, Map<String, Double>> reader) {
    MultiGauge gauge = MultiGauge.builder(name).description(description).register(registry);
    labelledGauges.add(current ->
        gauge.register(
            reader.apply(current).entrySet().stream()
                .<MultiGauge.Row<?>>map(
                    entry -> MultiGauge.Row.of(Tags.of(label, entry.getKey()), entry.getValue()))
                .toList(),
            true));
  }
}
