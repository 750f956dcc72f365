package io.tieline.devtools.process;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;

/** One Kafka broker on loopback, without TLS. */
public record KafkaProcess(String address, JavaProcess process) {
  /**
   * {@code classPath} has the broker's jars. The broker accepts connections a few seconds later.
   */
  public static KafkaProcess start(String classPath, Path directory)
      throws IOException, InterruptedException {
    PortAllocator ports = new PortAllocator();
    String address = "127.0.0.1:" + ports.allocatePort();
    Path configuration =
        Files.writeString(
            directory.resolve("server.properties"),
            """
            process.roles=broker,controller
            node.id=1
            listeners=PLAINTEXT://%s,CONTROLLER://127.0.0.1:%d
            controller.listener.names=CONTROLLER
            controller.quorum.voters=1@127.0.0.1:%2$d
            log.dirs=%s
            log.cleaner.dedupe.buffer.size=2000000
            offsets.topic.num.partitions=1
            offsets.topic.replication.factor=1
            """
                .formatted(address, ports.allocatePort(), directory.resolve("data")));
    Path logFile = directory.resolve("kafka.log");
    List<String> jvmOptions = List.of("-cp", classPath, "-Xmx2g");
    JavaProcess.start(
            logFile,
            jvmOptions,
            "kafka.tools.StorageTool",
            List.of("format", "--cluster-id=local", "--config=" + configuration))
        .waitForExit();
    return new KafkaProcess(
        address,
        JavaProcess.start(logFile, jvmOptions, "kafka.Kafka", List.of(configuration.toString())));
  }
}
