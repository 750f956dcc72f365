package io.tieline.server.rule;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.tieline.api.ActorAddress;
import io.tieline.core.rule.Action;
import io.tieline.core.rule.Decision;
import io.tieline.protocol.link.ViewStatus;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class HttpWebhookSenderTest {
  private static final Decision COMMAND =
      new Decision(
          "id",
          1,
          "rule",
          Action.SHED,
          new Decision.Evidence(
              ActorAddress.parse("region/R1"), 1, ViewStatus.FRESH, 0, "power_w", 1),
          0,
          0,
          5_000,
          Decision.Outcome.PENDING);

  @Test
  void aSuccessStatusAcknowledgesAndReleasesAStalledBody() throws Exception {
    try (ServerSocket webhook = new ServerSocket(0, 1, InetAddress.ofLiteral("127.0.0.1"))) {
      webhook.setSoTimeout(10_000);
      CompletableFuture<String> failure = new CompletableFuture<>();
      new HttpWebhookSender(Runnable::run)
          .send("http://127.0.0.1:" + webhook.getLocalPort(), COMMAND, failure::complete);
      try (Socket socket = webhook.accept()) {
        socket.setSoTimeout(10_000);
        socket
            .getOutputStream()
            .write("HTTP/1.1 200 OK\r\nContent-Length: 9\r\n\r\n".getBytes(UTF_8));
        assertThat(new String(socket.getInputStream().readAllBytes(), UTF_8))
            .contains("Idempotency-Key: id");
        assertThat(failure.get(10, TimeUnit.SECONDS)).isEmpty();
      }
    }
  }
}
