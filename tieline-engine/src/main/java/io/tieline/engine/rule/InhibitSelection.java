package io.tieline.engine.rule;

import io.tieline.engine.rule.RuleAdministration.RuleList;
import io.tieline.engine.rule.book.Inhibit;
import java.util.List;
import java.util.stream.Collectors;

/**
 * Selects the inhibits that a release ends. They are those that its caller has seen: the ones with
 * {@code inhibitIds}, or without ids the one that the caller's own token has made. Inhibits with
 * the same token, target and reason are repetitions of one request, and count as one.
 */
record InhibitSelection(OperatorRequest request, List<Long> inhibitIds) {
  private static final int MAX_DESCRIBED_COUNT = 5;

  /** Returns the inhibits with exactly the request's name and view. */
  List<Inhibit> listMatches(RuleList list) {
    Inhibit.Target target = new Inhibit.Target(request.name(), request.getSingleView());
    return list.inhibits().stream().filter(inhibit -> inhibit.getTarget().equals(target)).toList();
  }

  List<Inhibit> listCandidates(RuleList list) {
    return listMatches(list).stream()
        .filter(inhibit ->
            inhibitIds.isEmpty()
                ? inhibit.operator().equals(request.operator())
                : inhibitIds.contains(inhibit.id()))
        .toList();
  }

  /** Returns at least one id, or throws. A named inhibit may be in an unreachable site only. */
  List<Long> selectIds(RuleList list) {
    List<Inhibit> matches = listMatches(list);
    List<Inhibit> candidates = listCandidates(list);
    for (Inhibit inhibit : list.inhibits()) {
      if (inhibitIds.contains(inhibit.id()) && !matches.contains(inhibit)) {
        throw new IllegalArgumentException(
            "inhibit %s does not name exactly %s"
                .formatted(Inhibit.formatId(inhibit.id()), request.describeTarget()));
      }
    }
    if (!inhibitIds.isEmpty() && !(candidates.isEmpty() && list.unreachableSites().isEmpty())) {
      return inhibitIds;
    }
    if (candidates.stream().map(Inhibit::reason).distinct().count() == 1) {
      return candidates.stream().map(Inhibit::id).toList();
    }
    if (!inhibitIds.isEmpty()) {
      throw new IllegalArgumentException(
          "no inhibit with the ids %s is in force; 'tieline rules list' shows the inhibits"
              .formatted(inhibitIds.stream().map(Inhibit::formatId).toList()));
    }
    if (!matches.isEmpty()) {
      throw new IllegalArgumentException(
          "name the inhibit of %s to end, with --id or inhibit_ids: %s"
              .formatted(request.describeTarget(), describeInhibits(matches)));
    }
    throw list.unreachableSites().isEmpty()
        ? new IllegalArgumentException(
            "no inhibit names exactly %s; 'tieline rules list' shows the inhibits"
                .formatted(request.describeTarget()))
        : ActionFailure.createRefused(
            "no reachable site has an inhibit of %s; the sites %s did not answer"
                .formatted(request.describeTarget(), list.unreachableSites()));
  }

  private static String describeInhibits(List<Inhibit> inhibits) {
    return inhibits.stream()
            .limit(MAX_DESCRIBED_COUNT)
            .map(inhibit ->
                "%s%s, reason '%s'"
                    .formatted(
                        Inhibit.formatId(inhibit.id()),
                        inhibit.operator().isEmpty() ? "" : " by " + inhibit.operator(),
                        inhibit.reason()))
            .collect(Collectors.joining("; "))
        + (inhibits.size() > MAX_DESCRIBED_COUNT ? "; 'tieline rules list' shows the others" : "");
  }
}
