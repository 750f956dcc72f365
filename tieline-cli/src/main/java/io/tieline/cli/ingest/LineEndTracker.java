package io.tieline.cli.ingest;

import java.io.FilterInputStream;
import java.io.IOException;
import java.io.InputStream;

/** Passes text through, and records whether it has so far ended within a line. */
final class LineEndTracker extends FilterInputStream {
  private boolean withinLine;

  LineEndTracker(InputStream input) {
    super(input);
  }

  boolean isWithinLine() {
    return withinLine;
  }

  @Override
  public int read() throws IOException {
    byte[] bytes = new byte[1];
    return read(bytes, 0, 1) < 0 ? -1 : Byte.toUnsignedInt(bytes[0]);
  }

  @Override
  public int read(byte[] bytes, int offset, int length) throws IOException {
    int byteCount = in.read(bytes, offset, length);
    if (byteCount > 0) {
      byte lastByte = bytes[offset + byteCount - 1];
      withinLine = lastByte != '\n' && lastByte != '\r';
    }
    return byteCount;
  }
}
