package io.tieline.engine.partition;

import io.tieline.api.Application;
import io.tieline.engine.partition.replica.VersionedState;
import io.tieline.raft.Replica;
import io.tieline.runtime.EventLoop;
import io.tieline.runtime.Timer;
import io.tieline.runtime.wire.WireWriter;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.function.IntConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Acts for a leader that may not serve, because it is stopped or {@linkplain
 * VersionedState#needsCheckpoint needs a checkpoint}.
 *
 * <p>While a voter can own the partition with the active version of the application, that version
 * stays. Otherwise the version of a majority of the voters succeeds it. The leader logs a
 * checkpoint if it has the chosen version, and else transfers the leadership to a voter that has
 * it. Voters with the {@linkplain VersionedState#hasOriginalState original state} take precedence.
 * If only a voter with another version has that state, the leader fetches it. If none has it, and
 * acknowledged events would get another effect, the leader waits for an operator.
 */
final class ApplicationActivator {
  private static final long POLL_INTERVAL_NS = 100_000_000;
  static final int CHUNK_BYTES = 256 << 10;
  private static final int MAX_PENDING_BYTES = 4 << 20;

  private final EventLoop loop;
  private final Replica replica;

  private final VersionedState versioned;
  private final Application application;
  private final VoterVersions voters;
  private final IntConsumer activationProposer;
  private final Timer pollTimer;
  private boolean chosen;
  private boolean closed;
  private @Nullable WireWriter checkpoint;
  private int proposedBytes;
  private boolean fetching;
  private boolean waitingForOperator;

  /**
   * The index of an empty chunk, which makes followers apply all earlier entries; negative if none.
   */
  private long barrierIndex = -1;

  /** {@code activationProposer} gets the checkpoint's length once all its chunks are proposed. */
  ApplicationActivator(
      EventLoop loop,
      Replica replica,
      VersionedState versioned,
      Application application,
      VoterVersions voters,
      IntConsumer activationProposer) {
    this.loop = loop;
    this.replica = replica;

    this.versioned = versioned;
    this.application = application;
    this.voters = voters;
    this.activationProposer = activationProposer;
    pollTimer = loop.createTimer(this::pollVoters);
    pollTimer.scheduleBy(loop.getNowNs());
  }

  private void pollVoters() {
    int voterCount = replica.getVoters().size();
    Map<String, String> versions = new TreeMap<>();
    Set<String> originalStateVoters = new TreeSet<>();
    voters.fetchVersions(
        replica,
        (voter, answer) -> {
          versions.put(voter, answer.version());
          if (answer.hasOriginalState()) {
            originalStateVoters.add(voter);
          }
          if (closed || chosen) {
            return;
          }
          if (versions.size() == voterCount) {
            pollTimer.scheduleBy(loop.getNowNs() + POLL_INTERVAL_NS);
          }
          String target = chooseStayingVersion(versions, voterCount);
          List<String> candidates =
              versions.keySet().stream().filter(name -> target.equals(versions.get(name))).toList();
          List<String> preferred =
              candidates.stream().filter(originalStateVoters::contains).toList();
          if (preferred.isEmpty() && versions.size() < voterCount) {
            return;
          }
          chosen =
              target.equals(VoterVersions.describeVersion(versioned))
                  && (preferred.isEmpty() || versioned.hasOriginalState())
                  && versioned.prepareSnapshot();
          waitingForOperator =
              chosen && originalStateVoters.isEmpty() && versioned.mayChangeEffects(application);
          if (waitingForOperator) {
            chosen = false;
          } else if (chosen && !versioned.hasOriginalState() && !originalStateVoters.isEmpty()) {
            fetchCheckpoint(originalStateVoters.iterator().next());
          } else if (chosen) {
            proposeCheckpoint();
          } else if (!target.isEmpty()) {
            (preferred.isEmpty() ? candidates : preferred)
                .stream()
                    .sorted(Comparator.comparing(voters.listDrainingVoters(replica)::contains))
                    .forEach(replica::transferLeadership);
          }
        });
  }

  boolean isWaitingForOperator() {
    return waitingForOperator;
  }

  /** After a failure, the next poll chooses again. */
  private void fetchCheckpoint(String voter) {
    WireWriter state = new WireWriter();
    if (barrierIndex < 0) {
      barrierIndex = replica.propose(VersionedState.encodeCheckpointChunk(state, 0, 0));
    }
    Consumer<Boolean> callback =
        succeeded -> {
          fetching = false;
          chosen = succeeded && !closed;
          if (chosen) {
            checkpoint = state;
            proposeCheckpoint();
          } else if (!closed) {
            pollTimer.scheduleBy(loop.getNowNs() + POLL_INTERVAL_NS);
          }
        };
    fetching = true;
    if (barrierIndex < 0) {
      callback.accept(false);
    } else {
      voters.fetchState(
          replica.getGroupId(), voter, barrierIndex, getChunkBytes(), state, callback);
    }
  }

  private int getChunkBytes() {
    return loop.varyConstant(CHUNK_BYTES, 64, 1024);
  }

  /** A draining voter counts only if the others allow no choice. */
  private String chooseStayingVersion(Map<String, String> versions, int voterCount) {
    Map<String, String> stayingVersions = new TreeMap<>(versions);
    voters.listDrainingVoters(replica).forEach(name -> stayingVersions.replace(name, ""));
    String version = chooseVersion(versioned.getActiveVersion(), stayingVersions, voterCount);
    return version.isEmpty() && versions.size() == voterCount
        ? chooseVersion(versioned.getActiveVersion(), versions, voterCount)
        : version;
  }

  /** Returns an empty string while the answers allow no choice. */
  static String chooseVersion(String activeVersion, Map<String, String> versions, int voterCount) {
    if (!activeVersion.isEmpty() && versions.containsValue(activeVersion)) {
      return activeVersion;
    }
    return versions.values().stream()
        .filter(version ->
            versions.size() == voterCount
                && 2 * Collections.frequency(versions.values(), version) > voterCount)
        // A silent voter may have the state that the active version computed.
        .filter(version ->
            !version.startsWith(VoterVersions.WITHDRAWN_PREFIX) || !versions.containsValue(""))
        .findFirst()
        .orElse("");
  }

  /**
   * Continues the checkpoint if this leader's version is chosen. No other command may be proposed
   * meanwhile.
   */
  void proposeCheckpoint() {
    if (chosen
        && !fetching
        && checkpoint == null
        && replica.getPendingBytes() == 0
        && versioned.prepareSnapshot()) {
      if (versioned.hasReinterpretedEvents()) {
        loop.getLog()
            .logWarning(
                ("partition %d: the state that application version '%s' computed is unavailable;"
                        + " events since the last checkpoint may get the effect of version %s")
                    .formatted(
                        replica.getGroupId(),
                        versioned.getActiveVersion(),
                        versioned.getNodeVersion()));
      }
      checkpoint = new WireWriter();
      versioned.writeCheckpoint(checkpoint);
    }
    if (checkpoint == null) {
      return;
    }
    while (proposedBytes < checkpoint.getLength()) {
      int length = Math.min(getChunkBytes(), checkpoint.getLength() - proposedBytes);
      if (replica.getPendingBytes() >= MAX_PENDING_BYTES
          || replica.propose(
                  VersionedState.encodeCheckpointChunk(checkpoint, proposedBytes, length))
              < 0) {
        return;
      }
      proposedBytes += length;
    }
    activationProposer.accept(proposedBytes);
  }

  void close() {
    closed = true;
    pollTimer.cancel();
  }
}
