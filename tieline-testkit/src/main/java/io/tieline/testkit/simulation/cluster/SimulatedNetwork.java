package io.tieline.testkit.simulation.cluster;

import io.tieline.testkit.runtime.PathConditions;
import io.tieline.testkit.runtime.SimulatedLoop;
import io.tieline.testkit.runtime.SimulatedWorld;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.function.BiPredicate;
import java.util.function.UnaryOperator;

/** The paths between hosts: base conditions, and rules that change them for some directions. */
public final class SimulatedNetwork {
  /** A change of conditions that lasts until {@link #remove}. */
  public final class Rule {
    private final BiPredicate<SimulatedLoop, SimulatedLoop> direction;
    private final UnaryOperator<PathConditions> change;

    private Rule(
        BiPredicate<SimulatedLoop, SimulatedLoop> direction, UnaryOperator<PathConditions> change) {
      this.direction = direction;
      this.change = change;
    }

    public void remove() {
      rules.remove(this);
    }
  }

  private final List<Rule> rules = new ArrayList<>();
  private PathConditions inSiteConditions = PathConditions.LOCAL;
  private PathConditions crossSiteConditions = PathConditions.withDelay(20_000_000);

  SimulatedNetwork(SimulatedWorld world) {
    world.setConditions(this::getConditions);
  }

  /**
   * Returns the directions from {@code senders} to {@code receivers}, which name hosts or sites.
   */
  public static BiPredicate<SimulatedLoop, SimulatedLoop> selectPaths(
      Collection<String> senders, Collection<String> receivers) {
    return (from, to) -> isNamed(from, senders) && isNamed(to, receivers);
  }

  /** Returns the directions between the hosts or sites in {@code names} and all others. */
  public static BiPredicate<SimulatedLoop, SimulatedLoop> selectBoundary(Collection<String> names) {
    return (from, to) -> isNamed(from, names) != isNamed(to, names);
  }

  public void setBaseConditions(PathConditions inSite, PathConditions crossSite) {
    inSiteConditions = inSite;
    crossSiteConditions = crossSite;
  }

  public Rule addRule(
      BiPredicate<SimulatedLoop, SimulatedLoop> direction, UnaryOperator<PathConditions> change) {
    rules.add(new Rule(direction, change));
    return rules.getLast();
  }

  /** Silently drops the packets of the selected directions. */
  public Rule block(BiPredicate<SimulatedLoop, SimulatedLoop> direction) {
    return addRule(direction, conditions -> PathConditions.BLOCKED);
  }

  /** Cuts the named hosts or sites off from all others, in both directions. */
  public Rule isolate(String... names) {
    return block(selectBoundary(List.of(names)));
  }

  /** Removes every rule. */
  public void heal() {
    rules.clear();
  }

  private PathConditions getConditions(SimulatedLoop from, SimulatedLoop to) {
    PathConditions conditions =
        from.getPeer().site().equals(to.getPeer().site()) ? inSiteConditions : crossSiteConditions;
    for (int index = 0; index < rules.size() && !conditions.isBlocked(); index++) {
      Rule rule = rules.get(index);
      if (rule.direction.test(from, to)) {
        conditions = rule.change.apply(conditions);
      }
    }
    return conditions;
  }

  private static boolean isNamed(SimulatedLoop process, Collection<String> names) {
    return names.contains(process.getHost()) || names.contains(process.getPeer().site());
  }
}
