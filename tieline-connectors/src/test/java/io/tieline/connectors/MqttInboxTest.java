package io.tieline.connectors;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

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

  private boolean addMessage(String text, int declaredBytes)
      throws IOException, InterruptedException {
    inbox.readMessage(
        new MqttCodec.PublishHeader("m", 1, 1, false, declaredBytes),
        new DataInputStream(new ByteArrayInputStream(text.getBytes(StandardCharsets.UTF_8))),
        () -> {});
    return true;
  }

  private MqttInbox.Message takeMessage() throws InterruptedException {
    return (MqttInbox.Message) Objects.requireNonNull(inbox.pollEntry(0));
  }

  @Test
  void blocksAtItsByteLimitUntilAMessageHasItsResults() throws Exception {
    String text = " ".repeat(1_000);
    addMessage(text, 1_000);
    addMessage(text, 1_000);
    takeMessage();
    MqttInbox.Message second = takeMessage();
    FutureTask<Boolean> third = new FutureTask<>(() -> addMessage(text, 1_000));
    Thread reader = Thread.ofPlatform().start(third);
    await().until(() -> reader.getState() == Thread.State.WAITING);
    assertThat(inbox.pollEntry(0)).isNull();

    second.completionTask().run();
    third.get();
    assertThat(takeMessage().payload()).hasSize(1_000);
  }

  @Test
  void aTruncatedMessageReleasesItsBytes() throws Exception {
    assertThatThrownBy(() -> addMessage("{", 5_000)).isInstanceOf(EOFException.class);
    addMessage(" ".repeat(5_000), 5_000);
    assertThat(takeMessage().payload()).hasSize(5_000);
  }

  @Test
  void countsTheEventsOfAMessageThatDoesNotFitIntoTheHeap() throws Exception {
    addMessage("{},".repeat(4_000), 12_000);
    assertThat(takeMessage().discardedEventCount()).isEqualTo(4_000);
  }
}
