package io.tieline.api;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The description of an actor type. Clients receive it from the cluster and need no application
 * code.
 *
 * @param fields the names of the row's 64-bit fields, in row order
 * @param priority the share of a congested link that the type gets
 * @param pinned whether every site always holds a copy of each actor of this type; always false for
 *     a source type
 * @param events the events that a source type accepts; null for a view type
 */
public record ActorSchema(
    String name,
    List<String> fields,
    LinkPriority priority,
    boolean pinned,
    @Nullable EventSchema events) {
  /** The field value that means "no value": null in JSON, and an absent field in an event. */
  public static final long NULL = Long.MIN_VALUE;

  /** The limit on the number of fields in a row or an event. */
  public static final int MAX_FIELD_COUNT = 48;

  public ActorSchema {
    fields = List.copyOf(fields);
    // Only views are placed in the map, from which pinned types are copied and listed.
    pinned &= events == null;
    if (fields.size() > MAX_FIELD_COUNT) {
      throw new IllegalArgumentException(
          "type " + name + " has " + fields.size() + " fields; the limit is " + MAX_FIELD_COUNT);
    }
  }

  public boolean isSource() {
    return events != null;
  }
}
