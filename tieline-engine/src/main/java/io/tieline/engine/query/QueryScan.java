package io.tieline.engine.query;

import static io.tieline.api.ActorSchema.NULL;

import io.tieline.api.ActorAddress;
import io.tieline.api.Input;
import io.tieline.api.Query;
import io.tieline.api.QueryRow;
import io.tieline.api.Row;
import io.tieline.api.ViewType;
import io.tieline.engine.partition.feed.FeedTable.Feed;
import io.tieline.engine.partition.owner.GraphWalk;
import io.tieline.engine.partition.state.ActorGraph;
import io.tieline.engine.partition.state.SourceTable;
import io.tieline.engine.partition.state.ViewNode;
import io.tieline.engine.partition.state.ViewTable;
import io.tieline.engine.query.Match.Rank;
import io.tieline.protocol.admin.AdminException;
import io.tieline.protocol.link.RowLayout;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.BiPredicate;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Evaluates a query on the actors that a walk visits in one partition. Only an actor that enters
 * the page is allocated for, because the collector's pauses delay events.
 */
final class QueryScan implements GraphWalk.Visitor {
  private record Declaration(int typeIndex, Query query) {}

  private final int partitionId;
  private final ActorGraph graph;
  private final SourceTable sources;
  private final ViewTable views;
  private final int viewTypeIndex;
  private final Query query;
  private final Rank after;
  private final String search;
  private final QueryPage page;
  private final long[] viewRow = new long[RowLayout.MAX_LENGTH];
  private final Row viewFields = field -> viewRow[RowLayout.FIRST_FIELD + field];
  private final long[] parentRow = new long[RowLayout.MAX_LENGTH];
  private final Candidate candidate = new Candidate();
  private final StringBuilder id = new StringBuilder();
  private final Set<ActorAddress> listedGroups = new HashSet<>();
  private final boolean isWholePartition;
  private long wallClockOffsetMs;
  private int countedView = -1;
  private int viewMatchCount;

  /** The parent that the entered view stands for. */
  private @Nullable ViewNode group;

  QueryScan(
      int partitionId,
      ActorGraph graph,
      QueryRequest request,
      QueryPage page,
      boolean isWholePartition) {
    this.isWholePartition = isWholePartition;
    this.partitionId = partitionId;
    this.graph = graph;
    this.page = page;
    sources = graph.getSources();
    views = graph.getViews();
    Declaration declaration = findDeclaration(graph, request);
    viewTypeIndex = declaration.typeIndex();
    query = declaration.query();
    after = request.after();
    search = convertToUpperCase(new StringBuilder(request.search())).toString();
  }

  private static Declaration findDeclaration(ActorGraph graph, QueryRequest request) {
    for (int typeIndex = 0; typeIndex < graph.getSettings().schemas().size(); typeIndex++) {
      if (graph.getType(typeIndex) instanceof ViewType type) {
        for (Query query : type.getQueries()) {
          if (query.name().equals(request.name())
              && query.listColumnNames().equals(request.columnNames())) {
            return new Declaration(typeIndex, query);
          }
        }
      }
    }
    throw new AdminException(
        "the owner has no query " + request.name() + " with the columns " + request.columnNames());
  }

  @Override
  public void startSlice() {
    wallClockOffsetMs = graph.getWallClockMs() - graph.getTimeMs();
  }

  @Override
  public boolean enterView(int view, List<Integer> path) {
    flushMatchCount();
    if (path.getLast() != viewTypeIndex
        || (query.sourceFilter() == null
            && !matchesSearch(id.replace(0, id.length(), views.getNode(view).address().id())))) {
      return false;
    }
    views.readPublishedRow(view, viewRow);
    candidate.selectActor(view, viewFields);
    if (!query.viewFilter().test(viewFields)) {
      return false;
    }
    group = findGroup(view);
    // The search or the scope may exclude any of a group's views.
    return group == null || listedGroups.add(group.address());
  }

  private @Nullable ViewNode findGroup(int view) {
    BiPredicate<String, Row> filter = query.groupFilter();
    for (int index = 0; filter != null && index < views.getNode(view).parents().size(); index++) {
      int parent = views.getNode(view).parents().getInt(index);
      views.readPublishedRow(parent, parentRow);
      if (views.getNode(parent).localInputs().size() > 1
          && filter.test(
              views.getNode(parent).address().type(),
              field -> parentRow[RowLayout.FIRST_FIELD + field])) {
        return views.getNode(parent);
      }
    }
    return null;
  }

  @Override
  public void visitSource(int handle) {
    Predicate<Input> filter = query.sourceFilter();
    if (filter == null) {
      candidate.addSourceTimes(handle);
      return;
    }
    Input source = graph.readSource(handle);
    if (!filter.test(source) || !(search.isEmpty() || matchesSearch(readId(handle)))) {
      return;
    }
    countMatch(sources.getView(handle));
    candidate.selectActor(sources.getView(handle), source);
    long severity = query.severity().applyAsLong(candidate);
    // Most sources are outside the page by their severity alone, and need no decoded id.
    if (severity <= after.severity()
        && page.canContain(severity)
        && isOnPage(severity, readId(handle))) {
      candidate.addSourceTimes(handle);
      addCandidate(graph.getSourceAddress(handle), severity);
    }
  }

  @Override
  public void leaveView(int view) {
    if (query.sourceFilter() == null) {
      countMatch(view);
      ActorAddress address = views.getNode(view).address();
      long severity = group == null ? query.severity().applyAsLong(candidate) : Long.MAX_VALUE - 1;
      if (isOnPage(severity, address.id())) {
        addCandidate(address, severity);
      }
    }
  }

  private void countMatch(int view) {
    if (view != countedView) {
      flushMatchCount();
      countedView = view;
    }
    viewMatchCount++;
  }

  /** Adds the matches of the last visited view to the page. Call this at the end of the walk. */
  void flushMatchCount() {
    if (isWholePartition) {
      page.addPartitionMatchCount(viewMatchCount);
    } else if (viewMatchCount > 0) {
      page.setViewMatchCount(partitionId, countedView, viewMatchCount);
    }
    viewMatchCount = 0;
  }

  private StringBuilder readId(int handle) {
    id.setLength(0);
    sources.appendId(handle, id);
    return id;
  }

  private static StringBuilder convertToUpperCase(StringBuilder text) {
    for (int index = 0; index < text.length(); index++) {
      text.setCharAt(index, Character.toUpperCase(text.charAt(index)));
    }
    return text;
  }

  private boolean matchesSearch(StringBuilder text) {
    return convertToUpperCase(text).indexOf(search) >= 0;
  }

  private boolean isOnPage(long severity, CharSequence actorId) {
    return after.compareTo(severity, actorId) < 0 && page.canContain(severity, actorId);
  }

  private void addCandidate(ActorAddress address, long severity) {
    ViewNode parent = query.sourceFilter() == null ? group : views.getNode(candidate.view);
    page.addMatch(
        new Match(
            new Rank(severity, address.id()),
            address.type(),
            partitionId,
            query.sinceUnixMs().applyAsLong(candidate),
            parent == null ? "" : parent.address().toString(),
            candidate.lostFeedName,
            query.columns().stream()
                .map(column -> column.value().applyAsLong(candidate))
                .toList()));
  }

  /** A flyweight that shows the selected view or source to the application. */
  private final class Candidate implements QueryRow {
    private Row fields = viewFields;
    private int view;
    private long lastEventUnixMs;
    private String lostFeedName = "";

    /** 0 without a lost feed, or if the time of its proof is unknown. */
    private long feedLossUnixMs;

    void selectActor(int newView, Row newFields) {
      view = newView;
      fields = newFields;
      lastEventUnixMs = NULL;
      lostFeedName = "";
      feedLossUnixMs = 0;
    }

    void addSourceTimes(int handle) {
      long activityMs = sources.getActivityMs(handle);
      if (activityMs != 0) {
        lastEventUnixMs = Math.max(lastEventUnixMs, activityMs + wallClockOffsetMs);
      }
      Feed feed = graph.getFeeds().findFeed(sources.getFeedId(handle));
      if (feed != null
          && feed.isLost()
          && (lostFeedName.isEmpty() || feed.getProofWallClockMs() < feedLossUnixMs)) {
        lostFeedName = feed.getWriterName();
        feedLossUnixMs = feed.getProofWallClockMs();
      }
    }

    @Override
    public long get(int field) {
      return fields.get(field);
    }

    @Override
    public long getParameter(int index) {
      return views.getParameter(view, index);
    }

    @Override
    public long getLastEventUnixMs() {
      return lastEventUnixMs;
    }

    @Override
    public long getFeedLossUnixMs() {
      return feedLossUnixMs == 0 ? NULL : feedLossUnixMs;
    }
  }
}
