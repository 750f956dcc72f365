package io.tieline.cli.sink;

import io.tieline.cli.TextFiles;
import io.tieline.connectors.sink.OpcUaCertificates;
import io.tieline.connectors.sink.OpcUaEndpoint;
import io.tieline.connectors.sink.OpcUaSink;
import io.tieline.protocol.runtime.Endpoint;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    name = "opc-ua",
    description =
        "Serve views over OPC UA, read-only. Fresh, degraded and stale are Good, Uncertain and Bad.")
final class OpcUaSinkCommand implements Callable<Integer> {
  private static final class SecurityOptions {
    @Option(
        names = "--certificate",
        required = true,
        paramLabel = "FILE",
        description = "The server's RSA certificate, with its URI and host names.")
    private Path certificateFile;

    @Option(
        names = "--private-key",
        required = true,
        paramLabel = "FILE",
        description = "The certificate's key, in PEM.")
    private Path keyFile;

    @Option(
        names = "--user",
        required = true,
        paramLabel = "NAME",
        description = "The user name that clients log in with.")
    private String user;

    @Option(
        names = "--password-file",
        required = true,
        paramLabel = "FILE",
        description = "A file whose first line is that user's password.")
    private Path passwordFile;

    @Option(
        names = "--trusted-clients",
        paramLabel = "FILE",
        description = "The only client certificates to accept, or their CAs. Default: any.")
    private @Nullable Path trustedClientsFile;

    OpcUaEndpoint.Security readSecurity() throws IOException {
      String password = TextFiles.readText(passwordFile).lines().findFirst().orElse("");
      if (password.isBlank()) {
        throw new IllegalArgumentException("the first line of " + passwordFile + " is empty");
      }
      return new OpcUaEndpoint.Security(
          new OpcUaCertificates(certificateFile, keyFile, trustedClientsFile), user, password);
    }
  }

  @Mixin private SinkOptions sinks;

  @Option(
      names = "--listen",
      paramLabel = "HOST:PORT",
      description = "The server's address. Default: ${DEFAULT-VALUE}.")
  private String address = "127.0.0.1:4840";

  @ArgGroup(exclusive = false, heading = "Required unless --listen is a loopback address:%n")
  private @Nullable SecurityOptions security;

  @Override
  public Integer call() throws IOException, InterruptedException {
    OpcUaEndpoint endpoint =
        new OpcUaEndpoint(
            Endpoint.parse(address), security == null ? null : security.readSecurity());
    endpoint.checkSecurity();
    return sinks.runSinks(client -> List.of(new OpcUaSink(client, endpoint, sinks.getViewTypes())));
  }
}
