package io.tieline.cli.view;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpServer;
import io.tieline.cli.Main;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import tools.jackson.databind.json.JsonMapper;

/** Runs a follower against scripted nodes, until it has printed an event of {@link #LAST_VIEW}. */
@Timeout(60)
class EventsCommandTest {
  private static final String LAST_VIEW = "meter/last";

  private record Event(String site, String view, long ageMs, long recordingAgeMs) {}

  private record Page(List<Event> events, List<String> unreachableSites) {}

  private final List<HttpServer> servers = new ArrayList<>();
  private final long nowMs = System.currentTimeMillis();

  @AfterEach
  void stopServers() {
    servers.forEach(server -> server.stop(0));
  }

  /** The cursor counts the pages. Returns the node's URL. */
  private String startNode(Function<Integer, Page> pagesByIndex) throws IOException {
    HttpServer server =
        HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    server.createContext(
        "/v1/events",
        exchange -> {
          Map<String, String> parameters = new HashMap<>();
          for (String parameter : exchange.getRequestURI().getQuery().split("&", -1)) {
            String[] parts = parameter.split("=", -1);
            parameters.put(parts[0], parts[1]);
          }
          int index = Integer.parseInt("0" + parameters.get("cursor"));
          long fromUnixMs = Long.parseLong(parameters.getOrDefault("from_unix_ms", "0"));
          byte[] body = encodePage(pagesByIndex.apply(index), fromUnixMs, index + 1);
          exchange.sendResponseHeaders(200, body.length);
          exchange.getResponseBody().write(body);
          exchange.close();
        });
    server.start();
    servers.add(server);
    return "http://127.0.0.1:" + server.getAddress().getPort();
  }

  private byte[] encodePage(Page page, long fromUnixMs, int nextIndex) {
    var events =
        page.events().stream()
            .filter(event -> nowMs - event.ageMs() >= fromUnixMs)
            .map(event ->
                Map.of(
                    "site",
                    event.site(),
                    "view",
                    event.view(),
                    "unix_ms",
                    nowMs - event.ageMs(),
                    "recorded_unix_ms",
                    nowMs - event.recordingAgeMs()))
            .toList();
    return JsonMapper.shared()
        .writeValueAsBytes(
            Map.of(
                "events",
                events,
                "next_cursor",
                String.valueOf(nextIndex),
                "unreachable_sites",
                page.unreachableSites()));
  }

  private static String runFollower(String... urls) {
    StringWriter output = new StringWriter();
    PrintWriter writer =
        new PrintWriter(output) {
          @Override
          public boolean checkError() {
            return output.toString().contains(LAST_VIEW);
          }
        };
    Main.createCommandLine()
        .setOut(writer)
        .setErr(new PrintWriter(new StringWriter()))
        .execute("events", "--follow", "--seconds", "20", "--url", String.join(",", urls));
    return output.toString();
  }

  @Test
  void aFollowerThatStartsWithoutASitePrintsBackdatedEventsOfEverySite() throws IOException {
    List<Page> pages =
        List.of(
            new Page(List.of(new Event("a", "meter/old-a", 900_000, 900_000)), List.of("b")),
            new Page(List.of(new Event("a", "meter/new-a", 900_000, -60_000)), List.of("b")),
            new Page(
                List.of(
                    new Event("b", "meter/old-b", 900_000, 900_000),
                    new Event("b", "meter/new-b", 900_000, -60_000)),
                List.of()),
            new Page(List.of(new Event("a", LAST_VIEW, 0, 0)), List.of()));

    String output = runFollower(startNode(pages::get));

    assertThat(output)
        .contains("meter/new-a", "meter/new-b", LAST_VIEW)
        .doesNotContain("meter/old");
  }

  @Test
  void aFollowerLeavesAnIsolatedNode() throws IOException {
    String isolatedUrl = startNode(_ -> new Page(List.of(), List.of("a")));
    String connectedUrl =
        startNode(_ -> new Page(List.of(new Event("a", LAST_VIEW, -60_000, -60_000)), List.of()));

    assertThat(runFollower(isolatedUrl, connectedUrl)).contains(LAST_VIEW);
  }
}
