package io.tieline.engine.rule.book;

import io.tieline.api.ActorAddress;
import io.tieline.protocol.cluster.MapCodec;
import io.tieline.runtime.wire.WireReader;
import io.tieline.runtime.wire.WireWriter;
import org.jspecify.annotations.Nullable;

/**
 * Sheds when {@code field} stays past {@code threshold} for {@code holdMs}, and restores when it
 * stays past {@code restoreThreshold} for the hold of {@code restoration}. The rule sheds on high
 * values if {@code threshold} is the higher of the two, and otherwise on low values.
 *
 * @param armed false in shadow mode, which records decisions and sends nothing
 * @param maxHeldPercent the highest share of the view's sources that may be held
 * @param maxClockLagMs a reading is proven if its time was within this of cluster time on arrival
 * @param webhookCa the certificates that the webhook must chain to, as PEM; empty for the JVM's
 * @param acceptUnproven whether every live reading counts as proven
 * @param restoreAfterMs how long the rule awaits its restore before it sends one
 * @param shedEffectMs how long after its delivery a shed may lower the load of an energized source;
 *     0 if it never does
 * @param webhookSecret the key with which commands are signed; empty for none
 * @param below limits a {@linkplain #isWildcard wildcard} rule to the views below this one
 */
public record Rule(
    String name,
    ActorAddress view,
    String field,
    long threshold,
    long restoreThreshold,
    long holdMs,
    boolean armed,
    String webhookUrl,
    long expiryMs,
    int maxHeldPercent,
    long maxClockLagMs,
    String webhookCa,
    boolean acceptUnproven,
    long restoreAfterMs,
    long shedEffectMs,
    Restoration restoration,
    String webhookSecret,
    @Nullable ActorAddress below) {
  /** The id in the {@code view} of a rule for all views of a type. */
  public static final String WILDCARD_ID = "*";

  public static final int DEFAULT_MAX_HELD_PERCENT = 50;
  public static final long DEFAULT_MAX_CLOCK_LAG_MS = 6_000;
  public static final int DEFAULT_RESTORE_AFTER_MS = 900_000;
  public static final int DEFAULT_SHED_EFFECT_MS = 30_000;

  /** Set in the stored {@code maxHeldPercent} if {@code maxClockLagMs} follows. */
  private static final int HAS_MAX_CLOCK_LAG = 128;

  /** Set there, from format 4 on, if {@code acceptUnproven} and the later components follow. */
  private static final int HAS_RESTORE_AFTER = 256;

  /** The format that is written. Version 1, of release 0.1.0, ends with {@code expiryMs}. */
  public static final int FORMAT_VERSION = 2;

  /**
   * Creates a rule with the default {@code maxHeldPercent}, {@code maxClockLagMs} and {@code
   * webhookCa}.
   */
  public Rule(
      String name,
      ActorAddress view,
      String field,
      long threshold,
      long restoreThreshold,
      long holdMs,
      boolean armed,
      String webhookUrl,
      long expiryMs) {
    this(
        name,
        view,
        field,
        threshold,
        restoreThreshold,
        holdMs,
        armed,
        webhookUrl,
        expiryMs,
        DEFAULT_MAX_HELD_PERCENT,
        DEFAULT_MAX_CLOCK_LAG_MS,
        "");
  }

  /**
   * Creates a rule that needs proven readings, with the default {@code restoreAfterMs}, for a
   * receiver that lowers no load.
   */
  public Rule(
      String name,
      ActorAddress view,
      String field,
      long threshold,
      long restoreThreshold,
      long holdMs,
      boolean armed,
      String webhookUrl,
      long expiryMs,
      int maxHeldPercent,
      long maxClockLagMs,
      String webhookCa) {
    this(
        name,
        view,
        field,
        threshold,
        restoreThreshold,
        holdMs,
        armed,
        webhookUrl,
        expiryMs,
        maxHeldPercent,
        maxClockLagMs,
        webhookCa,
        false,
        DEFAULT_RESTORE_AFTER_MS,
        0,
        Restoration.createDefault(holdMs),
        "",
        null);
  }

  /** Returns whether the rule stands for one rule on each view of its view's type. */
  public boolean isWildcard() {
    return view.id().equals(WILDCARD_ID);
  }

  public long getHoldMs(Action action) {
    return action == Action.RESTORE ? restoration.holdMs() : holdMs;
  }

  public boolean shedsAbove() {
    return threshold > restoreThreshold;
  }

  /** Returns whether a shed may lower the load of a source that keeps reporting some. */
  public boolean mayShedPartially() {
    return armed && shedEffectMs > 0;
  }

  /** Returns whether both rules send commands to the same receiver, for the same conditions. */
  boolean hasSameCommands(Rule other) {
    return field.equals(other.field)
        && threshold == other.threshold
        && restoreThreshold == other.restoreThreshold
        && holdMs == other.holdMs
        && webhookUrl.equals(other.webhookUrl);
  }

  public RuleKey getKey() {
    return new RuleKey(name, view);
  }

  /** Returns the rule as viewers may see it, since {@code webhookUrl} can hold a secret. */
  public Rule withoutWebhook() {
    return createCopy(view, "", "", "");
  }

  Rule withWebhookCa(String ca) {
    return createCopy(view, webhookUrl, ca, webhookSecret);
  }

  Rule withView(ActorAddress newView) {
    return createCopy(newView, webhookUrl, webhookCa, webhookSecret);
  }

  private Rule createCopy(ActorAddress newView, String url, String ca, String secret) {
    return new Rule(
        name,
        newView,
        field,
        threshold,
        restoreThreshold,
        holdMs,
        armed,
        url,
        expiryMs,
        maxHeldPercent,
        maxClockLagMs,
        ca,
        acceptUnproven,
        restoreAfterMs,
        shedEffectMs,
        restoration,
        secret,
        below);
  }

  public void write(WireWriter output) {
    MapCodec.writeAddress(output.writeString(name), view);
    output
        .writeString(field)
        .writeSignedVarLong(threshold)
        .writeSignedVarLong(restoreThreshold)
        .writeVarLong(holdMs)
        .writeBoolean(armed)
        .writeString(webhookUrl)
        .writeVarLong(expiryMs);
    output.writeVarLong(maxHeldPercent | HAS_MAX_CLOCK_LAG | HAS_RESTORE_AFTER);
    output.writeVarLong(maxClockLagMs).writeString(webhookCa);
    output.writeBoolean(acceptUnproven).writeVarLong(restoreAfterMs).writeVarLong(shedEffectMs);
    RuleKey.writeOptionalView(restoration.write(output).writeString(webhookSecret), below);
  }

  public static Rule read(WireReader input, int formatVersion) {
    String name = input.readString();
    ActorAddress view = MapCodec.readAddress(input);
    String field = input.readString();
    long threshold = input.readSignedVarLong();
    long restoreThreshold = input.readSignedVarLong();
    long holdMs = input.readVarInt();
    boolean armed = input.readBoolean();
    String webhookUrl = input.readString();
    long expiryMs = input.readVarInt();
    int percentAndFlag =
        formatVersion > 1
            ? input.readIndex(HAS_RESTORE_AFTER + HAS_MAX_CLOCK_LAG + 101)
            : DEFAULT_MAX_HELD_PERCENT;
    boolean hasRestoreAfter = (percentAndFlag & HAS_RESTORE_AFTER) != 0;
    return new Rule(
        name,
        view,
        field,
        threshold,
        restoreThreshold,
        holdMs,
        armed,
        webhookUrl,
        expiryMs,
        percentAndFlag % HAS_MAX_CLOCK_LAG,
        (percentAndFlag & HAS_MAX_CLOCK_LAG) == 0 ? DEFAULT_MAX_CLOCK_LAG_MS : input.readVarLong(),
        formatVersion > 1 ? input.readString() : "",
        hasRestoreAfter && input.readBoolean(),
        hasRestoreAfter ? input.readVarInt() : DEFAULT_RESTORE_AFTER_MS,
        hasRestoreAfter ? input.readVarInt() : DEFAULT_SHED_EFFECT_MS,
        hasRestoreAfter ? Restoration.read(input) : Restoration.createDefault(holdMs),
        hasRestoreAfter ? input.readString() : "",
        hasRestoreAfter ? RuleKey.readOptionalView(input) : null);
  }
}
