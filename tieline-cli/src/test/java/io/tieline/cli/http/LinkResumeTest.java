package io.tieline.cli.http;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.tieline.api.Application;
import io.tieline.devtools.local.LocalCluster;
import io.tieline.devtools.local.LocalClusterOptions;
import io.tieline.devtools.local.LocalNode;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.WebSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionStage;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** WebSocket clients that reconnect after a node's restart. */
@Tag("slow")
final class LinkResumeTest {
  @Test
  void aNodeThatAnswersNoReadsClosesTheSocket(@TempDir Path directory) throws Exception {
    Path topology =
        Files.writeString(
            directory.resolve("topology.csv"),
            "meter_id,transformer_id,substation_id,region_id,site\nM1,T1,S1,R1,a\n");
    CompletableFuture<String> firstResponse = new CompletableFuture<>();
    WebSocket.Listener listener =
        new WebSocket.Listener() {
          @Override
          public @Nullable CompletionStage<?> onText(
              WebSocket socket, CharSequence text, boolean last) {
            firstResponse.complete(text.toString());
            return null;
          }

          @Override
          public @Nullable CompletionStage<?> onClose(WebSocket socket, int status, String reason) {
            firstResponse.complete(status + " " + reason);
            return null;
          }
        };
    HttpClient http = HttpClient.newHttpClient();
    try (LocalCluster cluster =
        LocalCluster.start(
            directory.resolve("cluster"),
            LocalClusterOptions.create("grid", List.of("a")).withNodesPerSite(3),
            Application.find("grid").readTopology(topology, List.of(), Map.of()))) {
      for (LocalNode node : cluster.getNodes()) {
        node.toProcess().kill();
      }
      URI uri = URI.create(cluster.startNode("a-1").httpUrl().replace("http", "ws") + "/v1/links");
      await()
          .atMost(Duration.ofSeconds(60))
          .ignoreExceptions()
          .until(() -> http.newWebSocketBuilder().buildAsync(uri, listener).join() != null);
      assertThat(firstResponse)
          .succeedsWithin(Duration.ofSeconds(30))
          .isEqualTo("1013 the node has not been ready since its start");
    } finally {
      http.shutdownNow();
    }
  }

  @Test
  void aRowFromANodeWithFewerFieldsIsSentAgain(@TempDir Path directory) throws Exception {
    try (TestCluster nodes = new TestCluster(directory, false);
        LinkSocketClient client = new LinkSocketClient(nodes)) {
      client.sendText("{'type':'subscribe','id':1,'view':'meter/A1'}");
      long version = client.waitForMessage("row", message -> true).get("version").asLong();
      String[] historyParts =
          client
              .waitForMessage("link", message -> message.has("history_id"))
              .get("history_id")
              .asString()
              .split(":");
      int fieldCount = Integer.parseInt(historyParts[1]);
      String request =
          "{'type':'subscribe','id':%d,'view':'meter/A1','version':%d,'history_id':'%s:%d'}";
      client.sendText(request.formatted(2, version, historyParts[0], fieldCount));
      client.sendText(request.formatted(3, version, historyParts[0], fieldCount + 1));
      client.sendText(request.formatted(4, version, historyParts[0], fieldCount - 1));
      client.waitForMessage("row", message -> message.get("id").asInt() == 4);
      assertThat(client.messages)
          .filteredOn(message -> message.path("version").asLong(-1) == version)
          .extracting(message -> message.get("id").asInt())
          .containsExactly(1, 4);
    }
  }
}
