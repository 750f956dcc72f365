package io.tieline.connectors;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import io.vertx.core.buffer.Buffer;
import java.io.ByteArrayInputStream;
import java.io.DataInputStream;
import java.io.EOFException;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.Objects;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(30)
class MqttInboxTest {
  private final MqttInbox inbox = new MqttInbox(2_500, 10_000);

  private boolean addMessage(String text) {
    inbox.addMessage("m", false, Buffer.buffer(text), payload -> () -> {});
    return true;
  }

  private MqttInbox.Message takeMessage() throws InterruptedException {
    return (MqttInbox.Message) Objects.requireNonNull(inbox.pollEntry(0));
  }

  @Test
  void blocksAtItsByteLimitUntilAMessageHasItsResults() throws Exception {
    String text = " ".repeat(1_000);
    addMessage(text);
    addMessage(text);
    takeMessage();
    MqttInbox.Message second = takeMessage();
    FutureTask<Boolean> third = new FutureTask<>(() -> addMessage(text));
    Thread reader = Thread.ofPlatform().start(third);
    await().until(() -> reader.getState() == Thread.State.WAITING);
    assertThat(inbox.pollEntry(0)).isNull();

    second.completionTask().run();
    third.get();
    assertThat(takeMessage().payload()).hasSize(1_000);
  }

  @Test
  void acceptsAMessageAboveItsByteLimit() throws Exception {
    addMessage(" ".repeat(5_000));
    assertThat(takeMessage().payload()).hasSize(5_000);
  }

  @Test
  void countsTheEventsOfAMessageThatDoesNotFitIntoTheHeap() throws Exception {
    addMessage("{},".repeat(4_000));
    assertThat(takeMessage().discardedEventCount()).isEqualTo(4_000);
  }
}
