package io.tieline.testkit.bench.storm;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import io.tieline.admin.AdminSession;
import io.tieline.devtools.process.JsonFiles;
import io.tieline.engine.rule.RuleAdministration;
import io.tieline.engine.rule.book.Rule;
import io.tieline.protocol.cluster.ClusterMap;
import io.tieline.server.rule.RuleFile;
import java.io.IOException;
import java.net.DatagramSocket;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import tools.jackson.databind.JsonNode;

/** The armed rule on every transformer of a storm, and the receiver of its commands. */
final class StormRule implements AutoCloseable {
  private static final int CONNECTION_BACKLOG = 4_096;
  private static final int OK = 200;
  private static final int GONE = 410;

  private final HttpServer server;

  /** Listens on the address by which this machine reaches {@code nodeUrl}. */
  StormRule(URI nodeUrl) throws IOException {
    try (DatagramSocket socket = new DatagramSocket()) {
      socket.connect(InetAddress.getByName(nodeUrl.getHost()), nodeUrl.getPort());
      server =
          HttpServer.create(new InetSocketAddress(socket.getLocalAddress(), 0), CONNECTION_BACKLOG);
    }
  }

  /** Replaces the cluster's rules. The name is new, so that no shed of an earlier run continues. */
  void applyRule(AdminSession session, ClusterMap map) throws IOException, InterruptedException {
    String host = server.getAddress().getAddress().getHostAddress();
    Path file = Files.createTempFile("tieline-rules", ".yaml");
    try {
      Files.writeString(
          file,
          """
          rules:
            - {name: storm-%d, view: transformer/*, field: load_percent, shed_above: %d, restore_below: 90,
               hold_ms: %d, shed_effect_ms: 0, mode: armed, webhook: "http://%s:%d/"}
          """
              .formatted(
                  System.currentTimeMillis(),
                  CommandCheck.SHED_PERCENT,
                  CommandCheck.HOLD_MS,
                  host.contains(":") ? "[" + host + "]" : host,
                  server.getAddress().getPort()));
      List<Rule> rules = RuleFile.read(file);
      session.runOperation(admin ->
          admin.retryStep(
              "apply the rule",
              _ -> new RuleAdministration(admin, map).replaceRules(rules).thenApply(_ -> true)));
    } finally {
      Files.delete(file);
    }
  }

  void startReceiver(CommandCheck check, StormClock clock) {
    server.createContext("/", exchange -> receiveCommand(exchange, check, clock));
    server.start();
  }

  private static void receiveCommand(HttpExchange exchange, CommandCheck check, StormClock clock)
      throws IOException {
    try (exchange) {
      JsonNode command = JsonFiles.MAPPER.readTree(exchange.getRequestBody().readAllBytes());
      boolean isValid = System.currentTimeMillis() <= command.path("expires_unix_ms").asLong();
      if (isValid) {
        check.addCommand(command, clock.getNowMs());
      }
      exchange.sendResponseHeaders(isValid ? OK : GONE, -1);
    }
  }

  @Override
  public void close() {
    server.stop(0);
  }
}
