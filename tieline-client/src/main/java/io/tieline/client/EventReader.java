package io.tieline.client;

import io.tieline.protocol.cluster.NodeInfo;
import io.tieline.protocol.cluster.RemoteDirectory;
import io.tieline.protocol.event.EventPage;
import io.tieline.protocol.event.EventQuery;
import io.tieline.protocol.runtime.Endpoint;
import io.tieline.runtime.control.ControlCallback;
import io.tieline.runtime.control.ControlClient;
import io.tieline.runtime.wire.WireWriter;
import java.io.IOException;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Requests pages of the event log, at first from the node that supplies the client's map.
 *
 * <p>That node may be cut off from its peers. After a page that lacks sites, another node is asked
 * beside the next request, and takes over if it reaches more. Simply changing nodes would wait for
 * a timeout at each node of a site that is really down.
 */
final class EventReader {
  private static final long TIMEOUT_MS = 8_000;
  private static final long PROBE_STEP = 104_729;

  private final ClientLoop loop;
  private final ControlClient control;
  private final RemoteDirectory directory;

  /** Used by the loop only. */
  private final Set<CompletableFuture<EventPage>> pendingPages = new HashSet<>();

  // Used by the loop only.
  private @Nullable Endpoint preferredEndpoint;
  private int probeCount;
  private boolean probing;

  EventReader(ClientLoop loop, ControlClient control, RemoteDirectory directory) {
    this.loop = loop;
    this.control = control;
    this.directory = directory;
    loop.addStopTask(() ->
        List.copyOf(pendingPages)
            .forEach(page -> page.completeExceptionally(new IOException("the client is closed"))));
  }

  CompletableFuture<EventPage> readEvents(EventQuery query) {
    CompletableFuture<EventPage> page = new CompletableFuture<>();
    loop.getLoop()
        .execute(() -> {
          pendingPages.add(page);
          Endpoint endpoint =
              Objects.requireNonNullElse(preferredEndpoint, directory.getPolledEndpoint());
          control.call(
              endpoint,
              EventQuery.METHOD,
              query.write(new WireWriter()),
              TimeUnit.MILLISECONDS.toNanos(TIMEOUT_MS + query.waitMs()),
              ControlCallback.of(
                  reply -> {
                    pendingPages.remove(page);
                    EventPage result = EventPage.read(reply);
                    page.complete(result);
                    if (!result.unreachableSites().isEmpty()) {
                      probeNextNode(query, endpoint, result.unreachableSites().size());
                    }
                  },
                  failure -> {
                    pendingPages.remove(page);
                    if (endpoint.equals(preferredEndpoint)) {
                      preferredEndpoint = null;
                    }
                    page.completeExceptionally(new IOException(failure));
                  }));
        });
    // A loop that stops first never runs the task.
    return page.orTimeout(2 * TIMEOUT_MS + query.waitMs(), TimeUnit.MILLISECONDS);
  }

  private void probeNextNode(EventQuery query, Endpoint endpoint, int unreachableSiteCount) {
    List<Endpoint> candidates =
        Objects.requireNonNull(directory.getMap()).listNodes().stream()
            .map(NodeInfo::endpoint)
            .filter(other -> !other.equals(endpoint))
            .toList();
    if (probing || candidates.isEmpty()) {
      return;
    }
    // A large prime step spreads the probes over the sites, and still visits every node.
    Endpoint candidate =
        candidates.get(Math.floorMod(probeCount++ * PROBE_STEP, candidates.size()));
    probing = true;
    control.call(
        candidate,
        EventQuery.METHOD,
        query.withWaitMs(0).write(new WireWriter()),
        TimeUnit.MILLISECONDS.toNanos(TIMEOUT_MS),
        ControlCallback.of(
            reply -> {
              probing = false;
              if (EventPage.read(reply).unreachableSites().size() < unreachableSiteCount) {
                preferredEndpoint = candidate;
              }
            },
            failure -> probing = false));
  }
}
