package io.tieline.cli.view;

import io.tieline.api.ActorAddress;
import io.tieline.cli.ConnectionOptions;
import io.tieline.cli.JsonClient;
import io.tieline.cli.OutputOptions;
import java.io.IOException;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import tools.jackson.databind.JsonNode;

/** Prints one node's copy of a view. */
@Command(name = "get", description = "Print a view, as the node at --url has it.")
public final class GetCommand implements Callable<Integer> {
  @Parameters(paramLabel = "VIEW", description = "type/id, such as region/R1.")
  private String view;

  @Option(
      names = "--min-version",
      paramLabel = "N",
      description = "Wait up to 1 s for this version.")
  private long minVersion;

  @Mixin private ConnectionOptions connection;
  @Mixin private OutputOptions output;

  @Override
  public Integer call() throws IOException, InterruptedException {
    JsonNode result =
        JsonClient.fetchJson(
            connection,
            "/v1/views/"
                + JsonClient.encodeAddress(ActorAddress.parse(view))
                + "?min_version="
                + minVersion);
    output.printResult(result, ViewText.formatTable(result));
    return 0;
  }
}
