package io.tieline.engine.query;

import io.tieline.engine.query.Match.Rank;
import io.tieline.runtime.wire.WireReader;
import io.tieline.runtime.wire.WireWriter;
import java.util.List;

/**
 * A request for one page of a query.
 *
 * @param columnNames an owner whose version of the application has other columns refuses
 * @param search text that each id must contain, ignoring case
 * @param after the rank of the previous page's last match
 */
public record QueryRequest(
    String name, List<String> columnNames, String search, Rank after, int limit) {
  /** The highest {@code limit}. The lowest is 1. */
  public static final int MAX_LIMIT = 1_000;

  /** Collects {@link QueryPage#streamViewKeys} instead of matches. */
  public static final QueryRequest VIEW_KEYS = new QueryRequest("", List.of(), "", Rank.START, 1);

  /** Also collects the views of other sites that link a visited one. */
  public static final QueryRequest SPANNING_VIEW_KEYS =
      new QueryRequest("", List.of(), "", Rank.START, 2);

  WireWriter write(WireWriter output) {
    output.writeString(name).writeList(columnNames, WireWriter::writeString).writeString(search);
    return after.write(output).writeVarLong(limit - 1);
  }

  static QueryRequest read(WireReader input) {
    return new QueryRequest(
        input.readString(),
        input.readList(WireReader::readString),
        input.readString(),
        Rank.read(input),
        input.readIndex(MAX_LIMIT) + 1);
  }
}
