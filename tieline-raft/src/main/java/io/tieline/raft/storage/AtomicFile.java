package io.tieline.raft.storage;

import io.tieline.runtime.EventLoop;
import io.tieline.runtime.disk.Disk;
import io.tieline.runtime.disk.Disk.JobQueue;
import io.tieline.runtime.disk.FileOperations;
import io.tieline.runtime.disk.StorageException;
import io.tieline.runtime.wire.WireReader;
import io.tieline.runtime.wire.WireWriter;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** A small, checksummed and versioned file that is replaced as a whole. */
public final class AtomicFile {
  static final String TEMPORARY_SUFFIX = ".tmp";

  private final EventLoop loop;
  private final Disk disk;
  private final String name;
  private final int version;
  private final List<Runnable> pendingCallbacks = new ArrayList<>();
  private @Nullable WireWriter pendingContent;
  private boolean writing;
  private boolean hadEarlierVersion;

  /** Uses the file {@code name}, whose content has the format {@code version}. */
  public AtomicFile(EventLoop loop, Disk disk, String name, int version) {
    this.loop = loop;
    this.disk = disk;
    this.name = name;
    this.version = version;
  }

  /**
   * Blocks to read the content, which is durable on return. Returns null if the file is missing or
   * corrupt.
   *
   * @throws StorageException if the file has a later format version
   */
  public @Nullable WireReader read() {
    FileOperations files = disk.getBlockingOperations();
    byte[] content = files.readFile(name);
    if (content == null) {
      return null;
    }
    files.syncDirectory();
    WireReader body = Envelope.unwrap(name, version, content);
    if (body == null) {
      loop.getLog().logWarning("ignored file " + name + ": its checksum does not match");
    }
    hadEarlierVersion = body != null && Envelope.readVersion(content) < version;
    return body;
  }

  /** Returns whether the last {@link #read} found an intact file of an earlier format version. */
  public boolean hadEarlierVersion() {
    return hadEarlierVersion;
  }

  /** Like {@link #read}, for a directory that this process does not own. It logs nothing. */
  public static @Nullable WireReader readFile(FileOperations files, String name, int version) {
    byte[] content = files.readFile(name);
    return content == null ? null : Envelope.unwrap(name, version, content);
  }

  /**
   * Copies {@code content} and replaces the file. {@code callback} runs once this content or that
   * of a later call is durable.
   */
  public void write(WireWriter content, Runnable callback) {
    pendingContent = Envelope.wrap(version, content);
    pendingCallbacks.add(callback);
    writePendingContent();
  }

  private void writePendingContent() {
    WireWriter content = pendingContent;
    if (writing || content == null) {
      return;
    }
    List<Runnable> callbacks = List.copyOf(pendingCallbacks);
    pendingCallbacks.clear();
    pendingContent = null;
    writing = true;
    disk.submit(
        JobQueue.BACKGROUND,
        files ->
            replaceFile(
                files,
                name,
                temporaryName ->
                    files.writeFile(temporaryName, 0, content.getArray(), 0, content.getLength())),
        () -> {
          writing = false;
          writePendingContent();
          callbacks.forEach(Runnable::run);
        });
  }

  /** Durably replaces a file with what {@code writer} writes to the file name that it is given. */
  static void replaceFile(FileOperations files, String name, Consumer<String> writer) {
    String temporaryName = name + TEMPORARY_SUFFIX;
    files.deleteFile(temporaryName);
    writer.accept(temporaryName);
    files.syncFile(temporaryName);
    files.renameFile(temporaryName, name);
    files.syncDirectory();
  }
}
