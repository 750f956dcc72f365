package io.tieline.formats;

import java.util.HashMap;
import java.util.Map;
import tools.jackson.core.JsonPointer;

/** The JSON pointers of a mapping, merged by prefix, so that one pass finds all of their values. */
final class PointerTree {
  static final int NO_SLOT = -1;

  /** By key or array index. */
  final Map<String, PointerTree> children = new HashMap<>();

  /** The index under which the value at this node is kept. */
  int slot = NO_SLOT;

  /** Whether the value at this node is a record, or an array of records. */
  boolean holdsRecords;

  static JsonPointer parsePointer(String pointer) {
    if (!pointer.startsWith("/")) {
      throw new IllegalArgumentException("a JSON pointer starts with /, got '" + pointer + "'");
    }
    return JsonPointer.compile(pointer);
  }

  /** Returns whether this node or one below it has {@code otherSlot}. */
  boolean containsSlot(int otherSlot) {
    return slot == otherSlot
        || children.values().stream().anyMatch(child -> child.containsSlot(otherSlot));
  }

  /** Returns the node of {@code pointer}, which is created if it is new. */
  PointerTree addPointer(JsonPointer pointer) {
    return pointer.matches()
        ? this
        : children
            .computeIfAbsent(pointer.getMatchingProperty(), key -> new PointerTree())
            .addPointer(pointer.tail());
  }
}
