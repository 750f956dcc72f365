package io.tieline.testkit.storage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tieline.raft.storage.AtomicFile;
import io.tieline.raft.storage.LogBlock;
import io.tieline.raft.storage.LogCompactor;
import io.tieline.raft.storage.LogEntry;
import io.tieline.raft.storage.RecoveredGroup;
import io.tieline.raft.storage.Snapshot;
import io.tieline.raft.storage.WriteAheadLog;
import io.tieline.runtime.Peer;
import io.tieline.runtime.Role;
import io.tieline.runtime.disk.Disk;
import io.tieline.runtime.disk.StorageException;
import io.tieline.runtime.wire.WireReader;
import io.tieline.runtime.wire.WireWriter;
import io.tieline.testkit.runtime.SimulatedDisk;
import io.tieline.testkit.runtime.SimulatedLoop;
import io.tieline.testkit.runtime.SimulatedWorld;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.zip.CRC32C;
import org.junit.jupiter.api.Test;

class WriteAheadLogTest {
  private static final int SEGMENT_BYTES = 2048;
  private static final long SETTLE_NS = 50_000_000;

  /** One disk and the process that currently uses it. */
  private static final class Machine {
    final SimulatedWorld world;
    final SimulatedDisk disk;
    final List<String> warnings = new ArrayList<>();
    SimulatedLoop loop;
    Disk attachedDisk;
    WriteAheadLog log;

    Machine(long seed) {
      world = new SimulatedWorld(seed);
      world.setLogSink(warnings::add);
      disk = new SimulatedDisk(world, SEGMENT_BYTES);
      startProcess();
    }

    void startProcess() {
      loop = world.startProcess("node", new Peer("node", "site", Role.NODE));
      attachedDisk = disk.attach(loop);
      log = new WriteAheadLog(loop, attachedDisk);
    }

    List<RecoveredGroup> restart() {
      loop.crash(true);
      startProcess();
      return log.recover(LogCompactor.NONE);
    }

    void commitEntries(int groupId, long firstIndex, long lastIndex) {
      for (long index = firstIndex; index <= lastIndex; index++) {
        log.append(groupId, null, new LogEntry(index, 1, 0, ByteBuffer.wrap(new byte[100])));
        log.sync(() -> {});
        world.runFor(SETTLE_NS);
        if (log.needsSnapshot(groupId)) {
          log.saveSnapshot(groupId, new Snapshot(index, 1, new byte[10], 10), () -> {});
        }
      }
    }

    Map<String, byte[]> stopAndCaptureImage() {
      loop.crash(true);
      return new TreeMap<>(disk.captureImage());
    }
  }

  @Test
  void isFullWhileAStalledSyncHoldsTooManyBytes() {
    Machine machine = new Machine(1);
    machine.log.recover(LogCompactor.NONE);
    machine.disk.stallSyncs(100 * SETTLE_NS);
    for (int index = 1; index <= 40 && !machine.log.isFull(); index++) {
      machine.log.append(1, null, new LogEntry(index, 1, 0, ByteBuffer.wrap(new byte[1 << 20])));
      machine.log.sync(() -> {});
      machine.world.runFor(SETTLE_NS);
    }
    assertThat(machine.log.isFull()).isTrue();
    machine.world.runFor(100 * SETTLE_NS);
    assertThat(machine.log.isFull()).isFalse();
  }

  @Test
  void recoveryReturnsEverySyncedWriteOrAfterDamageAnEarlierState() {
    for (int seed = 0; seed < Integer.getInteger("seeds", 150); seed++) {
      try {
        runCrashSchedule(seed);
      } catch (AssertionError | RuntimeException failure) {
        throw new AssertionError("seed " + seed + " failed", failure);
      }
    }
  }

  private static void runCrashSchedule(long seed) {
    Machine machine = new Machine(seed);
    SplittableRandom random = machine.world.getRandom();
    List<LogWorkload> groups =
        IntStream.range(0, 3).mapToObj(id -> new LogWorkload(id, random)).toList();
    boolean allowsDamage = seed % 2 == 0;
    machine.log.recover(LogCompactor.NONE);
    for (int round = 0; round < 20; round++) {
      for (int count = random.nextInt(1 << random.nextInt(10));
          count > 0 && machine.loop.isAlive();
          count--) {
        groups.get(Math.min(random.nextInt(6), 2)).runRandomOperation(machine.log);
        machine.disk.setFailsNextSync(random.nextInt(300) == 0);
        machine.disk.setFull(random.nextInt(300) == 0);
        machine.world.runFor(random.nextInt(400_000));
      }
      machine.loop.crash(true);
      machine.disk.setFailsNextSync(false);
      machine.disk.setFull(false);
      if (random.nextBoolean()) {
        machine.disk.losePower();
      }
      boolean damaged = allowsDamage && random.nextInt(3) == 0;
      if (damaged) {
        machine.warnings.add(
            random.nextBoolean() ? machine.disk.flipRandomBit() : machine.disk.deleteRandomFile());
      }
      List<RecoveredGroup> recovered = machine.restart();
      groups.forEach(group -> group.checkRecovery(recovered, damaged));
    }
    assertThat(machine.warnings).noneMatch(line -> !allowsDamage && line.contains("dropped"));
  }

  @Test
  void diskUseIsBoundedWhileAnotherGroupNeverSnapshots() {
    Machine machine = new Machine(1);
    machine.log.recover(LogCompactor.NONE);
    machine.log.saveMetadata(1, new byte[] {7});
    machine.commitEntries(2, 1, 1);
    machine.commitEntries(1, 1, 3000);
    assertThat(machine.disk.getUsedBytes()).isLessThan(20 * SEGMENT_BYTES);
    List<RecoveredGroup> groups = machine.restart();
    assertThat(groups.get(0).metadata()).containsExactly(7);
    assertThat(groups.get(0).entries().getLast().index()).isEqualTo(3000);
    assertThat(groups.get(1).entries()).hasSize(1);
    assertThat(machine.warnings).isEmpty();
  }

  @Test
  void fewOldEntriesKeepTheirPayloadsAndRetainFewBlocks() {
    Machine machine = new Machine(1);
    machine.log.recover(LogCompactor.NONE);
    List<LogEntry> oldEntries = new ArrayList<>();
    Set<LogBlock> blocks = new HashSet<>();
    for (int index = 1; index <= 500; index++) {
      ByteBuffer payload = new WireWriter().writeInt(index).toBuffer();
      oldEntries.add(machine.log.append(1, null, new LogEntry(index, 1, 0, payload)));
      LogEntry large =
          machine.log.append(2, null, new LogEntry(index, 1, 0, ByteBuffer.allocate(300)));
      blocks.add(large.getBlock());
      machine.log.sync(large::releasePayload);
      machine.world.runFor(SETTLE_NS);
    }

    assertThat(blocks).hasSizeLessThan(8);
    assertThat(oldEntries).allMatch(entry -> entry.openPayload().readInt() == entry.index());
  }

  @Test
  void everyFlippedBitThatLosesAnEntryBeforeTheLastCommitIsReported() {
    Machine machine = new Machine(1);
    machine.log.recover(LogCompactor.NONE);
    machine.commitEntries(1, 1, 20);
    Map<String, byte[]> image = machine.stopAndCaptureImage();
    for (byte[] content : image.values()) {
      for (int offset = 0; offset < content.length; offset += 3) {
        content[offset] ^= (byte) (1 << offset % 8);
        machine.disk.restoreImage(image);
        content[offset] ^= (byte) (1 << offset % 8);
        machine.warnings.clear();
        int entryCount = machine.restart().stream().mapToInt(group -> group.entries().size()).sum();
        assertThat(entryCount >= 19 || !machine.warnings.isEmpty())
            .as("offset %d", offset)
            .isTrue();
      }
    }
  }

  @Test
  void newerFormatVersionIsRefusedAndLeftUnchanged() {
    Machine machine = new Machine(1);
    machine.log.recover(LogCompactor.NONE);
    machine.commitEntries(1, 1, 3);
    machine.log.saveSnapshot(1, new Snapshot(2, 1, new byte[10], 10), () -> {});
    machine.world.runFor(SETTLE_NS);
    Map<String, byte[]> image = machine.stopAndCaptureImage();
    for (String name : List.of("log-000000000002", "snapshot-1")) {
      Map<String, byte[]> changedImage = new TreeMap<>(image);
      ByteBuffer content =
          ByteBuffer.wrap(Objects.requireNonNull(image.get(name)).clone())
              .order(ByteOrder.LITTLE_ENDIAN);
      changedImage.put(name, updateChecksum(content.putInt(8, 3), 4, 16 + content.getInt(12)));
      machine.disk.restoreImage(changedImage);
      assertThatThrownBy(machine::restart)
          .isInstanceOf(StorageException.class)
          .hasMessageContaining(name + " has format version 3");
      assertThat(machine.stopAndCaptureImage()).usingRecursiveComparison().isEqualTo(changedImage);
    }
  }

  /** The checksums are made to match, so the mutations reach the record parsers. */
  @Test
  void mutatedRecordsYieldConsecutiveEntries() {
    Machine machine = new Machine(1);
    machine.log.recover(LogCompactor.NONE);
    machine.world.runFor(SETTLE_NS);
    machine.log.saveMetadata(1, new byte[3]);
    IntStream.rangeClosed(1, 6)
        .forEach(index ->
            machine.log.append(
                1, null, new LogEntry(index, index / 2, 0, ByteBuffer.wrap(new byte[2]))));
    machine.log.saveSnapshot(1, new Snapshot(2, 1, new byte[2], 2), () -> {});
    machine.world.runFor(SETTLE_NS);
    Map<String, byte[]> image = machine.stopAndCaptureImage();
    SplittableRandom random = new SplittableRandom(1);
    for (int round = 0; round < 5000; round++) {
      boolean isSnapshot = round % 4 == 0;
      String name = isSnapshot ? "snapshot-1" : "log-000000000002";
      ByteBuffer content =
          ByteBuffer.wrap(Objects.requireNonNull(image.get(name)).clone())
              .order(ByteOrder.LITTLE_ENDIAN);
      int bodyOffset = isSnapshot ? 16 : 64;
      int endOffset = bodyOffset + content.getInt(isSnapshot ? 12 : 52);
      for (int count = random.nextInt(1, 4); count > 0; count--) {
        content.put(
            random.nextInt(bodyOffset, endOffset),
            (byte) random.nextInt(1 << random.nextInt(1, 9)));
      }
      Map<String, byte[]> changedImage = new TreeMap<>(image);
      changedImage.put(name, updateChecksum(content, isSnapshot ? 4 : 48, endOffset));
      machine.disk.restoreImage(changedImage);
      for (RecoveredGroup group : machine.restart()) {
        long index = group.snapshot() == null ? 0 : group.snapshot().index();
        for (LogEntry entry : group.entries()) {
          assertThat(entry.index()).isEqualTo(++index);
        }
      }
    }
  }

  @Test
  void failedSyncStopsTheNodeWithoutRunningTheCallback() {
    Machine machine = new Machine(1);
    machine.log.recover(LogCompactor.NONE);
    machine.world.runFor(SETTLE_NS);
    machine.disk.setFailsNextSync(true);
    machine.log.saveMetadata(1, new byte[1]);
    machine.log.sync(() -> machine.warnings.add("callback"));
    machine.world.runFor(SETTLE_NS);
    assertThat(machine.loop.isAlive()).isFalse();
    assertThat(machine.warnings).singleElement().asString().contains("cannot sync log-");
  }

  @Test
  void atomicFileHoldsAConfirmedOrLaterValueAfterPowerLoss() {
    Machine machine = new Machine(1);
    long[] confirmedValue = {0};
    for (long round = 0; round < 300; round++) {
      AtomicFile file = new AtomicFile(machine.loop, machine.attachedDisk, "value", 1);
      WireReader content = file.read();
      assertThat(content == null ? 0 : content.readLong()).isBetween(confirmedValue[0], 3 * round);
      for (long value : new long[] {3 * round + 1, 3 * round + 2, 3 * round + 3}) {
        file.write(new WireWriter().writeLong(value), () -> confirmedValue[0] = value);
        machine.world.runFor(machine.world.getRandom().nextInt(1_500_000));
      }
      machine.loop.crash(false);
      machine.disk.losePower();
      machine.startProcess();
    }
    assertThat(confirmedValue[0]).isPositive();
    assertThat(machine.warnings).isEmpty();
  }

  private static byte[] updateChecksum(ByteBuffer content, int checksumOffset, int endOffset) {
    CRC32C checksum = new CRC32C();
    checksum.update(content.array(), checksumOffset + 4, endOffset - checksumOffset - 4);
    return content.putInt(checksumOffset, (int) checksum.getValue()).array();
  }
}
