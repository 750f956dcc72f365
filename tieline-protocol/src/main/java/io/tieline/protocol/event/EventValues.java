package io.tieline.protocol.event;

import io.tieline.runtime.wire.WireReader;
import io.tieline.runtime.wire.WireWriter;
import java.util.LinkedHashMap;
import java.util.Map;

/**
 * Encodes the {@code value} of an event, in the order of the map. Each member is a {@link Long}, a
 * {@link Boolean} or a {@link String}, which is cut after {@value #MAX_TEXT_LENGTH} characters.
 */
public final class EventValues {
  public static final int MAX_TEXT_LENGTH = 256;

  private static final int INTEGER = 0;
  private static final int BOOLEAN = 1;
  private static final int TEXT = 2;

  private EventValues() {}

  public static WireWriter write(WireWriter output, Map<String, Object> value) {
    output.writeVarLong(value.size());
    value.forEach((name, member) -> {
      output.writeString(name);
      if (member instanceof Number number) {
        output.writeByte(INTEGER).writeSignedVarLong(number.longValue());
      } else if (member instanceof Boolean flag) {
        output.writeByte(BOOLEAN).writeBoolean(flag);
      } else {
        String text = member.toString();
        output
            .writeByte(TEXT)
            .writeString(text.substring(0, Math.min(text.length(), MAX_TEXT_LENGTH)));
      }
    });
    return output;
  }

  public static Map<String, Object> read(WireReader input) {
    int count = input.readCount();
    Map<String, Object> value = count == 0 ? Map.of() : new LinkedHashMap<>();
    for (int remaining = count; remaining > 0; remaining--) {
      value.put(input.readString(), readMember(input));
    }
    return value;
  }

  private static Object readMember(WireReader input) {
    return switch (input.readIndex(TEXT + 1)) {
      case INTEGER -> Long.valueOf(input.readSignedVarLong());
      case BOOLEAN -> Boolean.valueOf(input.readBoolean());
      default -> input.readString();
    };
  }
}
