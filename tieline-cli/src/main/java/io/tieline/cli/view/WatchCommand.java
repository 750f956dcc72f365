package io.tieline.cli.view;

import io.tieline.api.ActorAddress;
import io.tieline.cli.ConnectionOptions;
import io.tieline.cli.JsonClient;
import io.tieline.cli.OutputOptions;
import io.tieline.cli.PositiveIntegerConverter;
import io.tieline.client.Subscription;
import io.tieline.client.TielineClient;
import io.tieline.client.View;
import io.tieline.formats.ViewJson;
import io.tieline.protocol.cluster.PinnedView;
import io.tieline.protocol.link.DegradedReason;
import io.tieline.protocol.link.Freshness;
import io.tieline.protocol.link.ViewSnapshot;
import io.tieline.protocol.link.ViewStatus;
import io.tieline.protocol.link.ViewSubscription;
import io.tieline.runtime.ControlCharacters;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.util.TokenBuffer;

/**
 * Follows views over links. Each line has the newest copy and its status at the moment of printing,
 * so a slow terminal skips versions, and a frozen cluster shows as stale without any message.
 */
@Command(
    name = "watch",
    description = "Print a line whenever a view changes, and each second while it is stale.")
public final class WatchCommand implements Callable<Integer> {
  private static final long NS_PER_S = 1_000_000_000L;
  private static final long POLL_INTERVAL_MS = 100;

  @Spec private CommandSpec command;

  @Parameters(paramLabel = "VIEW", arity = "1..*", description = "type/id, such as region/R1.")
  private List<String> views;

  @Option(
      names = "--seconds",
      converter = PositiveIntegerConverter.class,
      paramLabel = "N",
      description = "Stop after this time. Default: run until interrupted.")
  private int seconds = Integer.MAX_VALUE;

  @Mixin private ConnectionOptions connection;
  @Mixin private OutputOptions output;

  @Override
  public Integer call() throws IOException, InterruptedException {
    List<ActorAddress> addresses = views.stream().map(ActorAddress::parse).distinct().toList();

    try (TielineClient client = JsonClient.connectClient(connection, "viewer")) {
      Semaphore updates = new Semaphore(0);
      List<Printer> printers =
          addresses.stream()
              .map(address ->
                  new Printer(client, client.subscribe(address, subscription -> updates.release())))
              .toList();
      long startNs = System.nanoTime();
      while (System.nanoTime() - startNs < seconds * NS_PER_S
          && !command.commandLine().getOut().checkError()
          && !System.out.checkError()) {
        updates.tryAcquire(POLL_INTERVAL_MS, TimeUnit.MILLISECONDS);
        updates.drainPermits();
        printers.forEach(Printer::printChange);
      }
    }
    return 0;
  }

  private final class Printer {
    private final TielineClient client;
    private final Subscription subscription;
    private long printedNs = System.nanoTime();
    private long printedVersion = -1;
    private @Nullable ViewStatus printedStatus;
    private @Nullable DegradedReason printedDegradedReason;

    Printer(TielineClient client, Subscription subscription) {
      this.client = client;
      this.subscription = subscription;
    }

    void printChange() {
      ActorAddress address = subscription.getAddress();
      if (subscription.getState() == ViewSubscription.State.NOT_FOUND) {
        throw new IllegalArgumentException(
            "there is no view " + ControlCharacters.replaceAll(address.toString()));
      }
      ViewSnapshot snapshot = subscription.getSnapshot();
      Freshness freshness =
          snapshot == null ? Freshness.NO_COPY : new View(snapshot).getFreshness();
      long version = snapshot == null ? -1 : snapshot.getVersion();
      boolean isStale = freshness.status() == ViewStatus.STALE;
      // A link that has just opened gets a second for its row and its first proof.
      boolean changed =
          (version != printedVersion
                  || freshness.status() != printedStatus
                  || freshness.degradedReason() != printedDegradedReason)
              && !(isStale && printedStatus == null);
      if (changed || (isStale && System.nanoTime() - printedNs >= NS_PER_S)) {
        printedNs = System.nanoTime();
        printedVersion = version;
        printedStatus = freshness.status();
        printedDegradedReason = freshness.degradedReason();
        PinnedView pinned = client.getMap().findPinnedView(address);
        TokenBuffer json = TokenBuffer.forGeneration();
        ViewJson.writeMembers(
            json.writeStartObject(),
            address,
            snapshot,
            freshness,
            pinned == null ? Map.of() : pinned.attributes());
        json.writeEndObject();
        JsonNode view = JsonMapper.shared().readTree(json);
        output.printResult(view, ViewText.formatLine(view));
      }
    }
  }
}
