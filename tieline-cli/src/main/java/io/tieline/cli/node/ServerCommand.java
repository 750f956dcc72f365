package io.tieline.cli.node;

import io.tieline.server.ServerMain;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** Runs one node in the foreground. */
@Command(name = "server", description = "Run one node until SIGTERM.")
public final class ServerCommand implements Callable<Integer> {
  @Option(
      names = "--config",
      required = true,
      paramLabel = "FILE",
      description = "The node's YAML configuration.")
  private Path configurationFile;

  @Option(
      names = "--insecure",
      description =
          "Allow an address other than loopback without TLS. Anyone who reaches it can read and write.")
  private boolean insecure;

  @Override
  public Integer call() throws InterruptedException {
    return ServerMain.runNode(configurationFile, insecure);
  }
}
