package io.tieline.store;

import io.tieline.runtime.wire.WireReader;
import io.tieline.runtime.wire.WireWriter;
import java.util.List;

/**
 * One atomic change of a {@link SegmentCatalog}: a seal, a merge, an import or an expiry.
 *
 * @param expiredBeforeMs raises {@link SegmentCatalog#expiredBeforeMs}
 */
public record CatalogEdit(
    List<Long> removedIds, List<Segment> addedSegments, long expiredBeforeMs) {
  public static CatalogEdit createAddition(Segment added) {
    return createReplacement(List.of(), added);
  }

  public static CatalogEdit createReplacement(List<Segment> removed, Segment added) {
    return new CatalogEdit(removed.stream().map(Segment::id).toList(), List.of(added), 0);
  }

  public WireWriter write(WireWriter output) {
    return output
        .writeList(removedIds, WireWriter::writeLong)
        .writeList(addedSegments, (writer, segment) -> segment.write(writer))
        .writeVarLong(expiredBeforeMs);
  }

  public static CatalogEdit read(WireReader input) {
    return new CatalogEdit(
        input.readList(WireReader::readLong), input.readList(Segment::read), input.readVarLong());
  }
}
