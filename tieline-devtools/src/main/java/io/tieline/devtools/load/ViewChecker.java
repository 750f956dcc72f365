package io.tieline.devtools.load;

import io.tieline.api.ActorAddress;
import io.tieline.client.Subscription;
import io.tieline.client.TielineClient;
import io.tieline.devtools.process.Polling;
import io.tieline.protocol.link.Freshness;
import io.tieline.protocol.link.StaleReason;
import io.tieline.protocol.link.ViewSnapshot;
import io.tieline.protocol.link.ViewStatus;
import io.tieline.transport.NettyLoop;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Holds copies of views in each of several sites, and compares them with expected values. */
public final class ViewChecker implements AutoCloseable {
  private record Copy(String site, Subscription subscription) {}

  private final List<TielineClient> clients = new ArrayList<>();
  private final Map<ActorAddress, List<Copy>> copies = new LinkedHashMap<>();

  private boolean lostFeedsAllowed;

  private ViewChecker() {}

  public static ViewChecker open(
      ClusterAccess cluster, List<String> sites, Collection<ActorAddress> addresses)
      throws IOException, InterruptedException {
    ViewChecker checker = new ViewChecker();
    try {
      for (String site : sites) {
        TielineClient client = cluster.connect(site);
        checker.clients.add(client);
        for (ActorAddress address : addresses) {
          checker
              .copies
              .computeIfAbsent(address, key -> new ArrayList<>())
              .add(new Copy(site, client.subscribe(address, subscription -> {})));
        }
      }
      return checker;
    } catch (IOException | InterruptedException | RuntimeException exception) {
      checker.close();
      throw exception;
    }
  }

  /** Accepts copies that are stale only because of a feed, as after the end of an earlier load. */
  public void allowLostFeeds() {
    lostFeedsAllowed = true;
  }

  /**
   * Waits until each copy has once been equal to {@code expected}, with a proof from after the
   * start of this call, and describes those that were not within {@code timeout}.
   *
   * @param isCompared selects the fields to compare, by name
   */
  public List<String> findMismatches(
      Map<ActorAddress, Map<String, Long>> expected, Predicate<String> isCompared, Duration timeout)
      throws InterruptedException {
    long startNs = NettyLoop.readClockNs();
    List<Copy> pending = new ArrayList<>();
    expected.keySet().forEach(address -> pending.addAll(copies.getOrDefault(address, List.of())));
    List<String> mismatches = new ArrayList<>();
    Polling.waitUntil(
        () -> {
          mismatches.clear();
          pending.removeIf(copy -> {
            ActorAddress address = copy.subscription().getAddress();
            String difference =
                describeDifference(
                    copy.subscription(),
                    expected.getOrDefault(address, Map.of()),
                    isCompared,
                    startNs);
            if (difference != null) {
              mismatches.add(address + " in " + copy.site() + ": " + difference);
            }
            return difference == null;
          });
          return pending.isEmpty();
        },
        timeout);
    return mismatches;
  }

  /**
   * Describes the copies that {@code filter} accepts now, and that differ from {@code expected}.
   */
  public List<String> findWrongCopies(
      Map<ActorAddress, Map<String, Long>> expected, Predicate<ViewSnapshot> filter) {
    List<String> descriptions = new ArrayList<>();
    expected.forEach((address, fields) -> {
      for (Copy copy : copies.getOrDefault(address, List.of())) {
        ViewSnapshot snapshot = copy.subscription().getSnapshot();
        String difference =
            snapshot != null && filter.test(snapshot)
                ? describeWrongField(snapshot, fields, _ -> true)
                : null;
        if (difference != null) {
          descriptions.add(address + " in " + copy.site() + ": " + difference);
        }
      }
    });
    return descriptions;
  }

  private static @Nullable String describeWrongField(
      ViewSnapshot snapshot, Map<String, Long> expected, Predicate<String> isCompared) {
    for (Map.Entry<String, Long> field : expected.entrySet()) {
      if (isCompared.test(field.getKey())
          && snapshot.getField(field.getKey()) != field.getValue()) {
        return field.getKey()
            + " is "
            + snapshot.getField(field.getKey())
            + ", expected "
            + field.getValue();
      }
    }
    return null;
  }

  private @Nullable String describeDifference(
      Subscription subscription,
      Map<String, Long> expected,
      Predicate<String> isCompared,
      long startNs) {
    ViewSnapshot snapshot = subscription.getSnapshot();
    if (snapshot == null) {
      return "no copy, state " + subscription.getState();
    }
    String wrongField = describeWrongField(snapshot, expected, isCompared);
    if (wrongField != null) {
      return wrongField;
    }
    long nowNs = NettyLoop.readClockNs();
    Freshness freshness = snapshot.getFreshness(nowNs, System.currentTimeMillis());
    if (lostFeedsAllowed && freshness.reason() == StaleReason.FEED_BEHIND) {
      return null;
    }
    // An older copy can match only because it lacks an event that was counted twice.
    boolean current =
        freshness.status() != ViewStatus.STALE && freshness.ageMs() < (nowNs - startNs) / 1_000_000;
    return current ? null : "not current: " + freshness;
  }

  /** Returns whether a read of {@code snapshot} at this moment is stale, or there is no copy. */
  public static boolean isStale(@Nullable ViewSnapshot snapshot) {
    return snapshot == null
        || snapshot.getFreshness(NettyLoop.readClockNs(), System.currentTimeMillis()).status()
            == ViewStatus.STALE;
  }

  /** Returns one field of the first site's copy of each of {@code addresses} that has arrived. */
  public Map<ActorAddress, Long> readField(Collection<ActorAddress> addresses, String name) {
    Map<ActorAddress, Long> values = new HashMap<>();
    for (ActorAddress address : addresses) {
      ViewSnapshot snapshot =
          Objects.requireNonNull(copies.get(address)).getFirst().subscription().getSnapshot();
      if (snapshot != null) {
        values.put(address, snapshot.getField(name));
      }
    }
    return values;
  }

  @Override
  public void close() {
    clients.forEach(TielineClient::close);
  }
}
