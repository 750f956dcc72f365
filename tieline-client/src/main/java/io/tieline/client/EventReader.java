package io.tieline.client;

import io.tieline.protocol.cluster.RemoteDirectory;
import io.tieline.protocol.event.EventPage;
import io.tieline.protocol.event.EventQuery;
import io.tieline.runtime.control.ControlCallback;
import io.tieline.runtime.control.ControlClient;
import io.tieline.runtime.wire.WireWriter;
import java.io.IOException;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/** Requests pages of the event log from the node that supplies the client's map. */
final class EventReader {
  private static final long TIMEOUT_MS = 8_000;

  private final ClientLoop loop;
  private final ControlClient control;
  private final RemoteDirectory directory;

  /** Used by the loop only. */
  private final Set<CompletableFuture<EventPage>> pendingPages = new HashSet<>();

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
          control.call(
              directory.getPolledEndpoint(),
              EventQuery.METHOD,
              query.write(new WireWriter()),
              TimeUnit.MILLISECONDS.toNanos(TIMEOUT_MS + query.waitMs()),
              ControlCallback.of(
                  reply -> {
                    pendingPages.remove(page);
                    page.complete(EventPage.read(reply));
                  },
                  failure -> {
                    pendingPages.remove(page);
                    page.completeExceptionally(new IOException(failure));
                  }));
        });
    // A loop that stops first never runs the task.
    return page.orTimeout(2 * TIMEOUT_MS + query.waitMs(), TimeUnit.MILLISECONDS);
  }
}
