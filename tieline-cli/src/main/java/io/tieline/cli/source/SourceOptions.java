package io.tieline.cli.source;

import io.tieline.api.EventSchema;
import io.tieline.cli.ConnectionOptions;
import io.tieline.cli.JsonClient;
import io.tieline.cli.OutputOptions;
import io.tieline.client.TielineClient;
import io.tieline.connectors.MessageSink;
import io.tieline.connectors.Source;
import io.tieline.connectors.SourceCounts;
import io.tieline.connectors.SourceNames;
import io.tieline.formats.EventFormat;
import io.tieline.formats.EventLayout;
import io.tieline.formats.EventMapping;
import io.tieline.protocol.cluster.ClusterSettings;
import io.tieline.protocol.ingest.RouterOptions;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Objects;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The options that all sources share, and their life cycle. */
final class SourceOptions {
  interface FeedNameFactory {
    String createFeedName(ClusterSettings settings) throws IOException, InterruptedException;
  }

  private static final long STOP_TIMEOUT_SECONDS = 20;

  /** The sink keeps each buffered event as objects, which take up to a quarter of this. */
  private static final int HEAP_BYTES_PER_BUFFERED_EVENT = 2_048;

  @Mixin private ConnectionOptions connection;

  @Option(names = "--type", description = "The source type. Default: the cluster's only one.")
  private String type = "";

  @Option(
      names = "--format",
      description =
          "A message's format: json (an object or an array; the default), json_lines, or csv with a header.")
  private EventFormat format = EventFormat.JSON;

  @Option(
      names = "--mapping",
      paramLabel = "FILE",
      description =
          "A YAML file that names each field's location and unit in another system's records.")
  private @Nullable Path mapping;

  /**
   * Returns a default name for the position that a broker stores. Sources that could not process
   * each other's messages get different ones.
   */
  String createConsumerName(ClusterSettings settings) {
    String purpose =
        settings.clusterId() + "/" + settings.selectSourceType(type).name() + "/" + format.name();
    return "tieline-" + SourceNames.computeHash(purpose);
  }

  /** Runs a source until the process gets SIGINT or SIGTERM, then prints its counts. */
  int runSource(
      EventMapping.Input input,
      FeedNameFactory feed,
      OutputOptions output,
      Function<MessageSink, Source> factory)
      throws IOException, InterruptedException {
    CountDownLatch finished = new CountDownLatch(1);
    try (TielineClient client =
            JsonClient.connectClient(connection, "ingest", createRouterOptions());
        MessageSink sink =
            new MessageSink(
                client,
                type,
                format,
                loadLayout(client, input),
                feed.createFeedName(client.getMap().getSettings()))) {
      Source source = factory.apply(sink);
      Runtime.getRuntime().addShutdownHook(new Thread(() -> stopSource(source, finished)));
      source.run();
      SourceCounts counts = sink.getCounts();
      output.printResult(
          counts,
          "%d messages: %d events saved, %d duplicates, %d rejected"
                  .formatted(
                      counts.messageCount(),
                      counts.savedCount(),
                      counts.duplicateCount(),
                      counts.rejectedCount())
              + (counts.missingCount() == 0 ? "" : ", " + counts.missingCount() + " missing"));
      return 0;
    } finally {
      finished.countDown();
    }
  }

  private EventLayout loadLayout(TielineClient client, EventMapping.Input input)
      throws IOException {
    EventSchema schema = client.getMap().getSettings().selectSourceType(type).events();
    return EventMapping.loadLayout(Objects.requireNonNull(schema), mapping, input);
  }

  private static RouterOptions createRouterOptions() {
    RouterOptions defaults = RouterOptions.DEFAULT;
    long eventCount = Runtime.getRuntime().maxMemory() / HEAP_BYTES_PER_BUFFERED_EVENT;
    return new RouterOptions(
        (int) Math.min(eventCount, defaults.maxBufferedEvents()),
        defaults.minLingerNs(),
        defaults.framesPerSecond());
  }

  private static void stopSource(Source source, CountDownLatch finished) {
    source.stop();
    try {
      finished.await(STOP_TIMEOUT_SECONDS, TimeUnit.SECONDS);
    } catch (InterruptedException exception) {
      Thread.currentThread().interrupt();
    }
  }
}
