package io.tieline.connectors;

import static org.junit.jupiter.api.Assumptions.assumeTrue;

import com.hivemq.client.mqtt.datatypes.MqttQos;
import com.hivemq.client.mqtt.mqtt5.Mqtt5BlockingClient;
import com.hivemq.client.mqtt.mqtt5.Mqtt5Client;
import io.tieline.testkit.process.PortAllocator;
import java.io.File;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.BeforeAll;

class MqttSourceTest extends SourceTestBase {
  private int port;
  private @Nullable Process broker;
  private @Nullable Mqtt5BlockingClient publisher;

  private static Optional<Path> findMosquitto() {
    return Stream.of(
            (System.getenv("PATH") + File.pathSeparator + "/usr/sbin").split(File.pathSeparator))
        .map(searchDirectory -> Path.of(searchDirectory, "mosquitto"))
        .filter(Files::isExecutable)
        .findFirst();
  }

  @BeforeAll
  static void requireMosquitto() {
    assumeTrue(findMosquitto().isPresent(), "mosquitto is not installed");
  }

  @Override
  void startBroker() throws Exception {
    port = new PortAllocator().allocatePort();
    Path configuration = directory.resolve("mosquitto.conf");
    Files.writeString(configuration, "listener " + port + " 127.0.0.1\nallow_anonymous true\n");
    broker =
        new ProcessBuilder(findMosquitto().orElseThrow().toString(), "-c", configuration.toString())
            .redirectErrorStream(true)
            .redirectOutput(directory.resolve("mosquitto.log").toFile())
            .start();
    publisher = Mqtt5Client.builder().serverHost("127.0.0.1").serverPort(port).buildBlocking();
    waitUntil(publisher::connect);
  }

  @Override
  void stopBroker() throws InterruptedException {
    if (broker != null) {
      broker.destroyForcibly().waitFor();
    }
  }

  @Override
  void signalBroker(String signal) throws Exception {
    new ProcessBuilder("sh", "-c", "kill -s " + signal + " " + Objects.requireNonNull(broker).pid())
        .start()
        .waitFor();
  }

  @Override
  void publishMessage(String text) {
    Objects.requireNonNull(publisher)
        .publishWith()
        .topic("meters/1")
        .qos(MqttQos.AT_LEAST_ONCE)
        .payload(text.getBytes(StandardCharsets.UTF_8))
        .send();
  }

  @Override
  Source createSource(MessageSink sink) {
    URI uri = URI.create("mqtt://127.0.0.1:" + port);
    return new MqttSource(
        new MqttSource.Options(uri, List.of("meters/#"), "test", "", "", true), sink);
  }
}
