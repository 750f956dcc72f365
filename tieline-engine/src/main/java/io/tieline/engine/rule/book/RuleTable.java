package io.tieline.engine.rule.book;

import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * A partition's rule states, in the order of their keys, with a hash index for each decision's
 * look-up.
 */
public final class RuleTable {
  private final TreeMap<RuleKey, RuleState> sortedStates = new TreeMap<>();
  private final Map<RuleKey, RuleState> statesByKey = new HashMap<>();

  public @Nullable RuleState get(RuleKey key) {
    return statesByKey.get(key);
  }

  /** Replaces any state with the same key. */
  void add(RuleState state) {
    RuleKey key = state.getKey();
    if (statesByKey.put(key, state) != state) {
      sortedStates.put(key, state);
    }
  }

  void remove(RuleKey key) {
    statesByKey.remove(key);
    sortedStates.remove(key);
  }

  void clear() {
    statesByKey.clear();
    sortedStates.clear();
  }

  public int size() {
    return statesByKey.size();
  }

  public Collection<RuleKey> listKeys() {
    return Collections.unmodifiableSet(sortedStates.keySet());
  }

  /** Returns a view of the states after {@code key}, or of all if that is null. */
  public Collection<RuleState> listStatesAfter(@Nullable RuleKey key) {
    return Collections.unmodifiableCollection(
        (key == null ? sortedStates : sortedStates.tailMap(key, false)).values());
  }
}
