package io.tieline.testkit.simulation.oracle;

import io.tieline.engine.rule.book.Decision;
import io.tieline.protocol.link.ViewStatus;
import java.util.Map;
import java.util.TreeMap;

/**
 * Checks the commands of one rule that sheds on its view's {@code reading_count}. That field never
 * falls, so a second command is due only after the first has expired.
 */
public final class CommandChecker {
  private static final long NS_PER_MS = 1_000_000;
  private static final long MAX_AGE_MS = 1_000;
  private static final long ROUNDING_MS = 2;

  /** Owner time may run ahead of true time by a failover's uncertainty. */
  private static final long EXPIRY_TOLERANCE_MS = 500;

  private final ViewHistory view;
  private final String site;
  private final Disruptions disruptions;
  private final TreeMap<Long, Decision> commandsBySequence = new TreeMap<>();

  /** {@code site} owns the view. */
  public CommandChecker(ViewHistory view, String site, Disruptions disruptions) {
    this.view = view;
    this.site = site;
    this.disruptions = disruptions;
  }

  /** Checks one delivery of a command that was decided at true time {@code decidedNs}. */
  public void checkCommand(Decision command, long decidedNs) {
    Decision known = commandsBySequence.putIfAbsent(command.sequence(), command);
    if (known != null && !known.equals(command)) {
      throw new Violation("rule", "one decision was sent as " + known + " and as " + command);
    }
    Map.Entry<Long, Decision> previous = commandsBySequence.lowerEntry(command.sequence());
    if (previous != null) {
      long gapMs = command.decidedUnixMs() - previous.getValue().decidedUnixMs();
      if (gapMs < command.expiryMs() - EXPIRY_TOLERANCE_MS
          && !disruptions.mayHaveLostOwnerTime(site, decidedNs - gapMs * NS_PER_MS)) {
        throw new Violation(
            "rule", "one overload got two ids: " + previous.getValue() + " and " + command);
      }
    }
    Decision.Evidence evidence = command.evidence();
    long claimedNs = decidedNs - (evidence.ageMs() + ROUNDING_MS) * NS_PER_MS;
    long acknowledgedCount =
        view.getMeters().stream()
            .mapToLong(meter -> meter.countAcknowledgedBefore(claimedNs))
            .sum();
    if (evidence.status() == ViewStatus.STALE
        || evidence.ageMs() > MAX_AGE_MS
        || evidence.value() < acknowledgedCount
        || disruptions.mustBeStale(view, site, decidedNs)) {
      throw new Violation(
          "rule",
          "a command rests on a stale view, which had "
              + acknowledgedCount
              + " acknowledged readings: "
              + command);
    }
  }
}
