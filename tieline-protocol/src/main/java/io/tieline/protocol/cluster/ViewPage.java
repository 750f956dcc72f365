package io.tieline.protocol.cluster;

import io.tieline.api.ActorAddress;
import io.tieline.runtime.wire.WireReader;
import io.tieline.runtime.wire.WireWriter;
import java.util.List;

/**
 * A page of the views that one partition owns or links. It needs no other site, and is only a hint:
 * pages of different topology versions can omit or repeat a view.
 */
public record ViewPage(List<Entry> entries, boolean hasMore) {
  /** The request has the partition id and the index of the first entry. */
  public static final String METHOD = "partition.views";

  public static final int MAX_ENTRY_COUNT = 500;

  /** {@code parents} are the views of the partition that link {@code view}. */
  public record Entry(ActorAddress view, List<ActorAddress> parents) {}

  public WireWriter write(WireWriter output) {
    return output
        .writeList(
            entries,
            (writer, entry) ->
                MapCodec.writeAddress(writer, entry.view())
                    .writeList(entry.parents(), MapCodec::writeAddress))
        .writeBoolean(hasMore);
  }

  public static ViewPage read(WireReader input) {
    return new ViewPage(
        input.readList(reader ->
            new Entry(MapCodec.readAddress(reader), reader.readList(MapCodec::readAddress))),
        input.readBoolean());
  }
}
