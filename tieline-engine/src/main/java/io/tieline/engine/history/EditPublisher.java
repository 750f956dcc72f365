package io.tieline.engine.history;

import io.tieline.raft.Replica;
import io.tieline.runtime.EventLoop;
import io.tieline.runtime.Timer;
import io.tieline.runtime.control.ControlCallback;
import io.tieline.runtime.wire.WireWriter;
import io.tieline.store.CatalogEdit;
import io.tieline.store.Segment;
import io.tieline.store.SegmentName;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.ToLongFunction;

/**
 * Logs an owner's edits of the catalog. An edit is proposed only after a majority of the voters
 * have verified, durable copies of its files, so a segment is as safe as the log entries that it
 * replaces.
 */
final class EditPublisher {
  /** A voter that lacks a sealed file must replay and seal by itself, which is worth this wait. */
  private static final long STRAGGLER_WAIT_NS = 500_000_000;

  /** Shorter than a pin, so that no counted copy can have been deleted. */
  private static final long CONFIRMATION_LIFETIME_NS = 15_000_000_000L;

  private static final long COPY_TIMEOUT_NS = 5_000_000_000L;
  private static final long RETRY_DELAY_NS = 200_000_000;

  private final HistoryService service;
  private final EventLoop loop;
  private final Replica replica;
  private final ToLongFunction<CatalogEdit> proposer;
  private final List<Publication> publications = new ArrayList<>();
  private boolean closed;

  /** {@code proposer} returns the entry's index, or -1 if the partition accepts no command now. */
  EditPublisher(HistoryService service, Replica replica, ToLongFunction<CatalogEdit> proposer) {
    this.service = service;
    this.replica = replica;
    this.proposer = proposer;
    loop = service.loop;
  }

  /**
   * Publishes an edit whose files this node has. {@code callback} runs later. It gets false if the
   * edit was refused, or if the leadership ended; in that case the edit may still take effect.
   */
  void publishEdit(CatalogEdit edit, Consumer<Boolean> callback) {
    Publication publication = new Publication(edit, callback);
    publications.add(publication);
    publication.advance();
  }

  /** Reports the edit at {@code index}, which is about to be applied. */
  void completeEdit(long index, boolean accepted) {
    for (Publication publication : List.copyOf(publications)) {
      if (publication.index == index) {
        publication.finish(accepted);
      }
    }
  }

  /** Returns whether an unfinished edit adds the file. */
  boolean addsFile(SegmentName name) {
    return publications.stream()
        .flatMap(publication -> publication.segments.stream())
        .anyMatch(segment -> segment.id() == name.id());
  }

  boolean isClosed() {
    return closed;
  }

  void close() {
    closed = true;
    List.copyOf(publications).forEach(publication -> publication.finish(false));
  }

  private final class Publication {
    final List<Segment> segments;
    long index = -1;

    private final CatalogEdit edit;
    private final Consumer<Boolean> callback;
    private final Timer timer = loop.createTimer(this::advance);

    /** By voter: when the request that it confirmed was sent. */
    private final Map<String, Long> confirmationsNs = new HashMap<>();

    private final Set<String> requestedVoters = new HashSet<>();
    private final Map<String, Long> retryTimesNs = new HashMap<>();
    private long waitEndNs = Long.MAX_VALUE;
    private boolean finished;

    Publication(CatalogEdit edit, Consumer<Boolean> callback) {
      this.edit = edit;
      this.callback = callback;
      segments = edit.addedSegments().stream().filter(segment -> !segment.lost()).toList();
    }

    void advance() {
      if (finished || index >= 0) {
        return;
      }
      if (closed || !segments.stream().allMatch(service.getFiles()::hasFile)) {
        finish(false);
        return;
      }
      long nowNs = loop.getNowNs();
      timer.scheduleBy(nowNs + RETRY_DELAY_NS);
      confirmationsNs
          .values()
          .removeIf(sendTimeNs -> nowNs - sendTimeNs > CONFIRMATION_LIFETIME_NS);
      List<String> lackingVoters =
          service.listOtherVoters(replica).stream()
              .filter(voter -> !segments.isEmpty() && !confirmationsNs.containsKey(voter))
              .toList();
      lackingVoters.forEach(this::requestCopy);
      if (2 * lackingVoters.size() < replica.getVoters().size()) {
        waitEndNs = Math.min(waitEndNs, nowNs + STRAGGLER_WAIT_NS);
        if (nowNs >= waitEndNs || service.lateNodes.containsAll(lackingVoters)) {
          service.lateNodes.addAll(lackingVoters);
          index = proposer.applyAsLong(edit);
        }
      }
    }

    private void requestCopy(String voter) {
      long sendTimeNs = loop.getNowNs();
      if (sendTimeNs < retryTimesNs.getOrDefault(voter, 0L) || !requestedVoters.add(voter)) {
        return;
      }
      WireWriter request =
          new WireWriter()
              .writeString(service.nodeName)
              .writeList(segments, (output, segment) -> segment.write(output));
      service.callNode(
          voter,
          HistoryService.COPY_METHOD,
          request,
          COPY_TIMEOUT_NS,
          ControlCallback.of(
              reply -> {
                requestedVoters.remove(voter);
                confirmationsNs.put(voter, sendTimeNs);
                if (loop.getNowNs() < waitEndNs) {
                  service.lateNodes.remove(voter);
                }
                advance();
              },
              failure -> {
                requestedVoters.remove(voter);
                retryTimesNs.put(voter, loop.getNowNs() + RETRY_DELAY_NS);
                service.lateNodes.add(voter);
                advance();
              }));
    }

    void finish(boolean accepted) {
      finished = true;
      timer.cancel();
      publications.remove(this);
      service.runLater(0, () -> callback.accept(accepted));
    }
  }
}
