package io.tieline.engine.rule.book;

import io.tieline.engine.rule.book.Decision.Justification;
import io.tieline.runtime.wire.WireReader;
import io.tieline.runtime.wire.WireWriter;
import java.util.List;

/**
 * An operator's restore of all views of a rule.
 *
 * @param seenInhibitIds the inhibits that were listed before the request. It overrides only those,
 *     so the order in which a partition applies it and a later inhibit does not matter
 */
public record RestoreRequest(Justification justification, List<Long> seenInhibitIds) {
  /** An inhibit of one view protects that view from an action on all of them. */
  boolean isBlockedBy(Inhibit inhibit) {
    return inhibit.view() != null || !seenInhibitIds.contains(inhibit.id());
  }

  WireWriter write(WireWriter output) {
    justification.write(output);
    return output.writeList(seenInhibitIds, WireWriter::writeLong);
  }

  static RestoreRequest read(WireReader input) {
    return new RestoreRequest(Justification.read(input), input.readList(WireReader::readLong));
  }
}
