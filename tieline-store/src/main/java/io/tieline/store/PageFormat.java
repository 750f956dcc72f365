package io.tieline.store;

/**
 * The constants of a page, which is the unit of reading and of checksums. A page is divided into
 * blocks, each with successive rows of one series. See docs/formats/store.md.
 */
final class PageFormat {
  static final int MAX_ROW_COUNT = 1024;

  /** A block's presence bitmap fits in one word. */
  static final int MAX_BLOCK_LENGTH = Long.SIZE;

  /** A column states the length of each group of this many blocks, so that a search can skip it. */
  static final int BLOCKS_PER_GROUP = 16;

  /** The bits in which a block states the width of its exceptions. */
  static final int WIDTH_BITS = 7;

  // Which rows of a block have a value in a column.
  static final int ALL_PRESENT = 0;
  static final int NONE_PRESENT = 1;
  static final int SOME_PRESENT = 2;

  // How a block predicts its value at an index: base + step * index, or the previous value + step.
  static final int LINEAR = 0;
  static final int DELTA = 1;

  private PageFormat() {}
}
