package io.tieline.testkit.simulation.oracle;

import io.tieline.api.ActorSchema;
import io.tieline.engine.query.StoredReading;
import io.tieline.protocol.ingest.EventBuffer;
import io.tieline.protocol.ingest.EventResult;
import io.tieline.testkit.runtime.SimulatedWorld;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The readings of one meter, numbered from 1, with the true times of their sending and
 * acknowledgement.
 *
 * <p>Each meter of a region has its own digit, in base {@link #RADIX}, of either {@code power_w} or
 * {@code energy_wh}, and a reading's value is its number in that digit. The sums of any view
 * therefore show exactly which reading of each meter the view holds.
 */
public final class MeterHistory implements ReadingHistory {
  /** The largest base whose four digits fit in the range of {@code power_w}. */
  public static final int RADIX = 316;

  public static final int DIGIT_COUNT = 8;
  public static final long NEVER = Long.MAX_VALUE;
  static final long BASE_VOLTAGE_MV = 230_000;

  private static final int DIGITS_PER_FIELD = DIGIT_COUNT / 2;
  private static final long BASE_TIMESTAMP_MS = 1_700_000_000_000L;

  private final String id;
  private final String site;
  private final boolean usesPower;
  private final long digitWeight;
  private final long firstSequence;
  private final int swapNumber;

  /** Whether the clock is years behind and almost stopped, so the gateway sends measured_ms. */
  final boolean hasWrongClock;

  private final long[] creationTimesNs = new long[RADIX];
  private final long[] arrivalTimesNs = new long[RADIX];
  private final long[] sendTimesNs = new long[RADIX];
  private final long[] acknowledgementTimesNs = new long[RADIX];
  private final BitSet sentNumbers = new BitSet();
  private final BitSet savedNumbers = new BitSet();
  private final BitSet withheldNumbers = new BitSet();
  private final BitSet racingNumbers = new BitSet();

  /** In order of acknowledgement: its time, and the highest number acknowledged until then. */
  private final long[] orderedTimesNs = new long[RADIX];

  private final int[] orderedHighestNumbers = new int[RADIX];
  private int acknowledgedCount;
  private int createdCount;
  private final Set<String> sites = new TreeSet<>();
  private List<MeterHistory> feedDependencies = List.of();
  private long moveEndNs = Long.MIN_VALUE;
  private @Nullable LostReadings loss;

  /** A restored view also has older copies of its inputs in the surviving sites. */
  private int lastNumberBeforeLoss = -1;

  private List<String> lostSites = List.of();

  /** Results of the readings up to this number may be from a site that no longer exists. */
  private int lastUndecidedNumber;

  /**
   * From reading {@code swapNumber} on, the meter has a new generation and its sequence restarts.
   */
  public MeterHistory(String id, String site, int digitIndex, long firstSequence, int swapNumber) {
    this.id = id;
    this.site = site;
    sites.add(site);
    this.firstSequence = firstSequence;
    this.swapNumber = swapNumber;
    hasWrongClock = digitIndex % 3 == 2;
    usesPower = digitIndex < DIGITS_PER_FIELD;
    digitWeight = Math.powExact((long) RADIX, digitIndex % DIGITS_PER_FIELD);
    Arrays.fill(arrivalTimesNs, NEVER);
    Arrays.fill(sendTimesNs, NEVER);
    Arrays.fill(acknowledgementTimesNs, NEVER);
  }

  @Override
  public String getId() {
    return id;
  }

  /** Returns the site of the meter's writer. */
  public String getSite() {
    return site;
  }

  /**
   * Declares that a Java feed sends all readings, so views must prove that they have the sent ones.
   */
  public void markAsStreamFed() {
    feedDependencies = List.of(this);
  }

  /** The same for an HTTP feed, whose replies wait for the readings of all {@code feedMeters}. */
  public void markAsRequestFed(List<MeterHistory> feedMeters) {
    feedDependencies = feedMeters;
  }

  /** Records a site that owns the meter from now on. */
  public void addSite(String ownerSite) {
    sites.add(ownerSite);
  }

  public void beginMove() {
    moveEndNs = NEVER;
  }

  public void endMove(long nowNs) {
    moveEndNs = Math.min(moveEndNs, nowNs);
  }

  /** Returns every site that has owned the meter, where a router's cached route may still lead. */
  Set<String> getSites() {
    return sites;
  }

  long getMoveEndNs() {
    return moveEndNs;
  }

  /** Returns the meters whose writes can delay the confirmations of this meter's feed. */
  List<MeterHistory> getFeedDependencies() {
    return feedDependencies;
  }

  /** Returns the number of a new reading, or 0 once the digit's range is used up. */
  public int createReading(long nowNs) {
    if (createdCount == RADIX - 1) {
      return 0;
    }
    creationTimesNs[++createdCount] = nowNs;
    return createdCount;
  }

  long getCreationTimeNs(int number) {
    return creationTimesNs[number];
  }

  /** Declares that a reading is sent only as backfill, which no feed's proof covers. */
  public void markAsWithheld(int number) {
    withheldNumbers.set(number);
  }

  /** Declares that a current reading is also sent as backfill. */
  public void markAsRepeated(int number) {
    if (acknowledgementTimesNs[number] == NEVER) {
      racingNumbers.set(number);
    }
  }

  boolean mayBeSavedAsBackfill(int number) {
    return withheldNumbers.get(number) || racingNumbers.get(number);
  }

  /** Returns the first reading after {@code number} that is not withheld. */
  int findNextCurrentNumber(int number) {
    return withheldNumbers.nextClearBit(number + 1);
  }

  @Override
  public void recordArrival(int number, long nowNs) {
    arrivalTimesNs[number] = nowNs;
  }

  /** Returns since when the gateway has had a reading, or {@link #NEVER}. */
  long getArrivalTimeNs(int number) {
    return number < RADIX ? Math.min(arrivalTimesNs[number], sendTimesNs[number]) : NEVER;
  }

  @Override
  public void sendReading(int number, EventBuffer events, long tag, long nowNs) {
    sendTimesNs[number] = Math.min(sendTimesNs[number], nowNs);
    sentNumbers.set(number);
    StoredReading reading = createContent(number, 0);
    long[] fields = reading.fields().stream().mapToLong(Long::longValue).toArray();
    events.addEvent(
        id,
        ReadingHistory.encodeGeneration(reading.generation(), nowNs),
        reading.sequence(),
        reading.timestampMs(),
        reading.measuredMs(),
        fields,
        tag);
  }

  private StoredReading createContent(int number, long savedUnixMs) {
    boolean swapped = number >= swapNumber;
    long creationMs = SimulatedWorld.convertToWallClockMs(creationTimesNs[number]);
    return new StoredReading(
        savedUnixMs,
        swapped ? 1 : 0,
        swapped ? number - swapNumber : firstSequence + number,
        hasWrongClock ? BASE_TIMESTAMP_MS + number : creationMs,
        hasWrongClock ? creationMs : ActorSchema.NULL,
        List.of(
            getPowerW(number),
            BASE_VOLTAGE_MV + number,
            usesPower ? ActorSchema.NULL : getEnergyWh(number)));
  }

  @Override
  public int findNumber(StoredReading stored) {
    int number = Math.clamp(stored.fields().get(1) - BASE_VOLTAGE_MV, 0, RADIX);
    return sentNumbers.get(number) && stored.equals(createContent(number, stored.savedUnixMs()))
        ? number
        : 0;
  }

  @Override
  public IntStream listDurableNumbers(long timeNs) {
    return sentNumbers.stream().filter(number -> acknowledgementTimesNs[number] < timeNs);
  }

  /** Records a writer's result. Every reading is valid, so a rejection is a violation. */
  @Override
  public void recordResult(int number, EventResult result, long nowNs) {
    if (result.isRetryable()) {
      return;
    }
    if (!result.isAcknowledged()) {
      throw new Violation(
          "P5",
          "valid reading "
              + number
              + " of "
              + id
              + ", which was measured at "
              + creationTimesNs[number] / 1_000_000
              + " ms and sent at "
              + sendTimesNs[number] / 1_000_000
              + " ms, was rejected as "
              + result);
    }
    if (number <= lastUndecidedNumber) {
      return;
    }
    if (result == EventResult.SAVED) {
      if (savedNumbers.get(number)) {
        throw new Violation("P5", "reading " + number + " of " + id + " was saved twice");
      }
      savedNumbers.set(number);
    }
    recordAcknowledgement(number, nowNs);
  }

  /** Withdraws every acknowledgement, if one of {@code lostSites} has owned the meter. */
  public void beginLoss(List<String> lostSites, long nowNs) {
    lastNumberBeforeLoss = createdCount;
    this.lostSites = lostSites;
    if (lostSites.stream().anyMatch(sites::contains)) {
      loss = new LostReadings(nowNs, acknowledgementTimesNs.clone(), (BitSet) savedNumbers.clone());
      lastUndecidedNumber = createdCount;
      Arrays.fill(acknowledgementTimesNs, NEVER);
      savedNumbers.clear();
      acknowledgedCount = 0;
    }
  }

  /** Reinstates the acknowledgements from before {@code completeNs}. */
  public void limitLoss(long completeNs) {
    if (loss == null) {
      return;
    }

    long[] timesNs = acknowledgementTimesNs.clone();
    for (int number = 1; number <= lastNumberBeforeLoss; number++) {
      if (loss.acknowledgementTimesNs()[number] < completeNs) {
        timesNs[number] = loss.acknowledgementTimesNs()[number];
        savedNumbers.set(number, loss.savedNumbers().get(number));
      }
    }
    lastUndecidedNumber = 0;
    Arrays.fill(acknowledgementTimesNs, NEVER);
    acknowledgedCount = 0;
    sentNumbers.stream()
        .filter(number -> timesNs[number] != NEVER)
        .boxed()
        .sorted(Comparator.comparingLong(number -> timesNs[number]))
        .forEach(number -> recordAcknowledgement(number, timesNs[number]));
  }

  /** Returns the sent readings that were not acknowledged before {@code timeNs}. */
  public IntStream listUnacknowledgedAt(long timeNs) {
    return sentNumbers.stream().filter(number -> acknowledgementTimesNs[number] >= timeNs);
  }

  /**
   * Returns whether a row of a view in {@code viewSites} that holds reading {@code number} may be
   * from before a loss.
   */
  boolean mayPrecedeLoss(int number, Collection<String> viewSites) {
    return number <= lastNumberBeforeLoss
        && (loss != null || lostSites.stream().anyMatch(viewSites::contains));
  }

  /**
   * Returns whether only a loss explains reading {@code number} in a row that is proven up to
   * {@code timeNs}.
   */
  boolean isOutdatedByLoss(int number, long timeNs) {
    return loss != null
        && timeNs > loss.timeNs()
        && loss.acknowledgementTimesNs()[number] != NEVER
        && Arrays.stream(loss.acknowledgementTimesNs(), number + 1, RADIX)
            .anyMatch(laterNs -> laterNs != NEVER);
  }

  private void recordAcknowledgement(int number, long nowNs) {
    if (acknowledgementTimesNs[number] == NEVER) {
      acknowledgementTimesNs[number] = nowNs;
      int highestNumber = Math.max(number, getHighestNumber(acknowledgedCount));
      orderedTimesNs[acknowledgedCount] = nowNs;
      orderedHighestNumbers[acknowledgedCount++] = highestNumber;
    }
  }

  /** Returns when the oldest unacknowledged reading was first sent, or {@link #NEVER}. */
  public long findOldestPendingNs() {
    long oldestNs = NEVER;
    for (int number = createdCount; number > 0; number--) {
      if (acknowledgementTimesNs[number] == NEVER) {
        oldestNs = Math.min(oldestNs, sendTimesNs[number]);
      }
    }
    return oldestNs;
  }

  public int getAcknowledgedCount() {
    return acknowledgedCount;
  }

  /** Returns the time of the earliest acknowledgement in effect, or {@link #NEVER}. */
  long getFirstAcknowledgementNs() {
    return acknowledgedCount == 0 ? NEVER : orderedTimesNs[0];
  }

  boolean hasFeed() {
    return !feedDependencies.isEmpty();
  }

  int decodeNumber(long powerW, long energyWh) {
    return (int) ((usesPower ? powerW : energyWh) / digitWeight % RADIX);
  }

  long getPowerW(int number) {
    return usesPower ? number * digitWeight : 0;
  }

  long getEnergyWh(int number) {
    return usesPower ? 0 : number * digitWeight;
  }

  long getSendTimeNs(int number) {
    return number < RADIX ? sendTimesNs[number] : NEVER;
  }

  long getAcknowledgementTimeNs(int number) {
    return acknowledgementTimesNs[number];
  }

  int countSentUpTo(int number) {
    int count = number;
    for (int unsent = sentNumbers.nextClearBit(1);
        unsent <= number;
        unsent = sentNumbers.nextClearBit(unsent + 1)) {
      count--;
    }
    return count;
  }

  int countAcknowledgedBefore(long timeNs) {
    int count = acknowledgedCount;
    while (count > 0 && orderedTimesNs[count - 1] >= timeNs) {
      count--;
    }
    return count;
  }

  /** Returns the highest number among the first {@code count} acknowledgements, or 0. */
  int getHighestNumber(int count) {
    return count == 0 ? 0 : orderedHighestNumbers[count - 1];
  }
}
