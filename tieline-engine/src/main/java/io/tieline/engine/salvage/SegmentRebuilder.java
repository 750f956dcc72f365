package io.tieline.engine.salvage;

import io.tieline.runtime.disk.FileOperations;
import io.tieline.store.CorruptSegmentException;
import io.tieline.store.RowSource;
import io.tieline.store.Rows;
import io.tieline.store.Segment;
import io.tieline.store.SegmentReader;
import io.tieline.store.SegmentWriter;
import java.util.List;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * Recreates the file of a segment that the salvaged history has merged into another one. A file's
 * bytes depend only on its set of rows, so the descriptor's checksum verifies the selection.
 *
 * @param storedSegments the catalog of the salvaged history
 * @param nameResolver gives the present name of a salvaged file from its original one
 */
record SegmentRebuilder(List<Segment> storedSegments, UnaryOperator<String> nameResolver) {
  /**
   * Blocks. Returns null unless the rows that a merged segment has in the saved times of {@code
   * segment} are exactly its rows. Two inputs of a merge can overlap in saved time.
   */
  byte @Nullable [] rebuildFile(FileOperations files, Segment segment) {
    for (Segment merged : storedSegments) {
      String name = nameResolver.apply(merged.getFileName());
      if (mayContainSegment(merged, segment) && files.getFileLength(name) == merged.byteCount()) {
        byte[] content = extractFile(files, name, segment);
        if (content != null) {
          return content;
        }
      }
    }
    return null;
  }

  private static boolean mayContainSegment(Segment merged, Segment segment) {
    return merged.kind() == segment.kind()
        && merged.level() > segment.level()
        && merged.minSavedMs() <= segment.minSavedMs()
        && merged.maxSavedMs() >= segment.maxSavedMs();
  }

  private static byte @Nullable [] extractFile(
      FileOperations files, String mergedName, Segment segment) {
    byte[] content = new byte[segment.byteCount()];
    try {
      Segment written =
          SegmentWriter.writeSegment(
              Segment.Origin.createUnnumbered(segment.groupId(), segment.kind()),
              segment.id(),
              selectRows(new SegmentReader(files, mergedName).openAllRows(), segment),
              (position, bytes, length) -> {
                if (length <= content.length - position) {
                  System.arraycopy(bytes, 0, content, position, length);
                }
              });
      return written.byteCount() == segment.byteCount() && written.checksum() == segment.checksum()
          ? content
          : null;
    } catch (CorruptSegmentException exception) {
      // StoredReadings reports a corrupt file of readings when it reads that file.
      return null;
    }
  }

  private static RowSource selectRows(RowSource source, Segment segment) {
    Rows page = new Rows();
    return output -> {
      int initialCount = output.getCount();
      while (output.getCount() == initialCount && source.readRows(page.clear())) {
        for (int row = 0; row < page.getCount(); row++) {
          long savedMs = page.get(row, Rows.SAVED);
          if (savedMs >= segment.minSavedMs() && savedMs <= segment.maxSavedMs()) {
            output.addRows(page, row, row + 1);
          }
        }
      }
      return output.getCount() > initialCount;
    };
  }
}
