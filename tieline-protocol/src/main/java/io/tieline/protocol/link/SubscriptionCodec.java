package io.tieline.protocol.link;

import io.tieline.runtime.wire.MalformedDataException;
import io.tieline.runtime.wire.WireReader;
import io.tieline.runtime.wire.WireWriter;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;

/**
 * Codes the {@code SUBSCRIBE} records that follow one {@code SELECT_CHANNEL}, each as differences
 * from the previous one. After a partition thousands of links are subscribed at once, and neighbors
 * have similar actor ids and versions.
 */
final class SubscriptionCodec {
  record Subscription(
      int linkId,
      int serial,
      int typeIndex,
      boolean partial,
      String actorId,
      HeldVersion held,
      boolean background) {}

  private int previousLinkId;
  private int previousSerial;
  private byte[] previousActorId = {};
  private long previousVersion;
  private long previousHistoryId;

  void writeSubscription(WireWriter output, Subscription subscription) {
    byte[] actorId = subscription.actorId().getBytes(StandardCharsets.UTF_8);
    int mismatchIndex = Arrays.mismatch(previousActorId, actorId);
    int sharedLength = mismatchIndex < 0 ? actorId.length : mismatchIndex;
    LinkFormat.writeLinkTag(output, LinkFormat.SUBSCRIBE, subscription.linkId(), previousLinkId)
        .writeSignedVarLong(subscription.serial() - previousSerial)
        .writeVarLong(
            subscription.typeIndex() << 2
                | (subscription.partial() ? 2 : 0)
                | (subscription.background() ? 1 : 0))
        .writeVarLong(sharedLength)
        .writeBytes(Arrays.copyOfRange(actorId, sharedLength, actorId.length))
        .writeSignedVarLong(subscription.held().version() - previousVersion)
        .writeSignedVarLong(subscription.held().historyId() - previousHistoryId);
    setPrevious(subscription, actorId);
  }

  /** Reads the rest of the record that starts with {@code tag}. */
  Subscription readSubscription(WireReader input, long tag, int typeCount) {
    int linkId = LinkFormat.getLinkId(tag, previousLinkId);
    int serial = (previousSerial + (int) input.readSignedVarLong()) & Integer.MAX_VALUE;
    int typeAndPace = input.readIndex(4L * typeCount);
    boolean partial = (typeAndPace & 2) != 0;
    int maxIdLength = partial ? PartialAddress.MAX_ID_LENGTH : LinkFormat.MAX_ID_LENGTH;
    int sharedLength = input.readIndex(previousActorId.length + 1);
    byte[] suffix = input.readBytes();
    byte[] actorId = Arrays.copyOf(previousActorId, sharedLength + suffix.length);
    System.arraycopy(suffix, 0, actorId, sharedLength, suffix.length);
    String id = new String(actorId, StandardCharsets.UTF_8);
    if (id.length() > maxIdLength) {
      throw new MalformedDataException(
          "actor id has " + id.length() + " characters; the limit is " + maxIdLength);
    }
    long heldVersion = previousVersion + input.readSignedVarLong();
    HeldVersion held =
        new HeldVersion(previousHistoryId + input.readSignedVarLong(), heldVersion, false);
    Subscription subscription =
        new Subscription(
            linkId, serial, typeAndPace >>> 2, partial, id, held, (typeAndPace & 1) != 0);
    setPrevious(subscription, actorId);
    return subscription;
  }

  private void setPrevious(Subscription subscription, byte[] actorId) {
    previousLinkId = subscription.linkId();
    previousSerial = subscription.serial();
    previousActorId = actorId;
    previousVersion = subscription.held().version();
    previousHistoryId = subscription.held().historyId();
  }
}
