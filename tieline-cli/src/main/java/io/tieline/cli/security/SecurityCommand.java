package io.tieline.cli.security;

import io.tieline.admin.security.CertificateAuthority;
import io.tieline.cli.OutputOptions;
import io.tieline.runtime.Role;
import io.tieline.server.security.TokenFile;
import java.io.IOException;
import java.net.URLEncoder;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** Maintains a directory with a cluster's authority, its nodes' certificates and its token file. */
@Command(
    name = "security",
    description = "Create certificates and tokens.",
    subcommands = {
      SecurityCommand.CreateCertificate.class,
      SecurityCommand.CreateToken.class,
      SecurityCommand.RevokeToken.class
    })
public final class SecurityCommand {
  abstract static class Subcommand implements Callable<Integer> {
    @Option(
        names = "--directory",
        required = true,
        paramLabel = "D",
        description = "The directory of the cluster's CA, certificates and token file.")
    Path directory;

    @Mixin OutputOptions output;

    Path getTokenFile() {
      return directory.resolve(TokenFile.DEFAULT_NAME);
    }
  }

  @Command(
      name = "create-certificate",
      description = "Create or renew a node's certificate and key. The first use creates the CA.")
  static final class CreateCertificate extends Subcommand {
    record Result(String caFile, String certificateFile, String privateKeyFile) {}

    @Parameters(paramLabel = "NODE", description = "The node's name.")
    String nodeName;

    @Option(
        names = "--host",
        required = true,
        split = ",",
        paramLabel = "HOST",
        description = "Each host name or IP address at which nodes and clients reach the node.")
    List<String> hosts;

    @Option(
        names = "--days",
        paramLabel = "N",
        description = "The validity. Default: ${DEFAULT-VALUE}.")
    int dayCount = (int) CertificateAuthority.DEFAULT_VALIDITY.toDays();

    @Override
    public Integer call() throws IOException {
      if (dayCount < 2 || dayCount > 7000) {
        throw new IllegalArgumentException("--days must be from 2 to 7000, got " + dayCount);
      }
      String baseName = "node-" + URLEncoder.encode(nodeName, StandardCharsets.UTF_8);
      Path certificateFile = directory.resolve(baseName + ".pem");
      Path keyFile = directory.resolve(baseName + ".key");
      CertificateAuthority.open(directory)
          .issueCertificate(nodeName, hosts, Duration.ofDays(dayCount), certificateFile, keyFile);
      Result result =
          new Result(
              directory.resolve(CertificateAuthority.CERTIFICATE_FILE).toString(),
              certificateFile.toString(),
              keyFile.toString());
      output.printResult(
          result,
          "Copy "
              + result.caFile()
              + ", "
              + certificateFile
              + " and "
              + keyFile
              + " to the node. Keep ca.key off the nodes.");
      return 0;
    }
  }

  @Command(
      name = "create-token",
      description = "Add a token to tokens.yaml and print it. It cannot be shown again.")
  static final class CreateToken extends Subcommand {
    record Result(String name, String role, String token, String tokensFile) {}

    @Parameters(paramLabel = "NAME", description = "The name by which the token is revoked.")
    String name;

    @Option(
        names = "--role",
        required = true,
        paramLabel = "ROLE",
        description = "ingest, viewer, dispatcher or admin.")
    String role;

    @Override
    public Integer call() throws IOException {
      Role parsedRole = TokenFile.parseRole(role);
      Files.createDirectories(directory);
      String token = TokenFile.addToken(getTokenFile(), name, parsedRole);
      output.printResult(new Result(name, role, token, getTokenFile().toString()), token);
      return 0;
    }
  }

  @Command(name = "revoke-token", description = "Remove a token from tokens.yaml.")
  static final class RevokeToken extends Subcommand {
    @Parameters(paramLabel = "NAME", description = "The token's name.")
    String name;

    @Override
    public Integer call() throws IOException {
      TokenFile.removeToken(getTokenFile(), name);
      output.printResult(
          Map.of("tokens_file", getTokenFile().toString()),
          "Copy " + getTokenFile() + " to every node; each reloads it within seconds.");
      return 0;
    }
  }
}
