package io.tieline.protocol.link;

import io.tieline.api.ActorAddress;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Names a partial aggregate: what some views of one partition contribute to a parent of one type.
 * It is linked like an actor, so relays share equal subscriptions. Only nodes can link it.
 *
 * @param memberIds in ascending order
 */
public record PartialAddress(String parentType, String memberType, List<String> memberIds) {
  /** The limit on the characters of an encoded id. */
  static final int MAX_ID_LENGTH = 16 << 10;

  private static final String TYPE_PREFIX = "(partial) ";

  /** Returns the number of ids, from the first of {@code sortedIds}, that one address can hold. */
  public static int countFittingIds(String memberType, List<String> sortedIds) {
    StringBuilder id = new StringBuilder();
    appendName(id, "", memberType);
    for (int count = 0; count < sortedIds.size(); count++) {
      appendName(id, count == 0 ? memberType : sortedIds.get(count - 1), sortedIds.get(count));
      if (id.length() > MAX_ID_LENGTH) {
        return count;
      }
    }
    return sortedIds.size();
  }

  public static boolean isPartial(ActorAddress address) {
    return address.type().startsWith(TYPE_PREFIX);
  }

  /** Returns the type of an actor, or the parent type of a partial. */
  static String getSchemaName(ActorAddress address) {
    return isPartial(address) ? address.type().substring(TYPE_PREFIX.length()) : address.type();
  }

  static ActorAddress createAddress(String parentType, String encodedId) {
    return new ActorAddress(TYPE_PREFIX + parentType, encodedId);
  }

  /** The id has the member type and the member ids, each without the prefix that it shares. */
  public ActorAddress encode() {
    StringBuilder id = new StringBuilder();
    appendName(id, "", memberType);
    for (int index = 0; index < memberIds.size(); index++) {
      appendName(id, index == 0 ? memberType : memberIds.get(index - 1), memberIds.get(index));
    }
    return createAddress(parentType, id.toString());
  }

  private static void appendName(StringBuilder id, String previous, String name) {
    int sharedLength = 0;
    // A suffix that began inside a surrogate pair would not survive UTF-8.
    while (sharedLength < Math.min(previous.length(), name.length())
        && previous.codePointAt(sharedLength) == name.codePointAt(sharedLength)) {
      sharedLength++;
    }
    id.append((char) sharedLength)
        .append((char) (name.length() - sharedLength))
        .append(name, sharedLength, name.length());
  }

  /** Returns null unless {@code address} is a result of {@link #encode}. */
  public static @Nullable PartialAddress decode(ActorAddress address) {
    String id = address.id();
    if (!isPartial(address) || id.isEmpty() || id.length() > MAX_ID_LENGTH) {
      return null;
    }
    List<String> names = new ArrayList<>();
    String name = "";
    for (int offset = 0; offset < id.length(); ) {
      int sharedLength = id.charAt(offset);
      int endOffset = offset + 2 + (offset + 1 < id.length() ? id.charAt(offset + 1) : 0);
      if (sharedLength > Math.min(name.length(), LinkFormat.MAX_ID_LENGTH)
          || endOffset > id.length()) {
        return null;
      }
      name = name.substring(0, sharedLength) + id.substring(offset + 2, endOffset);
      names.add(name);
      offset = endOffset;
    }
    return new PartialAddress(getSchemaName(address), names.get(0), names.subList(1, names.size()));
  }
}
