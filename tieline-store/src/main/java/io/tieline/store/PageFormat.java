package io.tieline.store;

/**
 * The constants of a page, which is the unit of reading and of checksums. A page is divided into
 * blocks, each with the successive rows of one series. See docs/formats/store.md.
 */
final class PageFormat {
  static final int MAX_ROW_COUNT = 1024;

  /** A column packs its values in groups of this many, each in its own width. */
  static final int GROUP_LENGTH = 64;

  // The flags of a column.
  /** The row's timestamp is added to each value. */
  static final int RELATIVE = 1;

  /** Each value but the first of a block is stored as the difference from the previous one. */
  static final int DIFFERENCES = 2;

  static final int HAS_ABSENT = 4;

  /** Every row has the same value. */
  static final int CONSTANT = 8;

  // Which rows of a block have a value in a column.
  static final int ALL_PRESENT = 0;
  static final int NONE_PRESENT = 1;
  static final int SOME_PRESENT = 2;

  private PageFormat() {}
}
