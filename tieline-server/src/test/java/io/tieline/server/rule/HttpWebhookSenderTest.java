package io.tieline.server.rule;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.tieline.admin.security.CertificateAuthority;
import io.tieline.api.ActorAddress;
import io.tieline.engine.rule.WebhookSender;
import io.tieline.engine.rule.book.Action;
import io.tieline.engine.rule.book.Decision;
import io.tieline.engine.rule.book.Delivery;
import io.tieline.engine.rule.book.Rule;
import io.tieline.protocol.link.ViewStatus;
import io.vertx.core.Vertx;
import io.vertx.core.http.HttpServerOptions;
import io.vertx.core.net.PemKeyCertOptions;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class HttpWebhookSenderTest {
  private static final Decision COMMAND =
      new Decision(
          "id",
          1,
          "rule",
          Action.SHED,
          new Decision.Evidence(
              ActorAddress.parse("region/R1"), 1, ViewStatus.FRESH, 0, "power_w", 1),
          Decision.Justification.createForCondition(0, 1),
          0,
          0,
          5_000,
          Decision.Outcome.PENDING,
          Delivery.NOT_CONFIRMED);

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "200|5|''|0",
        "429|3|status 429|3000",
        "503|Fri, 08 Jan 2027 12:00:07 GMT|status 503|7000",
        "503|soon|status 503|0"
      })
  void reportsTheStatusAndRetryAfterAndReleasesAStalledBody(
      int status, String retryAfter, String expectedFailure, long expectedDelayMs)
      throws Exception {
    try (ServerSocket webhook = new ServerSocket(0, 1, InetAddress.ofLiteral("127.0.0.1"))) {
      webhook.setSoTimeout(10_000);
      Rule rule = createRule(webhook);
      CompletableFuture<Map.Entry<String, Long>> result = new CompletableFuture<>();
      new HttpWebhookSender(Runnable::run)
          .send(
              rule,
              COMMAND,
              (delivery, failure, delayMs) -> result.complete(Map.entry(failure, delayMs)));
      try (Socket socket = webhook.accept()) {
        socket.setSoTimeout(10_000);
        String head =
            String.join(
                "\r\n",
                "HTTP/1.1 " + status + " Status",
                "Date: Fri, 08 Jan 2027 12:00:00 GMT",
                "Retry-After: " + retryAfter,
                "Content-Length: 9",
                "",
                "");
        socket.getOutputStream().write(head.getBytes(UTF_8));
        assertThat(new String(socket.getInputStream().readAllBytes(), UTF_8))
            .contains("Idempotency-Key: id");
        assertThat(result.get(10, TimeUnit.SECONDS))
            .isEqualTo(Map.entry(expectedFailure, expectedDelayMs));
      }
    }
  }

  @ParameterizedTest
  @CsvSource({
    "100, 200, CONFIRMED",
    "102, 200, CONFIRMED",
    "102, 403, REJECTED",
    "199, 200, CONFIRMED"
  })
  void waitsForTheFinalStatusAfterInterimOnes(int interimStatus, int status, Delivery expected)
      throws Exception {
    try (ServerSocket webhook = new ServerSocket(0, 1, InetAddress.ofLiteral("127.0.0.1"))) {
      webhook.setSoTimeout(10_000);
      CompletableFuture<Map.Entry<Delivery, String>> result = new CompletableFuture<>();
      new HttpWebhookSender(Runnable::run)
          .send(
              createRule(webhook),
              COMMAND,
              (delivery, failure, delayMs) -> result.complete(Map.entry(delivery, failure)));
      try (Socket socket = webhook.accept()) {
        socket.setSoTimeout(10_000);
        assertThat(socket.getInputStream().read()).isEqualTo('P');
        String responses =
            ("HTTP/1.1 " + interimStatus + " Interim\r\n\r\n").repeat(2)
                + "HTTP/1.1 "
                + status
                + " Final\r\nContent-Length: 0\r\n\r\n";
        socket.getOutputStream().write(responses.getBytes(UTF_8));
        assertThat(result.get(10, TimeUnit.SECONDS))
            .isEqualTo(Map.entry(expected, status == 200 ? "" : "status " + status));
      }
    }
  }

  @Test
  void omitsAnEchoedRequestFromTheFailure() throws Exception {
    try (ServerSocket webhook = new ServerSocket(0, 1, InetAddress.ofLiteral("127.0.0.1"))) {
      webhook.setSoTimeout(10_000);
      CompletableFuture<String> result = new CompletableFuture<>();
      new HttpWebhookSender(Runnable::run)
          .send(
              createRule(webhook),
              COMMAND,
              (delivery, failure, delayMs) -> result.complete(failure));
      try (Socket socket = webhook.accept()) {
        socket.getOutputStream().write("POST /?key=secret HTTP/1.1\r\n\r\n".getBytes(UTF_8));
        assertThat(result.get(10, TimeUnit.SECONDS)).contains("Exception").doesNotContain("secret");
      }
    }
  }

  @Test
  void aRefusedConnectionIsNotDeliveredAndAClosedOneIsNotConfirmed() throws Exception {
    HttpWebhookSender sender = new HttpWebhookSender(Runnable::run);
    BlockingQueue<String> results = new LinkedBlockingQueue<>();
    WebhookSender.Callback callback =
        (delivery, failure, delayMs) -> results.add(delivery + " " + failure);
    Rule rule;
    try (ServerSocket webhook = new ServerSocket(0, 1, InetAddress.ofLiteral("127.0.0.1"))) {
      webhook.setSoTimeout(10_000);
      rule = createRule(webhook);
      sender.send(rule, COMMAND, callback);
      try (Socket socket = webhook.accept()) {
        assertThat(new String(socket.getInputStream().readNBytes(17), UTF_8))
            .isEqualTo("POST /?key=secret");
      }
    }
    assertThat(results.poll(10, TimeUnit.SECONDS))
        .startsWith("NOT_CONFIRMED")
        .doesNotContain("secret");
    sender.send(rule, COMMAND, callback);
    assertThat(results.poll(10, TimeUnit.SECONDS))
        .startsWith("NOT_DELIVERED")
        .doesNotContain("secret");
  }

  @ParameterizedTest
  @CsvSource({
    "localhost, localhost, CONFIRMED",
    "other.test, localhost, NOT_DELIVERED",
    "127.0.0.1, localhost, NOT_DELIVERED",
    "other.test, 127.0.0.1, NOT_DELIVERED"
  })
  void theCertificateMustNameTheHostOfTheUrl(
      String certifiedHost, String host, Delivery expected, @TempDir Path directory)
      throws Exception {
    Path certificateFile = directory.resolve("webhook.pem");
    Path keyFile = directory.resolve("webhook.key");
    CertificateAuthority.open(directory)
        .issueCertificate(
            "webhook", List.of(certifiedHost), Duration.ofDays(3), certificateFile, keyFile);
    PemKeyCertOptions key =
        new PemKeyCertOptions()
            .setCertPath(certificateFile.toString())
            .setKeyPath(keyFile.toString());
    Vertx vertx = Vertx.vertx();
    try {
      int port =
          vertx
              .createHttpServer(new HttpServerOptions().setSsl(true).setKeyCertOptions(key))
              .requestHandler(request -> request.response().end())
              .listen(0, "127.0.0.1")
              .await()
              .actualPort();
      Rule rule =
          new Rule(
              "rule",
              COMMAND.evidence().view(),
              "power_w",
              1,
              0,
              0,
              true,
              "https://" + host + ":" + port,
              5_000,
              Rule.DEFAULT_MAX_HELD_PERCENT,
              Rule.DEFAULT_MAX_CLOCK_LAG_MS,
              Files.readString(directory.resolve("ca.pem")));
      CompletableFuture<Delivery> result = new CompletableFuture<>();
      new HttpWebhookSender(Runnable::run)
          .send(rule, COMMAND, (delivery, failure, delayMs) -> result.complete(delivery));
      assertThat(result.get(10, TimeUnit.SECONDS)).isEqualTo(expected);
    } finally {
      vertx.close().await();
    }
  }

  private static Rule createRule(ServerSocket webhook) {
    return new Rule(
        "rule",
        COMMAND.evidence().view(),
        "power_w",
        1,
        0,
        0,
        true,
        "http://127.0.0.1:" + webhook.getLocalPort() + "/?key=secret",
        5_000);
  }
}
