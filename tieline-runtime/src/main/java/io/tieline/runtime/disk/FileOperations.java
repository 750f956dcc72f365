package io.tieline.runtime.disk;

import java.nio.ByteBuffer;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Blocking operations on the files of one directory. A power loss keeps any subset of the unsynced
 * sectors and directory changes. Failures throw {@link StorageException}.
 */
public interface FileOperations {
  /** Returns the file names in ascending order. */
  List<String> listFiles();

  /** Returns the file's content, or null if it does not exist. */
  byte @Nullable [] readFile(String name);

  /**
   * Reads {@code length} bytes from {@code position} into the start of {@code destination}. Returns
   * false if the file does not exist or is too short.
   */
  boolean readRange(String name, long position, byte[] destination, int length);

  /** Returns the file's length, or -1 if it does not exist. */
  long getFileLength(String name);

  /** Returns the space that this process can still use in the directory's file system. */
  long getFreeBytes();

  /** Writes a range of {@code data}, and creates the file if necessary. */
  void writeFile(String name, long position, byte[] data, int offset, int length);

  /**
   * Writes {@code data} from index 0 to its limit, bypassing the page cache if possible. Its
   * address and limit, and {@code position}, must be multiples of {@link Disk#getAlignmentBytes}.
   */
  default void writeAligned(String name, long position, ByteBuffer data) {
    byte[] copy = new byte[data.limit()];
    data.get(0, copy);
    writeFile(name, position, copy, 0, copy.length);
  }

  /** Makes the file's content and length durable, but not its name. */
  void syncFile(String name);

  /** Renames atomically, replacing any file named {@code newName}. */
  void renameFile(String oldName, String newName);

  /**
   * Gives the file {@code name}, if it exists, the unused second name {@code linkName}. A file
   * system without hard links gets a durable copy instead.
   */
  void linkFile(String name, String linkName);

  /** Deletes the file if it exists. */
  void deleteFile(String name);

  /** Makes every earlier creation, rename and deletion durable. */
  void syncDirectory();
}
