package io.tieline.engine.partition;

import io.tieline.api.Application;
import io.tieline.engine.partition.replica.PartitionState;
import io.tieline.engine.partition.replica.VersionedState;
import io.tieline.engine.partition.state.ActorGraph;
import io.tieline.engine.partition.state.ApplicationActivation;
import io.tieline.engine.partition.state.FailureGuard;
import io.tieline.engine.partition.state.FormerSettings;
import io.tieline.protocol.cluster.AcceptedSettings;
import io.tieline.protocol.cluster.ClusterMap;
import io.tieline.protocol.cluster.ClusterSettings;
import io.tieline.raft.Discontinuity;
import io.tieline.raft.Replica;
import io.tieline.runtime.ControlCharacters;
import io.tieline.runtime.EventLoop;
import io.tieline.runtime.Timer;
import java.util.Arrays;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Decides whether this node's application may serve a {@link Partition}, and reports why not. */
final class ApplicationRunner {
  /** The part of the partition that an activation needs. */
  interface Leadership {
    /** Returns the time since the last logged owner time, for an entry with {@code settings}. */
    long estimateElapsedMs(ActorGraph graph, ClusterSettings settings);

    /**
     * Proposes an entry that replaces the graph, and closes the owner. Returns false if it was
     * refused.
     */
    boolean proposeActivation(byte[] command);

    void onProgress();
  }

  private static final int MAX_MESSAGE_LENGTH = 400;
  private static final int LOGGED_FRAME_COUNT = 20;

  final FailureGuard guard = new FailureGuard(this::onFailure);
  final VersionedState versioned;
  final CheckpointRequester checkpoints;

  private final PartitionHost host;
  private final EventLoop loop;
  private final Replica replica;
  private final PartitionState state;
  private final Leadership leadership;
  private final Application application;
  private final Timer failureTimer;
  private @Nullable ApplicationActivator activator;
  private String failureMessage = "";
  private String failureCause = "";

  ApplicationRunner(
      PartitionHost host,
      EventLoop loop,
      Replica replica,
      PartitionState state,
      Leadership leadership) {
    this.host = host;
    this.loop = loop;
    this.replica = replica;
    this.state = state;
    this.leadership = leadership;
    application = host.getApplication();
    versioned =
        new VersionedState(
            state,
            guard,
            application.getVersion(),
            host.applicationArchive,
            this::logArchiveFailure);
    checkpoints =
        new CheckpointRequester(
            loop, versioned, () -> host.getVoterVersions().requestCheckpoint(replica));
    failureTimer = loop.createTimer(leadership::onProgress);
  }

  /** Returns why the application keeps this replica from serving; otherwise an empty string. */
  String describeProblem() {
    if (guard.hasFailed()) {
      return failureMessage;
    }
    String settingsProblem = findSettingsProblem();
    if (!settingsProblem.isEmpty()) {
      return settingsProblem;
    }
    if (activator == null && versioned.hasRecoveredState()) {
      return "application version %s failed with %s on an entry of version %s, and can still become active"
          .formatted(versioned.getNodeVersion(), failureCause, versioned.getActiveVersion());
    }
    if (activator != null && activator.isWaitingForOperator()) {
      return ("no running replica has the state or the code of application version '%s', which applied the latest events."
              + " Start a replica with that version or its application-*.jar, or run 'tieline cluster accept-replay' to apply those events again with version %s")
          .formatted(versioned.getActiveVersion(), versioned.getNodeVersion());
    }
    if (activator != null && versioned.hasWithdrawnState()) {
      return "waiting for a replica whose state the active application version computed; start every replica";
    }
    return activator == null
        ? ""
        : "waiting to activate application version "
            + versioned.getNodeVersion()
            + "; start every replica with the same version";
  }

  /** Call this after an activation or a snapshot. */
  void publishSettings() {
    ActorGraph graph = state.getGraph();
    if (graph != null && !guard.hasFailed()) {
      getFormerSettings(graph)
          .findValues(versioned.getNodeVersion())
          .ifPresent(values -> host.lastAcceptedSettings = values);
    }
  }

  boolean isBlocked() {
    return guard.hasFailed() || versioned.needsCheckpoint();
  }

  /**
   * Call this on a leader's progress. Returns whether it may serve, and otherwise works toward
   * that.
   */
  boolean prepareServing() {
    if (!isBlocked()) {
      return !proposeNewSettings();
    }
    if (activator == null) {
      activator =
          new ApplicationActivator(
              loop, replica, versioned, application, host.getVoterVersions(), this::proposeVersion);
    }
    activator.proposeCheckpoint();
    return false;
  }

  void closeActivator() {
    if (activator != null) {
      activator.close();
      activator = null;
    }
  }

  private void proposeVersion(int checkpointBytes) {
    ActorGraph graph = Objects.requireNonNull(state.getGraph());
    ClusterSettings settings = selectSettings(graph);
    if (settings != null
        && proposeActivation(settings.withSchemasOf(application), checkpointBytes)) {
      loop.getLog()
          .logInfo(
              "partition "
                  + replica.getGroupId()
                  + ": activating application version "
                  + versioned.getNodeVersion()
                  + " with a checkpoint of "
                  + checkpointBytes
                  + " bytes");
      closeActivator();
    }
  }

  private boolean proposeNewSettings() {
    ClusterMap map = host.getMap();
    ActorGraph graph = state.getGraph();
    if (map == null
        || graph == null
        || map.getSettingsRevision() <= versioned.getSettingsRevision()) {
      return false;
    }
    return proposeActivation(
        Objects.requireNonNullElse(selectSettings(graph), graph.getSettings()), 0);
  }

  /** Returns the map, unless its settings are older than the logged ones. */
  private @Nullable ClusterMap findCurrentMap() {
    ClusterMap map = host.getMap();
    return map != null && map.getSettingsRevision() >= versioned.getSettingsRevision() ? map : null;
  }

  private ClusterSettings getRequestedSettings(ActorGraph graph) {
    ClusterMap map = findCurrentMap();
    return map == null
        ? graph.getSettings()
        : map.getSettings().withSchemas(graph.getSettings().schemas());
  }

  /**
   * Returns the cluster's settings, with the logged schemas. A key that this node's version refuses
   * keeps the state with which that version last ran here. Returns null if it has never run.
   */
  private @Nullable ClusterSettings selectSettings(ActorGraph graph) {
    ClusterSettings requested = getRequestedSettings(graph);
    Map<String, String> fallback =
        getFormerSettings(graph)
            .findValues(versioned.getNodeVersion())
            .orElse(graph.getSettings().applicationSettings());
    Map<String, String> values =
        AcceptedSettings.findNearest(application, requested.applicationSettings(), fallback);
    if (values == null) {
      return null;
    }
    ClusterSettings selected = requested.withApplicationSettings(values);
    // Only an activation with a checkpoint may change the schemas.
    return versioned.needsCheckpoint() || selected.findApplicationProblem(application).isEmpty()
        ? selected
        : requested.withApplicationSettings(fallback);
  }

  private FormerSettings getFormerSettings(ActorGraph graph) {
    return versioned
        .getFormerSettings()
        .withEntry(versioned.getActiveVersion(), graph.getSettings().applicationSettings());
  }

  /**
   * Returns why the settings keep this node's version from becoming active; otherwise an empty
   * string.
   */
  String findSettingsProblem() {
    ActorGraph graph = state.getGraph();
    return graph == null || !versioned.needsCheckpoint() || selectSettings(graph) != null
        ? ""
        : "application version "
            + versioned.getNodeVersion()
            + " refuses the settings: "
            + ControlCharacters.replaceAll(
                getRequestedSettings(graph).findApplicationProblem(application))
            + "; correct them with `cluster set KEY=VALUE` or `cluster set --remove KEY`";
  }

  private boolean proposeActivation(ClusterSettings settings, int checkpointBytes) {
    ActorGraph graph = Objects.requireNonNull(state.getGraph());
    ClusterSettings requested = getRequestedSettings(graph);
    if (!settings.applicationSettings().equals(requested.applicationSettings())) {
      loop.getLog()
          .logWarning(
              "partition "
                  + replica.getGroupId()
                  + " keeps the former state of a setting: "
                  + requested.findApplicationProblem(application));
    }
    ClusterMap map = findCurrentMap();
    long revision = map == null ? versioned.getSettingsRevision() : map.getSettingsRevision();
    Discontinuity discontinuity = Discontinuity.create(loop.getRandom(), replica);
    return leadership.proposeActivation(
        new ApplicationActivation(
                versioned.getNodeVersion(),
                settings,
                revision,
                checkpointBytes,
                graph.getTimeMs() + leadership.estimateElapsedMs(graph, settings),
                discontinuity,
                getFormerSettings(graph))
            .encode());
  }

  void reportDivergence(long index, int offset, int length) {
    String message =
        ("partition %d: a replay up to entry %d differs from the owner's checkpoint at byte %d of"
                + " %d; the types of application version %s must be deterministic")
            .formatted(replica.getGroupId(), index, offset, length, versioned.getNodeVersion());
    loop.getLog().logWarning(message);
    host.divergenceCount++;
    host.failureListener.accept(new IllegalStateException(message));
  }

  private void logArchiveFailure(String version, Throwable failure) {
    loop.getLog()
        .logWarning(
            ("partition %d: archived application version %s failed with %s; this replica applies the"
                    + " log from the failing entry on with version %s; stack: %s")
                .formatted(
                    replica.getGroupId(),
                    version,
                    describeFailure(failure),
                    versioned.getNodeVersion(),
                    Arrays.stream(failure.getStackTrace()).limit(LOGGED_FRAME_COUNT).toList()));
  }

  private static String describeFailure(Throwable failure) {
    String text = ControlCharacters.replaceAll(failure.toString());
    return text.substring(0, Math.min(text.length(), MAX_MESSAGE_LENGTH));
  }

  private void onFailure(Throwable failure) {
    StackTraceElement[] frames = failure.getStackTrace();
    failureCause = describeFailure(failure);
    failureMessage =
        "partition "
            + replica.getGroupId()
            + " is stopped, because application version "
            + versioned.getNodeVersion()
            + " failed with "
            + failureCause
            + (frames.length == 0 ? "" : " at " + frames[0])
            + "; its log is kept, so restart the nodes of its replicas with a corrected application";
    loop.getLog()
        .logWarning(
            failureMessage
                + "; stack: "
                + Arrays.stream(frames).limit(LOGGED_FRAME_COUNT).toList());
    closeActivator();
    // The caller can be the owner, which must not be closed inside its own method.
    if (replica.isLeader()) {
      failureTimer.scheduleBy(loop.getNowNs());
    }
    host.failureListener.accept(failure);
  }
}
