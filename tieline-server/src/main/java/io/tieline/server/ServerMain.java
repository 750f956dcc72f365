package io.tieline.server;

import io.tieline.runtime.disk.StorageException;
import io.tieline.server.configuration.ServerConfiguration;
import io.tieline.server.http.HttpApi;
import io.tieline.server.logging.LoggingConfigurator;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A node as a process. It exits with 0 after SIGTERM, 1 after a failure, and 2 for a bad
 * configuration.
 */
public final class ServerMain {
  private static final Logger LOGGER = LoggerFactory.getLogger(ServerMain.class);
  private static final int FAILED = 1;
  private static final int MISCONFIGURED = 2;
  private static final long STOP_TIMEOUT_MS = HttpApi.PENDING_POST_TIMEOUT_MS + 10_000;

  private ServerMain() {}

  /** Takes {@code --config FILE [--insecure]}. */
  public static void main(String[] arguments) throws InterruptedException {
    List<String> rest =
        List.of(arguments).stream().filter(argument -> !argument.equals("--insecure")).toList();
    if (rest.size() != 2 || !rest.getFirst().equals("--config")) {
      System.err.println("error: expected --config FILE [--insecure]");
      System.exit(MISCONFIGURED);
    }
    System.exit(runNode(Path.of(rest.getLast()), rest.size() < arguments.length));
  }

  /** Runs a node until the process ends, and returns an exit code only if it cannot start. */
  public static int runNode(Path configurationFile, boolean insecure) throws InterruptedException {
    LoggingConfigurator.enableNodeLogging();
    CompilerPriority.lowerPriority();
    ServerConfiguration configuration;
    try {
      configuration = ServerConfiguration.read(configurationFile, insecure);
    } catch (IOException | IllegalArgumentException exception) {
      System.err.println(
          "error: "
              + (exception instanceof NoSuchFileException ? "file not found: " : "")
              + exception.getMessage());
      return MISCONFIGURED;
    } catch (UncheckedIOException exception) {
      System.err.println("error: " + configurationFile + ": " + exception.getMessage());
      return FAILED;
    }
    try {
      Server server = Server.start(configuration, ServerMain::haltProcess);
      Runtime.getRuntime().addShutdownHook(new Thread(() -> stopServer(server), "tieline-stop"));
    } catch (IOException | RuntimeException exception) {
      logFailure("the node cannot start", exception);
      return FAILED;
    }
    LOGGER.info(
        "node {} of site {} listens on {} and {}, for up to {} client connections each",
        configuration.self().name(),
        configuration.self().site(),
        configuration.listenAddress(),
        configuration.self().httpUrl(),
        configuration.limits().maxConnectionCount());
    HeapPrefaulter.startThread();
    Thread.currentThread().join();
    return FAILED;
  }

  /**
   * State may be inconsistent, so nothing else may run: the node recovers from its disk and its
   * peers.
   */
  private static void haltProcess(Throwable failure) {
    try {
      logFailure("the node stops", failure);
    } finally {
      Runtime.getRuntime().halt(FAILED);
    }
  }

  private static void logFailure(String consequence, Throwable failure) {
    if (!(failure instanceof IOException || failure instanceof StorageException)) {
      LOGGER.error("unexpected failure", failure);
    }
    LOGGER.error(
        "{}: {}", consequence, failure.getMessage() == null ? failure : failure.getMessage());
  }

  private static void stopServer(Server server) {
    LOGGER.info("stopping");
    Thread.ofPlatform()
        .daemon()
        .start(() -> {
          try {
            server.transferOwnership();
            server.close();
            LOGGER.info("stopped");
            Runtime.getRuntime().halt(0);
          } catch (IOException | InterruptedException | RuntimeException exception) {
            haltProcess(exception);
          }
        });
    try {
      Thread.sleep(STOP_TIMEOUT_MS);
    } catch (InterruptedException exception) {
      Thread.currentThread().interrupt();
    }
    haltProcess(
        new IOException("the orderly stop did not finish within " + STOP_TIMEOUT_MS + " ms"));
  }
}
