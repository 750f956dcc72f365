package io.tieline.formats;

import io.tieline.api.ActorSchema;
import io.tieline.api.EventField;
import io.tieline.csv.CsvException;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.agrona.collections.IntArrayList;
import org.jspecify.annotations.Nullable;

/**
 * The records of one JSON object. One pass notes where the mapped values start in the scanner's
 * window, because a value of the envelope may follow the records that use it.
 */
final class MappedDocument extends MappedRecord {
  private record UnreadKey(PointerTree parent, String name) {}

  private static final int MAX_UNREAD_KEY_COUNT = 1_024;
  private static final int MAX_UNREAD_KEY_LENGTH = 256;
  private static final int ABSENT = -1;
  private static final int REPEATED = -2;

  // A record's entries in recordEntries, which its slots' positions follow.
  private static final int LINE_OFFSET = 0;
  private static final int START_POSITION = 1;
  private static final int FIRST_SLOT = 2;

  private final JsonScanner scanner;
  private final EventReader reader;
  private final int recordLength;
  private final IntArrayList recordEntries = new IntArrayList(16, Integer.MIN_VALUE);
  private final int[] envelopePositions;
  private long firstLineNumber;
  private int nextRecordOffset;
  private int recordOffset;
  private boolean hasRecordsKey;
  private boolean isString;

  /** By value index: whether the field's key is expected, and no record so far has had it. */
  private final boolean[] unmatchedValues;

  /** Whether a record so far has had a member that the mapping does not read. */
  private boolean hasUnreadMember;

  /** The indexes of the values whose mapped key resembles each of the first unread keys. */
  private final Map<UnreadKey, List<Integer>> similarValueIndexes = new HashMap<>();

  /** By value index: an unread key of the present object that resembles the mapped one. */
  private final @Nullable String[] similarKeys;

  MappedDocument(EventMapping mapping, JsonScanner scanner, EventReader reader) {
    super(mapping);
    this.scanner = scanner;
    this.reader = reader;
    recordLength = FIRST_SLOT + mapping.recordSlots.size();
    envelopePositions = new int[mapping.envelopeSlotCount];
    unmatchedValues = new boolean[reader.valueNames.size()];
    similarKeys = new String[unmatchedValues.length];
    for (int index = 0; index < unmatchedValues.length; index++) {
      unmatchedValues[index] =
          mapping.locations.get(index).stream()
              .anyMatch(location -> location.isExpected() && isMeasurementKey(location));
    }
  }

  /** An entry with {@code values} yields only special cases, such as a last gasp. */
  private static boolean isMeasurementKey(EventMapping.Location location) {
    return !location.converter().codes.hasValues()
        && (location.scope() == EventMapping.Scope.RECORD
            || location.scope() == EventMapping.Scope.ENVELOPE);
  }

  List<String> listUnmatchedFields() {
    return IntStream.range(0, unmatchedValues.length)
        .filter(index -> unmatchedValues[index])
        .mapToObj(reader.valueNames::get)
        .toList();
  }

  private void recordMatchedKeys() {
    for (int index = 0; index < unmatchedValues.length; index++) {
      if (unmatchedValues[index]) {
        for (EventMapping.Location location : mapping.locations.get(index)) {
          if (isMeasurementKey(location)
              && getPosition(location.index(), location.scope() == EventMapping.Scope.RECORD)
                  != ABSENT) {
            unmatchedValues[index] = false;
          }
        }
      }
    }
  }

  /**
   * Rejects an event that lacks a field whose pointer may be misspelled, because it would count
   * twice once the mapping is corrected. For an optional field that needs a similar key. A special
   * value shows that the omission is intended. A broker's message only gets a warning, because it
   * cannot be read again.
   */
  private void checkRequiredKeys() {
    List<EventField> fields = reader.schema.fields();
    long[] values = reader.getFields();
    String missingName = null;
    for (int index = 0; index < fields.size(); index++) {
      EventField field = fields.get(index);
      if (field.isSufficient(values[index]) && field.maxSufficientValue() < field.maximum()) {
        return;
      }
      if (field.required()
          && unmatchedValues[EventReader.FIRST_FIELD + index]
          && values[index] == ActorSchema.NULL) {
        missingName = field.name();
      }
    }
    String hint = "";
    for (int index = 0; index < similarKeys.length && missingName == null; index++) {
      String key = similarKeys[index];
      if (key != null && unmatchedValues[index]) {
        missingName = reader.valueNames.get(index);
        hint = ", but this one has " + CsvException.quoteText(key);
      }
    }
    if (missingName != null) {
      String cause =
          "no record so far has a key of "
              + missingName
              + hint
              + "; correct its entry in the mapping, or add 'optional: true' if records may lack it";
      if (reader.isMessage) {
        reader.warning = cause;
      } else {
        reader.rejectEvent(cause);
      }
    }
  }

  private void recordUnreadKey(UnreadKey key, EventMapping.Scope scope) {
    List<Integer> valueIndexes = similarValueIndexes.get(key);
    if (valueIndexes == null) {
      if (similarValueIndexes.size() == MAX_UNREAD_KEY_COUNT) {
        return;
      }
      valueIndexes = listSimilarValues(key, scope);
      similarValueIndexes.put(key, valueIndexes);
    }
    for (int index : valueIndexes) {
      similarKeys[index] = key.name();
    }
  }

  private List<Integer> listSimilarValues(UnreadKey key, EventMapping.Scope scope) {
    List<PointerTree> nodes =
        key.parent().children.entrySet().stream()
            .filter(child -> Misspellings.areSimilar(child.getKey(), key.name()))
            .map(Map.Entry::getValue)
            .toList();
    return IntStream.range(0, unmatchedValues.length)
        .filter(index ->
            mapping.locations.get(index).stream()
                .filter(location ->
                    location.scope() == scope
                        && location.isExpected()
                        && isMeasurementKey(location))
                .anyMatch(location ->
                    nodes.stream().anyMatch(node -> node.containsSlot(location.index()))))
        .boxed()
        .toList();
  }

  private boolean hasUnmatchedValue() {
    for (boolean unmatched : unmatchedValues) {
      if (unmatched) {
        return true;
      }
    }
    return false;
  }

  void clearRecords() {
    recordEntries.clear();
    nextRecordOffset = 0;
  }

  /** Consumes the object at the scanner's position, and returns false at a syntax error. */
  boolean scanObject() {
    clearRecords();
    Arrays.fill(similarKeys, null);
    firstLineNumber = scanner.lineNumber;
    if (mapping.recordsPointer == null) {
      return scanRecord(0);
    }
    Arrays.fill(envelopePositions, ABSENT);
    hasRecordsKey = false;
    boolean valid = scanValue(mapping.envelopeTree, false, 0);
    if (valid && !hasRecordsKey) {
      reader.rejectEvent("the object has no value at " + mapping.recordsPointer);
    }
    return valid;
  }

  /** Makes the next record the reader's event, and returns false after the last. */
  boolean readRecord() {
    if (nextRecordOffset == recordEntries.size()) {
      return false;
    }
    recordOffset = nextRecordOffset;
    nextRecordOffset += recordLength;
    reader.lineNumber = firstLineNumber + recordEntries.getInt(recordOffset + LINE_OFFSET);
    int start = recordEntries.getInt(recordOffset + START_POSITION);
    if (scanner.text[start] != '{' && scanner.text[start] != '[') {
      reader.rejectEvent(
          "expected a record, got " + CsvException.quoteText(scanner.decodeValueAt(start)));
    }
    copyEvent(reader);
    recordMatchedKeys();
    if (hasUnreadMember) {
      checkRequiredKeys();
    }
    return true;
  }

  private boolean scanRecord(int depth) {
    scanner.peekToken();
    recordOffset = recordEntries.size();
    recordEntries.addInt((int) (scanner.lineNumber - firstLineNumber));
    recordEntries.addInt(scanner.position);
    for (int index = FIRST_SLOT; index < recordLength; index++) {
      recordEntries.addInt(ABSENT);
    }
    return scanValue(mapping.recordTree, true, depth);
  }

  private boolean scanValue(PointerTree node, boolean inRecord, int depth) {
    byte first = scanner.peekToken();
    if (node.slot != PointerTree.NO_SLOT) {
      recordPosition(node.slot, inRecord);
    }
    hasRecordsKey |= node.holdsRecords;
    if (node.holdsRecords && first != '[') {
      return scanRecord(depth);
    }
    if ((first != '{' && first != '[') || (node.children.isEmpty() && !node.holdsRecords)) {
      hasUnreadMember |= !node.children.isEmpty() && first != 'n';
      return scanner.skipValue(depth);
    }
    scanner.position++;
    char closer = first == '{' ? '}' : ']';
    if (scanner.skipToken(closer)) {
      return true;
    }
    int index = 0;
    do {
      if (!(node.holdsRecords
          ? scanRecord(depth + 1)
          : scanMember(node, first == '{' ? -1 : index++, inRecord, depth + 1))) {
        return false;
      }
    } while (scanner.skipToken(','));
    return scanner.skipCloser(closer);
  }

  /** Consumes the element {@code arrayIndex} of an array, or for -1 a key and its value. */
  private boolean scanMember(PointerTree parent, int arrayIndex, boolean inRecord, int depth) {
    String key = arrayIndex < 0 ? scanner.readKey() : Integer.toString(arrayIndex);
    if (key == null) {
      return false;
    }
    PointerTree node = parent.children.get(key);
    hasUnreadMember |= node == null;
    if (node == null && inRecord && arrayIndex < 0) {
      reader.addIgnoredName(key);
    }
    if (node == null && key.length() <= MAX_UNREAD_KEY_LENGTH && hasUnmatchedValue()) {
      recordUnreadKey(
          new UnreadKey(parent, key),
          inRecord ? EventMapping.Scope.RECORD : EventMapping.Scope.ENVELOPE);
    }
    return node == null ? scanner.skipValue(depth) : scanValue(node, inRecord, depth);
  }

  private void recordPosition(int slot, boolean inRecord) {
    int position = getPosition(slot, inRecord) == ABSENT ? scanner.position : REPEATED;
    if (inRecord) {
      recordEntries.setInt(recordOffset + FIRST_SLOT + slot, position);
    } else {
      envelopePositions[slot] = position;
    }
  }

  private int getPosition(int slot, boolean inRecord) {
    return inRecord
        ? recordEntries.getInt(recordOffset + FIRST_SLOT + slot)
        : envelopePositions[slot];
  }

  @Override
  String getSlotText(EventMapping.Location location, String name) {
    int position = getPosition(location.index(), location.scope() == EventMapping.Scope.RECORD);
    if (position == REPEATED) {
      throw new InvalidValueException("the key of " + name + " appears twice");
    }
    if (position == ABSENT || scanner.text[position] == 'n') {
      return "";
    }
    if (scanner.text[position] == '{' || scanner.text[position] == '[') {
      throw new InvalidValueException(
          name + " is mapped to an object or array, not to a value in it");
    }
    isString = scanner.text[position] == '"';
    return scanner.decodeValueAt(position);
  }

  @Override
  boolean isRow() {
    return false;
  }

  @Override
  char getDecimalSeparator() {
    return isString && mapping.decimalSeparator == ',' ? ',' : '.';
  }
}
