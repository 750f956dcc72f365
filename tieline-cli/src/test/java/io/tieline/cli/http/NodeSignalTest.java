package io.tieline.cli.http;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import java.io.BufferedReader;
import java.io.InputStreamReader;
import java.net.Socket;
import java.net.URI;
import java.nio.file.Path;
import java.time.Duration;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

@Tag("slow")
final class NodeSignalTest {
  @Test
  void sigtermWaitsForABodyThatIsArriving(@TempDir Path directory) throws Exception {
    String body = "meter_id,timestamp_ms,power_w\nA1,1000,5\n";
    try (TestCluster nodes = new TestCluster(directory, false);
        Socket socket = new Socket("127.0.0.1", URI.create(nodes.url).getPort())) {
      socket.setSoTimeout(30_000);
      String head =
          "POST /v1/readings HTTP/1.1\r\nHost: 127.0.0.1\r\nContent-Type: text/csv\r\n"
              + "Expect: 100-continue\r\nContent-Length: %d\r\n\r\n".formatted(body.length());
      socket.getOutputStream().write(head.getBytes(UTF_8));
      BufferedReader response =
          new BufferedReader(new InputStreamReader(socket.getInputStream(), UTF_8));
      assertThat(response.readLine()).startsWith("HTTP/1.1 100");
      assertThat(response.lines().anyMatch(String::isEmpty)).isTrue();

      nodes.cluster.getNode("a-1").toProcess().sendSignal("TERM");
      await()
          .during(Duration.ofSeconds(12))
          .atMost(Duration.ofSeconds(30))
          .until(() -> nodes.get("/readyz").status() == 503);
      socket.getOutputStream().write(body.getBytes(UTF_8));
      assertThat(response.readLine()).matches("HTTP/1.1 (200|503).*");
    }
  }
}
