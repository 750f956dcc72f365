package io.tieline.engine.rule.book;

import io.tieline.api.ActorAddress;
import io.tieline.api.ActorType;
import io.tieline.api.PercentField;
import io.tieline.api.ViewType;
import io.tieline.engine.partition.state.ActorGraph;
import io.tieline.engine.partition.state.ViewNode;
import io.tieline.engine.partition.state.ViewTable;
import io.tieline.engine.rule.book.Decision.Outcome;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Applies one {@link RuleEdit} to a {@link RuleBook}. No edit ends an unrestored shed:
 *
 * <ul>
 *   <li>a rule that is changed, disarmed or armed again keeps it;
 *   <li>a rule that is removed, or given another view, stays as a {@linkplain RuleState#removed
 *       removed} state;
 *   <li>a new rule continues such a state if it has its name and view, or is its only renaming.
 * </ul>
 *
 * <p>A wildcard rule has one state for each of the partition's views that it covers. A view that it
 * ceases to cover counts as a removal, unless the state is a {@link RetainedShed}.
 *
 * <p>Nor does an edit end an inhibit: each renaming of a removed state gets that state's
 * {@linkplain RuleState#formerNames names}.
 */
public final class RuleEditor {
  private final RuleBook book;
  private final long index;
  private final ActorGraph graph;
  private final boolean keepsSheds;
  private boolean hasNewRemovals;

  /** The rules that the edit adds, and the removed states that they may continue, by view. */
  private final Map<ActorAddress, List<Rule>> addedRules = new HashMap<>();

  private final Map<ActorAddress, List<RuleState>> removedStates = new HashMap<>();

  private record InhibitedRemoval(Rule rule, List<String> names) {}

  private final Map<ActorAddress, List<InhibitedRemoval>> inhibitedRemovals = new HashMap<>();

  /** The names in the merged policy's inhibits of single views; null until it is needed. */
  private @Nullable Map<ActorAddress, List<String>> viewInhibits;

  /**
   * A standing shed on a view that has moved to {@code successors}, which cannot continue it. Its
   * rule keeps the view until the shed ends, and they get no state before that.
   */
  private record RetainedShed(RuleState state, List<Rule> successors) {}

  private final Map<ActorAddress, List<RetainedShed>> retainedSheds = new HashMap<>();

  /** The merged policy's {@link RulePolicy#createCoverageTest}, by the name of a wildcard. */
  private final Map<String, Predicate<ActorAddress>> coverageTests = new HashMap<>();

  /** The views whose wildcard states the edit may change. */
  private Predicate<ActorAddress> isEditedView = _ -> true;

  /** {@code keepsSheds} is false for the entries of formats 1 to 3, which discard the state. */
  RuleEditor(RuleBook book, long index, ActorGraph graph, boolean keepsSheds) {
    this.book = book;
    this.index = index;
    this.graph = graph;
    this.keepsSheds = keepsSheds;
  }

  /**
   * Applies {@code edit}.
   *
   * @param removedActors the actors that a topology change will take away without their rules
   * @param movingActors the actors whose state another partition may have imported
   * @throws IllegalArgumentException if the edit is invalid, and then nothing changes; or if it
   *     would change the rules of {@code movingActors}, and then all its other parts are applied,
   *     so that a stalled move does not keep other rules armed
   */
  void applyEdit(RuleEdit edit, Set<ActorAddress> removedActors, Set<ActorAddress> movingActors) {
    validateEdit(edit, removedActors);
    List<Rule> deferredRules = changeRules(edit, movingActors);
    if (!deferredRules.isEmpty()) {
      throw RuleBook.createMovingException(deferredRules.getFirst());
    }
  }

  /** Makes {@code edit} the {@link StagedEdit}, or throws if any part of it cannot be applied. */
  void stageEdit(RuleEdit edit, Set<ActorAddress> removedActors, Set<ActorAddress> movingActors) {
    validateEdit(edit, removedActors);
    Set<String> changedNames = new HashSet<>(edit.removedNames());
    for (Rule rule : edit.rules()) {
      if (!isUnchanged(book.rules.get(rule.getKey()), rule, edit.clusterId())) {
        changedNames.add(rule.name());
        if (movingActors.contains(rule.view())) {
          throw RuleBook.createMovingException(rule);
        }
      }
    }
    for (RuleState state : book.getRules()) {
      if (state.moving && !state.wildcard && changedNames.contains(state.rule.name())) {
        throw RuleBook.createMovingException(state.rule);
      }
    }
    book.staged.stageEdit(edit, book.policy);
  }

  private static boolean isUnchanged(@Nullable RuleState state, Rule rule, long clusterId) {
    return state != null
        && !state.removed
        && !state.wildcard
        && state.rule.equals(rule)
        && state.clusterId == clusterId;
  }

  /** Returns the rules that are moving, and so have not changed. */
  private List<Rule> changeRules(RuleEdit edit, Set<ActorAddress> movingActors) {
    long unrestoredCount = book.countUnrestoredRules();
    edit.rules().forEach(this::recordAddition);
    List<Rule> deferredRules = removeRules(edit);
    List<Rule> wildcardRules = mergePolicy(edit.policy());
    for (Rule rule : edit.rules()) {
      RuleState state = book.rules.get(rule.getKey());
      long clusterId =
          edit.clusterId() == RuleState.NO_CLUSTER && state != null
              ? state.clusterId
              : edit.clusterId();
      if (isUnchanged(state, rule, clusterId)) {
        continue;
      }
      if ((state != null && state.moving)
          || movingActors.contains(rule.view())
          || deferredRules.stream().anyMatch(other -> other.name().equals(rule.name()))) {
        deferredRules.add(rule);
      } else {
        putRule(rule, state == null ? takeRenamedState(rule) : state, clusterId, false);
      }
    }
    putWildcardRules(wildcardRules, movingActors);
    if (keepsSheds && book.countUnrestoredRules() != unrestoredCount) {
      throw new IllegalStateException(
          "the edit at index %d changed the number of unrestored rules from %d to %d"
              .formatted(index, unrestoredCount, book.countUnrestoredRules()));
    }
    return deferredRules;
  }

  /** Applies {@link RuleEntries#encodePolicy}. */
  void applyPolicy(
      RulePolicy policy, Set<ActorAddress> removedActors, Set<ActorAddress> movingActors) {
    if (book.policy.mergeWith(policy) != book.policy) {
      adaptRules(policy, removedActors, movingActors);
    }
  }

  /**
   * Merges {@code policy}, applies the file that it commits, and adapts the states to both and to
   * the views of the graph. A committed file cannot be refused, so it only omits the rules whose
   * views a topology change has taken since it was staged.
   */
  void adaptRules(
      RulePolicy policy, Set<ActorAddress> removedActors, Set<ActorAddress> movingActors) {
    RuleEdit staged = book.staged.takeEdit(policy);
    if (staged == null) {
      putWildcardRules(mergePolicy(policy), movingActors);
      return;
    }
    List<Rule> rules =
        staged.rules().stream()
            .filter(rule -> hasView(rule) && hasField(rule) && !removedActors.contains(rule.view()))
            .toList();
    RuleEdit edit = new RuleEdit(rules, staged.removedNames(), staged.clusterId(), policy);
    if (changeRules(edit, movingActors).isEmpty() && rules.size() == staged.rules().size()) {
      book.staged.completedRevision = policy.revision;
    }
  }

  /** Gives the view to its present rules, if {@code state} was a {@link RetainedShed} until now. */
  static void handOverView(RuleBook book, long index, @Nullable RuleState state, ActorGraph graph) {
    if (book.format5 && state != null && state.hasOutlivedCoverage(book.policy)) {
      RuleEditor editor = new RuleEditor(book, index, graph, true);
      editor.isEditedView = state.rule.view()::equals;
      editor.putWildcardRules(editor.mergePolicy(RulePolicy.EMPTY), Set.of());
    }
  }

  private boolean hasView(Rule rule) {
    int typeIndex = graph.getSettings().findTypeIndex(rule.view().type());
    return graph.findHandle(typeIndex, rule.view().id()) >= 0;
  }

  /**
   * Removes the wildcard states that the merged policy lacks. Returns the rules whose states may
   * have to change.
   */
  private List<Rule> mergePolicy(RulePolicy added) {
    RulePolicy former = book.policy;
    book.policy = former.mergeWith(added);
    book.markAllChanged();
    findRetainedSheds();
    Set<RuleState> unchangedStates = Collections.newSetFromMap(new IdentityHashMap<>());
    List<Rule> rules =
        expandWildcards(book.policy == former && !hasNewRemovals ? unchangedStates : null);
    rules.forEach(this::recordAddition);
    Set<RuleKey> keys = rules.stream().map(Rule::getKey).collect(Collectors.toSet());
    for (RuleState state : List.copyOf(book.getRules())) {
      if (state.moving || !isEditedView.test(state.rule.view())) {
        continue;
      }
      // An inhibit that arrived while the state was moving is in the former policy.
      if (book.format5
          && (state.isRequestBlocked(state.requestedRestore, former)
              || state.isRequestBlocked(state.requestedRestore, book.policy))) {
        state.cancelRequest(index);
      }
      if (unchangedStates.contains(state)) {
        continue;
      }
      long percentBase = findPercentBase(state.rule);
      if (percentBase != state.percentBase
          || state.isInhibited(former) != book.isInhibited(state)) {
        state.percentBase = percentBase;
        state.startRevision(index);
        if (!book.format5 && book.isInhibited(state)) {
          state.cancelRequest(index);
        }
      }
      state.retainFormerNames(state.formerNames, book.policy);
      if (state.wildcard
          && !state.removed
          && !keys.contains(state.getKey())
          && !retainState(state, book.findPendingCommand(state))) {
        book.rules.remove(state.getKey());
      } else if (state.removed) {
        removedStates.computeIfAbsent(state.rule.view(), _ -> new ArrayList<>()).add(state);
      }
    }
    return rules;
  }

  private Predicate<ActorAddress> getCoverageTest(Rule wildcard) {
    return coverageTests.computeIfAbsent(
        wildcard.name(), _ -> book.policy.createCoverageTest(wildcard));
  }

  /** A view can leave one set before it enters another, so a removed state counts too. */
  private void findRetainedSheds() {
    Map<String, Rule> wildcards = new HashMap<>();
    book.policy.wildcards.stream()
        .filter(wildcard -> book.format5 && wildcard.armed() && wildcard.below() != null)
        .forEach(wildcard -> wildcards.put(wildcard.name(), wildcard));
    for (RuleState state : wildcards.isEmpty() ? List.<RuleState>of() : book.getRules()) {
      ActorAddress view = state.rule.view();
      Rule wildcard =
          state.wildcard && state.hasStandingShed() ? wildcards.get(state.rule.name()) : null;
      if (wildcard == null || !isEditedView.test(view) || getCoverageTest(wildcard).test(view)) {
        continue;
      }
      List<Rule> successors =
          book.policy.listSiblings(wildcard).stream()
              .filter(sibling ->
                  getCoverageTest(sibling).test(view)
                      && book.rules.get(new RuleKey(sibling.name(), view)) == null
                      && book.policy.isSameStage(wildcard, sibling)
                      && !isRenaming(sibling.withView(view), state.getCommandRule()))
              .toList();
      if (!successors.isEmpty()) {
        retainedSheds
            .computeIfAbsent(view, _ -> new ArrayList<>())
            .add(new RetainedShed(state, successors));
      }
    }
  }

  /** Returns whether {@code wildcard} covers {@code view}, given the view's retained sheds. */
  private boolean coversView(Rule wildcard, ActorAddress view) {
    List<RetainedShed> sheds = retainedSheds.getOrDefault(view, List.of());
    if (sheds.isEmpty()) {
      return getCoverageTest(wildcard).test(view);
    }
    if (sheds.stream().anyMatch(shed -> shed.state.rule.name().equals(wildcard.name()))) {
      return true;
    }
    return getCoverageTest(wildcard).test(view)
        && (book.rules.get(new RuleKey(wildcard.name(), view)) != null
            || sheds.stream()
                .noneMatch(shed ->
                    shed.successors.contains(wildcard)
                        || (!Objects.equals(wildcard.below(), shed.successors.getFirst().below())
                            && wildcard.below() != null
                            && isRenaming(wildcard.withView(view), shed.state.getCommandRule()))));
  }

  /**
   * Adds the states that need no change to {@code unchangedStates}, if any, instead of their rules
   * to the result.
   */
  private List<Rule> expandWildcards(@Nullable Set<RuleState> unchangedStates) {
    List<Rule> rules = new ArrayList<>();
    Set<RuleKey> addedKeys = new HashSet<>();
    ViewTable views = graph.getViews();
    for (Rule wildcard : book.policy.wildcards) {
      int typeIndex = graph.getSettings().findTypeIndex(wildcard.view().type());
      if (typeIndex < 0
          || !(graph.getType(typeIndex) instanceof ViewType type)
          || !hasField(wildcard)) {
        continue;
      }
      PercentField percent = Condition.findPercentField(type, wildcard.field());
      List<Rule> siblings = book.format5 ? book.policy.listSiblings(wildcard) : List.of();
      for (int view = 0; view < views.getCount(); view++) {
        ViewNode node = views.getNode(view);
        int viewIndex = view;
        if (node.typeIndex() == typeIndex
            && !node.isRemote()
            && !type.isCritical(parameter -> views.getParameter(viewIndex, parameter))
            && isEditedView.test(node.address())
            && coversView(wildcard, node.address())) {
          RuleState state = book.rules.get(new RuleKey(wildcard.name(), node.address()));
          // A retained shed is outside its rule's set, and waits for no sibling.
          if (!siblings.isEmpty()
              && (state == null || state.removed)
              && getCoverageTest(wildcard).test(node.address())) {
            if (isCoveredBySibling(wildcard, siblings, node.address(), addedKeys)) {
              continue;
            }
            addedKeys.add(new RuleKey(wildcard.name(), node.address()));
          }
          if (unchangedStates != null
              && state != null
              && isCopyOf(state, wildcard)
              && state.percentBase
                  == (percent == null
                      ? 0
                      : Math.max(0, views.getParameter(view, percent.parameter())))) {
            unchangedStates.add(state);
          } else {
            rules.add(wildcard.withView(node.address()));
          }
        }
      }
    }
    return rules;
  }

  /**
   * A moved view enters one {@link Rule#below} seconds before it leaves another, and after several
   * moves it is in several. The rules of one keep it until it leaves that, so that only they decide
   * and the next ones can continue their sheds. That ancestor's site can be unreachable, so a rule
   * waits only until the view counts as shared, unless the sibling sends the same commands.
   *
   * @param addedKeys the states that this edit adds
   */
  private boolean isCoveredBySibling(
      Rule wildcard, List<Rule> siblings, ActorAddress view, Set<RuleKey> addedKeys) {
    RulePolicy policy = book.policy;
    for (Rule sibling : siblings) {
      RuleKey key = new RuleKey(sibling.name(), view);
      RuleState state = book.rules.get(key);
      if (((state != null && !state.removed) || addedKeys.contains(key))
          && getCoverageTest(sibling).test(view)
          && !(policy.getSharedViews(wildcard).containsView(view)
              && (policy.getSharedViews(sibling).containsView(view)
                  || !wildcard.hasSameCommands(sibling)))) {
        return true;
      }
    }
    return false;
  }

  private boolean isCopyOf(RuleState state, Rule wildcard) {
    if (!state.wildcard || state.removed || state.clusterId != book.policy.clusterId) {
      return false;
    }
    if (state.knownWildcard != wildcard
        && state.rule.equals(wildcard.withView(state.rule.view()))) {
      state.knownWildcard = wildcard;
    }
    return state.knownWildcard == wildcard;
  }

  /** The partition that a moving view is activated in adapts its state. */
  private void putWildcardRules(List<Rule> rules, Set<ActorAddress> movingActors) {
    long clusterId = book.policy.clusterId;
    for (Rule rule : rules) {
      RuleState state = book.rules.get(rule.getKey());
      // Another partition's policy can bring a renamed rule before the edit that removes the old
      // name.
      if (state != null
          && state.wildcard
          && !state.moving
          && !movingActors.contains(rule.view())
          && state.lastAction == Action.RESTORE
          && state.lastActionUnixMs == 0
          && removedStates.getOrDefault(rule.view(), List.of()).stream()
              .allMatch(removed -> removed.revision == index)) {
        state = Objects.requireNonNullElse(takeRenamedState(rule), state);
      }
      boolean unchanged =
          state != null
              && !state.removed
              && (!state.wildcard || (state.rule.equals(rule) && state.clusterId == clusterId));
      if (!unchanged && !movingActors.contains(rule.view()) && (state == null || !state.moving)) {
        putRule(rule, state == null ? takeRenamedState(rule) : state, clusterId, true);
      }
    }
    transferInhibits();
    retainedSheds.values().forEach(sheds -> sheds.forEach(this::addSuccessorNames));
  }

  /** The inhibits of the rules that wait for {@code shed} stop its restore. */
  private void addSuccessorNames(RetainedShed shed) {
    RuleState state = shed.state;
    List<String> names = shed.successors.stream().map(Rule::name).toList();
    if (!state.moving && !state.formerNames.containsAll(names)) {
      state.retainFormerNames(
          Stream.concat(state.formerNames.stream(), names.stream()).toList(), book.policy);
      state.startRevision(index);
    }
  }

  /** Covers the renamings that continue no shed, and those that had a state before the edit. */
  private void transferInhibits() {
    for (RuleState state : inhibitedRemovals.isEmpty() ? List.<RuleState>of() : book.getRules()) {
      for (InhibitedRemoval removal :
          inhibitedRemovals.getOrDefault(state.rule.view(), List.of())) {
        if (!state.removed && !state.moving && isSuccessor(state.rule, removal.rule)) {
          state.retainFormerNames(
              Stream.concat(state.formerNames.stream(), removal.names.stream()).toList(),
              book.policy);
          state.startRevision(index);
        }
      }
    }
  }

  private void recordAddition(Rule rule) {
    if (book.rules.get(rule.getKey()) == null) {
      addedRules.computeIfAbsent(rule.view(), _ -> new ArrayList<>()).add(rule);
    }
  }

  private ActorType getType(Rule rule) {
    return graph.getType(graph.getSettings().findTypeIndex(rule.view().type()));
  }

  private boolean hasField(Rule rule) {
    return getType(rule).getSchema().fields().contains(rule.field())
        || Condition.findPercentField(getType(rule), rule.field()) != null;
  }

  private void validateField(Rule rule) {
    if (!hasField(rule)) {
      throw new IllegalArgumentException(
          describeMissingField(rule, getType(rule).getSchema().fields()));
    }
  }

  public static String describeMissingField(Rule rule, List<String> fields) {
    return "rule %s: type %s has no field %s; its fields are %s"
        .formatted(rule.name(), rule.view().type(), rule.field(), fields);
  }

  private long findPercentBase(Rule rule) {
    PercentField percent = Condition.findPercentField(getType(rule), rule.field());
    int view = percent == null ? -1 : graph.getViews().findOwnedView(rule.view());
    return percent == null || view < 0
        ? 0
        : Math.max(0, graph.getViews().getParameter(view, percent.parameter()));
  }

  private void refuseInhibitedRenaming(RuleEdit edit) {
    Inhibit.refuseRenaming(
        book.policy.listInhibits(),
        Stream.concat(
                book.policy.wildcards.stream(),
                book.getRules().stream()
                    .filter(state -> !state.wildcard && !state.removed)
                    .map(state -> state.rule))
            .toList(),
        Stream.concat(edit.policy().wildcards.stream(), edit.rules().stream()).toList());
  }

  private void validateEdit(RuleEdit edit, Set<ActorAddress> removedActors) {
    edit.policy().wildcards.forEach(this::validateField);
    refuseInhibitedRenaming(edit);
    Set<String> names = new HashSet<>(book.listActiveNames());
    int formerCount = names.size();
    edit.removedNames().forEach(names::remove);
    for (Rule rule : edit.rules()) {
      if (!hasView(rule)) {
        // The sender has just located the view in this partition.
        throw RuleBook.createMovingException(rule);
      }
      validateField(rule);
      RuleBook.checkRemovals(Map.of(rule.name(), rule.view()), removedActors);
      names.add(rule.name());
    }
    // Arrivals can take a partition past the limit, and its rules must stay editable.
    if (names.size() > Math.max(RuleBook.MAX_RULE_COUNT, formerCount)) {
      throw new IllegalArgumentException(
          "a partition takes " + RuleBook.MAX_RULE_COUNT + " rules, got " + names.size());
    }
  }

  /** Removes the rules that {@code edit} names or gives another view. Returns the moving ones. */
  private List<Rule> removeRules(RuleEdit edit) {
    Set<RuleKey> listedKeys = edit.rules().stream().map(Rule::getKey).collect(Collectors.toSet());
    Set<String> names = new HashSet<>(edit.removedNames());
    book.arrivals
        .values()
        .removeIf(arrival ->
            !arrival.state().wildcard
                && names.contains(arrival.state().rule.name())
                && !retainState(arrival.state(), arrival.findPendingCommand()));
    listedKeys.forEach(key -> names.add(key.name()));
    List<Rule> deferredRules = new ArrayList<>();
    for (RuleState state : List.copyOf(book.getRules())) {
      if (state.clusterId == RuleState.NO_CLUSTER) {
        state.clusterId = edit.clusterId();
      }
      if (state.removed
          || state.wildcard
          || !names.contains(state.rule.name())
          || listedKeys.contains(state.getKey())) {
        continue;
      }
      if (state.moving) {
        deferredRules.add(state.rule);
      } else if (!retainState(state, book.findPendingCommand(state))) {
        book.rules.remove(state.getKey());
      } else {
        state.endTakeoverSuspension(edit.clusterId());
      }
    }
    return deferredRules;
  }

  /** Marks {@code state} as removed, and returns whether it must be kept. */
  private boolean retainState(RuleState state, @Nullable Decision command) {
    if (book.format5 && book.isInhibited(state)) {
      inhibitedRemovals
          .computeIfAbsent(state.rule.view(), _ -> new ArrayList<>())
          .add(new InhibitedRemoval(state.getCommandRule(), state.listNames()));
    }
    supersedeCommand(state, command);
    state.startRevision(index);
    state.removed = true;
    hasNewRemovals = true;
    if (state.mayLackCommands && !state.isUnrestored()) {
      book.losses.onUnknownStateDeleted(graph);
    }
    return keepsSheds && state.isUnrestored();
  }

  private void putRule(Rule rule, @Nullable RuleState former, long clusterId, boolean wildcard) {
    List<String> names = former == null || !book.format5 ? List.of() : former.listNames();
    RuleState state = continueState(rule, former, clusterId);
    if (book.format5 && state != former) {
      names = Stream.concat(names.stream(), listInheritedNames(rule)).toList();
    }
    state.retainFormerNames(names, book.policy);
    state.wildcard = wildcard;
    state.knownWildcard = null;
    state.percentBase = findPercentBase(rule);
    book.rules.add(state);
  }

  /**
   * Returns the inhibited rules on the view of the new state of {@code rule} that it may replace. A
   * moving view enters one {@link Rule#below} and leaves another in either order.
   */
  private Stream<String> listInheritedNames(Rule rule) {
    if (viewInhibits == null) {
      viewInhibits = new HashMap<>();
      for (Inhibit inhibit : book.policy.listInhibits()) {
        if (inhibit.view() != null) {
          viewInhibits.computeIfAbsent(inhibit.view(), _ -> new ArrayList<>()).add(inhibit.rule());
        }
      }
    }
    return viewInhibits.getOrDefault(rule.view(), List.of()).stream()
        .filter(name -> {
          RuleState state = book.rules.get(new RuleKey(name, rule.view()));
          return Stream.concat(
                  Stream.ofNullable(state).map(RuleState::getCommandRule),
                  book.policy.wildcards.stream()
                      .filter(wildcard -> wildcard.name().equals(name))
                      .map(wildcard -> wildcard.withView(rule.view())))
              .limit(1)
              .allMatch(inhibited -> isSuccessor(rule, inhibited));
        });
  }

  private RuleState continueState(Rule rule, @Nullable RuleState state, long clusterId) {
    if (state != null && (state.rule.armed() != rule.armed() || state.clusterId != clusterId)) {
      supersedeCommand(state, book.findPendingCommand(state));
    }
    boolean unrestored = keepsSheds && state != null && state.isUnrestored();
    if (state == null || (state.rule.armed() != rule.armed() && !unrestored)) {
      RuleState added = new RuleState(rule, index, clusterId);
      added.mayLackCommands = rule.armed() && book.losses.mayLackStates(graph);
      return added;
    }
    if (!state.rule.field().equals(rule.field()) || state.rule.shedsAbove() != rule.shedsAbove()) {
      state.baselineLost |= state.baseline != null;
      state.baseline = null;
    }
    state.formerRule = unrestored && !rule.armed() ? state.getCommandRule() : null;
    state.rule = rule;
    state.removed = false;
    if (book.format5 && state.isSuspended(clusterId)) {
      // The request comes from a backup.
      state.cancelRequest(index);
    }
    // A webhook from a backup stays suspended until an operator applies it in this cluster.
    state.clusterId = state.formerRule == null ? clusterId : state.clusterId;
    state.endTakeoverSuspension(clusterId);
    state.startRevision(index);
    return state;
  }

  /**
   * Takes the removed state that {@code rule} continues under another name out of the book. Returns
   * null if there is none, or if {@link #addedRules} has more such rules than there are such
   * states.
   */
  private @Nullable RuleState takeRenamedState(Rule rule) {
    List<RuleState> states =
        removedStates.getOrDefault(rule.view(), List.of()).stream()
            .filter(state -> state.removed && isRenaming(rule, state.getCommandRule()))
            .toList();
    if (states.isEmpty()
        || addedRules.getOrDefault(rule.view(), List.of()).stream()
                .filter(other -> isRenaming(rule, other) && !isUnrestored(other))
                .count()
            > states.size()) {
      return null;
    }
    supersedeCommand(states.getFirst(), book.findPendingCommand(states.getFirst()));
    book.rules.remove(states.getFirst().getKey());
    return states.getFirst();
  }

  private boolean isUnrestored(Rule rule) {
    RuleState state = book.rules.get(rule.getKey());
    return state != null && state.isUnrestored();
  }

  /**
   * Returns whether both rules send commands to the same receiver, either for the same conditions
   * or as {@linkplain RulePolicy#areCounterparts counterparts}.
   */
  private boolean isRenaming(Rule rule, Rule other) {
    return rule.view().equals(other.view())
        && (rule.hasSameCommands(other)
            || (book.format5 && book.policy.areCounterparts(rule, other)));
  }

  /** Returns whether {@code rule} takes the inhibits of {@code other}, on the same view. */
  private boolean isSuccessor(Rule rule, Rule other) {
    return isRenaming(rule, other) || (book.format5 && book.policy.isSameStage(rule, other));
  }

  /** Ends the retries of {@code command}, which the receiver may or may not have executed. */
  private void supersedeCommand(RuleState state, @Nullable Decision command) {
    book.audit.endDelivery(state, Outcome.SUPERSEDED, Delivery.NOT_CONFIRMED);
    if (keepsSheds && command != null) {
      state.forgetAction(index, graph.getWallClockMs());
      state.unconfirmedAction = command.action();
      state.delivery = Delivery.NOT_CONFIRMED;
      if (book.format5 && command.action() == Action.SHED) {
        state.shedTimeMs = graph.getTimeMs();
      }
    }
  }
}
