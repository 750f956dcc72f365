package io.tieline.cli.sink;

import io.tieline.cli.ConnectionOptions;
import io.tieline.cli.JsonClient;
import io.tieline.client.TielineClient;
import io.tieline.connectors.sink.Sink;
import io.tieline.server.logging.LoggingConfigurator;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.CompletionService;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorCompletionService;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The options that all sinks share, and their life cycle. */
final class SinkOptions {
  private static final long STOP_TIMEOUT_SECONDS = 5;

  @Mixin private ConnectionOptions connection;

  @Option(
      names = "--view-types",
      split = ",",
      paramLabel = "TYPE",
      description = "The types of the views to copy. Default: all but sources.")
  private List<String> viewTypes = List.of();

  ConnectionOptions getConnection() {
    return connection;
  }

  List<String> getViewTypes() {
    return viewTypes;
  }

  /** Runs each sink on its own thread, until one fails or the process gets SIGINT or SIGTERM. */
  int runSinks(Function<TielineClient, List<Sink>> factory)
      throws IOException, InterruptedException {
    LoggingConfigurator.enableNodeLogging();
    ExecutorService threads = Executors.newCachedThreadPool();
    try (TielineClient client = JsonClient.connectClient(connection, "viewer")) {
      CompletionService<Integer> results = new ExecutorCompletionService<>(threads);
      for (Sink sink : factory.apply(client)) {
        results.submit(() -> {
          sink.run();
          return 0;
        });
      }
      Runtime.getRuntime().addShutdownHook(new Thread(() -> stopThreads(threads)));
      try {
        return results.take().get();
      } catch (ExecutionException exception) {
        if (threads.isShutdown()) {
          return 0;
        }
        Throwable cause = exception.getCause() == null ? exception : exception.getCause();
        throw new IOException(cause.getMessage(), exception);
      } finally {
        stopThreads(threads);
      }
    }
  }

  private static void stopThreads(ExecutorService threads) {
    threads.shutdownNow();
    try {
      threads.awaitTermination(STOP_TIMEOUT_SECONDS, TimeUnit.SECONDS);
    } catch (InterruptedException exception) {
      Thread.currentThread().interrupt();
    }
  }
}
