package io.tieline.engine.catalog.lookup;

import io.tieline.runtime.Timer;
import io.tieline.runtime.control.ControlCallback;
import io.tieline.runtime.wire.WireReader;
import io.tieline.runtime.wire.WireWriter;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;

/**
 * Asks the holders of one index shard for hints. One request is open at a time, and the queries
 * that arrive meanwhile share the next, so a slow holder gets fewer and larger requests, and never
 * more than one from each node.
 */
final class HintChannel {
  /** Request: shard, shard count, topology version, hashes. Reply: see {@link IndexShard}. */
  static final String HINT_METHOD = "index.hints";

  private static final int MAX_REQUEST_HASH_COUNT = 16_384;

  /** The last holder gets this many hedge timeouts, because asking every partition is costly. */
  private static final int LAST_HOLDER_TIMEOUT_FACTOR = 4;

  /** The hashes of one search that belong to the shard. */
  interface Query {
    long[] getHashes();

    /** Reads one hint for each hash from {@code hints}. This may follow {@link #onOverdue}. */
    void onHints(List<Integer> missingPartitions, WireReader hints);

    /** No holder has answered in time. Called at most once. */
    void onOverdue();
  }

  private final IndexShard.Key key;
  private final List<String> holders;
  private final SitePeers peers;
  private final ArrayDeque<Query> queuedQueries = new ArrayDeque<>();
  private boolean requestOpen;

  HintChannel(IndexShard.Key key, List<String> holders, SitePeers peers) {
    this.key = key;
    this.holders = holders;
    this.peers = peers;
  }

  /** Queues {@code query}. Its methods never run before this one returns. */
  void requestHints(Query query) {
    queuedQueries.add(query);
    if (!requestOpen) {
      sendRequest();
    }
  }

  private void sendRequest() {
    requestOpen = !queuedQueries.isEmpty();
    if (requestOpen) {
      new Request().askNextHolder();
    }
  }

  private final class Request {
    private final List<String> rankedHolders = peers.rankNodes(holders);
    private final List<Query> queries = new ArrayList<>();
    private final WireWriter body = key.write(new WireWriter());
    private final Timer timer = peers.getLoop().createTimer(this::askNextHolder);
    private int askedCount;
    private boolean answered;

    Request() {
      int hashCount = 0;
      while (hashCount < MAX_REQUEST_HASH_COUNT && !queuedQueries.isEmpty()) {
        queries.add(queuedQueries.remove());
        long[] hashes = queries.getLast().getHashes();
        body.writeLongs(hashes, 0, hashes.length);
        hashCount += hashes.length;
      }
    }

    void askNextHolder() {
      if (askedCount > 0) {
        peers.suspectNode(rankedHolders.get(askedCount - 1));
      }
      if (askedCount == rankedHolders.size()) {
        askedCount++;
        queries.forEach(Query::onOverdue);
        sendRequest();
        return;
      }
      String holder = rankedHolders.get(askedCount);
      int attempt = ++askedCount;
      int factor =
          attempt == rankedHolders.size() && !rankedHolders.stream().allMatch(peers::isDown)
              ? LAST_HOLDER_TIMEOUT_FACTOR
              : 1;
      timer.scheduleBy(peers.getLoop().getNowNs() + factor * peers.getHedgeTimeoutNs(holder));
      peers.call(
          holder,
          HINT_METHOD,
          body,
          ControlCallback.of(this::handleReply, message -> handleFailure(attempt)));
    }

    private void handleReply(WireReader reply) {
      if (answered) {
        return;
      }
      List<Integer> missingPartitions = reply.readList(WireReader::readVarInt);
      queries.forEach(query -> query.onHints(missingPartitions, reply));
      answered = true;
      timer.cancel();
      if (askedCount <= rankedHolders.size()) {
        sendRequest();
      }
    }

    private void handleFailure(int attempt) {
      if (!answered && attempt == askedCount) {
        timer.scheduleBy(peers.getLoop().getNowNs());
      }
    }
  }
}
