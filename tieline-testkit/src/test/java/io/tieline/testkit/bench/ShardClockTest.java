package io.tieline.testkit.bench;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import io.tieline.devtools.load.Shard;
import java.net.DatagramSocket;
import java.net.InetAddress;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class ShardClockTest {
  @Test
  void agreesOnStartWithinStatedError() throws Exception {
    String address;
    try (DatagramSocket probe = new DatagramSocket(0, InetAddress.getByName("127.0.0.1"))) {
      address = "127.0.0.1:" + probe.getLocalPort();
    }
    try (ShardClock first = new ShardClock(new Shard(0, 2), address);
        ShardClock second = new ShardClock(new Shard(1, 2), address)) {
      FutureTask<ShardClock.Start> firstTask =
          new FutureTask<>(() -> first.waitForShards(ShardClock.Barrier.LOAD_START));
      Thread.ofPlatform().daemon().start(firstTask);
      ShardClock.Start secondStart = second.waitForShards(ShardClock.Barrier.LOAD_START);
      ShardClock.Start firstStart = firstTask.get(30, TimeUnit.SECONDS);
      assertThat(secondStart.timeNs())
          .isCloseTo(
              firstStart.timeNs(), within(firstStart.maxErrorNs() + secondStart.maxErrorNs() + 2));
    }
  }
}
