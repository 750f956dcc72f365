package io.tieline.server.http;

import java.io.IOException;
import java.io.InputStream;
import java.util.zip.GZIPInputStream;
import java.util.zip.ZipException;

/** Refuses the data after the last valid gzip member, which its superclass silently drops. */
final class StrictGzipStream extends GZIPInputStream {
  private static final int BUFFER_BYTES = 8 << 10;
  private static final int TRAILER_BYTES = 8;

  /** The input's bytes after those that the inflater has been given. */
  private int unreadBytes;

  private boolean reading;

  /** {@code input.available()} must return all remaining bytes. */
  StrictGzipStream(InputStream input) throws IOException {
    super(input, BUFFER_BYTES);
  }

  @Override
  protected void fill() throws IOException {
    super.fill();
    unreadBytes = in.available();
  }

  @Override
  public int read(byte[] destination, int offset, int maxCount) throws IOException {
    // The superclass calls this method again after each member. Returning to the loop below keeps
    // the stack's depth independent of the number of empty members.
    if (reading) {
      return 0;
    }
    int count;
    reading = true;
    try {
      do {
        count = super.read(destination, offset, maxCount);
      } while (count == 0 && maxCount > 0);
    } finally {
      reading = false;
    }
    if (count < 0 && inf.getRemaining() + unreadBytes != TRAILER_BYTES) {
      throw new ZipException("other data follows the last gzip member");
    }
    return count;
  }
}
