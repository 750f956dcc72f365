package io.tieline.cli.http;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.tieline.api.Application;
import io.tieline.api.Graph;
import io.tieline.cli.Main;
import io.tieline.client.transport.Credentials;
import io.tieline.devtools.local.LocalCluster;
import io.tieline.devtools.local.LocalClusterOptions;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.net.Socket;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/**
 * Two sites of one real node each. Requests go to the node of site a; meters A0.. are there, and
 * B0.. in site b.
 */
public final class TestCluster implements AutoCloseable {
  static final int METERS_PER_SITE = 16_000;
  static final List<String> UNUSUAL_IDS =
      List.of("a/b", "a//b/", "..", ".", "é 1+2%", "x?y#z;", "<b>");

  record Reply(int status, HttpResponse<String> response) {
    JsonNode parseJson() {
      return JsonMapper.shared().readTree(response.body());
    }

    String getHeader(String name) {
      return response.headers().firstValue(name).orElse("");
    }

    /** Returns the status and the reason of a problem response. */
    String describeProblem() {
      return getHeader("Content-Type").equals("application/problem+json")
          ? status + " " + parseJson().get("reason").asString()
          : status + " " + response.body();
    }
  }

  public record CommandResult(int exitCode, String output, String errors) {
    public JsonNode parseLastLine() {
      return JsonMapper.shared().readTree(output.lines().toList().getLast());
    }
  }

  final LocalCluster cluster;
  final String url;
  final HttpClient http;

  TestCluster(Path directory, boolean tls) throws IOException, InterruptedException {
    StringBuilder topology =
        new StringBuilder("meter_id,transformer_id,substation_id,region_id,site\n");
    for (int index = 0; index < METERS_PER_SITE; index++) {
      topology.append(
          "A%d,TA%d,SA,R1,a\nB%d,TB%d,SB,R1,b\n".formatted(index, index / 100, index, index / 100));
    }
    UNUSUAL_IDS.forEach(id -> topology.append(id).append(",unusual,SA,R1,a\n"));
    Graph graph =
        Application.find("grid")
            .readTopology(
                Files.writeString(directory.resolve("topology.csv"), topology),
                List.of(),
                Map.of());
    cluster =
        LocalCluster.start(
            directory.resolve("cluster"),
            LocalClusterOptions.create("grid", List.of("a", "b")).withNodesPerSite(1).withTls(tls),
            graph);
    url = cluster.getNode("a-1").httpUrl();
    http = cluster.getCredentials().createHttpClient();
  }

  HttpRequest.Builder createRequest(String path) throws IOException {
    return createRequest(cluster.getCredentials(), path);
  }

  HttpRequest.Builder createRequest(Credentials credentials, String path) {
    return credentials.createRequest(URI.create(url + path)).timeout(Duration.ofSeconds(20));
  }

  Reply send(HttpRequest.Builder request) throws IOException, InterruptedException {
    HttpResponse<String> response =
        http.send(request.build(), HttpResponse.BodyHandlers.ofString());
    return new Reply(response.statusCode(), response);
  }

  Reply get(String path) throws IOException, InterruptedException {
    return send(createRequest(path));
  }

  Reply post(String path, String contentType, String body)
      throws IOException, InterruptedException {
    return send(
        createRequest(path)
            .header("Content-Type", contentType)
            .POST(HttpRequest.BodyPublishers.ofString(body)));
  }

  /**
   * Sends a request head that an HTTP client would refuse to, and returns the response's status
   * line.
   */
  String sendRaw(String... lines) throws IOException {
    try (Socket socket = new Socket(URI.create(url).getHost(), URI.create(url).getPort())) {
      socket.setSoTimeout(10_000);
      socket.getOutputStream().write((String.join("\r\n", lines) + "\r\n\r\n").getBytes(UTF_8));
      return new String(socket.getInputStream().readNBytes("HTTP/1.1 200".length()), UTF_8);
    }
  }

  static CommandResult runCommand(StringWriter output, String... arguments) {
    StringWriter errors = new StringWriter();
    int exitCode =
        Main.createCommandLine()
            .setOut(new PrintWriter(output))
            .setErr(new PrintWriter(errors))
            .execute(arguments);
    return new CommandResult(exitCode, output.toString(), errors.toString());
  }

  public static CommandResult runCommand(String... arguments) {
    return runCommand(new StringWriter(), arguments);
  }

  @Override
  public void close() {
    http.shutdownNow();
    cluster.close();
  }
}
