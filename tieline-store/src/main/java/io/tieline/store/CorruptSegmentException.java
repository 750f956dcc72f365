package io.tieline.store;

/** A segment's file is missing, cannot be read, or fails a checksum. */
public final class CorruptSegmentException extends RuntimeException {
  private static final long serialVersionUID = 1;

  private final String fileName;

  public CorruptSegmentException(String fileName, String problem) {
    super("segment " + fileName + " is corrupt: " + problem);
    this.fileName = fileName;
  }

  public String getFileName() {
    return fileName;
  }
}
