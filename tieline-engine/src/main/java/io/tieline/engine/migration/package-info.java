/**
 * Code that exists only for disk formats 1 to 3, which stored no events. It replays their log
 * entries with the original results, and says which events they saved. Its results must never
 * change. {@code LegacySources} is the entry point.
 */
@NullMarked
package io.tieline.engine.migration;

import org.jspecify.annotations.NullMarked;
