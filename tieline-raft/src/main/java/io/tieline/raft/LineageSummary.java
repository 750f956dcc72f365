package io.tieline.raft;

import java.util.List;

/**
 * What orders a copy of a replica's state against those of other histories.
 *
 * @param firstTerms of the latest histories in the log, newest first
 * @param registerNumber the log includes or replaces each {@link RegisteredHistory} up to this
 *     number
 * @param registeredTerm the first term of that entry's history; 0 if this process lacks the entry
 */
public record LineageSummary(List<Long> firstTerms, long registerNumber, long registeredTerm) {
  static final LineageSummary EMPTY = new LineageSummary(List.of(), 0, 0);
}
