package io.tieline.server.disk;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tieline.runtime.disk.Disk.JobQueue;
import io.tieline.runtime.disk.FileOperations;
import io.tieline.runtime.disk.StorageException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.List;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class FileDiskTest {
  @TempDir Path directory;
  private final BlockingQueue<Runnable> loopTasks = new LinkedBlockingQueue<>();

  @Test
  void largeFileSurvivesRenameAndReopening() throws Exception {
    byte[] data = new byte[5_000_001];
    new SplittableRandom(1).nextBytes(data);
    try (FileDisk disk = new FileDisk(directory.resolve("a/b"), loopTasks::add)) {
      disk.submit(
          JobQueue.BACKGROUND,
          files -> {
            files.writeFile("first", 0, data, 0, data.length);
            files.syncFile("first");
            files.renameFile("first", "second");
            files.syncDirectory();
          },
          () -> {});
      takeLoopTask().run();
    }
    try (FileDisk disk = new FileDisk(directory.resolve("a/b"), loopTasks::add)) {
      FileOperations files = disk.getBlockingOperations();
      assertThat(files.listFiles()).containsExactly("lock", "second");
      assertThat(files.readFile("second")).isEqualTo(data);
      assertThat(files.readFile("first")).isNull();
    }
  }

  @Test
  void secondNodeIsRefused() throws IOException {
    try (FileDisk _ = new FileDisk(directory, loopTasks::add)) {
      assertThatThrownBy(() -> new FileDisk(directory, loopTasks::add))
          .hasMessageContaining("in use by another node");
    }
  }

  @Test
  void failedWriteIsThrownOnTheLoopAndEndsAllJobs() throws Exception {
    Files.createDirectory(directory.resolve("log"));
    try (FileDisk disk = new FileDisk(directory, loopTasks::add)) {
      disk.submit(JobQueue.LOG, files -> files.writeFile("log", 0, new byte[1], 0, 1), () -> {});
      disk.submit(JobQueue.LOG, files -> {}, () -> {});
      assertThatThrownBy(takeLoopTask()::run)
          .isInstanceOf(StorageException.class)
          .hasMessageContaining("cannot write");
    }
    assertThat(loopTasks).isEmpty();
  }

  private Runnable takeLoopTask() throws InterruptedException {
    return Objects.requireNonNull(loopTasks.poll(30, TimeUnit.SECONDS));
  }

  @Test
  void existingAndNewFilesAreForTheOwnerOnly() throws IOException {
    Files.setPosixFilePermissions(directory, PosixFilePermissions.fromString("rwxr-xr-x"));
    Files.setPosixFilePermissions(
        Files.createFile(directory.resolve("old")), PosixFilePermissions.fromString("rw-r--r--"));
    try (FileDisk disk = new FileDisk(directory, loopTasks::add)) {
      disk.getBlockingOperations().writeFile("new", 0, new byte[1], 0, 1);
    }
    assertThat(Files.getPosixFilePermissions(directory))
        .isEqualTo(PosixFilePermissions.fromString("rwx------"));
    for (String name : List.of("old", "new", "lock")) {
      assertThat(Files.getPosixFilePermissions(directory.resolve(name)))
          .as(name)
          .isEqualTo(PosixFilePermissions.fromString("rw-------"));
    }
  }
}
